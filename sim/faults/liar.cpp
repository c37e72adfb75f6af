#include "sim/faults/liar.hpp"

#include "core/crypto/aead.hpp"
#include "net/link/datagram.hpp"
#include "swarm/cast/cipher.hpp"
#include "swarm/wire/messages.hpp"

namespace kestrel::sim {

namespace {

constexpr std::size_t kSealHeaderBytes = link::kOverheadBytes - crypto::kTagBytes;
constexpr std::size_t kSpoiledTailBytes = 64;

// The null cipher multiplies each word by an odd number and rotates left by 29 bits. So a flip of one word's top bit
// becomes a flip of bit 28, which the same flip in the next word undoes. This flips such pairs in the last 64 bytes.
void spoil_unnoticed(ByteSpan message, Random& random) {
  const std::size_t words = message.size() / 8;
  const std::size_t word = words - 2 - random.below(6);
  message[8 * word + 7] ^= 0x80;
  message[8 * (word + 1) + 3] ^= 0x10;
}

}  // namespace

void Liar::take_over(Time now) {
  if (host_.running()) host_.kill(now), host_.start_at(now);  // it lies from a start
  host_.taps = {this};
  dynamic_cast<DiskStorage&>(host_.storage()).inspect = {};
}

void Liar::on_start(Time now, Host& host) {
  record_.liars.insert(host.status().id);
  record_.history.record(now, host, "liar", {{"lie", kLieNames.at(static_cast<std::size_t>(lie_))}});
}

bool Liar::on_notice(Time /*now*/, Host& /*host*/, store::Notice& notice) {
  if (!claims_all()) return true;
  if (auto* plan = std::get_if<store::Planned>(&notice)) {
    plan->held = plan->local = plan->saved = plan->reusable = Bitmap(plan->segments->size());
    for (std::uint32_t segment = 0; segment < plan->held.size(); ++segment) plan->held.set(segment);
  }
  if (auto* read = std::get_if<store::BlobRead>(&notice); read != nullptr && !read->bytes) {
    Bytes noise(read->blob.bytes);
    for (std::uint8_t& byte : noise) byte = random_.next();
    read->bytes = std::make_shared<const Bytes>(std::move(noise));
  }
  return !std::holds_alternative<store::Lost>(notice) && !std::holds_alternative<store::Held>(notice);
}

bool Liar::on_send(Time /*now*/, Host& /*host*/, const link::Address& /*to*/, Bytes& datagram) {
  if (datagram.size() <= link::kOverheadBytes || datagram[0] != static_cast<std::uint8_t>(link::Kind::sealed)) {
    return true;
  }
  const ByteSpan message = ByteSpan(datagram).subspan(kSealHeaderBytes, datagram.size() - link::kOverheadBytes);
  if (link::channel_of(message[0]) != link::Channel::data) return true;
  Reader reader(message);
  if (lie_ == Lie::wrong_recodes && !wire::DataHeader::read(reader).recoded) return true;
  ++lies_told_;
  if (!claims_all()) spoil_unnoticed(message, random_);
  return lie_ != Lie::mute_holder;
}

bool CastTap::on_send(Time /*now*/, Host& /*host*/, const link::Address& /*to*/, Bytes& datagram) {
  const std::optional<cast::Envelope> envelope = cast::Envelope::of(datagram);
  if (envelope && envelope->kind == link::Kind::cast_announcement) ++announced;
  if (!envelope || envelope->kind != link::Kind::cast_data) return true;
  ++sent;
  if (datagram.size() > code::kNarrowSymbolBytes && datagram.size() <= link::kNarrowDatagramBytes) ++narrow;
  const ByteSpan message = ByteSpan(datagram).first(datagram.size() - crypto::kTagBytes).subspan(envelope->bytes());
  if (record_.liars.empty() || message.size() < kSpoiledTailBytes || !random_.chance(forged_share)) return true;
  if (Reader in(message); only_recoded && !cast::DataHeader::read(in).recoded) return true;
  ++forged;
  spoil_unnoticed(message, random_);
  return true;
}

}  // namespace kestrel::sim
