// What fetching has learnt about each open piece.
#pragma once

#include <map>
#include <unordered_map>

#include "swarm/assemble/piece.hpp"

namespace kestrel::fetch {

struct Attempt {
  bool probing = false;                            // it got stuck, and is being pieced together from unfinished holders
  double seconds_left = 0;                         // as its requests now stand
  std::map<link::ConnectionId, Time> avoid_until;  // unfinished holders that had nothing to add, and refusers

  [[nodiscard]] bool avoids(link::ConnectionId connection, Time now) const {
    const auto found = avoid_until.find(connection);
    return found != avoid_until.end() && now < found->second;
  }
};

class Attempts {
 public:
  // A piece of which nothing is known has a blank one.
  [[nodiscard]] const Attempt& of(const assemble::Piece& piece) const {
    const auto found = entries_.find(piece.id());
    return found == entries_.end() ? blank_ : found->second.attempt;
  }
  Attempt& edit(const std::shared_ptr<assemble::Piece>& piece) {
    const auto [entry, is_new] = entries_.try_emplace(piece->id());
    if (is_new) entry->second.piece = piece;
    return entry->second.attempt;
  }

  void forget(link::ConnectionId connection) {
    for (auto& [id, entry] : entries_) entry.attempt.avoid_until.erase(connection);
  }
  // Drops those whose pieces are gone.
  void sweep() {
    std::erase_if(entries_, [](const auto& entry) { return entry.second.piece.expired(); });
  }

 private:
  struct Entry {
    std::weak_ptr<assemble::Piece> piece;
    Attempt attempt;
  };
  std::unordered_map<assemble::PieceId, Entry> entries_;
  Attempt blank_;
};

}  // namespace kestrel::fetch
