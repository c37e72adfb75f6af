#include "sim/engine/flow.hpp"

namespace kestrel::sim {

namespace {
constexpr std::uint32_t kPacketBytes = 1500, kAcknowledgmentBytes = 52;
}

void Flow::on_timeout(Time now) {
  if (sent_ > 0) {
    threshold_ = std::max(2.0, window_ / 2);
    window_ = 1;
    settled_ = recovered_at_ = sent_;
  }
  fill_window(now);
}

void Flow::on_acknowledged(Time now, const Datagram::FlowMark& mark) {
  delivered_bytes_ += kPacketBytes;
  rtt_ = now - mark.sent_at;
  if (mark.number < settled_) return;
  if (mark.number > std::max(settled_, recovered_at_)) {
    window_ = threshold_ = std::max(2.0, window_ / 2);
    recovered_at_ = sent_;
  } else if (mark.number >= recovered_at_) {
    window_ += window_ < threshold_ ? 1 : 1 / window_;
  }
  settled_ = mark.number + 1;
  fill_window(now);
}

void Flow::fill_window(Time now) {
  for (; sent_ - settled_ + 1 <= window_; ++sent_) {
    const Datagram packet{.wire_bytes = kPacketBytes, .mark = Datagram::FlowMark{index_, sent_, now}};
    network_.send_direct(now, spec_.from, spec_.to, std::make_unique<Datagram>(packet));
  }
  timeout_at_ = now + 2 * rtt_ + 200ms;
}

void Flow::acknowledge(Time now, const Datagram& packet, Network& network) {
  const Datagram reply{.wire_bytes = kAcknowledgmentBytes, .mark = packet.mark};
  network.send_direct(now, packet.to, packet.from, std::make_unique<Datagram>(reply));
}

}  // namespace kestrel::sim
