#include "swarm/cast/stock.hpp"

namespace kestrel::cast {
namespace {

// A blob is kept for its repairs, and for less long once there is this much.
constexpr Duration kKeepFor = 3s, kKeepWhenFullFor = 1s, kKeepWhenOverFor = 200ms;
constexpr std::uint64_t kFullBytes = 16 << 20, kBytesMax = 64 << 20;  // at the second, further blobs wait

}  // namespace

std::optional<bundle::BlobRef> Stock::ref_of(const Blob& blob) const {
  if (blob.page) return assembly_.fits_page(*blob.page) ? blob.page : std::nullopt;
  if (!assembly_.blobs || !held().test(*blob.segment)) return std::nullopt;
  return assembly_.blob_of(*blob.segment, false);
}

std::shared_ptr<const code::Layout> Stock::layout(const Blob& blob) const {
  const auto ref = ref_of(blob);
  return ref ? (blob.page ? bundle::Form{} : form_).layout(assembly_.head->geometry, *ref) : nullptr;
}

Supply::State Stock::prepare(Time now, const Blob& blob) {
  if (const auto found = entries_.find(blob); found != entries_.end()) {
    if (found->second.state != State::failed) found->second.used_at = now;
    return found->second.state;
  }
  const auto ref = ref_of(blob);
  if (!ref) return State::failed;
  if (bytes_ >= kBytesMax && !often_) return State::coming;
  Entry entry{.ref = *ref, .bytes = outputs_.cached(*ref), .used_at = now};
  const bundle::VersionId& version = assembly_.head.id();
  if (entry.bytes) {
    entry.state = State::ready;
  } else if (blob.page) {
    outputs_.submit(store::ReadPage{version, *ref, blob.segment});
  } else if (assembler_.is_unwritten(version, *blob.segment)) {
    return State::coming;
  } else {
    outputs_.submit(store::ReadSegment{version, *blob.segment, *ref, often_});
  }
  bytes_ += ref->bytes;
  return entries_.emplace(blob, std::move(entry)).first->second.state;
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
  std::erase_if(entries_, [&](const auto& pair) {
    const Entry& entry = pair.second;
    const bool brief = bytes_ > kFullBytes || entry.state == State::failed;
    if (now - entry.used_at < (bytes_ > kBytesMax / 2 ? kKeepWhenOverFor : brief ? kKeepWhenFullFor : kKeepFor))
      return false;
    bytes_ -= entry.ref.bytes;
    return true;
  });
}

void Stock::forget(const Blob& blob) {
  if (const auto entry = entries_.extract(blob)) bytes_ -= entry.mapped().ref.bytes;
}

}  // namespace kestrel::cast
