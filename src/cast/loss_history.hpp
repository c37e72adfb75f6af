// What a member loses of a cast, judged over as long as that has not changed. A long memory alone would recall a spell
// of overflow after it has ended, and every packet that is sent to allow for it is wasted.
#pragma once

#include <deque>

#include "cast/messages.hpp"

namespace kestrel::cast {

class LossHistory {
 public:
  // A packet has come, so far ahead of any before it. That is 1 if none is missing, and 0 if it was overtaken.
  void add(Counter ahead);
  [[nodiscard]] Hearing hearing() const { return blocks_.empty() ? open_.hearing() : judged_; }

 private:
  struct Block {
    double sent = 0, lost = 0;
    double runs_squared = 0;  // so that long runs of losses weigh as much as they harm

    [[nodiscard]] Hearing hearing() const;
  };

  [[nodiscard]] Hearing of_latest(std::size_t blocks) const;
  void judge();

  std::deque<Block> blocks_;  // the latest first
  Block open_;
  Hearing judged_;
};

}  // namespace kestrel::cast
