#include "swarm/assemble/reputation.hpp"

#include <cassert>

#include "core/code/encoder.hpp"

namespace kestrel::assemble {
namespace {

constexpr std::size_t kRecordsMax = 4096, kCasesMax = 32;
// A sender can spoil at most one blob for each kSpoiltCost that it delivers, and stay in credit.
constexpr int kSpoiltCost = 3, kCreditMax = 4 * kSpoiltCost;
constexpr Duration kShunFirst = 30s, kDoubtFirst = 5s, kRestFirst = 500ms, kRestMax = 30s;
constexpr Duration kShunStranger = 2min;  // at least, for one that has never delivered a right blob
constexpr Duration kForgetEvery = 10min;  // one sentence
constexpr Duration kNameEvery = 1min;
constexpr int kDoubtsToName = 4;  // for a relay that retracts, truly or not

Duration grown(Duration first, int earlier) { return first * (1 << (2 * std::min(earlier, 3))); }

}  // namespace

void Reputation::Account::earn() {
  credit = std::min(credit + 1, kCreditMax);
  if (credit < kSpoiltCost) return;
  sentences = 0;
  until = kLongAgo;
}

bool Reputation::Account::pay() {
  credit = std::max(credit - kSpoiltCost, -kSpoiltCost);
  return credit < 0;
}

bool Reputation::Account::sentence(Time now, Duration first) {
  if (now < until) return false;  // several segments may fail from one spell of bad data
  sentences -= static_cast<int>(std::min<std::int64_t>(sentences, (now - until) / kForgetEvery));
  until = now + grown(first, sentences++);
  return true;
}

void Reputation::credit(const Provenance& provenance) {
  for (const Origin& origin : provenance.origins()) {
    Record& record = record_of(origin.peer);
    (origin.recoded ? record.recoded : record.whole).earn();
    record.spoilt_in_a_row = 0;
    record.has_delivered = true;
  }
}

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
    records_.erase(std::ranges::min_element(
        records_, {}, [](const auto& r) { return std::max(r.second.whole.until, r.second.recoded.until); }));
  }
  return records_[peer];
}

void Reputation::blame(Time now, const BlobId& blob, const Origin& origin) {
  Record& record = record_of(origin.peer);
  if (!origin.recoded) {
    name(now, origin, "sent wrong mixes of data that it holds whole");
    const bool was_shunned = shuns(now, origin.peer);
    if (record.whole.pay()) convict(now, origin.peer);
    if (!record.has_delivered && !was_shunned) record.whole.until = std::max(record.whole.until, now + kShunStranger);
    return;
  }
  if (cases_.size() == kCasesMax) cases_.erase(cases_.begin());
  if (!blob.page) cases_.push_back({origin, blob.slot, *blob.segment});
  if (record.recoded.pay() && record.recoded.sentence(now, kDoubtFirst) && record.recoded.sentences == kDoubtsToName)
    name(now, origin, "keeps relaying wrong mixes");
}

void Reputation::convict(Time now, const link::PeerId& peer) {
  Record& record = record_of(peer);
  if (record.whole.sentence(now, kShunFirst)) {
    convicts_.push_back(peer);
    ++convictions_;
  } else if (now >= record.rests_until) {
    record.rests_until = now + std::min(kRestMax, grown(kRestFirst, record.spoilt_in_a_row++));
  }
}

void Reputation::name(Time now, const Origin& origin, std::string reason) {
  Time& named_at = record_of(origin.peer).named_at;
  if (now - named_at < kNameEvery) return;
  named_at = now;
  accuser_.accuse(now, origin.peer, origin.address, std::move(reason));
}

void Reputation::review(Time now, const std::function<Testimony(const Case&)>& testimony_of) {
  std::erase_if(cases_, [&](const Case& open) {
    const Testimony testimony = testimony_of(open);
    if (testimony != Testimony::held) return testimony != Testimony::pending;
    name(now, open.relay, "sent wrong mixes of a segment that it then decoded correctly");
    if (record_of(open.relay.peer).recoded.credit < 0) convict(now, open.relay.peer);
    return true;
  });
}

bool Reputation::shuns(Time now, const link::PeerId& peer) const {
  const auto found = records_.find(peer);
  return found != records_.end() && now < found->second.whole.until;
}

Time Reputation::rests_until(const link::PeerId& peer) const {
  const auto found = records_.find(peer);
  return found == records_.end() ? kLongAgo : found->second.rests_until;
}

bool Reputation::takes_recoded(Time now, const link::PeerId& peer) const {
  const auto found = records_.find(peer);
  return found == records_.end() || now >= std::max(found->second.recoded.until, found->second.whole.until);
}

}  // namespace kestrel::assemble
