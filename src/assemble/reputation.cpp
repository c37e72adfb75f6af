#include "assemble/reputation.hpp"

#include <cassert>

#include "code/encoder.hpp"

namespace kestrel::assemble {
namespace {

constexpr std::size_t kRecordsMax = 4096, kCasesMax = 32;
constexpr Duration kProbation = 2min;
constexpr int kDoubtsToName = 4;  // for a relay that retracts, truly or not

// No sentence is for good: bad memory gets mended, and a relay may only have passed on another's mixes.
Duration sentence(Duration first, int earlier) { return first * (1 << (2 * std::min(earlier, 4))); }

}  // namespace

bool Reputation::judge_at_once(Time now, const BlobId& blob, const Provenance& provenance) {
  if (!provenance.has_one_origin()) return false;
  blame(now, blob, provenance.origins().front());
  return true;
}

void Reputation::judge(Time now, const BlobId& blob, const Evidence& evidence, ByteView truth) {
  const auto& [decoder, provenance] = evidence;
  assert(provenance.packets() == decoder.rank());
  std::vector<bool> wrong(provenance.origins().size());
  for (std::uint32_t i = 0; i < decoder.rank(); ++i) {
    const auto origin = provenance.origin_of(i);
    if (!origin || wrong[*origin]) continue;
    wrong[*origin] = !code::is_true_mix(decoder.layout(), truth, decoder.packet(i));
    if (wrong[*origin]) blame(now, blob, provenance.origins()[*origin]);
  }
}

Reputation::Record& Reputation::record_of(const link::PeerId& peer) {
  if (records_.size() >= kRecordsMax && !records_.contains(peer)) {
    records_.erase(std::ranges::min_element(records_, {}, [](const auto& r) { return r.second.doubted_until; }));
  }
  return records_[peer];
}

void Reputation::blame(Time now, const BlobId& blob, const Origin& origin) {
  if (!origin.recoded) return convict(now, origin, "sent wrong mixes of data that it holds whole");
  if (cases_.size() == kCasesMax) cases_.erase(cases_.begin());
  if (!blob.page) cases_.push_back({origin, blob.slot, *blob.segment});
  Record& record = record_of(origin.peer);
  if (now < record.doubted_until) return;  // several segments may fail from one spell of bad data
  record.doubted_until = now + sentence(5s, record.doubts++);
  if (record.doubts == kDoubtsToName)
    accuser_.accuse(now, origin.peer, origin.address, "keeps relaying wrong mixes", std::nullopt);
}

void Reputation::convict(Time now, const Origin& origin, std::string reason) {
  Record& record = record_of(origin.peer);
  if (now < record.shunned_until) return;
  record.shunned_until = now + sentence(30s, record.convictions++);
  record.doubted_until = std::max(record.doubted_until, record.shunned_until);
  last_sentence_ends_at_ = std::max(last_sentence_ends_at_, record.shunned_until);
  accuser_.accuse(now, origin.peer, origin.address, std::move(reason), record.shunned_until);
}

void Reputation::review(Time now, const std::function<Testimony(const Case&)>& testimony_of) {
  std::erase_if(cases_, [&](const Case& open) {
    const Testimony testimony = testimony_of(open);
    if (testimony == Testimony::held)
      convict(now, open.relay, "sent wrong mixes of a segment that it then decoded correctly");
    return testimony != Testimony::pending;
  });
}

bool Reputation::shuns(Time now, const link::PeerId& peer) const {
  const auto found = records_.find(peer);
  return found != records_.end() && now < found->second.shunned_until;
}

bool Reputation::on_probation(Time now, const link::PeerId& peer) const {
  const auto found = records_.find(peer);
  return found != records_.end() && now < found->second.shunned_until + kProbation;
}

bool Reputation::takes_recoded(Time now, const link::PeerId& peer) const {
  const auto found = records_.find(peer);
  return found == records_.end() || now >= found->second.doubted_until;
}

}  // namespace kestrel::assemble
