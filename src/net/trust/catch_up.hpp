// Fetches one book from any connected peer whose own may hold something new.
#pragma once

#include "core/base/random.hpp"
#include "net/link/endpoint.hpp"
#include "net/trust/transfer.hpp"

namespace kestrel::trust {

class CatchUp {
 public:
  // `own` is the peer's, and may change between calls.
  CatchUp(link::Endpoint& endpoint, const SharedRecords& own, Part part, std::uint64_t seed)
      : endpoint_(endpoint), own_(own), part_(part), random_(seed) {}

  // That peer says it has this edition now.
  void on_offer(Time now, link::ConnectionId from, const Edition& edition);
  void on_closed(Time now, link::ConnectionId connection);
  // Gives the entries of a book that it completes.
  std::optional<Bytes> on(Time now, link::ConnectionId from, const Page& page);
  void on_own_changed();
  // Returns when to call again.
  Time poll(Time now);

  [[nodiscard]] bool awaits(link::ConnectionId connection) const { return sources_.contains(connection); }
  // Whether all that has been offered has been had.
  [[nodiscard]] bool is_done() const { return sources_.empty(); }

 private:
  struct Source {
    Edition edition;
    Time usable_at;
  };
  // It outlasts its source, and goes on with any other that has the same edition.
  struct Fetch {
    Transfer transfer;
    std::optional<link::ConnectionId> source;
    std::size_t answered = 4;  // pages of the last request. The next asks for twice as many, and a few
    std::uint32_t last_asked = 0;
    unsigned unanswered = 0;  // requests in a row
    Time ask_at = kLongAgo;
    bool spoilt = false;  // so it keeps to one source at a time, drawn at random
  };

  void choose_sources(Time now);
  bool make_room();
  std::shared_ptr<const Transfer> take_abandoned();
  void ask(Time now, Fetch& fetch);
  void rest_source(Time now, Fetch& fetch);
  void drop(const Edition& edition);

  link::Endpoint& endpoint_;
  const SharedRecords& own_;
  Part part_;
  Random random_;
  std::map<link::ConnectionId, Source> sources_;
  std::map<Edition, Fetch> fetches_;
  std::set<Edition> had_;
  Time due_ = kNever;
};

}  // namespace kestrel::trust
