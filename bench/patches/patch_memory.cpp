// Usage: time patch-memory GB PERCENT
// Makes the patch between two streams of noise that are computed as they are read, so it needs no disk. In that share
// of the stream, 8 bytes of every 4 KB differ. It prints the patch's size and the processor time of making it.
#include <fmt/format.h>

#include <cstring>
#include <ctime>

#include "app/host/parallel.hpp"
#include "bundle/patch/make.hpp"
#include "core/base/random.hpp"

namespace {

using namespace kestrel;

constexpr std::uint64_t kSegmentBytes = 1'000'000, kWordsPerEdit = 512;

patch::ReadAt noise(std::uint64_t edited_bytes) {
  return [edited_bytes](std::uint64_t offset, ByteSpan out) -> Status {
    Bytes bytes(round_up(offset % 8 + out.size(), 8));
    for (std::uint64_t at = 0, word = offset / 8; at < bytes.size(); at += 8, ++word) {
      const std::uint64_t value = Random::mix(word % kWordsPerEdit == 0 && word < edited_bytes / 8 ? ~word : word);
      std::memcpy(&bytes[at], &value, sizeof value);
    }
    std::ranges::copy(ByteView(bytes).subspan(offset % 8, out.size()), out.begin());
    return {};
  };
}

bundle::Index index_of(const patch::ReadAt& read, std::uint64_t segments) {
  bundle::Index index{.segments = std::vector<bundle::Segment>(segments)};
  std::ignore = index.tree.add({.kind = bundle::Entry::Kind::file, .size = segments * kSegmentBytes});
  host::parallel_for(segments, [&](std::size_t i) {
    Bytes plain(kSegmentBytes);
    std::ignore = read(i * kSegmentBytes, plain);
    const bundle::BlobRef ref = bundle::BlobRef::of(plain);
    index.segments[i] = {.offset = i * kSegmentBytes, .plain = ref, .blob = ref};
  });
  return index;
}

}  // namespace

int main(int count, char** words) {
  if (count != 3) return fmt::print(stderr, "usage: patch-memory GB PERCENT\n"), 1;
  const std::uint64_t segments = std::stoul(words[1]) * 1000;
  const patch::ReadAt before = noise(0), after = noise(segments * kSegmentBytes * std::stoul(words[2]) / 100);
  const bundle::Index base = index_of(before, segments), target = index_of(after, segments);
  std::uint64_t bytes = 0;
  const auto write = [&](ByteView more) { return bytes += more.size(), Status{}; };
  const std::clock_t start = std::clock();
  const auto table =
      patch::make_patch({base, before}, {target, after}, {.parallel = host::parallel_for, .write = write});
  fmt::print("{} bytes in {:.1f} core-seconds\n", bytes, static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
  return table ? 0 : 1;
}
