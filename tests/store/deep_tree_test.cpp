#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

std::uint64_t looks_to_install(int depth) {
  Files files;
  std::string folder;
  for (int level = 0; level < depth; ++level) files[(folder += "d/") + "f"] = noise(60, level);
  const Release release = Release::make(files);
  Peer peer;
  peer.offer(release);
  must(peer.start());
  EXPECT_TRUE(peer.complete(release));
  return peer.disk.counts().looks;
}

TEST(DeepTrees, CostCallsInProportionToTheirEntries) { EXPECT_LT(looks_to_install(200), 15 * looks_to_install(20)); }

}  // namespace
}  // namespace kestrel::store
