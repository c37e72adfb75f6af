#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

Release nested(std::string folder, int depth, std::uint64_t number) {
  Files files;
  for (int level = 0; level < depth; ++level) files[(folder += "d/") + "f"] = noise(60, level);
  return Release::make(files, number);
}

// The second version has the same bytes under other names, so they are written before any folder has been made.
std::uint64_t looks_to_install(int depth) {
  const Release first = nested("x/", depth, 1), second = nested("y/", depth, 2);
  Peer peer;
  peer.offer(first);
  must(peer.start());
  EXPECT_TRUE(peer.complete(first));
  peer.offer(second);
  EXPECT_TRUE(peer.complete(second));
  return peer.disk.counts().looks;
}

TEST(DeepTrees, CostCallsInProportionToTheirEntries) { EXPECT_LT(looks_to_install(200), 15 * looks_to_install(20)); }

}  // namespace
}  // namespace kestrel::store
