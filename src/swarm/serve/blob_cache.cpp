#include "swarm/serve/blob_cache.hpp"

#include "bundle/packing.hpp"

namespace kestrel::serve {
namespace {

constexpr std::uint64_t kRoomMin = 16 << 20, kRoomMax = 48 << 20, kPlainBytesMax = 12 << 20;

}  // namespace

void BlobCache::put(Time now, const bundle::BlobRef& blob, const SharedBytes& bytes) {
  all_[blob] = bytes;
  Shelf& shelf = bundle::frame_length(*bytes) > 0 ? packed_ : plain_;
  shelf.recent.push_back({now, blob.bytes, bytes});
  shelf.bytes += blob.bytes;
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
  const std::uint64_t room = std::clamp(room_, kRoomMin, kRoomMax);
  const Time plain_due = plain_.trim(now, std::min(kPlainBytesMax, room / 2));
  return std::min(plain_due, packed_.trim(now, room - plain_.bytes));
}

Time BlobCache::Shelf::trim(Time now, std::uint64_t bytes_max) {
  while (!recent.empty() && (bytes > bytes_max || now - recent.front().put_at >= keep_for)) {
    bytes -= recent.front().size;
    recent.pop_front();
  }
  return recent.empty() ? kNever : recent.front().put_at + keep_for;
}

}  // namespace kestrel::serve
