// Spares a complete copy its surveys for as long as the system says that nothing in it has changed.
//
// It watches the copy's folders, and those of replaced trees, which have other names for its files. The system does not
// tell of writes through a mapping, so a file that has been opened is looked at until it has no writer. Where any of
// that cannot be done, the copy is never calm, and its surveys go on.
#pragma once

#include <atomic>

#include "store/context.hpp"
#include "store/proof.hpp"
#include "store/server.hpp"

namespace kestrel::store {

class Lookout {
 public:
  Lookout(const Context& context, const Location& location, const Proof& proof);

  // While the copy is complete. Does a little, and returns when to come back.
  Time step(Time now);
  // It no longer is.
  void stop();

  void begin_survey() { state_ = watch_ && next_ == open_.size() ? State::surveying : State::stale; }
  void end_survey() { state_ = state_ == State::surveying ? State::calm : state_; }
  // How long the last survey stands: not at all unless the copy is calm, and even then not for ever, since nothing
  // tells that a user has made a hard link elsewhere.
  [[nodiscard]] Duration rest() const;

 private:
  enum class State : std::uint8_t { stale, surveying, calm };

  Status begin();
  Status watch_more();
  // False if the watch is broken.
  bool take_news();
  Status look_at_open_files();
  Time give_up(Time now, const Error& error);

  const Context& context_;
  const Location& location_;
  const bundle::Tree& tree_;
  const Proof& proof_;
  std::atomic<bool> has_news_ = false;
  std::unique_ptr<disk::Watch> watch_;
  std::vector<std::string> tops_;
  State state_ = State::stale;
  Bitmap open_;                   // by entry: files that may have a writer
  std::uint32_t next_ = 0;        // the entry to watch next
  std::uint32_t looking_ = 0;     // the entry to look at next, while a round is under way
  std::uint32_t still_open_ = 0;  // in this round
  Time begin_at_ = kLongAgo, look_at_ = kLongAgo;
  bool told_ = false;  // that the system has no watches left
};

}  // namespace kestrel::store
