#include "app/host/postdates.hpp"

namespace kestrel::host {
namespace {

constexpr std::uint64_t kMagic = 0x0165'7461'6474'736f;  // "ostdate", and the format's version
constexpr std::size_t kMarkBytes = 16;
constexpr std::size_t kUnmarkedMax = 1024, kHeldMax = 1 << 16;
constexpr Duration kAheadMax = 1min;

}  // namespace

ByteView Postdates::mark(ByteView datagram, Time leaves_at) {
  marked_.assign(datagram.begin(), datagram.end());
  Writer out(marked_);
  out.fixed(static_cast<std::uint64_t>(leaves_at.time_since_epoch().count()));
  out.fixed(kMagic);
  return marked_;
}

void Postdates::hold(Time arrived_at, const link::Address& from, ByteView datagram, const link::Local& at) {
  Reader in(datagram.last(std::min(datagram.size(), kMarkBytes)));
  const Time leaves_at{Duration(in.fixed<std::uint64_t>())};
  Time due = std::max(arrived_at, released_until_);
  if (in.fixed<std::uint64_t>() == kMagic) {
    unmarked_.erase(from);
    datagram = datagram.first(datagram.size() - kMarkBytes);
    due = std::clamp(leaves_at, due, due + kAheadMax);
  } else {
    if (unmarked_.size() == kUnmarkedMax) unmarked_.clear();
    unmarked_.insert(from);
  }
  if (held_.size() == kHeldMax) return;
  if (spare_.empty()) spare_.emplace_back();
  spare_.back().assign(datagram.begin(), datagram.end());
  held_.push_back({{due, from, at, std::move(spare_.back())}, serial_++});
  spare_.pop_back();
  std::ranges::push_heap(held_, std::greater{});
}

void Postdates::release(Time now, DelayLine& line) {
  for (; next_due() <= now; held_.pop_back()) {
    released_until_ = next_due();
    std::ranges::pop_heap(held_, std::greater{});
    spare_.push_back(line.exchange(std::move(held_.back().datagram)));
  }
}

}  // namespace kestrel::host
