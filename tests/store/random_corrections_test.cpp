// Whatever a correction does to the files, a tight disk makes it fetch no more than a roomy one does.
#include <gtest/gtest-spi.h>

#include "core/base/random.hpp"
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

Files make_files(Random& random) {
  Files files{{"large", noise(1'500'000 + random.below(500'000), random.next())}};
  const std::uint64_t bytes_max = random.chance(0.5) ? 30'000 : 300'000;
  for (std::uint64_t total = 0; total < 1'500'000;) {
    const std::string name = fmt::format("small/{}", files.size());
    total += (files[name] = noise(bytes_max / 4 + random.below(bytes_max * 3 / 4), random.next())).size();
  }
  if (random.chance(0.3)) files["repeated"] = files["large"];
  return files;
}

void move_files(Files& files, Random& random) {
  Files moved;
  for (auto& [path, bytes] : files)
    moved[path.starts_with("small/") ? fmt::format("small/{}", random.next()) : path] = std::move(bytes);
  files = std::move(moved);
}

void shuffle_pieces(Bytes& bytes, Random& random) {
  constexpr std::ptrdiff_t kPieceBytes = 100'000;
  const auto piece = [&] { return bytes.begin() + kPieceBytes * random.below(bytes.size() / kPieceBytes); };
  for (int swaps = 0; swaps < 10; ++swaps) {
    if (const auto one = piece(), other = piece(); one != other) std::swap_ranges(one, one + kPieceBytes, other);
  }
}

void correct(Files& files, Random& random) {
  const std::uint64_t kind = random.below(7);
  if (kind == 0) return move_files(files, random);
  Bytes& large = files.at("large");
  if (kind == 1) large = bundle::inserted(large, random.below(1000), noise(1 + random.below(300'000), random.next()));
  if (kind == 2) shuffle_pieces(large, random);
  if (kind == 3) files["copy"] = large;
  if (kind == 4) std::ranges::copy(noise(500'000, random.next()), large.begin() + random.below(1'000'000));
  for (std::size_t at = random.below(30'000); kind >= 5 && at < large.size(); at += 30'000)
    large = bundle::inserted(large, at, noise(kind == 5 ? 1 : 2000, random.next()));
}

// Each version but the last gets a part of its segments, and the peer is killed now and then. Returns the bytes that
// had to travel for the last.
std::uint64_t fetch_in_turn(const std::deque<Release>& releases, std::uint64_t free_bytes, std::uint64_t seed) {
  Random random(seed);
  Peer peer(seed);
  peer.disk.options().reflinks = false;
  peer.order = [seed](std::uint32_t segment) { return Random::mix(seed + segment); };
  must(peer.start());
  peer.leave_free(free_bytes);
  std::uint64_t fetched_before = 0;
  for (const Release& release : releases) {
    fetched_before = peer.put_bytes - peer.recalled_bytes;
    peer.puts_left = 0;
    peer.send(release, Adopt{release.head});
    for (std::uint64_t kills = random.below(3); kills > 0; --kills) {
      peer.interrupts = [steps = 0UL, patience = random.below(100)]() mutable { return ++steps >= patience; };
      peer.run(1s);
      peer.interrupts = {};
      if (random.chance(0.5)) peer.disk.cut_power(0.5);
      must(peer.start());
      peer.send(release, Adopt{release.head});
    }
    peer.run(2s);
    const std::uint64_t lacked = release.bytes() - peer.progress(release).decoded_bytes;
    const double share = &release == &releases.front() ? 0.7 : 0.5 * random.below(100) / 100;
    peer.puts_left = static_cast<std::size_t>(share * lacked * release.blobs.size() / release.bytes() /
                                              (release.files.contains("repeated") ? 2 : 1));
    peer.run(1min);
    EXPECT_FALSE(peer.blocked) << peer.blocked->message;
    must(peer.start());
  }
  peer.puts_left = SIZE_MAX;
  EXPECT_TRUE(peer.complete(releases.back()));
  return peer.put_bytes - peer.recalled_bytes - fetched_before;
}

void expect_no_cost_of_a_tight_disk(std::uint64_t seed) {
  Random random(seed);
  Files files = make_files(random);
  std::deque<Release> releases{Release::make(files, 1)};
  std::uint64_t most_bytes = releases.back().bytes();
  for (std::uint64_t left = 1 + random.below(3); left > 0; --left) {
    for (std::uint64_t changes = 1 + random.below(2); changes > 0; --changes) correct(files, random);
    files["notes"] = noise(100, random.next());
    most_bytes = std::max(most_bytes, releases.emplace_back(Release::make(files, releases.size() + 1)).bytes());
  }
  const std::uint64_t roomy = fetch_in_turn(releases, 10 * most_bytes, seed);
  const std::uint64_t tight = fetch_in_turn(releases, most_bytes * 11 / 10 + 1'200'000, seed);
  EXPECT_LT(tight, roomy + releases.back().bytes() / 25);
}

class RandomCorrections : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RandomCorrections, testing::Range(1, 25));

TEST_P(RandomCorrections, CostATightDiskNoMoreThanARoomyOne) { expect_no_cost_of_a_tight_disk(GetParam()); }

#ifdef NDEBUG  // the seed does not show it in the sanitizers' build
// A known issue, whose cause has not been found. Seed 168 shows it too, but narrowly.
class RareCorrections : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, RareCorrections, testing::Values(86));

TEST_P(RareCorrections, DoNotYetCostATightDiskNoMoreThanARoomyOne) {
  EXPECT_NONFATAL_FAILURE(expect_no_cost_of_a_tight_disk(GetParam()), "roomy");
}
#endif

}  // namespace
}  // namespace kestrel::store
