#include "app/host/udp_sender.hpp"

#include <netinet/udp.h>

#include <system_error>

namespace kestrel::host {
namespace {

// Linux takes 64, but older releases count the IP and UDP headers too.
constexpr std::size_t kSegmentsMax = 60;
constexpr std::size_t kRunBytesMax = 64'000;  // one run must fit one IP packet
constexpr std::size_t kWaitingBytesMax = 2 * kRunBytesMax, kWaitingRunsMax = 32;

// What drivers, tunnels and small MTUs answer to a segmented send.
bool may_be_about_segments(int code) {
  return code == EIO || code == EINVAL || code == EMSGSIZE || code == EOPNOTSUPP || code == ENOPROTOOPT;
}

}  // namespace

UdpSender::UdpSender(const UdpSocket& socket, Warn warn) : socket_(socket), detours_(socket), warn_(std::move(warn)) {}

void UdpSender::send(const link::Address& to, ByteView datagram, const link::Local& from) {
  if (datagram.empty() || (socket_.family == AF_INET && !to.is_v4())) return;
  std::ranges::copy(datagram, place(to, from, 1, datagram.size()).begin());
}

void UdpSender::send(const link::Address& to, const link::Burst& datagrams, const link::Local& from) {
  if (socket_.family == AF_INET && !to.is_v4()) return;
  datagrams.write({place(to, from, datagrams.count, datagrams.bytes), datagrams.bytes});
}

ByteSpan UdpSender::place(const link::Address& to, const link::Local& from, std::size_t count, std::size_t bytes) {
  if (used_ + count * bytes > kWaitingBytesMax || runs_.size() >= kWaitingRunsMax) send_runs();
  for (std::size_t i = 0; i < count; ++i, used_ += bytes) {
    if (runs_.empty() || !can_extend(runs_.back(), to, from, bytes))
      runs_.push_back({.to = to, .from = from, .offset = used_, .segment_bytes = bytes});
    runs_.back().bytes += bytes;
  }
  bytes_.resize(std::max(bytes_.size(), used_));
  return ByteSpan(bytes_).first(used_).last(count * bytes);
}

bool UdpSender::can_extend(const Run& run, const link::Address& to, const link::Local& from, std::size_t bytes) const {
  return socket_.can_segment && run.to == to && run.from == from && bytes <= run.segment_bytes &&
         run.bytes % run.segment_bytes == 0 && run.bytes < kSegmentsMax * run.segment_bytes &&
         run.bytes + bytes <= kRunBytesMax && !unsegmented_.contains(to);
}

void UdpSender::flush(Time now) {
  detours_.poll(now);
  send_runs();
}

void UdpSender::send_runs() {
  envelopes_.resize(runs_.size());
  messages_.resize(runs_.size());
  for (std::size_t i = 0; i < runs_.size(); ++i) messages_[i].msg_hdr = address(runs_[i], envelopes_[i]);
  for (std::size_t next = 0; next < runs_.size();) {
    const int fd = detours_.towards(runs_[next].to);
    unsigned count = 1;
    while (next + count < runs_.size() && detours_.towards(runs_[next + count].to) == fd) ++count;
    const int sent = ::sendmmsg(fd, &messages_[next], count, 0);
    if (sent > 0) {
      next += static_cast<std::size_t>(sent);
    } else {
      recover(runs_[next++], errno);
    }
  }
  runs_.clear();
  used_ = 0;
}

msghdr UdpSender::address(const Run& run, Envelope& envelope) {
  envelope.to = SocketAddress::of(run.to, socket_.family);
  envelope.vector = {&bytes_[run.offset], run.bytes};
  msghdr message{.msg_name = &envelope.to,
                 .msg_namelen = envelope.to.size(),
                 .msg_iov = &envelope.vector,
                 .msg_iovlen = 1,
                 .msg_control = &envelope.control};
  if (run.bytes > run.segment_bytes) {
    append_control(message, SOL_UDP, UDP_SEGMENT, static_cast<std::uint16_t>(run.segment_bytes));
  }
  if (const bool has_source = run.from.ip != link::Local{}.ip; has_source || run.to.way != 0) {
    const link::Address own =
        !has_source && run.to.is_v4() ? link::Address::v4(INADDR_ANY, 0) : link::Address{run.from.ip};
    const SocketAddress source = SocketAddress::of(own, socket_.family);
    if (socket_.family == AF_INET) {
      append_control(message, IPPROTO_IP, IP_PKTINFO,
                     in_pktinfo{.ipi_ifindex = run.to.way, .ipi_spec_dst = source.v4.sin_addr});
    } else {
      append_control(message, IPPROTO_IPV6, IPV6_PKTINFO,
                     in6_pktinfo{.ipi6_addr = source.v6.sin6_addr, .ipi6_ifindex = run.to.way});
    }
  }
  return message;
}

bool UdpSender::send_now(const Run& run) {
  Envelope envelope;
  const msghdr message = address(run, envelope);
  return ::sendmsg(detours_.towards(run.to), &message, 0) >= 0;
}

bool UdpSender::send_one_by_one(const Run& run) {
  bool any_left = false;
  for (std::size_t at = 0; at < run.bytes; at += run.segment_bytes) {
    const std::size_t bytes = std::min(run.segment_bytes, run.bytes - at);
    any_left = send_now({run.to, run.from, run.offset + at, bytes, bytes}) || any_left;
  }
  return any_left;
}

void UdpSender::recover(Run run, int code) {
  if (code == EAGAIN) {
    const int full = detours_.towards(run.to);
    detours_.on_full();
    if (detours_.towards(run.to) != full) send_now(run);
  }
  if (is_congestion(code)) return;
  run.from = {};  // this machine may no longer have that address
  if (send_now(run)) return;
  code = errno;

  if (may_be_about_segments(code) && run.segment_bytes > datagram_bytes_towards(run.to)) {
    // A link is about to send shorter ones, but a handshake or a cast cannot.
    allow_fragments(detours_.towards(run.to), true);
    send_one_by_one(run);
    return allow_fragments(detours_.towards(run.to), run.to.is_multicast());
  }
  if (run.bytes == run.segment_bytes || !may_be_about_segments(code) || !send_one_by_one(run)) {
    refusal_ = code;
    return;
  }
  if (unsegmented_.empty()) {
    warn_(fmt::format("the route to {} refuses segmented sends ({}), so packets go one by one on such routes",
                      run.to.text(), std::generic_category().message(code)));
  }
  if (unsegmented_.size() == kUnsegmentedMax) unsegmented_.clear();
  unsegmented_.insert(run.to);
}

std::optional<std::string> UdpSender::take_refusal() {
  if (refusal_ == 0) return std::nullopt;
  return std::generic_category().message(refusal_.exchange(0));
}

}  // namespace kestrel::host
