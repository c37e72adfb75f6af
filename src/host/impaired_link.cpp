#include "host/impaired_link.hpp"

namespace kestrel::host {

netem::LinkConfig Impairment::up() const {
  return {.bits_per_second = up_bits_per_second, .queue = queue, .delay = {.fixed = round_trip / 2}};
}

netem::LinkConfig Impairment::down() const {
  return {.bits_per_second = down_bits_per_second,
          .queue = queue,
          .delay = {.fixed = round_trip / 2},
          .loss = loss,
          .burst = burst};
}

bool Impairment::changes_anything() const {
  return up_bits_per_second > 0 || down_bits_per_second > 0 || loss > 0 || round_trip > 0us;
}

void DelayLine::enter(Time now, const link::Address& address, ByteView datagram, const link::Local& local) {
  const auto due = model_.carry(now, static_cast<std::uint32_t>(datagram.size()) + netem::kHeaderBytes);
  if (!due) return;
  if (spare_.empty()) spare_.emplace_back();
  spare_.back().assign(datagram.begin(), datagram.end());
  held_.push_back({*due, address, local, std::move(spare_.back())});
  spare_.pop_back();
}

void DelayLine::release(Time now, const Deliver& deliver) {
  for (; next_due() <= now; held_.pop_front()) {
    Held& first = held_.front();
    deliver(first.due, first.address, first.bytes, first.local);
    spare_.push_back(std::move(first.bytes));
  }
}

}  // namespace kestrel::host
