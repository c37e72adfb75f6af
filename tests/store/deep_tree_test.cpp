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

TEST(StagedTrees, AreSeldomSurveyedIfTheyHaveManyFiles) {
  constexpr std::uint64_t kFiles = 5000;
  Files files;
  for (std::uint64_t at = 0; at < kFiles; ++at) files[fmt::format("{}/{}", at % 10, at)] = noise(100, at);
  const Release release = Release::make(files);
  Peer peer;
  must(peer.start());
  peer.puts_left = 1;
  peer.offer(release);
  peer.run(3s);
  const std::uint64_t before = peer.disk.counts().looks;
  peer.run(15s);
  EXPECT_LT(peer.disk.counts().looks - before, 2 * kFiles);
}

}  // namespace
}  // namespace kestrel::store
