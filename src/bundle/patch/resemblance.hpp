// Finds the parts of the base that some new bytes resemble, from a sample of their 16-byte windows that is picked by
// content (after Manber, "Finding similar files in a large file system", USENIX 1994).
#pragma once

#include <mutex>

#include "bundle/patch/range.hpp"

namespace kestrel::patch {

class Resemblance {
 public:
  // The sample is made thinner if `bytes_to_add` would take too much memory.
  Resemblance(std::uint64_t base_bytes, std::uint64_t bytes_to_add);

  // From any threads. After the last, sort each bucket, on any threads.
  void add(std::uint64_t offset, ByteView bytes);
  static constexpr std::size_t kBuckets = 1 << 12;
  void sort(std::size_t bucket);

  // Rising ranges of at most `bytes_max` in all. `likely` is where such bytes used to lie, which is all there is to go
  // by for tables of addresses. Thread-safe.
  [[nodiscard]] std::vector<Range> find(ByteView bytes, std::span<const Range> likely, std::uint64_t bytes_max) const;

 private:
  struct Sample {
    std::uint32_t key, page;
    auto operator<=>(const Sample&) const = default;
  };
  // Each window's bucket and key, with its page if the bytes lay at `offset`.
  [[nodiscard]] std::vector<std::pair<std::uint32_t, Sample>> sample(std::uint64_t offset, ByteView bytes) const;

  std::uint64_t base_bytes_;
  std::uint64_t threshold_;
  std::mutex mutex_;
  std::vector<std::vector<Sample>> buckets_{kBuckets};
};

}  // namespace kestrel::patch
