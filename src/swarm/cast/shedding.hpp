// Which segments a member leaves for later when its processor is too slow for the cast.
//
// A full socket would leave it short in every segment, each of which it must then log and recall. So it takes some
// segments whole and nothing of the rest. All members shed in the same order, and one later pass serves them all.
#pragma once

#include <map>
#include <optional>

#include "net/rate/filters.hpp"
#include "net/rate/loss.hpp"

namespace kestrel::cast {

class Shedding {
 public:
  // How this peer's processor stands.
  struct Load {
    bool strained = false;
    std::uint64_t drops = 0;  // by its sockets, so far
  };

  [[nodiscard]] bool is_due(Time now) const { return now >= since_ + kPeriod; }
  void review(Time now, const Load& load);
  // Takes each packet of a segment that is still needed, and says whether to use it. Those of an `open` one always are.
  bool takes(Time now, std::uint32_t segment, bool open);
  // The first from there on that is being shed, or UINT32_MAX. To ask for it would only keep it on the air.
  [[nodiscard]] std::uint32_t next_shed(std::uint32_t from) const {
    const auto found = shed_.lower_bound(from);
    return found == shed_.end() ? UINT32_MAX : found->first;
  }
  // The packets a second that it can use.
  [[nodiscard]] double limit() const { return limit_; }

 private:
  static constexpr Duration kPeriod = 250ms;

  Time since_ = kLongAgo;
  std::uint64_t drops_ = 0;
  double heard_ = 0, taken_ = 0;  // since then
  double taking_ = 0;             // packets a second, lately
  double limit_ = rate::kUnlimited;
  rate::Bucket credit_;
  std::map<std::uint32_t, Time> shed_;  // with the time of each one's latest packet
};

}  // namespace kestrel::cast
