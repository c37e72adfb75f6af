#include "fleet/census/head_list.hpp"

namespace kestrel::census {
namespace {

constexpr std::uint64_t kHeightOfWithdrawal = 1 << 20;  // more than the versions that a signer who missed it can add
constexpr std::uint8_t kListVersion = 1, kDifference = 2;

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

void ListedHead::lay_out(Codec& io) {
  bool is_trial = !audience.empty(), was_withdrawn = last_withdrawal != 0;
  io.sized(bundle, kLabelBytesMax).varint(number).varint(total_bytes).raw(id).raw(content_hash);
  io.flags(withdrawn, is_trial, is_rollback, was_withdrawn);
  if (was_withdrawn) io.varint(last_withdrawal);
  io.require(was_withdrawn == (last_withdrawal != 0));
  if (is_trial) bundle::lay_out_words(io, audience, bundle::kHeadBytesMax);
  io.require(is_trial != audience.empty() && !(withdrawn && (is_trial || is_rollback)));
}

HeadList::HeadList(std::vector<ListedHead> heads) : heads_(std::move(heads)) {
  std::ranges::sort(heads_, goes_before);
  Writer out(bytes_);
  out.u8(kListVersion);
  std::optional<std::string_view> last;
  for (const ListedHead& head : heads_) {
    write_part(out, head);
    if (std::exchange(last, head.bundle) != head.bundle)
      digest_.height += head.last_withdrawal * kHeightOfWithdrawal + head.number;
  }
  digest_.hash = crypto::sha256(bytes_);
}

std::optional<HeadList> HeadList::parse(ByteView bytes) {
  Reader in(bytes);
  if (in.u8() != kListVersion) return std::nullopt;
  std::vector<ListedHead> heads;
  while (in.left() > 0) {
    auto head = read_part<ListedHead>(in);
    if (!in.ok() || (!heads.empty() && !goes_before(heads.back(), head))) return std::nullopt;
    heads.push_back(std::move(head));
  }
  return HeadList(std::move(heads));
}

Bytes HeadList::difference_from(const HeadList& base) const {
  Bytes kept(divide_up(base.heads_.size(), 8));
  std::vector<ListedHead> added;
  for (const ListedHead& head : heads_) {
    const auto found = std::ranges::lower_bound(base.heads_, head, goes_before);
    const auto place = static_cast<std::size_t>(found - base.heads_.begin());
    if (found != base.heads_.end() && *found == head) {
      kept[place / 8] |= 1 << place % 8;
    } else {
      added.push_back(head);
    }
  }
  Bytes bytes{kDifference};
  Writer(bytes).raw(kept);
  Writer(bytes).raw(HeadList(std::move(added)).bytes());
  return bytes;
}

SharedList read_list(ByteView bytes, const HeadList* base) {
  const bool is_difference = base != nullptr && !bytes.empty() && bytes[0] == kDifference;
  Reader in(bytes.subspan(is_difference ? 1 : 0));
  const ByteView kept = in.raw(is_difference ? divide_up(base->heads().size(), 8) : 0);
  std::optional<HeadList> list = HeadList::parse(in.rest());
  if (!list || !in.ok()) return nullptr;
  if (!is_difference) return std::make_shared<const HeadList>(std::move(*list));
  std::vector<ListedHead> heads = list->heads();
  for (std::size_t place = 0; place < base->heads().size(); ++place) {
    if ((kept[place / 8] >> place % 8 & 1) != 0) heads.push_back(base->heads()[place]);
  }
  return std::make_shared<const HeadList>(std::move(heads));
}

}  // namespace kestrel::census
