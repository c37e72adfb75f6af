#include "fleet/census/head_list.hpp"

namespace kestrel::census {
namespace {

constexpr std::uint8_t kListVersion = 1;
constexpr std::size_t kHashBytes = sizeof(crypto::Hash);
constexpr unsigned kWithdrawn = 1, kHasAudience = 2, kRollback = 4;

// By name, and the newest first.
bool goes_before(const ListedHead& a, const ListedHead& b) {
  return std::tuple(std::string_view(a.bundle), b.rank().key(), b.id) <
         std::tuple(std::string_view(b.bundle), a.rank().key(), a.id);
}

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
  std::ranges::sort(heads_, goes_before);
  Writer out(bytes_);
  out.u8(kListVersion);
  std::optional<std::string_view> last;
  for (const ListedHead& head : heads_) {
    out.sized(as_bytes(head.bundle));
    out.varint(head.number);
    out.varint(head.total_bytes);
    out.raw(head.id);
    out.raw(head.content_hash);
    out.u8((head.withdrawn ? kWithdrawn : 0) | (head.audience.empty() ? 0 : kHasAudience) |
           (head.is_rollback ? kRollback : 0));
    if (!head.audience.empty()) out.sized(bundle::encode_words(head.audience));
    if (std::exchange(last, head.bundle) != head.bundle) digest_.height += head.number;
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
                    .content_hash = in.array<kHashBytes>()};
    const std::uint64_t kind = in.varint(kHasAudience | kRollback);
    head.withdrawn = (kind & kWithdrawn) != 0;
    head.is_rollback = (kind & kRollback) != 0;
    if (head.withdrawn && kind != kWithdrawn) in.fail();
    if ((kind & kHasAudience) != 0) {
      Reader words(in.sized(bundle::kHeadBytesMax));
      head.audience = bundle::read_words(words);
      if (!words.ok() || head.audience.empty()) in.fail();
    }
    if (!in.ok() || (!heads.empty() && !goes_before(heads.back(), head))) return std::nullopt;
    heads.push_back(std::move(head));
  }
  return HeadList(std::move(heads));
}

}  // namespace kestrel::census
