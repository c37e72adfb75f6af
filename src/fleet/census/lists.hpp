// The lists of heads that a peer has: its own, its earlier ones, and those that it has fetched as a watcher.
#pragma once

#include <deque>

#include "fleet/census/list_fetch.hpp"

namespace kestrel::census {

// The lists that a watcher's cards name, in place of bundles for which they have no room.
struct ListsNeeded {
  static constexpr std::size_t kSilentMax = 8;

  std::optional<crypto::Hash> heard;  // the highest among the peers that are heard now. Some neighbour has it, or will
  std::vector<crypto::Hash> silent;   // the highest few among the rest. Perhaps nobody has those any more
};

class Lists {
 public:
  explicit Lists(Neighbours& neighbours) : neighbours_(neighbours) {}

  // The one before is kept for a while, since a peer that has gone silent may have named it.
  void set_own(SharedList list);
  [[nodiscard]] SharedList find(const crypto::Hash& hash) const;

  // Those that these cards name in place of some bundles, to outlast a restart. Empty if there is none.
  [[nodiscard]] Bytes save(std::span<const Entry> entries) const;
  void restore(Time now, ByteView saved, Duration elapsed);

  // Asks the neighbours for those that are missing. Call about once a second.
  void fetch(Time now, const ListsNeeded& needed);
  // Whether a count should wait for one.
  [[nodiscard]] bool awaited() const;
  // For a new count, which asks again for those that were given up on.
  void forget_fetches() { fetches_.clear(); }

  void on(Time now, link::ConnectionId from, const ListRequest& request);
  void on(link::ConnectionId from, const ListPage& page);

 private:
  struct Fetch {
    ListFetch pages;
    bool required = false;
    unsigned unanswered = 0;  // requests in a row
  };

  Neighbours& neighbours_;
  std::deque<SharedList> own_, fetched_;  // the latest few
  std::map<crypto::Hash, Fetch> fetches_;
};

}  // namespace kestrel::census
