// The lists of heads that a peer has, and how it gets those that cards name.
//
// A list goes with its card: whoever is handed the card of a peer that has gone fetches its list, and keeps both. A
// peer that is asked to find a list fetches it from further on.
#pragma once

#include <functional>

#include "fleet/census/list_archive.hpp"
#include "fleet/census/list_fetch.hpp"

namespace kestrel::census {

// A list that one of a watcher's cards names.
struct NeededList {
  enum class Need : std::uint8_t {
    heard,   // its peer is heard now, so it can be had
    sought,  // perhaps nobody has it any more
    idle,    // it is read only if it is at hand
  };
  Need need;
  crypto::Hash hash;
};

class Lists {
 public:
  // The neighbour through which a list is likeliest to be found.
  using WayTo = std::function<std::optional<link::ConnectionId>(const crypto::Hash&)>;

  Lists(Neighbours& neighbours, WayTo way_to) : neighbours_(neighbours), way_to_(std::move(way_to)) {}

  void set_own(SharedList list);
  // Its own, or one of those that were last needed.
  [[nodiscard]] SharedList find(const crypto::Hash& hash) const;
  ListArchive& archive() { return archive_; }
  void restore(Time /*now*/, ByteView saved, Duration /*elapsed*/) { archive_.restore(saved); }

  // For a watcher, the most urgent first. Asks the neighbours for some that are missing. Call about once a second.
  void fetch(Time now, std::span<const NeededList> needed);
  // Whether a count should wait for one.
  [[nodiscard]] bool awaited() const { return awaited_ && !neighbours_.all().empty(); }
  // For a new count, which asks again for those that were given up on.
  void forget_fetches() { fetches_.clear(), awaited_ = false; }

  // Gets it from that neighbour, unless it has it by that time.
  void want(Time at, const crypto::Hash& hash, link::ConnectionId from);
  Time poll(Time now);

  void on(Time now, link::ConnectionId from, const ListRequest& request);
  // Returns whether that has completed a list.
  bool on(link::ConnectionId from, const ListPage& page);

 private:
  struct Fetch {
    ListFetch pages;
    unsigned unanswered = 0;  // requests in a row
  };
  struct Want {
    Fetch fetch;
    link::ConnectionId from;
    Time due_at;
  };

  // Returns those that it lacks, as far as it has room for them.
  std::vector<NeededList> open(std::span<const NeededList> needed);

  Neighbours& neighbours_;
  WayTo way_to_;
  SharedList own_;
  ListArchive archive_;
  std::map<crypto::Hash, SharedList> open_;
  std::map<crypto::Hash, Fetch> fetches_;
  std::map<crypto::Hash, Want> wants_;
  bool awaited_ = false;
};

}  // namespace kestrel::census
