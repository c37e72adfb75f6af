// Checked blobs in memory, by hash: those that anyone still holds, and the latest few megabytes.
#pragma once

#include <deque>
#include <map>

#include "base/time.hpp"
#include "bundle/head.hpp"

namespace kestrel::serve {

class BlobCache {
 public:
  void put(Time now, const bundle::BlobRef& blob, const SharedBytes& bytes);
  [[nodiscard]] SharedBytes get(const bundle::BlobRef& blob) const;
  // Lets go of what is old. Returns when to call again.
  Time trim(Time now);

 private:
  struct Recent {
    Time put_at;
    std::uint32_t size;
    SharedBytes bytes;
  };
  std::map<bundle::BlobRef, std::weak_ptr<const Bytes>> all_;
  std::deque<Recent> recent_;
  std::size_t recent_bytes_ = 0, sweep_at_size_ = 64;
};

}  // namespace kestrel::serve
