#include "app/host/impaired_link.hpp"

#include <cassert>

#include "core/code/lines.hpp"

namespace kestrel::host {
namespace {

constexpr Duration kBrief = 1ms;

std::size_t bytes_as_one(const link::Burst& burst) {
  return burst.count * (burst.bytes + netem::kHeaderBytes) - netem::kHeaderBytes;
}

}  // namespace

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
  return up_bits_per_second > 0 || down_bits_per_second > 0 || loss > 0 || round_trip > 0us || channel;
}

std::optional<Time> DelayLine::carry(Time now, std::size_t bytes) {
  const std::uint32_t on_wire = static_cast<std::uint32_t>(bytes) + netem::kHeaderBytes;
  const std::optional<Time> out = channel_ ? channel_->pass(now, on_wire) : now;
  return out ? model_.carry(*out, on_wire) : std::nullopt;
}

void DelayLine::enter(Time now, const link::Address& address, ByteView datagram, const link::Local& local) {
  if (const auto due = carry(now, datagram.size())) hold(*due, address, datagram, local);
}

bool DelayLine::is_brief(const link::Burst& burst) const { return bytes_as_one(burst) * byte_time_ <= kBrief; }

void DelayLine::enter(Time now, const link::Address& address, link::Burst burst, const link::Local& local) {
  assert(burst.portable);
  if (const auto due = carry(now, bytes_as_one(burst)))
    held_.push_back({*due, address, local, {}, std::make_unique<link::Burst>(std::move(burst))});
}

void DelayLine::pass(Time now, Time entered_at, const link::Address& address, ByteSpan datagram,
                     const link::Local& local, const Deliver& deliver) {
  const auto due = carry(entered_at, datagram.size());
  if (!due) return;
  if (*due <= now) release(now, deliver);
  *due <= now&& held_.empty() ? deliver(*due, address, datagram, local) : hold(*due, address, datagram, local);
}

void DelayLine::hold(Time due, const link::Address& address, ByteView datagram, const link::Local& local) {
  held_.emplace_back(Held{due, address, local, take_spare()}).bytes.assign(datagram.begin(), datagram.end());
  if (!spare_.empty()) code::prefetch(spare_.back().data(), spare_.back().size());
}

Bytes DelayLine::exchange(Held datagram) {
  const auto due = carry(datagram.due, datagram.bytes.size());
  if (!due) return std::move(datagram.bytes);
  held_.emplace_back(std::move(datagram)).due = *due;
  return take_spare();
}

Bytes DelayLine::take_spare() {
  if (spare_.empty()) return {};
  Bytes buffer = std::move(spare_.back());
  spare_.pop_back();
  return buffer;
}

void DelayLine::release(Time now, const Deliver& deliver, const DeliverBurst& deliver_burst) {
  for (; next_due() <= now; held_.pop_front()) {
    if (held_.size() > 1) code::prefetch(held_[1].bytes.data(), held_[1].bytes.size());
    Held& first = held_.front();
    if (first.burst) {
      deliver_burst(first.address, std::move(*first.burst), first.local);
      continue;
    }
    deliver(first.due, first.address, first.bytes, first.local);
    spare_.push_back(std::move(first.bytes));
  }
}

}  // namespace kestrel::host
