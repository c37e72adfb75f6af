#include "bundle/summary.hpp"

namespace kestrel::bundle {
namespace {

constexpr unsigned kWithdrawn = 1, kPrivate = 2;

}  // namespace

Summary Summary::of(const SignedHead& head) {
  return {head->name, head->number, head->total_bytes, head.id(), head->root.hash, head->withdrawn, head->is_private};
}

Summary Summary::read(Reader& in) {
  Summary summary{.bundle = std::string(as_text(in.sized(kBundleNameBytesMax))),
                  .number = in.varint(),
                  .total_bytes = in.varint(),
                  .id = in.array<sizeof(VersionId)>(),
                  .content_hash = in.array<sizeof(crypto::Hash)>()};
  const std::uint64_t flags = in.varint(kWithdrawn | kPrivate);
  summary.withdrawn = (flags & kWithdrawn) != 0;
  summary.is_private = (flags & kPrivate) != 0;
  return summary;
}

void Summary::write(Writer& out) const {
  out.sized(as_bytes(bundle));
  out.varint(number);
  out.varint(total_bytes);
  out.raw(id);
  out.raw(content_hash);
  out.varint((withdrawn ? kWithdrawn : 0) | (is_private ? kPrivate : 0));
}

}  // namespace kestrel::bundle
