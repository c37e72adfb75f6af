// Checked blobs in memory, by hash: those that anyone still holds, and the latest ones. Packed blobs stay longer,
// since packing one again costs as much as relaying it.
#pragma once

#include <deque>
#include <map>

#include "bundle/head.hpp"
#include "core/base/time.hpp"

namespace kestrel::serve {

class BlobCache {
 public:
  void put(Time now, const bundle::BlobRef& blob, const SharedBytes& bytes);
  [[nodiscard]] SharedBytes get(const bundle::BlobRef& blob) const;
  // Lets go of what is old. Returns when to call again.
  Time trim(Time now) { return std::min(plain_.trim(now), packed_.trim(now)); }

 private:
  struct Recent {
    Time put_at;
    std::uint32_t size;
    SharedBytes bytes;
  };
  struct Shelf {
    std::size_t bytes_max;
    Duration keep_for;
    std::deque<Recent> recent;
    std::size_t bytes = 0;

    Time trim(Time now);
  };

  std::map<bundle::BlobRef, std::weak_ptr<const Bytes>> all_;
  Shelf plain_{12 << 20, 5s}, packed_{64 << 20, 1min};
  std::size_t sweep_at_size_ = 64;
};

}  // namespace kestrel::serve
