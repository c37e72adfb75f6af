#include "net/link/beacon.hpp"

#include "net/link/datagram.hpp"

namespace kestrel::link {
namespace {

constexpr std::size_t kMacBytes = 16;
constexpr unsigned kFirstBeacons = 7;
constexpr Duration kFirstGap = 50ms;  // each is twice the last
constexpr Duration kSteadyGap = 30s;
constexpr Duration kPromptGap = 1s;  // a newcomer hears from others within this, and prompts them no more often
constexpr unsigned kEnoughHeard = 4;

}  // namespace

Beacons::Beacons(const crypto::Secret& fleet_secret, std::uint64_t seed)
    : key_(crypto::hmac(fleet_secret, as_bytes("kestrel link 1 beacon"))), random_(seed), sender_(random_.next()) {}

Duration Beacons::within(Duration limit) { return from_seconds(to_seconds(limit) * random_.uniform()); }

void Beacons::restart(Time now) {
  due_ = now;
  sent_ = 0;
}

bool Beacons::poll(Time now) {
  if (now < due_) return false;
  const bool needed = sent_ < kFirstBeacons || heard_ < kEnoughHeard;
  heard_ = 0;
  sent_ = std::min(sent_ + 1, kFirstBeacons + 1);
  const Duration gap = sent_ < kFirstBeacons ? kFirstGap * (1 << sent_) : kSteadyGap;
  due_ = now + gap / 2 + within(gap / 2);
  return needed;
}

Bytes Beacons::make(const Address& own, const std::optional<Address>& usual) const {
  Bytes beacon;
  Writer out(beacon);
  out.u8(static_cast<std::uint8_t>(Kind::beacon));
  out.fixed(sender_);
  out.u8(sent_ <= kFirstBeacons ? 1 : 0);
  own.write(out);
  if (usual) usual->write(out);
  const crypto::Hash mac = crypto::hmac(key_, beacon);
  out.raw(ByteView(mac).first(kMacBytes));
  return beacon;
}

std::optional<Address> Beacons::receive(Time now, ByteView datagram,
                                        const std::function<bool(const Address&)>& is_on_own_network) {
  Reader in(datagram);
  const auto kind = static_cast<Kind>(in.u8());
  const auto sender = in.fixed<std::uint64_t>();
  const bool is_new = in.u8() != 0;
  const Address address = Address::read(in);
  if (in.left() > kMacBytes && (!is_on_own_network || is_on_own_network(Address::read(in)))) return std::nullopt;
  const ByteView claimed = in.raw(kMacBytes);
  if (!in.done() || kind != Kind::beacon || sender == sender_ || !address.is_unicast()) return std::nullopt;
  const crypto::Hash mac = crypto::hmac(key_, datagram.first(datagram.size() - kMacBytes));
  if (!crypto::same_secret(claimed, ByteView(mac).first(kMacBytes))) return std::nullopt;
  ++heard_;
  if (is_new && now >= prompted_at_ + kPromptGap) {
    prompted_at_ = now;
    heard_ = 0;
    due_ = std::min(due_, now + within(kPromptGap));
  }
  return address;
}

}  // namespace kestrel::link
