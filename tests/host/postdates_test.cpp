#include "app/host/postdates.hpp"

#include <gmock/gmock.h>

namespace kestrel::host {
namespace {

using testing::ElementsAre;
using testing::Pair;

constexpr Time kStart{1h};
const link::Address kOne = link::Address::v4(0x7f000001, 1), kOther = link::Address::v4(0x7f000001, 2);

std::vector<std::pair<Time, Bytes>> arrivals(Postdates& postdates, Time until) {
  DelayLine line({}, 1);
  postdates.release(until, line);
  std::vector<std::pair<Time, Bytes>> all;
  line.release(until, [&](Time at, const link::Address&, ByteSpan bytes, const link::Local&) {
    all.emplace_back(at, to_bytes(bytes));
  });
  return all;
}

TEST(Postdates, DatagramsArriveAtTheirOwnTimesWhateverTheOrderOfSending) {
  Postdates sender, receiver;
  receiver.hold(kStart, kOne, sender.mark(Bytes{1}, kStart + 30ms), {});
  receiver.hold(kStart, kOne, sender.mark(Bytes{2}, kStart + 30ms), {});
  receiver.hold(kStart + 1ms, kOther, sender.mark(Bytes{3}, kStart + 20ms), {});
  EXPECT_THAT(arrivals(receiver, kStart + 29ms), ElementsAre(Pair(kStart + 20ms, Bytes{3})));
  EXPECT_THAT(arrivals(receiver, kStart + 1s),
              ElementsAre(Pair(kStart + 30ms, Bytes{1}), Pair(kStart + 30ms, Bytes{2})));
}

TEST(Postdates, NoneArrivesBeforeItDid) {
  Postdates sender, receiver;
  receiver.hold(kStart, kOne, sender.mark(Bytes{1}, kStart - 5ms), {});
  EXPECT_THAT(arrivals(receiver, kStart), ElementsAre(Pair(kStart, Bytes{1})));
}

TEST(Postdates, WhoeverSendsNoMarkGetsNone) {
  Postdates postdates;
  postdates.hold(kStart, kOne, Bytes(40, 7), {});
  EXPECT_THAT(arrivals(postdates, kStart), ElementsAre(Pair(kStart, Bytes(40, 7))));
  EXPECT_FALSE(postdates.understood_at(kOne));
  EXPECT_TRUE(postdates.understood_at(kOther));
}

}  // namespace
}  // namespace kestrel::host
