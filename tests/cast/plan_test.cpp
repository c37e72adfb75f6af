// What a cast sends first.
#include <gtest/gtest.h>

#include "swarm/cast/plan.hpp"

namespace kestrel::cast {
namespace {

constexpr Time kStart = Time{} + 1h;
constexpr std::uint32_t kSegments = 40;

class Whole final : public Supply {
 public:
  Whole() { held_.set_range(0, kSegments, true); }
  [[nodiscard]] const Bitmap& held() const override { return held_; }
  [[nodiscard]] std::shared_ptr<const code::Layout> layout(const Blob& /*blob*/) const override {
    return code::Layout::of({}, 300'000);
  }
  State prepare(Time /*now*/, const Blob& /*blob*/) override { return State::ready; }
  std::vector<float> take_sent(std::uint32_t /*segment*/) override { return {}; }

 private:
  Bitmap held_{kSegments};
};

TEST(Plan, BeginsWithWhatMostLackThoughALateMemberIsHeardFirst) {
  Whole supply;
  Plan plan(supply);
  plan.review(kStart, 0, {.packets_per_second = 1000, .members = 5});
  for (std::uint32_t member = 0; member < 5; ++member) {
    const Report::Run lacked = member == 0 ? Report::Run{0, kSegments} : Report::Run{30, 10};
    plan.on_report(kStart, link::Address::v4(member + 1, 1), {.in_turn = true, .runs = {lacked}}, false);
  }
  for (Counter counter = 0; counter < 2000; ++counter) {
    const auto choice = plan.next(kStart, counter);
    ASSERT_TRUE(choice && choice->blob.segment >= 30U) << counter;
  }
}

}  // namespace
}  // namespace kestrel::cast
