// The memory that uploads hold or await. Each buffer is charged before it is made, and is free again once its charge
// has gone.
#pragma once

#include <map>

#include "bundle/head.hpp"

namespace kestrel::serve {

using Charge = std::shared_ptr<const void>;  // it must not outlive its account

class Account {
 public:
  [[nodiscard]] Charge charge(std::uint64_t bytes) {
    bytes_ += bytes;
    return {this, [this, bytes](const void* /*self*/) { bytes_ -= bytes; }};
  }
  // All who hold one blob share its buffer, and so its charge.
  [[nodiscard]] Charge charge(const bundle::BlobRef& blob) {
    if (const auto found = blobs_.find(blob); found != blobs_.end()) return found->second.lock();
    bytes_ += blob.bytes;
    const Charge first(this, [this, blob](const void* /*self*/) { bytes_ -= blob.bytes, blobs_.erase(blob); });
    blobs_.emplace(blob, first);
    return first;
  }
  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }

 private:
  std::map<bundle::BlobRef, std::weak_ptr<const void>> blobs_;
  std::uint64_t bytes_ = 0;
};

}  // namespace kestrel::serve
