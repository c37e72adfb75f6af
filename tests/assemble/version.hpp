// Signed versions with known content, for tests that play the store.
#pragma once

#include "store/messages.hpp"

namespace kestrel::assemble::testing {

inline const crypto::Secret kPublisherKey{7};

// A signed version of equal segments.
struct Version {
  Version(std::uint32_t segment_count, std::uint32_t segment_bytes, const std::string& name = "maps",
          std::uint64_t number = 1, const code::Geometry& geometry = {})
      : head(*bundle::SignedHead::sign({name, number, std::uint64_t{segment_count} * segment_bytes, segment_count,
                                        geometry, bundle::BlobRef::of(root())},
                                       kPublisherKey)) {
    for (std::uint32_t i = 0; i < segment_count; ++i) {
      const bool hollow = segment_bytes > kRealBytesMax;
      segments.push_back({bundle::BlobRef::of(content(i, hollow ? 32 : segment_bytes)).hash, segment_bytes});
    }
  }
  void set_priority(std::uint32_t priority) {
    bundle::Head changed = *head;
    changed.priority = priority;
    head = *bundle::SignedHead::sign(changed, kPublisherKey);
  }
  static Bytes root() { return content(UINT32_MAX, 40); }
  static Bytes content(std::uint32_t segment, std::uint32_t bytes) {
    Random random(segment);
    Bytes made(bytes);
    for (std::uint8_t& byte : made) byte = static_cast<std::uint8_t>(random.next());
    return made;
  }
  // With nothing held.
  [[nodiscard]] store::Planned plan() const {
    const Bitmap none(head->segment_count);
    return {head.id(), std::make_shared<const std::vector<bundle::BlobRef>>(segments), none, none, none, none};
  }

  static constexpr std::uint32_t kRealBytesMax = 9000;  // longer segments are for rigs without payloads
  bundle::SignedHead head;
  std::vector<bundle::BlobRef> segments;
};

inline Bitmap everything(std::uint32_t size) {
  Bitmap all(size);
  all.set_range(0, size, true);
  return all;
}

}  // namespace kestrel::assemble::testing
