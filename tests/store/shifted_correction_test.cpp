// A correction that changes every segment and moves it too still takes over the saved chunks on a tight disk.
#include "tests/store/harness.hpp"

namespace kestrel::store {
namespace {

constexpr std::size_t kFileBytes = 4'000'000, kShiftBytes = 600'000;

class ShiftedCorrections : public testing::Test {
 protected:
  // Fetches three quarters of the first version, and then all of the correction. Returns the bytes that were reused.
  std::uint64_t reused_by(const Bytes& corrected, std::uint64_t free_bytes) const {
    const Release second = Release::make({{"big", corrected}}, 2);
    Peer peer;
    peer.disk.options().reflinks = false;
    must(peer.start());
    peer.leave_free(free_bytes);
    for (const auto& [release, puts] : {std::pair(&first, first.blobs.size() * 3 / 4), {&second, 0}}) {
      peer.puts_left = 0;
      peer.send(*release, Adopt{release->head});
      peer.run(1s);
      peer.puts_left = puts;
      peer.run(puts * 500ms + 3s);
    }
    must(peer.start());  // so that nothing is recalled from memory
    peer.recalled_bytes = 0;
    peer.puts_left = SIZE_MAX;
    EXPECT_TRUE(peer.complete(second));
    return peer.recalled_bytes;
  }

  // In percent of what is reused where there is room for both.
  [[nodiscard]] std::uint64_t kept_by(const Bytes& corrected) const {
    const std::uint64_t roomy = reused_by(corrected, 4 * kFileBytes);
    const std::uint64_t tight = reused_by(corrected, std::max(corrected.size(), kFileBytes) * 13 / 10);
    EXPECT_GT(roomy, kFileBytes / 4);
    return 100 * tight / roomy;
  }

  [[nodiscard]] Bytes with_scattered_changes() const {
    Bytes bytes = first.files.at("big");
    for (std::size_t at = 0; at < bytes.size(); at += 30'000) bytes[at] ^= 1;
    return bytes;
  }

  [[nodiscard]] Bytes with_scattered_insertions(std::size_t each_bytes) const {
    Bytes bytes = first.files.at("big");
    for (std::size_t at = kFileBytes; at >= 30'000; at -= 30'000)
      bytes = bundle::inserted(bytes, at, noise(each_bytes, at));
    return bytes;
  }

  static Bytes shifted(const Bytes& bytes) { return bundle::inserted(bytes, 10, noise(kShiftBytes, 2)); }

  const Release first = Release::make({{"big", noise(kFileBytes, 1)}}, 1);
};

TEST_F(ShiftedCorrections, KeepTheChunksAfterALargeInsertion) {
  EXPECT_GE(kept_by(shifted(with_scattered_changes())), 90);
}

TEST_F(ShiftedCorrections, KeepThemAfterALargeDeletion) {
  const Bytes bytes = with_scattered_changes();
  EXPECT_GE(kept_by(Bytes(bytes.begin() + kShiftBytes, bytes.end())), 90);
}

TEST_F(ShiftedCorrections, KeepThemThoughEverySegmentHasGrownALittle) {
  EXPECT_GE(kept_by(shifted(with_scattered_insertions(20))), 90);
}

TEST_F(ShiftedCorrections, KeepThemThoughEverySegmentHasGrownByMuch) {
  EXPECT_GE(kept_by(shifted(with_scattered_insertions(2000))), 90);
}

}  // namespace
}  // namespace kestrel::store
