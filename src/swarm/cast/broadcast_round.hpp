// Chooses the segment and the group of each packet of a broadcast.
//
// It goes round all segments, and sends a small share of each in every round. So whenever a listener joins, and
// whatever it misses, it has about as much of each segment as of any other, and any packet is of use until it is nearly
// done. Only the few segments whose turn it is are in memory.
#pragma once

#include <deque>

#include "swarm/cast/stock.hpp"

namespace kestrel::cast {

class BroadcastRound {
 public:
  // Requires at least one segment. They take their turns in that order.
  BroadcastRound(Stock stock, std::vector<std::uint32_t> segments);

  // Valid until the next call. Nothing only until the first segment has been read: a slow disk makes turns longer.
  std::optional<Plan::Choice> next(Time now);
  [[nodiscard]] Stock& stock() { return stock_; }

 private:
  struct Turn {
    Blob blob;
    std::shared_ptr<const code::Layout> layout;
    double due = 0;  // for its next packet, in copies of a segment
  };
  // What a segment takes from one turn to the next.
  struct Account {
    float owed = 0;  // packets. Turns are short, so their fractions matter
    std::uint8_t next_group = 0;
  };

  void read_ahead(Time now);
  // Lets the next segment in if it has been read, and there is a free place or a turn is over.
  void admit(Time now);
  void end_round();

  Stock stock_;
  std::vector<std::uint32_t> segments_;
  std::vector<Account> accounts_;  // by segment
  std::size_t next_ = 0;           // of segments_, to read
  std::deque<Blob> coming_;
  std::deque<Turn> turns_;
  double clock_ = 0;
  double share_;  // of a copy, for each segment in this round
  // In this round: turns, their packets, and the further packets that went while the next segment was awaited.
  std::size_t admitted_ = 0;
  double planned_ = 0, surplus_ = 0;
};

}  // namespace kestrel::cast
