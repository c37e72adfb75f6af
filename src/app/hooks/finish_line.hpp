// Decides when --exit-when-complete exits, and with which code. The peer's status and the time go in.
#pragma once

#include <map>

#include "app/hooks/handover.hpp"
#include "app/node/events.hpp"
#include "core/base/time.hpp"

namespace kestrel::hooks {

// What is on the disk may be out of date, so success needs a witness's word that no head is missing (see
// census/witnesses.hpp). It also needs what was published here to be on another machine. The timers only say when to
// stop waiting.
class FinishLine {
 public:
  static constexpr Duration kSearchFor = 10s;   // for a witness
  static constexpr Duration kAwaitFor = 2min;   // for the word or the heads of one that is connected
  static constexpr Duration kBlankFor = 10min;  // for a first version, since laptops may start before their publisher

  // The peer may call a publication ignored only because it has not read of a later one, so that needs the word of a
  // PublicationWatch too.
  void on_publications(bool any_ignored) { any_ignored_ = any_ignored; }
  // Call about once a second, until it returns that it is time to stop. Only review() changes the answer after that.
  bool observe(Time now, const node::NodeStatus& peer, const Handover::State& handover = {});
  // The peer takes news until it has left. Returns whether that has just ended its success: a copy has been lost,
  // withdrawn, or replaced by one whose command has not succeeded. A lost copy may be found whole again.
  bool review(const node::NodeStatus& peer);

  [[nodiscard]] bool succeeded() const;
  // Why it did not succeed, unless the log has that already.
  [[nodiscard]] std::string_view doubt() const { return doubt_; }

 private:
  Time news_at_ = kNever;  // until the first status, so that a slow start does not use up the search
  Time blank_since_ = kNever;
  std::vector<bundle::SignedHead> judged_;
  std::map<std::string, bool> lost_;  // by name, at the last word on the judged version
  std::string doubt_;
  bool any_ignored_ = false, heard_ = false, succeeded_ = false;
};

}  // namespace kestrel::hooks
