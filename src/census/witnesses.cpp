#include "census/witnesses.hpp"

namespace kestrel::census {
namespace {

constexpr Duration kAskEvery = 500ms, kCrowdedFor = 1min;
constexpr Duration kWordLasts = 8 * kAskEvery;
constexpr Duration kAskAheadFor = 1min;     // from the start, since a contact may be gone by the end of a long fetch
constexpr Duration kAskAroundAfter = 2s;    // complete and unconfirmed. It may have no route to its first contacts
constexpr Duration kRelayTakes = 8s;        // to dial the first contacts and hear from them
constexpr Duration kFarewellLasts = 10min;  // for the laptops that were being served to finish by way of a relay
constexpr std::size_t kAttestedMax = 4096, kFarewellsMax = 64;

}  // namespace

void Witnesses::set_role(Role role) {
  role_ = role;
  if (!role.has_contacts) return;
  touch_.expect_contacts();
  if (names_.empty()) names_.emplace_back();
}

void Witnesses::set_contacts(std::vector<link::Address> contacts) {
  if (!contacts.empty()) names_.clear();
  for (const link::Address& address : contacts) names_.push_back({address});
  touch_.set_contacts(std::move(contacts));
}

void Witnesses::set_own(const PeerStatus& status) {
  own_ = status.digest;
  own_bundles_ = status.list ? status.list->heads().size() : 0;
  publisher_ = status.published_all;
  const bool complete = own_bundles_ > 0 && std::ranges::all_of(status.holdings, &Holding::verified);
  confirmed_ |= attested_.contains(own_.hash);
  if (std::exchange(complete_, complete) == complete) return;
  complete_at_ = kNever;
  asked_at_ = kLongAgo;
}

void Witnesses::on_connected(link::ConnectionId connection) {
  known_[connection] = {.met_blank = own_bundles_ == 0 && role_.stored_bundles == 0};
  farewells_.erase(neighbours_.remote(connection).address);
  if (touch_.is_contact(connection)) asked_at_ = kLongAgo;
}

// The next dial comes within twice the wait, and a crowded contact may leave a few unanswered.
void Witnesses::on_deferred(Time now, const link::Address& address, Duration wait) {
  if (is_contact(address)) deferred_until_ = now + 2 * wait + kCrowdedFor;
}

void Witnesses::on(Time now, link::ConnectionId from, const Question& question) {
  if (now > relays_until_ && question.depth > 0) {
    relays_since_ = now;
    relay_depth_ = 0;
  }
  if (question.depth > 0 && question.depth >= relay_depth_) {
    relay_depth_ = question.depth;
    relays_until_ = now + kWordLasts;
  }
  neighbours_.send(now, from, testify(now, from));
}

Testimony Witnesses::testify(Time now, link::ConnectionId asker) const {
  const std::vector<Word> words = words_for(now, own_);
  const auto known = known_.find(asker);  // one that is only being passed on gets an answer too
  const auto backs = [&](const Word& word) {
    return is_contact(word.from) && word.from != neighbours_.remote(asker).address;
  };
  Testimony testimony{
      .digest = own_,
      .met_blank = known != known_.end() && known->second.met_blank && std::ranges::none_of(words, backs),
      .learning = own_bundles_ < role_.stored_bundles,
      .asking = now < relays_since_ + kRelayTakes,
      .backing = backing(now, words)};
  if (publisher_) testimony.backing.publisher_at = now;
  for (const auto& [connection, unused] : known_) {
    const Testimony* word =
        connection != asker && touch_.is_contact(connection) ? recent_word(now, connection) : nullptr;
    if (word == nullptr) continue;
    testimony.learning |= word->digest.height > own_.height;
    testimony.asking |= word->digest != own_ || word->learning;
  }
  return testimony;
}

void Witnesses::on(Time now, link::ConnectionId from, const Testimony& testimony) {
  const auto known = known_.find(from);
  if (known == known_.end()) return;
  const link::Remote& remote = neighbours_.remote(from);
  Word& word =
      known->second.word.emplace(testimony, now, remote.address, !testimony.met_blank || known->second.met_blank);
  if (testimony.leaving && (is_contact(word.from) || testimony.backing.publisher_at == now)) {
    std::erase_if(farewells_, [&](const auto& entry) { return now >= entry.second.at + kFarewellLasts; });
    if (farewells_.size() < kFarewellsMax) farewells_.insert_or_assign(word.from, word);
  }
  word.testimony.backing.age(remote.rtt);
  if (!role_.enquires || !confirms(now, testimony.digest)) return;
  if (attested_.size() == kAttestedMax) attested_.clear();
  attested_.insert(testimony.digest.hash);
  confirmed_ |= testimony.digest == own_;
}

std::vector<Witnesses::Word> Witnesses::words_for(Time now, const ListDigest& digest) const {
  std::vector<Word> words;
  for (const auto& [connection, known] : known_) {
    if (known.word && known.word->testimony.digest == digest) words.push_back(*known.word);
  }
  // A peer that has stopped learns nothing more, so its last word holds until it may have started again.
  for (const auto& [address, farewell] : farewells_) {
    const ListDigest& last = farewell.testimony.digest;
    if (now >= farewell.at + kFarewellLasts || (last != digest && last.height >= digest.height)) continue;
    Word& word = words.emplace_back(farewell);
    word.testimony.backing.publisher_at =
        last == digest && word.testimony.backing.publisher_at == word.at ? now : kLongAgo;
    word.at = now;
  }
  std::erase_if(words, [](const Word& word) { return word.testimony.learning; });
  return words;
}

Backing Witnesses::backing(Time now, const std::vector<Word>& words) const {
  Backing backing;
  for (const std::vector<link::Address>& name : names_) {
    if (name.empty()) backing.note({}, kLongAgo);
    for (const link::Address& address : name) backing.note(address, kLongAgo);
  }
  for (const Word& word : words) {
    backing.publisher_at = std::max(backing.publisher_at, word.testimony.backing.publisher_at);
    if (!is_contact(word.from)) continue;
    backing.note(word.from, word.at);
    backing.merge(word.testimony.backing);
  }
  // Any other neighbour counts only where it has heard a contact later, and then its silent contacts count too.
  for (const Word& word : words) {
    if (word.testimony.backing.adds_to(backing)) backing.merge(word.testimony.backing);
  }
  for (auto& [address, heard_at] : backing.contacts) {
    if (touch_.is_own(address)) heard_at = now;
  }
  for (const std::vector<link::Address>& name : names_) backing.join(name);
  return backing;
}

bool Witnesses::confirms(Time now, const ListDigest& digest) const {
  const std::vector<Word> words = words_for(now, digest);
  const Backing all = backing(now, words);
  if (digest.height == 0) return false;
  if (all.publisher_at >= started_at_) return true;
  return std::ranges::any_of(words, [&](const Word& word) {
    const Backing& theirs = word.testimony.backing;
    if (names_.empty()) return word.independent && theirs.all_heard_since(started_at_);
    const auto is_mine = [&](const auto& entry) { return entry.second >= started_at_ && is_contact(entry.first); };
    return word.independent && (is_contact(word.from) || std::ranges::any_of(theirs.contacts, is_mine)) &&
           all.all_heard_since(started_at_);
  });
}

bool Witnesses::seeks(Time now) const {
  return role_.enquires && !confirmed_ && (complete_ || (attested_.empty() && now - kAskAheadFor < started_at_));
}

Time Witnesses::poll(Time now) {
  started_at_ = std::min(started_at_, now);
  if (complete_) complete_at_ = std::min(complete_at_, now);
  const bool relays = now < relays_until_, last_look = role_.enquires && complete_;
  if (!relays && !last_look && !seeks(now)) return kNever;
  if (now < asked_at_ + kAskEvery) return asked_at_ + kAskEvery;
  asked_at_ = now;
  const bool asks_around = last_look && !confirmed_ && now - kAskAroundAfter >= complete_at_;
  for (const auto& [connection, known] : known_) {
    const bool may_know = touch_.is_contact(connection) || touch_.is_anchor(connection);
    if ((may_know && seeks(now)) || asks_around) {
      neighbours_.send(now, connection, Question{Question::kDepthMax});
    } else if (may_know && relays) {
      neighbours_.send(now, connection, Question{relay_depth_ - 1});
    } else if (last_look) {
      neighbours_.send(now, connection, Question{});
    }
  }
  return now + kAskEvery;
}

void Witnesses::leave(Time now) {
  Testimony farewell{.digest = own_,
                     .learning = own_bundles_ < role_.stored_bundles,
                     .leaving = true,
                     .backing = backing(now, words_for(now, own_))};
  farewell.backing.publisher_at = publisher_ ? now : kLongAgo;
  for (const auto& [connection, known] : known_) {
    farewell.met_blank = known.met_blank;
    neighbours_.send(now, connection, farewell);
  }
}

Currency Witnesses::currency(Time now) const {
  bool awaited = now < deferred_until_, doubted = false;
  for (const auto& [connection, known] : known_) {
    const Testimony* word = recent_word(now, connection);
    if (word != nullptr && word->digest.height > own_.height) return Currency::awaited;
    awaited |= word != nullptr && (word->learning || word->asking);
    if (!names_.empty() && !touch_.is_contact(connection)) continue;
    const Testimony* last = known.word ? &known.word->testimony : nullptr;
    awaited |= last == nullptr || (last->digest != own_ && last->digest.height > 0);
    doubted |= names_.empty() && last != nullptr && !last->backing.all_heard_since(started_at_);
  }
  if (confirmed_) return Currency::confirmed;
  if (awaited) return Currency::awaited;
  return doubted ? Currency::doubted : Currency::unknown;
}

bool Witnesses::is_contact(const link::Address& address) const {
  return std::ranges::count(touch_.contacts(), address) > 0;
}

const Testimony* Witnesses::recent_word(Time now, link::ConnectionId connection) const {
  const std::optional<Word>& word = known_.at(connection).word;
  return word && now - word->at < kWordLasts + neighbours_.remote(connection).rtt ? &word->testimony : nullptr;
}

}  // namespace kestrel::census
