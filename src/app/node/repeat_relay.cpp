#include "app/node/repeat_relay.hpp"

#include <utility>

namespace kestrel::node {
namespace {

constexpr std::uint8_t kRepeats = link::first_byte(link::Channel::repeats, 0);
constexpr std::uint8_t kReceipt = link::first_byte(link::Channel::repeats, 1);
constexpr std::size_t kFullBytes = 512;           // one more repeat still fits a datagram
constexpr Duration kGapMin = 1s, kGapMax = 1min;  // an earlier release sends no receipt

}  // namespace

void RepeatRelay::add(const bundle::Repeat& repeat) {
  if (is_stale_(repeat)) return;
  repeats_.add(repeat);
  due_at_ = kLongAgo;
}

bool RepeatRelay::take_news() {
  const std::uint64_t end = repeats_.log().empty() ? news_end_ : repeats_.log().rbegin()->first + 1;
  return std::exchange(news_end_, end) < end;
}

void RepeatRelay::on_neighbour(link::ConnectionId connection, bool is_neighbour) {
  if (is_neighbour) {
    neighbours_.try_emplace(connection);
    due_at_ = kLongAgo;
  } else {
    neighbours_.erase(connection);
  }
}

void RepeatRelay::on_message(Time now, link::ConnectionId connection, ByteView message) {
  Reader in(message);
  const std::uint8_t kind = in.u8();
  const std::uint64_t end = in.varint();
  if (!in.ok()) return;
  if (kind == kRepeats) {
    for (const bundle::Repeat& repeat : bundle::parse_repeats(in.raw(in.left()))) add(repeat);
    Bytes receipt{kReceipt};
    Writer(receipt).varint(end);
    send_(now, connection, receipt);
  } else if (const auto told = neighbours_.find(connection);
             kind == kReceipt && told != neighbours_.end() && end > told->second.confirmed) {
    told->second = {.confirmed = end};
    due_at_ = kLongAgo;
  }
}

Time RepeatRelay::poll(Time now) {
  if (now < due_at_) return due_at_;
  due_at_ = kNever;
  for (auto& [connection, told] : neighbours_) {
    auto next = repeats_.log().lower_bound(told.confirmed);
    if (next == repeats_.log().end()) continue;
    if (now >= told.again_at) {
      Bytes repeats, message{kRepeats};
      for (; next != repeats_.log().end() && repeats.size() < kFullBytes; ++next)
        write_part(Writer(repeats), next->second);
      Writer(message).varint(std::prev(next)->first + 1);
      Writer(message).raw(repeats);
      send_(now, connection, message);
      told.gap = std::clamp(told.gap * 3 / 2, kGapMin, kGapMax);
      told.again_at = now + told.gap;
    }
    due_at_ = std::min(due_at_, told.again_at);
  }
  return due_at_;
}

}  // namespace kestrel::node
