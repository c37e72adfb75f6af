#include "swarm/trust.hpp"

#include "code/encoder.hpp"

namespace kestrel::swarm {
namespace {

constexpr std::size_t kRecordsMax = 4096, kCasesMax = 32;
constexpr Duration kProbation = 2min;
constexpr int kDoubtsToName = 4;  // for a relay that retracts, truly or not

// No sentence is for good: bad memory gets mended, and a relay may only have passed on another's mixes.
Duration sentence(Duration first, int earlier) { return first * (1 << (2 * std::min(earlier, 4))); }

}  // namespace

bool Trust::judge_at_once(Time now, const Transfer& transfer, const Piece& piece) {
  const Provenance& provenance = piece.provenance;
  if (provenance.suppliers.size() != 1 || std::ranges::count(provenance.of_packet, Provenance::kDisk) > 0) return false;
  blame(now, transfer, piece, provenance.suppliers.front());
  return true;
}

void Trust::judge(Time now, const Transfer& transfer, const Piece& piece, ByteView truth) {
  const auto& [decoder, provenance] = *piece.evidence;
  std::vector<bool> wrong(provenance.suppliers.size());
  for (std::uint32_t i = 0; i < decoder.rank(); ++i) {
    const std::uint16_t supplier = provenance.of_packet[i];
    if (supplier == Provenance::kDisk || wrong[supplier]) continue;
    wrong[supplier] = !code::is_true_mix(decoder.layout(), truth, decoder.packet(i));
    if (wrong[supplier]) blame(now, transfer, piece, provenance.suppliers[supplier]);
  }
}

Trust::Record& Trust::record_of(const link::PeerId& peer) {
  if (records_.size() >= kRecordsMax && !records_.contains(peer)) {
    records_.erase(std::ranges::min_element(records_, {}, [](const auto& r) { return r.second.doubted_until; }));
  }
  return records_[peer];
}

void Trust::blame(Time now, const Transfer& transfer, const Piece& piece, const Provenance::Supplier& supplier) {
  if (!supplier.recoded) return convict(now, supplier, "sent wrong mixes of data that it holds whole");
  if (cases_.size() == kCasesMax) cases_.erase(cases_.begin());
  if (!piece.is_page) cases_.push_back({supplier, transfer.slot, *piece.segment});
  Record& record = record_of(supplier.peer);
  if (now < record.doubted_until) return;  // several segments may fail from one spell of bad data
  record.doubted_until = now + sentence(5s, record.doubts++);
  if (record.doubts == kDoubtsToName) {
    state_.surroundings.accuse(now, supplier.peer, supplier.address, "keeps relaying wrong mixes", std::nullopt);
  }
}

void Trust::convict(Time now, const Provenance::Supplier& supplier, std::string reason) {
  Record& record = record_of(supplier.peer);
  if (now < record.shunned_until) return;
  record.shunned_until = now + sentence(30s, record.convictions++);
  record.doubted_until = std::max(record.doubted_until, record.shunned_until);
  last_sentence_ends_at_ = std::max(last_sentence_ends_at_, record.shunned_until);
  state_.surroundings.accuse(now, supplier.peer, supplier.address, std::move(reason), record.shunned_until);
}

void Trust::review(Time now) {
  std::erase_if(cases_, [&](const Case& open) { return decide(now, open); });
}

bool Trust::decide(Time now, const Case& open) {
  // A retraction reaches only the connection that carried the packets.
  const auto relay = std::ranges::find_if(state_.neighbours, [&](const auto& n) {
    return n->remote.salt == open.relay.connection_salt && n->remote.id == open.relay.peer;
  });
  const Transfer* transfer = state_.transfer(open.slot);
  const Offer* offer = relay != state_.neighbours.end() && transfer != nullptr ? (*relay)->offer(*transfer) : nullptr;
  if (offer == nullptr || offer->retracted.test(open.segment)) return true;
  if (!offer->marks[Mark::held].test(open.segment)) return false;
  convict(now, open.relay, "sent wrong mixes of a segment that it then decoded correctly");
  return true;
}

bool Trust::shuns(Time now, const link::PeerId& peer) const {
  const auto found = records_.find(peer);
  return found != records_.end() && now < found->second.shunned_until;
}

bool Trust::on_probation(Time now, const link::PeerId& peer) const {
  const auto found = records_.find(peer);
  return found != records_.end() && now < found->second.shunned_until + kProbation;
}

bool Trust::takes_recoded(Time now, const link::PeerId& peer) const {
  const auto found = records_.find(peer);
  return found == records_.end() || now >= found->second.doubted_until;
}

}  // namespace kestrel::swarm
