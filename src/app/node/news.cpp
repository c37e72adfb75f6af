#include "app/node/news.hpp"

namespace kestrel::node {

static_assert(bundle::kHeadBytesMax + 2 <= membership::Gossip::kNewsBytesMax, "or one head could hold up all news");

void News::add(const bundle::SignedHead& head) {
  if (!head.is_trusted() || !standing_.add(head)) return;
  std::vector<std::uint64_t>& numbers = numbers_[head->name];
  std::erase_if(numbers, [&](std::uint64_t it) { return !standing_.contains(heads_.at(it)) && heads_.erase(it) > 0; });
  heads_.emplace(numbers.emplace_back(end_++), head);
}

void News::clear() {
  heads_.clear();
  numbers_.clear();
  standing_ = {};
  digests_.clear();
}

catalogue::Digest News::with_all(catalogue::Digest digest) const {
  for (const auto& [number, head] : heads_) digest.toggle(head);
  return digest;
}

membership::Enclosures::News News::from(link::ConnectionId contact, std::uint64_t first, std::size_t bytes_max) const {
  membership::Enclosures::News news{.end = end_};
  auto next = heads_.lower_bound(first);
  Bytes own;
  std::optional<catalogue::Digest> difference;
  if (std::ranges::next(next, catalogue::kFewHeads, heads_.end()) != heads_.end()) {
    Writer(own).sized({});
    Writer(own).sized(with_all(catalogue::Digest::fine(heads_.size())).encode());
    if (digests_.contains(contact)) difference = with_all(digests_.at(contact));
  }
  for (; next != heads_.end(); ++next) {
    if (difference && !difference->may_have(next->second->name)) continue;
    const std::size_t size_before = news.bytes.size();
    Writer(news.bytes).sized(next->second.bytes());
    if (size_before == 0 || news.bytes.size() + own.size() <= bytes_max) continue;
    news.bytes.resize(size_before);
    news.end = next->first;
    break;
  }
  if (news.bytes.size() + own.size() <= bytes_max) Writer(news.bytes).raw(own);
  return news;
}

std::vector<ByteView> News::read(link::ConnectionId contact, ByteView bytes) {
  std::vector<ByteView> heads;
  for (Reader in(bytes); in.left() > 0;) {
    if (const ByteView head = in.sized(bundle::kHeadBytesMax); !head.empty()) {
      heads.push_back(head);
    } else if (const auto digest = catalogue::Digest::parse(in.sized())) {
      digests_.insert_or_assign(contact, *digest);
    }
  }
  return heads;
}

}  // namespace kestrel::node
