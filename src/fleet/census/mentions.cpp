#include "fleet/census/mentions.hpp"

#include "fleet/census/absentees.hpp"

namespace kestrel::census {
namespace {

constexpr std::uint8_t kMark = 0;  // where a card has its format
constexpr Duration kAskAgainAfter = 2s, kSendAgainAfter = 5s;
constexpr int kAsksInVainMax = 15;

}  // namespace

Mention Mention::of(const Card& card) {
  Mention mention{.stamp = card.stamp, .denies = denies_earlier_cards(card.status)};
  std::copy_n(card.id.begin(), mention.key.size(), mention.key.begin());
  std::vector<Challenge>& challenges = mention.stamp.lineage.challenges;
  challenges.resize(std::min<std::size_t>(challenges.size(), 1));
  return mention;
}

void Mention::lay_out(Codec& io) {
  io.raw(key).fixed(stamp.run).varint(stamp.serial).part(stamp.lineage).flags(denies);
}

std::optional<Mention> Mention::parse(ByteView bytes) {
  Reader in(bytes);
  if (in.u8() != kMark) return std::nullopt;
  const auto mention = read_part<Mention>(in);
  return in.done() ? std::optional(mention) : std::nullopt;
}

SharedBytes Mention::encode() const {
  Bytes bytes{kMark};
  write_part(Writer(bytes), *this);
  return std::make_shared<const Bytes>(std::move(bytes));
}

bool Mention::is_covered_by(const Stamp& other) const {
  const Lineage& own = stamp.lineage;
  const bool is_sure = !own.cloned && (own.challenges.empty() || other.lineage.names(own.challenges.front()));
  return other.outdates(stamp) && (other.run == stamp.run || is_sure);
}

std::optional<Entry> Mentions::add(const Entry& entry, std::optional<link::ConnectionId> child) {
  const Mention mention =
      child ? Mention::parse(*entry.card).value_or(Mention{}) : Mention::of(Card::parse(*entry.card).value_or(Card{}));
  if (overflowed()) return std::nullopt;
  std::vector<Heard>& all = by_key_[mention.key];
  auto heard = std::ranges::find_if(all, [&](const Heard& it) { return mention.is_covered_by(it.mention.stamp); });
  const Time gone_since = entry.gone_since.value_or(kLongAgo);
  const bool is_news = heard == all.end() || gone_since > heard->gone_since + kAgesDifferBy;
  if (heard == all.end()) {
    size_ -= std::erase_if(all, [&](const Heard& it) { return it.mention.is_covered_by(mention.stamp); });
    heard = all.insert(all.end(), {.mention = mention});
    ++size_;
  }
  if (heard->mention.is_covered_by(mention.stamp)) {  // the same card
    if (!child) heard->card = entry.card;
    if (child && std::ranges::count(heard->children, *child) == 0) heard->children.push_back(*child);
  }
  if (!is_news) return std::nullopt;
  heard->gone_since = gone_since;
  unmet_[mention.key].asked_in_vain = 0;
  return Entry{.card = heard->mention.encode(), .gone_since = gone_since};
}

std::vector<Entry> Mentions::entries() const {
  std::vector<Entry> entries;
  for (const auto& [key, all] : by_key_) {
    for (const Heard& heard : all) entries.push_back({.card = heard.mention.encode(), .gone_since = heard.gone_since});
  }
  return entries;
}

Mentions::Answer Mentions::answer(Time now, std::span<const KeyStart> keys, const IsChild& is_child, Random& random) {
  Answer answer;
  for (const KeyStart& key : keys) {
    const auto all = by_key_.find(key);
    if (all == by_key_.end()) continue;
    for (Heard& heard : all->second) {
      if (heard.met || now - heard.sent_at < kSendAgainAfter) continue;
      std::erase_if(heard.children, std::not_fn(is_child));
      if (heard.card) {
        answer.cards.push_back({.card = heard.card, .gone_since = heard.gone_since});
        heard.sent_at = now;
      } else if (!heard.children.empty()) {  // by lot, since the keeper below any one may have gone
        std::vector<KeyStart>& request = answer.requests[heard.children[random.below(heard.children.size())]];
        if (request.empty() || request.back() != key) request.push_back(key);
      }
    }
  }
  return answer;
}

void Mentions::on_card(const Card& card) {
  const auto all = by_key_.find(Mention::of(card).key);
  if (all == by_key_.end()) return;
  for (Heard& heard : all->second) heard.met |= heard.mention.is_covered_by(card.stamp);
}

std::vector<KeyStart> Mentions::review(Time now, const std::function<bool(const Mention&, Time)>& has, bool may_ask,
                                       bool caught_up) {
  std::erase_if(unmet_, [&](const auto& pair) {
    std::vector<Heard>& all = by_key_.at(pair.first);
    for (Heard& heard : all) heard.met |= has(heard.mention, heard.gone_since);
    return std::ranges::all_of(all, &Heard::met);
  });
  std::vector<KeyStart> due;
  for (const auto& [key, unmet] : unmet_) {
    if (may_ask && now - unmet.asked_at >= kAskAgainAfter) due.push_back(key);
  }
  std::ranges::stable_sort(due, {}, [&](const KeyStart& key) { return unmet_.at(key).asked_at; });
  due.resize(std::min(due.size(), kKeysAskedMax));
  const auto is_grave = [](const Heard& heard) { return heard.mention.denies && !heard.met; };
  for (const KeyStart& key : due) {
    Unmet& unmet = unmet_.at(key);
    unmet.asked_at = now;
    if (caught_up && std::ranges::none_of(by_key_.at(key), is_grave)) ++unmet.asked_in_vain;
  }
  return due;
}

bool Mentions::awaits_cards() const {
  return std::ranges::any_of(unmet_, [](const auto& pair) { return pair.second.asked_in_vain < kAsksInVainMax; });
}

}  // namespace kestrel::census
