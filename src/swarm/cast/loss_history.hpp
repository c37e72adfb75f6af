// What a member loses of a cast, judged over as long as that has not changed. A long memory alone would recall a spell
// of overflow after it has ended, and every packet that is sent to allow for it is wasted.
#pragma once

#include <deque>

#include "swarm/cast/messages.hpp"

namespace kestrel::cast {

class LossHistory {
 public:
  // A packet has come, so far ahead of any before it. That is 1 if none is missing, and 0 if it was overtaken.
  void add(Counter ahead);
  [[nodiscard]] Hearing hearing() const { return blocks() == 0 ? open_.hearing() : judged_; }

 private:
  struct Block {
    double sent = 0, lost = 0;
    double runs_squared = 0;  // so that long runs of losses weigh as much as they harm

    [[nodiscard]] Hearing hearing() const;
  };

  [[nodiscard]] Hearing of_latest(std::size_t count) const;
  [[nodiscard]] std::size_t blocks() const { return sums_.size() - 1; }
  void judge();

  std::deque<Block> sums_{{0, 0, 0}};  // of all up to the end of each block, the latest first
  Block open_;
  Hearing judged_;
};

}  // namespace kestrel::cast
