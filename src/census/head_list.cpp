#include "census/head_list.hpp"

namespace kestrel::census {
namespace {

constexpr std::uint8_t kListVersion = 1;
constexpr std::size_t kHashBytes = sizeof(crypto::Hash);

}  // namespace

std::uint64_t short_id(const crypto::Hash& id) {
  std::uint64_t start = 0;
  for (const std::uint8_t byte : ByteView(id).first(sizeof(start))) start = start << 8 | byte;
  return start;
}

void ListDigest::write(Writer& out) const {
  out.raw(hash);
  out.varint(height);
}

ListDigest ListDigest::read(Reader& in) { return {.hash = in.array<kHashBytes>(), .height = in.varint()}; }

HeadList::HeadList(std::vector<ListedHead> heads) : heads_(std::move(heads)) {
  std::ranges::sort(heads_, {}, &ListedHead::bundle);
  Writer out(bytes_);
  out.u8(kListVersion);
  for (const ListedHead& head : heads_) {
    out.sized(as_bytes(head.bundle));
    out.varint(head.number);
    out.varint(head.total_bytes);
    out.raw(head.id);
    out.raw(head.content_hash);
    out.u8(head.withdrawn ? 1 : 0);
    digest_.height += head.number;
  }
  digest_.hash = crypto::sha256(bytes_);
}

std::optional<HeadList> HeadList::parse(ByteView bytes) {
  Reader in(bytes);
  if (in.u8() != kListVersion) return std::nullopt;
  std::vector<ListedHead> heads;
  while (in.left() > 0) {
    ListedHead head{.bundle = std::string(as_text(in.sized(kLabelBytesMax))),
                    .number = in.varint(),
                    .total_bytes = in.varint(),
                    .id = in.array<kHashBytes>(),
                    .content_hash = in.array<kHashBytes>(),
                    .withdrawn = in.varint(1) == 1};
    if (!in.ok() || (!heads.empty() && head.bundle <= heads.back().bundle)) return std::nullopt;
    heads.push_back(std::move(head));
  }
  return HeadList(std::move(heads));
}

}  // namespace kestrel::census
