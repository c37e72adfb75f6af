#include "census/witnesses.hpp"

namespace kestrel::census {
namespace {

constexpr Duration kAskEvery = 500ms, kCrowdedFor = 1min;
constexpr Duration kSeekAfter = 2s, kSeekEvery = 10s;
constexpr std::size_t kWaysAskedMax = 3;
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
  checks_until_ = now + kAsksPerAnswer * kAskEvery;
  const std::vector<link::ConnectionId> ways = touch_.ways(now);
  testimony.learning |= !ways.empty() && std::ranges::none_of(ways, [&](auto way) { return is_clear(now, way); });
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
        testimony.backers.push_back(*touch_.as_contact(connection));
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
  const bool checks = now < checks_until_;
  if (!role_.enquires && !checks) return kNever;
  if (now < asked_at_ + kAskEvery) return asked_at_ + kAskEvery;
  asked_at_ = now;
  for (const auto& [connection, known] : known_) {
    const bool for_itself = role_.enquires && (complete_ || (attested_.empty() && touch_.is_contact(connection)));
    if (for_itself || (relays && touch_.is_contact(connection)))
      neighbours_.send(now, connection, Question{for_itself});
  }
  if (checks) check_way(now);
  return now + kAskEvery;
}

// One that answers is enough.
void Witnesses::check_way(Time now) {
  std::vector<link::ConnectionId> ways = touch_.ways(now);
  const auto clear = std::ranges::find_if(ways, [&](auto way) { return is_clear(now, way); });
  if (clear != ways.end()) ways = {*clear};
  const std::size_t first = ways.size() > kWaysAskedMax ? neighbours_.random().below(ways.size()) : 0;
  for (std::size_t i = 0; i < std::min(ways.size(), kWaysAskedMax); ++i) {
    neighbours_.send(now, ways[(first + i) % ways.size()], Question{});
  }
}

std::vector<link::Address> Witnesses::contacts_to_seek(Time now) {
  if (!role_.enquires || !complete_ || known_.empty() || currency(now) != Currency::unknown) {
    seek_at_ = kNever;
    return {};
  }
  if (seek_at_ == kNever) seek_at_ = now + kSeekAfter;
  if (now < seek_at_) return {};
  seek_at_ = now + kSeekEvery;
  std::vector<link::Address> missing = touch_.contacts();
  for (const auto& [connection, known] : known_) std::erase(missing, touch_.as_contact(connection));
  return missing;
}

bool Witnesses::is_clear(Time now, link::ConnectionId way) const {
  const Testimony* word = recent_word(now, way);
  return word != nullptr && !word->learning && !word->cut_off && word->digest.height <= own_.height;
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
  if (awaited) return Currency::awaited;
  return publisher_ && !role_.has_contacts ? Currency::own_word : Currency::unknown;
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
