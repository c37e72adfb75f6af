// Hashes each segment once in a process's life. From then on its fingerprint stands in for its hash.
#pragma once

#include <mutex>
#include <optional>

#include "bundle/index.hpp"
#include "core/crypto/fingerprint.hpp"

namespace kestrel::bundle {

// Their fingerprint, if the bytes pass the blob's hash. It is taken before the hash, so bytes that change in memory
// at any moment fail either that hash or each later comparison.
std::optional<crypto::Fingerprint> check(const BlobRef& blob, ByteView bytes);

// For the plain bytes of one version's segments. Thread-safe.
class Recogniser {
 public:
  // Requires a fingerprint that check() gave for that segment's plain bytes.
  void learn(std::uint32_t segment, const crypto::Fingerprint& fingerprint);
  // Learns what `other` knows of the segments of its index that this one has too.
  void inherit(const Index& own, Recogniser& other, const Index& others);
  // The same as plain.matches(bytes), where `plain` names that segment's plain bytes.
  [[nodiscard]] bool matches(std::uint32_t segment, const BlobRef& plain, ByteView bytes);
  [[nodiscard]] bool knows(std::uint32_t segment) { return find(segment).has_value(); }

 private:
  std::optional<crypto::Fingerprint> find(std::uint32_t segment);

  std::mutex mutex_;
  std::vector<std::optional<crypto::Fingerprint>> known_;  // by segment
};

}  // namespace kestrel::bundle
