#include "app/host/network.hpp"

#include "app/host/clock.hpp"
#include "app/host/parallel.hpp"
#include "net/link/datagram.hpp"

namespace kestrel::host {
namespace {

constexpr Duration kLull = 1s;  // with no burst, after which the threads rest however busy the loop is
// Of what may wait in the socket and not in an impaired link. The rest of the buffer is for bursts.
constexpr Duration kUnreadMax = 100ms;
constexpr double kUnreadShare = 0.5;

}  // namespace

Network::Network(UdpSocket socket, const Impairment& impairment, std::uint64_t seed, Warn warn)
    : warn_(std::move(warn)), own_(std::move(socket), false, warn_), threads_(own_.socket, core_count() - 1) {
  if (impairment.changes_anything())
    lines_ = Lines{{impairment.up(), seed, impairment.channel}, {impairment.down(), ~seed}};
  if (lines_ && impairment.postdates) postdates_.emplace();
  if (!postdates_) unread_byte_time_ = kUnreadShare * netem::byte_time(impairment.down_bits_per_second);
}

// The Node's time never goes back, and it times each path by its arrivals. So all sockets are read in one order.
std::size_t Network::receive(std::size_t datagrams_max, const Deliver& deliver) {
  receivers_.assign({&own_.receiver});
  if (groups_) groups_->add_receivers(receivers_);
  if (spare_) receivers_.push_back(&spare_->receiver);
  if (!lines_) return UdpReceiver::receive(receivers_, datagrams_max, deliver);
  const Time now = host::now();
  const auto pass = [&](Time at, const link::Address& from, ByteSpan bytes, const link::Local& to) {
    postdates_ ? postdates_->hold(at, from, bytes, to) : lines_->down.pass(now, at, from, bytes, to, deliver);
  };
  // What cannot have crossed the link yet stays unread, or it would be copied and then opened from a cold buffer.
  unread_from_ = kNever;
  return UdpReceiver::receive(receivers_, datagrams_max, pass, [&](const UdpSocket& socket, Time at) {
    const bool has_room = now - at < std::min<netem::ExactTime>(kUnreadMax, socket.buffer_bytes * unread_byte_time_);
    if (has_room && lines_->down.holds_past(now)) unread_from_ = now;
    return unread_from_ == kNever;
  });
}

void Network::release(Time now, const Deliver& deliver) {
  if (postdates_) postdates_->release(now, lines_->down);
  if (lines_) lines_->down.release(now, deliver);
}

void Network::send(Time now, const link::Address& to, ByteView datagram, const link::Local& from) {
  if (!lines_) return transmit(now, to, datagram, from);
  if (!postdates_ || !postdates_->understood_at(to)) return lines_->up.enter(now, to, datagram, from);
  if (const auto due = lines_->up.carry(now, datagram.size()))
    transmit(now, to, postdates_->mark(datagram, *due), from);
}

void Network::send(Time now, const link::Address& to, link::Burst datagrams, const link::Local& from) {
  if (!from.spare_port && !lines_) return transmit(now, to, std::move(datagrams), from);
  if (!from.spare_port && !postdates_ && lines_->up.is_brief(datagrams))
    return lines_->up.enter(now, to, made_portable(std::move(datagrams)), from);
  made_.resize(std::max(made_.size(), datagrams.count * datagrams.bytes));
  const link::Slots slots(ByteSpan(made_).first(datagrams.count * datagrams.bytes), datagrams.bytes);
  datagrams.write(slots);
  for (std::size_t i = 0; i < datagrams.count; ++i) send(now, to, slots[i], from);
}

void Network::transmit(Time now, const link::Address& to, link::Burst datagrams, const link::Local& from) {
  std::shared_ptr<UdpSender> outlet = to.is_multicast() && groups_ ? groups_->sender_to(to) : nullptr;
  if (to.is_multicast() && !outlet) return;
  burst_at_ = now;
  if (threads_.in_use()) return threads_.send(now, to, std::move(datagrams), from, std::move(outlet));
  (outlet ? *outlet : own_.sender).send(to, datagrams, from);
}

// It keeps its place among the bursts, since a tick says how much data has gone before it.
void Network::multicast(Time now, const link::Address& to, ByteView datagram) {
  const auto copy = [&](const link::Slots& slots) { std::ranges::copy(datagram, slots[0].begin()); };
  transmit(now, to, link::Burst{1, datagram.size(), false, copy}, {});
  if (link::Kind{datagram.front()} == link::Kind::cast_data || !groups_) return;
  // A train is timed by its gaps, and a virtual device would hand it on as one packet.
  threads_.in_use() ? threads_.hand_over() : groups_->flush(now);
}

void Network::transmit(Time now, const link::Address& to, ByteView datagram, const link::Local& from) {
  if (to.is_multicast()) return multicast(now, to, datagram);
  if (!from.spare_port) return own_.sender.send(to, datagram, from);
  if (!spare_) {
    Result<UdpSocket> opened = UdpSocket::open({own_.socket.address.ip, 0});
    if (!opened) return;  // like any other loss
    spare_.emplace(std::move(*opened), true, warn_);
    spare_closes_at_ = now + kSpareSilenceMax;
  }
  spare_->sender.send(to, datagram, from);
}

Time Network::flush(Time now, Time next_beat) {
  if (lines_) {
    lines_->up.release(
        now,
        [&](Time, const link::Address& to, ByteSpan bytes, const link::Local& from) { transmit(now, to, bytes, from); },
        [&](const link::Address& to, link::Burst burst, const link::Local& from) {
          transmit(now, to, std::move(burst), from);
        });
  }
  own_.sender.flush(now);
  if (groups_ && !threads_.in_use()) groups_->flush(now);
  load_.add_help(threads_.flush(now < burst_at_ + kLull && load_.busy(now)));
  const Time groups_due = groups_ ? groups_->poll(now) : kNever;
  if (spare_) {
    spare_->sender.flush(now);
    if (spare_->receiver.take_heard()) spare_closes_at_ = now + kSpareSilenceMax;
    if (now >= spare_closes_at_) spare_.reset();
  }
  if (!lines_) return groups_due;
  const Time arrival = std::min(lines_->down.next_due(), postdates_ ? postdates_->next_due() : kNever);
  return std::min({groups_due, lines_->up.next_due(), std::max(arrival, next_beat)});
}

}  // namespace kestrel::host
