#include "serve/blob_cache.hpp"

namespace kestrel::serve {
namespace {

constexpr std::size_t kRecentBytesMax = 6 << 20;
constexpr Duration kKeepFor = 5s;

}  // namespace

void BlobCache::put(Time now, const bundle::BlobRef& blob, const SharedBytes& bytes) {
  all_[blob] = bytes;
  recent_.push_back({now, blob.bytes, bytes});
  recent_bytes_ += blob.bytes;
  trim(now);
  if (all_.size() < sweep_at_size_) return;
  std::erase_if(all_, [](const auto& entry) { return entry.second.expired(); });
  sweep_at_size_ = 2 * all_.size() + 64;
}

SharedBytes BlobCache::get(const bundle::BlobRef& blob) const {
  const auto found = all_.find(blob);
  return found == all_.end() ? nullptr : found->second.lock();
}

Time BlobCache::trim(Time now) {
  while (!recent_.empty() && (recent_bytes_ > kRecentBytesMax || now - recent_.front().put_at >= kKeepFor)) {
    recent_bytes_ -= recent_.front().size;
    recent_.pop_front();
  }
  return recent_.empty() ? kNever : recent_.front().put_at + kKeepFor;
}

}  // namespace kestrel::serve
