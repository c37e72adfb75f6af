#include "fleet/census/witnesses.hpp"

#include <ranges>

namespace kestrel::census {
namespace {

constexpr Duration kAskEvery = 500ms, kCrowdedFor = 1min;
constexpr Duration kSeekAfter = 2s, kSeekEvery = link::kDialTime;
constexpr Duration kStartLasts = 15s;  // for which a peer may yet hear from first contacts that have not answered
constexpr std::size_t kWaysAskedMax = 3;
constexpr int kAsksPerAnswer = 8;  // a neighbour that leaves so many unanswered is not waited for
constexpr std::size_t kAttestedMax = 4096;
constexpr std::size_t kRepeatBytesMax = 400;  // so that a testimony with the most runs fits a datagram

Time earliest(std::span<const Time> times) { return times.empty() ? kLongAgo : std::ranges::min(times); }

std::optional<std::uint32_t> age_ms(Time now, Time at) {
  if (now - at > 1h) return std::nullopt;
  return static_cast<std::uint32_t>(std::chrono::ceil<std::chrono::milliseconds>(now - at).count());
}

// The last run takes in all that have no room, with the earliest of their times.
std::vector<Testimony::Dates::Run> runs_of(Time now, std::span<const Time> times) {
  std::vector<Testimony::Dates::Run> runs;
  for (std::uint32_t place = 0; place < times.size() && runs.size() < kRunsMax; ++place) {
    if (place > 0 && times[place] == times[place - 1]) continue;
    const bool is_last = runs.size() + 1 == kRunsMax;
    runs.push_back({place, age_ms(now, is_last ? earliest(times.subspan(place)) : times[place])});
  }
  if (runs.empty()) runs.emplace_back();
  return runs;
}

}  // namespace

void Witnesses::set_own(const PeerStatus& status) {
  const bool was_complete = complete_;
  const SharedList& trusted = status.trusted_list ? status.trusted_list : status.list;
  const SharedList& list = role_.visits && status.common_list ? status.common_list : trusted;
  name_ = status.name.substr(0, kLabelBytesMax);
  const bool has_read_all = heads_ >= role_.stored_bundles;
  const std::size_t had = std::exchange(heads_, status.list ? status.list->heads().size() : 0);
  if (had == 0 && heads_ > 0) teachers_ = met_since_wiped_;
  role_.had_only_dropped = heads_ == 0 && (had > 0 || role_.had_only_dropped);
  if (has_read_all) role_.stored_bundles = std::min(role_.stored_bundles, heads_);  // a trial has ended
  has_untrusted_ = list != status.list;
  own_ = has_untrusted_ ? list->digest() : status.digest;
  for_visitors_ = status.common_list ? std::optional(status.common_list->digest()) : std::nullopt;
  published_here_.clear();
  for (const ListedHead& head : list ? std::span(list->heads()) : std::span<const ListedHead>{})
    published_here_.push_back(status.publisher && !status.published_elsewhere.contains(head.bundle));
  publisher_ = status.publisher;
  has_lost_head_ = status.has_lost_head;
  sole_publisher_ = status.publisher && !status.has_colleagues;
  complete_ = heads_ > 0 && std::ranges::all_of(status.holdings, &Holding::verified);
  if (complete_ && !was_complete) asked_at_ = kLongAgo;
}

void Witnesses::on_connected(link::ConnectionId connection) {
  known_[connection] = {.met_blank = published_here_.empty() && role_.stored_bundles == 0};
  if (touch_.is_contact(connection)) asked_at_ = kLongAgo;
  const link::Remote& remote = neighbours_.remote(connection);
  if (role_.was_wiped && !remote.is_onlooker() && met_since_wiped_.size() < kAttestedMax)
    met_since_wiped_.insert(remote.id);
}

// The next dial comes within twice the wait, and a crowded contact may leave a few unanswered.
void Witnesses::on_deferred(Time now, const link::Address& address, Duration wait) {
  if (std::ranges::count(touch_.contacts(), address) > 0) deferred_until_ = now + 2 * wait + kCrowdedFor;
}

void Witnesses::on(Time now, link::ConnectionId from, const Question& question) {
  const auto asker = known_.find(from);  // one that is only being passed on gets an answer too
  const link::PeerId& id = neighbours_.remote(from).id;
  // A push has the identity of its state folder, whose own peer may have been here before.
  if (!question.visitor.empty() && !teachers_.contains(id)) met_since_wiped_.erase(id);
  const bool has_met_another = met_since_wiped_.size() > met_since_wiped_.count(id);
  Testimony testimony{.digest = own_,
                      .publisher = sole_publisher_,
                      .met_blank = asker != known_.end() && asker->second.met_blank,
                      .learning = heads_ < role_.stored_bundles || has_lost_head_,
                      .cut_off = touch_.may_have_missed_news(),
                      .has_untrusted = has_untrusted_ || role_.had_only_dropped,
                      .was_wiped = role_.was_wiped && (heads_ == 0 || (!publisher_ && !has_met_another))};
  checks_until_ = now + kAsksPerAnswer * kAskEvery;
  const std::vector<link::ConnectionId> ways = touch_.nearer();
  testimony.learning |= started_at_ > now - kStartLasts && (unresolved_ || !absent_contacts().empty());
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
  testimony.dates = dates(now, question.stamp);
  if (for_visitors_ && !question.visitor.empty()) {
    testimony.digest = *for_visitors_;
    testimony.has_untrusted = true;
    const auto age_of = [](const Testimony::Dates::Run& it) { return it.age_ms.value_or(UINT32_MAX); };
    std::vector<Testimony::Dates::Run>& runs = testimony.dates.publishers;  // whose places are those of the longer list
    runs = {{0, std::ranges::max(runs, {}, age_of).age_ms}};
  }
  if (!question.bundle.empty()) testimony.repeats = repeats_.of(question.bundle);
  while (bundle::encode_repeats(testimony.repeats).size() > kRepeatBytesMax) testimony.repeats.pop_back();
  const std::optional<std::uint32_t> source_age_ms = testimony.dates.source_age_ms;
  const bool lacks_word = !source_age_ms || *source_age_ms * 1ms > kAsksPerAnswer * kAskEvery;
  const auto is_cut_off = [&](link::ConnectionId way) {
    const Testimony* word = recent_word(now, way);
    return word != nullptr && word->cut_off && !word->learning;
  };
  testimony.cut_off |= misses_contacts(now) && lacks_word;
  if (!ways.empty() && std::ranges::none_of(ways, [&](auto way) { return is_clear(now, way); }))
    (lacks_word && std::ranges::all_of(ways, is_cut_off) ? testimony.cut_off : testimony.learning) = true;
  neighbours_.send(now, from, testimony);
}

// A peer that is itself asking is no source, or its neighbours would only hand its own word back.
Testimony::Dates Witnesses::dates(Time now, std::uint64_t stamp) const {
  if (sole_publisher_) return {stamp, 0, {{0, 0}}};
  Time source_at = touch_.is_last_contact() && (publisher_ || !role_.enquires) ? contacts_heard_at(now) : kLongAgo;
  const std::vector<link::ConnectionId> ways = touch_.nearer();
  for (const auto& [connection, known] : known_) {
    if (!known.word || known.word->learning || known.word->digest != own_) continue;
    if (known.word->publisher || touch_.is_contact(connection) || std::ranges::count(ways, connection) > 0)
      source_at = std::max(source_at, known.source_at);
  }
  return {stamp, age_ms(now, source_at), runs_of(now, added_up(&Known::publishers_at, now))};
}

std::vector<Time> Witnesses::added_up(RunTimes Known::*runs, Time own_at) const {
  std::vector<Time> times;
  times.reserve(published_here_.size());
  for (const bool here : published_here_) times.push_back(here ? own_at : kLongAgo);
  for (const auto& [connection, known] : known_) {
    if (!known.word || known.word->learning || known.word->digest != own_) continue;
    for (std::uint32_t place = 0; place < times.size(); ++place)
      times[place] = std::max(times[place], std::prev((known.*runs).upper_bound(place))->second);
  }
  return times;
}

Time Witnesses::all_at(const Known& known, RunTimes Known::*runs, Time own_at) const {
  const auto [oldest, latest] = std::ranges::minmax(std::views::values(known.*runs));
  // Other neighbours, or this peer itself, may have the word of the publishers that this one lacks.
  return oldest < latest && known.word && known.word->digest == own_ ? earliest(added_up(runs, own_at)) : oldest;
}

void Witnesses::on(Time now, link::ConnectionId from, const Testimony& testimony) {
  const auto found = known_.find(from);
  if (found == known_.end() || now < started_at_) return;
  Known& known = found->second;
  const Testimony::Dates& dates = testimony.dates;
  if (dates.stamp > static_cast<std::uint64_t>((now - started_at_) / 1ms)) return;
  // Ages count from the question, since the answer may have been held up for any time.
  const Time asked_at = started_at_ + std::chrono::milliseconds(dates.stamp);
  const auto date_of = [&](auto age) { return age ? asked_at - std::chrono::milliseconds(*age) : kLongAgo; };
  known.source_at = date_of(dates.source_age_ms);
  known.publishers_at.clear();
  known.chosen_at.clear();
  // One of several publishers speaks for itself only to those who have chosen it.
  const Time chosen_at = touch_.is_contact(from) ? asked_at : kLongAgo;
  for (const auto& [first, age] : dates.publishers) {
    known.publishers_at[first] = date_of(age);
    known.chosen_at[first] = age == 0U ? chosen_at : kLongAgo;
  }
  std::ranges::for_each(testimony.repeats, repeats_.add);
  known.word = testimony;
  known.word_at = now;
  known.all_publishers_at = all_at(known, &Known::publishers_at, now);
  known.source_at = std::max(known.source_at, all_at(known, &Known::chosen_at, role_.enquires ? now : kLongAgo));
  if (!role_.enquires || !is_witness(from, known, testimony) || vouched_at(known) < started_at_) return;
  if (attested_.size() == kAttestedMax) attested_.clear();
  attested_.insert(testimony.digest.hash);
}

void Witnesses::enquire(Time now, const std::string& bundle) {
  enquired_bundle_ = bundle.substr(0, kLabelBytesMax);
  if (now >= enquires_until_) asked_at_ = kLongAgo;
  enquires_until_ = now + kAsksPerAnswer * kAskEvery;
}

// While it is fetching, it needs one word from each contact, which may be gone by the end.
Time Witnesses::poll(Time now) {
  started_at_ = std::min(started_at_, now);
  const bool relays = now < relays_until_ || ((role_.enquires || needs_contacts()) && now < checks_until_);
  const bool checks = now < checks_until_ || (role_.enquires && !role_.has_contacts && attested_.empty());
  if (!is_asking(now)) return kNever;
  if (now < asked_at_ + kAskEvery) return asked_at_ + kAskEvery;
  asked_at_ = now;
  for (const auto& [connection, known] : known_) {
    const bool for_itself = (role_.enquires && (complete_ || (attested_.empty() && touch_.is_contact(connection)))) ||
                            (now < enquires_until_ && stands_for_contact(connection));
    // The only publisher is asked as a way, but of several each is needed.
    const bool may_share = !sole_publisher_ && touch_.is_anchor(connection) && !(known.word && known.word->publisher);
    if (for_itself || (may_share && now < relays_until_) || (relays && touch_.is_contact(connection)))
      ask(now, connection, for_itself);
  }
  if (checks) check_way(now);
  return now + kAskEvery;
}

void Witnesses::ask(Time now, link::ConnectionId connection, bool relay) {
  neighbours_.send(now, connection,
                   Question{relay, static_cast<std::uint64_t>((now - started_at_) / 1ms), role_.visits ? name_ : "",
                            now < enquires_until_ ? enquired_bundle_ : ""});
}

// One that answers is enough.
void Witnesses::check_way(Time now) {
  std::vector<link::ConnectionId> ways = touch_.nearer();
  const auto clear = std::ranges::find_if(ways, [&](auto way) { return is_clear(now, way); });
  if (clear != ways.end()) ways = {*clear};
  const std::size_t first = ways.size() > kWaysAskedMax ? neighbours_.random().below(ways.size()) : 0;
  for (std::size_t i = 0; i < std::min(ways.size(), kWaysAskedMax); ++i) {
    ask(now, ways[(first + i) % ways.size()], false);
  }
}

std::vector<link::Address> Witnesses::contacts_to_seek(Time now) {
  const bool deferral_lapses = !is_confirmed() && now < deferred_until_ && now + 2 * kSeekEvery > deferred_until_;
  const bool for_itself =
      now < enquires_until_ || (role_.enquires && complete_ && (currency(now) == Currency::unknown || deferral_lapses));
  if (!for_itself && !(now < checks_until_ && misses_contacts(now))) {
    seek_at_ = kNever;
    return {};
  }
  if (seek_at_ == kNever) seek_at_ = now + (known_.empty() ? kAskEvery : kSeekAfter);
  if (now < seek_at_) return {};
  seek_at_ = now + kSeekEvery;
  return absent_contacts();
}

std::vector<link::Address> Witnesses::absent_contacts() const {
  std::vector<link::Address> missing = touch_.contacts();
  std::erase_if(missing, [&](const link::Address& address) { return neighbours_.is_own(address); });
  for (const auto& [connection, known] : known_) std::erase(missing, touch_.as_contact(connection));
  return missing;
}

// Any that answer may be cut off together with this peer, whatever their labels say.
bool Witnesses::bring_all_news(std::span<const link::ConnectionId> answering) const {
  return touch_.are_all_other_contacts(answering) && !unresolved_;
}

Time Witnesses::contacts_heard_at(Time now) const {
  std::vector<link::ConnectionId> answering;
  Time heard_at = now;
  for (const auto& [connection, known] : known_) {
    const Testimony* word = recent_word(now, connection);
    if (word == nullptr || word->digest.height > own_.height || !touch_.is_contact(connection)) continue;
    answering.push_back(connection);
    // One of the same height with other heads has a rival, which this peer has yet to hear.
    const bool has_rival = word->digest.height == own_.height && word->digest != own_;
    heard_at = std::min(heard_at, has_rival ? started_at_ : known.word_at);
  }
  return bring_all_news(answering) ? heard_at : kLongAgo;
}

bool Witnesses::is_clear(Time now, link::ConnectionId way) const {
  const Testimony* word = recent_word(now, way);
  return word != nullptr && !word->learning && !word->cut_off && word->digest.height <= own_.height;
}

Currency Witnesses::currency(Time now) const {
  if (has_lost_head_) return Currency::unknown;
  bool awaited = now < deferred_until_;
  for (const auto& [connection, known] : known_) {
    const Testimony* word = recent_word(now, connection);
    if (word != nullptr && word->digest.height > own_.height) return Currency::awaited;
    awaited |= known.word ? known.word->learning || is_witness(connection, known, *known.word)
                          : stands_for_contact(connection);
  }
  if (is_confirmed()) return Currency::confirmed;
  if (awaited) return Currency::awaited;
  const bool published_all = publisher_ && std::ranges::all_of(published_here_, std::identity{});
  return published_all && !role_.has_contacts ? Currency::own_word : Currency::unknown;
}

// A resident has heard all that a first contact has learnt from it, so there it is enough that the two agree.
// But a wiped one that has met nobody else only hands this peer's own word back.
Backing Witnesses::backing(Time now, Time since) const {
  const bool remembers = !role_.visits && heads_ > 0;
  const Backing by_agreement = remembers ? Backing::confirmed : role_.was_wiped ? Backing::wiped : Backing::unopposed;
  const bool is_source = !role_.visits && (touch_.is_first_contact() || (sole_publisher_ && !role_.has_contacts));
  Backing best = is_source && contacts_heard_at(now) >= since ? by_agreement : Backing::none;
  for (const auto& [connection, known] : known_) {
    const Testimony* word = recent_word(now, connection);
    if (word != nullptr && word->digest.height > own_.height) return Backing::none;
    if (word == nullptr || word->digest != own_ || word->learning || known.word_at < since) continue;
    if (touch_.is_contact(connection)) best = std::max(best, Backing::agreed);
    if (vouched_at(known) < since) continue;
    if (!word->was_wiped && is_witness(connection, known, *word)) {
      best = std::max(best, !publisher_ && known.all_publishers_at >= since ? Backing::published : Backing::confirmed);
    } else if (touch_.is_contact(connection) && is_clear(now, connection)) {
      best = std::max(best, word->was_wiped ? Backing::wiped : by_agreement);
    }
  }
  return best;
}

bool Witnesses::stands_for_contact(link::ConnectionId connection) const {
  return !role_.has_contacts || touch_.is_contact(connection);
}

bool Witnesses::is_witness(link::ConnectionId connection, const Known& known, const Testimony& word) const {
  if (word.learning || (word.digest.height == 0 && !word.has_untrusted)) return false;
  if (word.publisher || std::ranges::find_first_of(word.backers, touch_.contacts()) != word.backers.end()) return true;
  if (!role_.has_contacts && known.all_publishers_at == kLongAgo) return false;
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
