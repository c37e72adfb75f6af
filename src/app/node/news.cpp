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
}

membership::Enclosures::News News::from(std::uint64_t first, std::size_t bytes_max) const {
  membership::Enclosures::News news{.end = end_};
  for (auto next = heads_.lower_bound(first); next != heads_.end(); ++next) {
    const std::size_t size_before = news.bytes.size();
    Writer(news.bytes).sized(next->second.bytes());
    if (news.bytes.size() <= bytes_max) continue;
    news.bytes.resize(size_before);
    news.end = next->first;
    break;
  }
  return news;
}

std::vector<ByteView> News::parse(ByteView bytes) {
  std::vector<ByteView> heads;
  for (Reader in(bytes); in.left() > 0;) {
    const ByteView head = in.sized(bundle::kHeadBytesMax);
    if (in.ok()) heads.push_back(head);
  }
  return heads;
}

}  // namespace kestrel::node
