#include "fleet/census/looks.hpp"

#include <algorithm>
#include <utility>

namespace kestrel::census {
namespace {

constexpr Duration kPauseBetweenLooksMin = 10s;
constexpr int kPauseForEachLook = 3;  // in its own lengths

}  // namespace

std::set<std::uint32_t> Looks::review(Time now, bool is_pressed) {
  const auto has_ended = [&] {
    if (began_at_ == kNever) return true;
    if (passes_.is_under_way()) return false;
    due_at_ = now + std::max(kPauseBetweenLooksMin, kPauseForEachLook * (now - std::exchange(began_at_, kNever)));
    served_.clear();
    return true;
  };
  if (has_ended() && (!asked_.empty() || (is_pressed && now >= due_at_))) {
    served_ = std::exchange(asked_, {});
    began_at_ = now;
    passes_.begin();
    has_ended();
  }
  std::set<std::uint32_t> waiting = asked_;
  waiting.insert(served_.begin(), served_.end());
  return waiting;
}

}  // namespace kestrel::census
