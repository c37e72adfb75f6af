#include "swarm/serve/quota.hpp"

#include <gtest/gtest.h>

namespace kestrel::serve {
namespace {

// For 128 symbols in four groups.
Upload upload_for(Mode mode, bool eager = false) {
  return {.request = {.mode = mode, .eager = eager, .need = wire::GroupCounts(4, 32), .ranks = wire::GroupCounts(4)},
          .in_flight = wire::GroupCounts(4),
          .need_total = 128};
}

std::uint32_t send_all(Upload& upload, const rate::Loss& loss, const code::Decoder* unfinished = nullptr) {
  for (Quota quota; (quota = next_quota(upload, loss, unfinished)).packets > 0;) {
    upload.in_flight[quota.group] += quota.packets;
    upload.in_flight_total += quota.packets;
  }
  return upload.in_flight_total;
}

TEST(Quota, WithoutLossIsExactlyTheNeed) {
  Upload upload = upload_for(Mode::whole);
  send_all(upload, {0, 1});
  EXPECT_EQ(upload.in_flight, upload.request.need);
}

TEST(Quota, StaysJustUnderTheNeedUnlessEager) {
  Upload careful = upload_for(Mode::whole), eager = upload_for(Mode::whole, true);
  EXPECT_NEAR(0.7 * send_all(careful, {0.3, 1}), 117, 5);
  EXPECT_NEAR(0.7 * send_all(eager, {0.3, 1}), 136, 6);
}

TEST(Quota, RecodesOnlyTheGroupsInWhichItLeads) {
  code::Decoder unfinished(code::Layout::of({}, 128 * 1376), false);
  for (std::uint32_t i = 0; i < 10; ++i) unfinished.add_symbol(i, {}), unfinished.add_symbol(32 + i, {});
  Upload upload = upload_for(Mode::follow);
  upload.request.ranks = {4, 10, 3, 0};
  send_all(upload, {0, 1}, &unfinished);
  EXPECT_EQ(upload.in_flight, (wire::GroupCounts{6, 0, 0, 0}));
}

TEST(Quota, SettlesBySequenceAcrossTheWrapAndThenByAge) {
  Child child{.uploads = {upload_for(Mode::whole)}, .next_sequence = 4};
  for (int i = 0; i < 10; ++i) child.in_flight.push_back({Time{i * 1ms}, 0, 2});
  child.uploads[0].in_flight[2] = child.uploads[0].in_flight_total = 10;
  child.settle(20, kLongAgo);  // never sent
  EXPECT_EQ(child.uploads[0].in_flight_total, 10);
  child.settle(65533, kLongAgo);
  EXPECT_EQ(child.uploads[0].in_flight[2], 7);
  child.settle(65533, Time{8ms});  // later packets will tell
  EXPECT_EQ(child.uploads[0].in_flight[2], 7);
  child.drained = true;
  child.settle(65533, Time{8ms});
  EXPECT_EQ(child.uploads[0].in_flight[2], 2);
}

}  // namespace
}  // namespace kestrel::serve
