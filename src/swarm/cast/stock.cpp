#include "swarm/cast/stock.hpp"

namespace kestrel::cast {
namespace {

// A blob is kept for its repairs, and for less long once there is this much.
constexpr Duration kKeepFor = 3s, kKeepWhenFullFor = 1s;
constexpr std::uint64_t kBytesMax = 32 << 20;

}  // namespace

std::optional<bundle::BlobRef> Stock::ref_of(const Blob& blob) const {
  if (blob.page) return assembly_.fits_page(*blob.page) ? blob.page : std::nullopt;
  if (!assembly_.blobs || !held().test(*blob.segment)) return std::nullopt;
  return assembly_.blob_of(*blob.segment, false);
}

std::shared_ptr<const code::Layout> Stock::layout(const Blob& blob) const {
  const auto ref = ref_of(blob);
  return ref ? code::Layout::of(assembly_.head->geometry, ref->bytes) : nullptr;
}

Supply::State Stock::prepare(Time now, const Blob& blob) {
  if (const auto found = entries_.find(blob); found != entries_.end()) {
    if (found->second.state != State::failed) found->second.used_at = now;
    return found->second.state;
  }
  const auto ref = ref_of(blob);
  if (!ref) return State::failed;
  const bundle::VersionId& version = assembly_.head.id();
  if (blob.page) {
    outputs_.submit(store::ReadPage{version, *ref, blob.segment});
  } else if (assembler_.is_unwritten(version, *blob.segment)) {
    return State::coming;
  } else {
    outputs_.submit(store::ReadSegment{version, *blob.segment, *ref, often_});
  }
  entries_.emplace(blob, Entry{.ref = *ref, .used_at = now});
  return State::coming;
}

void Stock::on_read(const store::BlobRead& read) {
  if (read.version != assembly_.head.id()) return;
  for (auto& [blob, entry] : entries_) {
    if (entry.ref != read.blob || entry.state != State::coming) continue;
    entry.state = read.bytes ? State::ready : State::failed;
    entry.bytes = read.bytes;
  }
}

void Stock::trim(Time now) {
  std::uint64_t bytes = 0;
  for (const auto& [blob, entry] : entries_) bytes += entry.ref.bytes;
  std::erase_if(entries_, [&](const auto& pair) {
    const Entry& entry = pair.second;
    const bool brief = bytes > kBytesMax || entry.state == State::failed;
    if (now - entry.used_at < (brief ? kKeepWhenFullFor : kKeepFor)) return false;
    bytes -= entry.ref.bytes;
    return true;
  });
}

}  // namespace kestrel::cast
