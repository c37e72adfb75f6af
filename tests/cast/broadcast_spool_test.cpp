#include "swarm/cast/broadcast_spool.hpp"

#include <gtest/gtest.h>

#include "tests/assemble/workbench.hpp"

namespace kestrel::cast {
namespace {

using assemble::testing::Version;
using assemble::testing::Workbench;

TEST(BroadcastSpool, LeavesASecondBundleSomeOfTheMemory) {
  Workbench bench(200, 1 << 20);
  const BroadcastSpool large(bench.assembler, bench.slot);
  for (std::uint32_t segment = 0; !large.takes(segment); ++segment) bench.feed(segment, 1);
  const Version note(3, Workbench::kSegmentBytes, "note");
  bench.assembler.open(bench.slot + 1, note.head);
  bench.assembler.on_planned(bench.slot + 1, note.plan());
  EXPECT_FALSE(BroadcastSpool(bench.assembler, bench.slot + 1).takes(0));
}

}  // namespace
}  // namespace kestrel::cast
