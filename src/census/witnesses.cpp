#include "census/witnesses.hpp"

namespace kestrel::census {
namespace {

constexpr Duration kAskEvery = 500ms, kCrowdedFor = 1min;
constexpr int kAsksPerAnswer = 8;  // a neighbour that leaves so many unanswered is not waited for
constexpr std::size_t kAttestedMax = 4096;

}  // namespace

void Witnesses::set_own(const PeerStatus& status) {
  const bool was_complete = complete_;
  own_ = status.digest;
  own_bundles_ = status.list ? status.list->heads().size() : 0;
  publisher_ = status.publisher;
  complete_ = own_bundles_ > 0 && std::ranges::all_of(status.holdings, &Holding::verified);
  confirmed_ |= attested_.contains(own_.hash);
  if (complete_ && !was_complete) asked_at_ = kLongAgo;
}

void Witnesses::on_connected(link::ConnectionId connection) {
  known_[connection] = {.met_blank = own_bundles_ == 0 && role_.stored_bundles == 0};
  if (touch_.is_contact(connection)) asked_at_ = kLongAgo;
}

// The next dial comes within twice the wait, and a crowded contact may leave a few unanswered.
void Witnesses::on_deferred(Time now, const link::Address& address, Duration wait) {
  if (std::ranges::count(touch_.contacts(), address) > 0) deferred_until_ = now + 2 * wait + kCrowdedFor;
}

void Witnesses::on(Time now, link::ConnectionId from, const Question& question) {
  const auto asker = known_.find(from);  // one that is only being passed on gets an answer too
  Testimony testimony{.digest = own_,
                      .publisher = publisher_,
                      .met_blank = asker != known_.end() && asker->second.met_blank,
                      .learning = own_bundles_ < role_.stored_bundles,
                      .cut_off = touch_.may_have_missed_news(now)};
  if (question.relay) {
    if (now > relays_until_) relays_since_ = now;
    relays_until_ = now + kAsksPerAnswer * kAskEvery;
    for (const auto& [connection, known] : known_) {
      if (connection == from || !touch_.is_contact(connection)) continue;
      const Testimony* word = recent_word(now, connection);
      if (word == nullptr) {
        testimony.learning |= now - relays_since_ < patience(connection);
      } else if (word->digest.height > own_.height) {
        testimony.learning = true;
      } else if (word->digest == own_ && is_witness(connection, known, *word) &&
                 testimony.backers.size() < kBackersMax) {
        testimony.backers.push_back(neighbours_.remote(connection).address);
      }
    }
  }
  neighbours_.send(now, from, testimony);
}

void Witnesses::on(Time now, link::ConnectionId from, const Testimony& testimony) {
  const auto known = known_.find(from);
  if (known == known_.end()) return;
  known->second.word = testimony;
  known->second.word_at = now;
  if (!role_.enquires || !is_witness(from, known->second, testimony)) return;
  if (attested_.size() == kAttestedMax) attested_.clear();
  attested_.insert(testimony.digest.hash);
  confirmed_ |= testimony.digest == own_;
}

// While it is fetching, it needs one word from each contact, which may be gone by the end.
Time Witnesses::poll(Time now) {
  const bool relays = now < relays_until_;
  if (!role_.enquires && !relays) return kNever;
  if (now < asked_at_ + kAskEvery) return asked_at_ + kAskEvery;
  asked_at_ = now;
  for (const auto& [connection, known] : known_) {
    const bool for_itself = role_.enquires && (complete_ || (attested_.empty() && touch_.is_contact(connection)));
    if (for_itself || (relays && touch_.is_contact(connection)))
      neighbours_.send(now, connection, Question{for_itself});
  }
  return now + kAskEvery;
}

Currency Witnesses::currency(Time now) const {
  bool awaited = now < deferred_until_;
  for (const auto& [connection, known] : known_) {
    const Testimony* word = recent_word(now, connection);
    if (word != nullptr && word->digest.height > own_.height) return Currency::awaited;
    awaited |= known.word ? known.word->learning || is_witness(connection, known, *known.word)
                          : stands_for_contact(connection);
  }
  if (confirmed_) return Currency::confirmed;
  return awaited ? Currency::awaited : Currency::unknown;
}

bool Witnesses::stands_for_contact(link::ConnectionId connection) const {
  return !role_.has_contacts || touch_.is_contact(connection);
}

bool Witnesses::is_witness(link::ConnectionId connection, const Known& known, const Testimony& word) const {
  if (word.learning || word.digest.height == 0) return false;
  if (word.publisher || std::ranges::find_first_of(word.backers, touch_.contacts()) != word.backers.end()) return true;
  const bool may_repeat_this_peer = word.met_blank && !known.met_blank && word.backers.empty();
  return stands_for_contact(connection) && !word.cut_off && !may_repeat_this_peer;
}

const Testimony* Witnesses::recent_word(Time now, link::ConnectionId connection) const {
  const Known& known = known_.at(connection);
  return known.word && now - known.word_at < patience(connection) ? &*known.word : nullptr;
}

Duration Witnesses::patience(link::ConnectionId connection) const {
  return kAsksPerAnswer * kAskEvery + neighbours_.remote(connection).rtt;
}

}  // namespace kestrel::census
