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
  // What the latest ones may take, within fixed bounds.
  void set_room(std::uint64_t bytes) { room_ = bytes; }
  // Lets go of what is old. Returns when to call again.
  Time trim(Time now);

 private:
  struct Recent {
    Time put_at;
    std::uint32_t size;
    SharedBytes bytes;
  };
  struct Shelf {
    Duration keep_for;
    std::deque<Recent> recent;
    std::size_t bytes = 0;

    Time trim(Time now, std::uint64_t bytes_max);
  };

  std::map<bundle::BlobRef, std::weak_ptr<const Bytes>> all_;
  Shelf plain_{5s}, packed_{1min};
  std::uint64_t room_ = 0;
  std::size_t sweep_at_size_ = 64;
};

}  // namespace kestrel::serve
