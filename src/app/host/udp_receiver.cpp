#include "app/host/udp_receiver.hpp"

#include <netinet/udp.h>

#include "app/host/clock.hpp"
#include "app/host/control_message.hpp"
#include "net/link/datagram.hpp"

namespace kestrel::host {
namespace {

constexpr std::size_t kSlots = 16;
// The kernel may join up to 64 KiB of datagrams (UDP GRO). The extra keeps the slots out of each other's cache sets.
constexpr std::size_t kSlotBytes = 65536 + 1280;
constexpr std::size_t kBatchBytes = 64 << 10;  // about. More would leave the cache before its turn

struct Details {
  link::Local local;
  std::optional<Duration> stamp;
  int segment_bytes = 0;
  unsigned interface = 0;
};

Details details_of(msghdr& message) {
  Details details;
  for (cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr; header = CMSG_NXTHDR(&message, header)) {
    if (timespec stamp{}; read_control(*header, SOL_SOCKET, SCM_TIMESTAMPNS, stamp)) {
      details.stamp = duration_of(stamp);
    } else if (in_pktinfo v4{}; read_control(*header, IPPROTO_IP, IP_PKTINFO, v4)) {
      details.local.ip = link::Address::v4(ntohl(v4.ipi_spec_dst.s_addr), 0).ip;
      details.interface = static_cast<unsigned>(v4.ipi_ifindex);
    } else if (in6_pktinfo v6{}; read_control(*header, IPPROTO_IPV6, IPV6_PKTINFO, v6)) {
      std::memcpy(details.local.ip.data(), &v6.ipi6_addr, sizeof v6.ipi6_addr);
      details.interface = v6.ipi6_ifindex;
    } else {
      read_control(*header, SOL_UDP, UDP_GRO, details.segment_bytes);
    }
  }
  return details;
}

}  // namespace

struct UdpReceiver::Batch {
  std::array<mmsghdr, kSlots> messages;
  std::array<iovec, kSlots> vectors;
  std::array<SocketAddress, kSlots> senders;
  std::array<ControlBuffer, kSlots> controls;
  std::array<Details, kSlots> details;
  std::array<Time, kSlots> times;
  std::array<std::array<std::uint8_t, kSlotBytes>, kSlots> bytes;  // pages that stay untouched take no memory

  void prepare(std::size_t slot) {
    vectors[slot] = {bytes[slot].data(), kSlotBytes};
    messages[slot].msg_hdr = {.msg_name = &senders[slot],
                              .msg_namelen = sizeof(SocketAddress),
                              .msg_iov = &vectors[slot],
                              .msg_iovlen = 1,
                              .msg_control = &controls[slot],
                              .msg_controllen = sizeof(ControlBuffer)};
  }
};

UdpReceiver::UdpReceiver(const UdpSocket& socket, bool is_spare)
    : socket_(socket), is_spare_(is_spare), batch_(std::make_unique_for_overwrite<Batch>()), slots_(kSlots) {
  for (std::size_t slot = 0; slot < kSlots; ++slot) batch_->prepare(slot);
}

UdpReceiver::~UdpReceiver() = default;

std::size_t UdpReceiver::receive(std::span<UdpReceiver* const> all, std::size_t datagrams_max, const Deliver& deliver,
                                 const std::function<bool(const UdpSocket&, Time)>& wants) {
  const Time began_at = host::now();
  for (UdpReceiver* one : all) one->delivered_ = 0, one->dry_ = false;
  for (std::size_t datagrams = 0;;) {
    UdpReceiver* first = nullptr;
    Time first_at = kNever;
    for (UdpReceiver* one : all) {
      if (const Time at = one->peek(datagrams_max, began_at); at < first_at) first = one, first_at = at;
    }
    if (first == nullptr || (wants && !wants(first->socket_, first_at))) return datagrams;
    datagrams += first->deliver_next(deliver);
  }
}

Time UdpReceiver::peek(std::size_t datagrams_max, Time began_at) {
  // A cast that was followed any further would carry the time past what has come to the peer's own socket meanwhile.
  if (next_ == filled_ && !dry_ && delivered_ < datagrams_max &&
      (latest_ <= began_at || !socket_.address.is_multicast()))
    read_batch();
  return next_ < filled_ ? batch_->times[next_] : kNever;
}

void UdpReceiver::read_batch() {
  // An error is like an empty socket. ICMP errors do not reach one that is unconnected and has no IP_RECVERR.
  filled_ = static_cast<std::size_t>(
      std::max(0, ::recvmmsg(socket_.fd.get(), batch_->messages.data(), slots_, MSG_DONTWAIT, nullptr)));
  next_ = 0;
  dry_ = filled_ < slots_;
  if (filled_ == 0) return;
  heard_ = true;
  // In this order, a pause between the two makes datagrams seem late, never quicker than the path can be.
  const auto calendar = std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch());
  const Time now = host::now();
  std::size_t bytes = 1;
  for (std::size_t slot = 0; slot < filled_; ++slot) {
    const Details& details = batch_->details[slot] = details_of(batch_->messages[slot].msg_hdr);
    // Only the stamp's age is used, and a jump of the date can at worst pin it to one end of this range.
    batch_->times[slot] = latest_ = std::clamp(now - (calendar - details.stamp.value_or(calendar)), latest_, now);
    bytes += batch_->messages[slot].msg_len;
    batch_->prepare(slot);
  }
  slots_ = std::clamp<std::size_t>(kBatchBytes * filled_ / bytes, 2, std::min(2 * slots_, kSlots));
}

std::size_t UdpReceiver::deliver_next(const Deliver& deliver) {
  const std::size_t slot = next_++;
  const mmsghdr& message = batch_->messages[slot];
  const Details& details = batch_->details[slot];
  const bool of_group = socket_.address.is_multicast();
  link::Address from = batch_->senders[slot].address();
  // A group may be heard by an interface that no route leads back by.
  if (of_group && details.interface < link::kSecondPath) from.way = static_cast<link::Way>(details.interface);
  link::Local to = of_group ? link::Local{} : details.local;
  to.spare_port = is_spare_;

  ByteSpan rest(batch_->bytes[slot].data(), message.msg_len);
  const std::size_t step = details.segment_bytes > 0 ? static_cast<std::size_t>(details.segment_bytes) : rest.size();
  std::size_t count = 0;
  for (; !rest.empty(); ++count) {
    const ByteSpan datagram = rest.first(std::min(step, rest.size()));
    rest = rest.subspan(datagram.size());
    if (!of_group || link::is_of_cast(datagram)) deliver(batch_->times[slot], from, datagram, to);
  }
  count = std::max<std::size_t>(count, 1);
  delivered_ += count;
  return count;
}

}  // namespace kestrel::host
