#include "fleet/census/card.hpp"

#include <bit>
#include <cmath>
#include <ranges>
#include <set>
#include <utility>

#include "core/base/tagged.hpp"

namespace kestrel::census {
namespace {

constexpr std::uint8_t kCardVersion = 3;
constexpr std::string_view kSignatureContext = "kestrel census card";
constexpr std::size_t kSignatureBytes = sizeof(crypto::Signature);
constexpr std::size_t kFrameBytesMax = 1 + sizeof(link::PeerId) + kStampBytesMax + kSignatureBytes;
constexpr std::size_t kCountsBytesMax = 10 + 10 + 1 + 2;  // with the field `hides_own`
constexpr std::size_t kLooksForMax = 16;
constexpr std::size_t kFieldsBytesMax = 512;  // past which lists of bundles shrink to kManyDropped
constexpr std::size_t kSignersBytesMax = 128;

// A holding's standing.
constexpr unsigned kVerified = 1, kWithdrawn = 2, kObstacleShift = 2, kRollback = 0x20, kLimited = 0x40,
                   kHasSaving = 0x80;

// docs/internals/formats/census.md has those that are set aside.
enum class Tag : std::uint8_t {
  release = 1,
  only = 2,
  ticket = 3,
  caps = 5,
  paused = 6,
  rereading = 12,  // only on saved cards
  selective = 15,
  dropped = 20,
  leftovers = 21,
  ignored = 22,
  forerunners = 23,
  signers = 25,
  source = 26,
  passage = 30,
  applied = 31,
  looks_for = 32,
  has_dropped_cards = 33,
  replacements = 34,
  hides_own = 35
};

// A pulse's unit: the low 7 bits of progress; its high 4 bits and the phase; the rate and "another unit follows".
constexpr unsigned kProgressMax = 2047, kLow7 = 0x7f, kLow4 = 0x0f, kFollows = 0x80;
constexpr unsigned kOnCast = 15;  // in place of the phase
constexpr double kRateStepsPerDoubling = 4;
constexpr unsigned kSamplesPerReadings = 12;

ByteView label(std::string_view text) { return as_bytes(text.substr(0, kLabelBytesMax)); }
std::string read_label(Reader& in) { return std::string(as_text(in.sized(kLabelBytesMax))); }

Bytes with_context(ByteView unsigned_card) {
  Bytes message = to_bytes(as_bytes(kSignatureContext));
  Writer(message).raw(unsigned_card);
  return message;
}

void write_holding(Writer& out, const Holding& holding) {
  out.sized(label(holding.bundle));
  out.varint(holding.number);
  out.fixed(holding.version_id);
  out.varint(holding.total_bytes);
  const bool has_more = holding.saving > 0 || holding.last_withdrawal > 0;
  out.u8(static_cast<std::uint8_t>((holding.verified ? kVerified : 0) | (holding.withdrawn ? kWithdrawn : 0) |
                                   static_cast<unsigned>(holding.obstacle) << kObstacleShift |
                                   (holding.is_rollback ? kRollback : 0) | (holding.limited ? kLimited : 0) |
                                   (has_more ? kHasSaving : 0)));
  if (holding.last_withdrawal > 0) {
    out.u8(0);  // which is no saving
    out.varint(holding.last_withdrawal);
  }
  if (has_more) out.u8(holding.saving);
}

Holding read_holding(Reader& in) {
  Holding holding{.bundle = read_label(in),
                  .number = in.varint(),
                  .version_id = in.fixed<std::uint64_t>(),
                  .total_bytes = in.varint()};
  const unsigned standing = in.u8();
  holding.verified = (standing & kVerified) != 0;
  holding.withdrawn = (standing & kWithdrawn) != 0;
  holding.limited = (standing & kLimited) != 0;
  holding.is_rollback = (standing & kRollback) != 0;
  holding.obstacle = static_cast<Obstacle>(standing % kRollback >> kObstacleShift);
  if ((standing & kHasSaving) != 0) holding.saving = in.u8();
  if ((standing & kHasSaving) != 0 && holding.saving == 0) {
    holding.last_withdrawal = in.varint();
    holding.saving = in.u8();
  }
  holding.progress = holding.verified ? 1 : 0;
  return holding;
}

void append_pulse_unit(Bytes& pulse, const Holding& holding, std::uint8_t rate_step) {
  if (!pulse.empty()) pulse.back() |= kFollows;
  const auto progress = static_cast<unsigned>(std::fmin(std::fmax(holding.progress, 0), 1) * kProgressMax);
  Writer out(pulse);
  out.u8(progress & kLow7);
  out.u8(static_cast<std::uint8_t>(progress >> 7 | (holding.on_cast ? kOnCast : holding.phase & kLow4) << 4));
  out.u8(rate_step);
}

double rate_of(std::uint8_t last_byte) {
  const unsigned step = last_byte & kLow7;
  return step == 0 ? 0 : std::exp2(step / kRateStepsPerDoubling);
}

Bytes write_caps(const Limits& limits) {
  Bytes value;
  Writer out(value);
  out.varint(limits.up);
  out.varint(limits.down);
  out.u8(limits.exempt_site ? 1 : 0);
  return value;
}

// Each change takes a new signature, so the bytes are rounded.
Bytes write_passage(const Passage& passage) {
  constexpr int kBitsKept = 6;
  const int dropped = std::max<int>(std::bit_width(passage.spent), kBitsKept) - kBitsKept;
  Bytes value;
  Writer out(value);
  out.u8((passage.by_tcp ? 1 : 0) | (passage.metered ? 2 : 0) | static_cast<unsigned>(passage.wait) << 2);
  out.varint(passage.spent >> dropped << dropped);
  out.varint(passage.hours.value_or(0));
  if (passage.allowance) out.varint(*passage.allowance);
  return value;
}

Passage read_passage(Reader& in) {
  const unsigned flags = in.u8();
  Passage passage{(flags & 1) != 0, (flags & 2) != 0, static_cast<Passage::Wait>(flags >> 2 & 3), in.varint()};
  if (const std::uint64_t hours = in.varint(); hours != 0) passage.hours = hours;
  if (in.left() > 0) passage.allowance = in.varint();
  return passage;
}

Bytes write_applied(const Applied& applied) {
  Bytes value;
  Writer out(value);
  out.fixed(applied.mark);
  out.u8(applied.sets_only ? 1 : 0);
  if (applied.own_site) out.sized(label(*applied.own_site));
  return value;
}

Bytes write_names(const std::vector<std::string>& names, std::size_t bytes_max) {
  return bundle::encode_words(bundle::as_set(names, bytes_max).value_or(std::vector<std::string>{kManyDropped}));
}

Bytes write_ignored(const std::map<std::string, std::uint64_t>& ignored, std::size_t bytes_max) {
  Bytes value;
  const auto add = [&](std::string_view name, std::uint64_t general) {
    Writer(value).sized(label(name));
    Writer(value).fixed(general);
  };
  for (const auto& [name, general] : ignored) add(name, general);
  if (value.size() > bytes_max) {
    value.clear();
    add(kManyDropped, 0);
  }
  return value;
}

// In the order of their tags.
Bytes write_tagged(const PeerStatus& status, std::size_t list_bytes_max,
                   std::size_t signers_bytes_max = kSignersBytesMax) {
  Bytes fields;
  Writer out(fields);
  if (status.release) write_field(out, Tag::release, *status.release);
  if (!status.only.empty()) write_field(out, Tag::only, bundle::encode_words(status.only));
  if (status.ticket) write_field(out, Tag::ticket, status.ticket->encode());
  if (status.limits.up > 0 || status.limits.down > 0) write_field(out, Tag::caps, write_caps(status.limits));
  if (status.limits.paused) write_field(out, Tag::paused);
  if (status.selective) write_field(out, Tag::selective);
  if (!status.dropped.empty()) write_field(out, Tag::dropped, write_names(status.dropped, list_bytes_max));
  if (!status.leftovers.empty()) write_field(out, Tag::leftovers, write_names(status.leftovers, list_bytes_max));
  if (!status.ignored.empty()) write_field(out, Tag::ignored, write_ignored(status.ignored, list_bytes_max));
  Bytes forerunners;
  Writer list(forerunners);
  write_forerunners(list, status.forerunners);
  if (!forerunners.empty()) write_field(out, Tag::forerunners, forerunners);
  Bytes signers;
  for (const auto& [signer, bits] : status.signers) {
    Writer(signers).fixed(signer);
    Writer(signers).sized(bits);
  }
  if (!signers.empty() && signers.size() <= signers_bytes_max) write_field(out, Tag::signers, signers);
  if (status.source) write_field(out, Tag::source);
  if (status.passage != Passage{}) write_field(out, Tag::passage, write_passage(status.passage));
  if (status.applied.mark != 0) write_field(out, Tag::applied, write_applied(status.applied));
  Bytes watchers;
  for (const std::uint32_t watcher : status.looks_for | std::views::take(kLooksForMax)) Writer(watchers).fixed(watcher);
  if (!watchers.empty()) write_field(out, Tag::looks_for, watchers);
  if (status.has_dropped_cards) write_field(out, Tag::has_dropped_cards);
  if (!status.dropped.empty()) write_number_field(out, Tag::replacements, status.replacements);
  return fields;
}

void read_tagged(PeerStatus& status, Tag tag, Reader& value) {
  switch (tag) {
    case Tag::release:
      status.release = value.array<sizeof(link::Release)>();
      break;
    case Tag::only:
      status.only = bundle::read_words(value);
      break;
    case Tag::ticket:
      status.ticket = trust::Ticket::parse(value.rest());
      break;
    case Tag::caps:
      status.limits = {.up = value.varint(), .down = value.varint(), .exempt_site = value.u8() != 0};
      break;
    case Tag::paused:
      status.limits.paused = true;
      break;
    case Tag::source:
      status.source = true;
      break;
    case Tag::passage:
      status.passage = read_passage(value);
      break;
    case Tag::applied:
      status.applied = {value.fixed<std::uint64_t>(), value.u8() != 0};
      if (value.left() > 0) status.applied.own_site = read_label(value);
      break;
    case Tag::rereading:
      for (Holding& holding : status.holdings) holding.obstacle = Obstacle::rereading;
      status.unlisted_unready = status.unlisted;
      break;
    case Tag::dropped:
      status.dropped = bundle::read_words(value);
      break;
    case Tag::leftovers:
      status.leftovers = bundle::read_words(value);
      break;
    case Tag::ignored:
      while (value.left() > 0) {
        std::string name = read_label(value);
        status.ignored.emplace(std::move(name), value.fixed<std::uint64_t>());
      }
      break;
    case Tag::forerunners:
      status.forerunners = read_forerunners(value);
      break;
    case Tag::signers:
      while (value.left() > 0) status.signers.insert({value.fixed<std::uint32_t>(), to_bytes(value.sized())});
      break;
    case Tag::looks_for:
      while (value.left() > 0) status.looks_for.insert(value.fixed<std::uint32_t>());
      break;
    case Tag::has_dropped_cards:
      status.has_dropped_cards = true;
      break;
    case Tag::replacements:
      status.replacements = value.varint32();
      break;
    case Tag::hides_own:
      status.hides_own = true;
      break;
    case Tag::selective:
      status.selective = true;
      break;
  }
}

void read_holdings(Reader& in, Card& card) {
  PeerStatus& status = card.status;
  status.digest = read_part<ListDigest>(in);
  status.unlisted = in.varint();
  status.unlisted_unready = in.varint(status.unlisted);
  status.holdings.resize(in.varint(kHoldingsMax));
  for (Holding& holding : status.holdings) holding = read_holding(in);
  read_fields<Tag>(in, [&](Tag tag, Reader& value) { read_tagged(status, tag, value); });
}

// It has no count of starts that can be trusted, so any card of this format outdates it, and none of another run does.
Stamp read_stamp_of_earlier_format(Reader& in) {
  return {.run = in.fixed<std::uint32_t>(), .serial = in.varint(), .lineage = {.starts = 0}};
}

// One more byte said that some were left out, and nothing else about them.
void read_holdings_of_format_1(Reader& in, Card& card) {
  PeerStatus& status = card.status;
  while (in.left() > 1 && status.holdings.size() < kHoldingsMax) status.holdings.push_back(read_holding(in));
  if (in.left() == 0) return;
  in.varint(0);
  status.unlisted = status.unlisted_unready = 1;
}

// What a watcher most needs to see is the last to be left out.
enum class Rank : std::uint8_t { obstructed, unverified, own, ready, withdrawn, earlier_version };
struct Ranked {
  Rank rank;
  const Holding* holding;
};

bool was_published_here(const PeerStatus& status, const Holding& holding) {
  return status.publisher && !status.published_elsewhere.contains(holding.bundle);
}

std::vector<Ranked> ranked(const PeerStatus& status) {
  std::vector<Ranked> order;
  std::set<std::string_view> names;
  for (const Holding& holding : status.holdings) {
    Rank rank = holding.withdrawn ? Rank::withdrawn : was_published_here(status, holding) ? Rank::own : Rank::ready;
    if (!holding.ready()) rank = holding.verified ? Rank::obstructed : Rank::unverified;
    order.push_back({names.insert(holding.bundle).second ? rank : Rank::earlier_version, &holding});
  }
  std::ranges::stable_sort(order, {}, &Ranked::rank);
  return order;
}

// How many of them, with the counts before them, fit so many bytes.
std::size_t fitting(const std::vector<Ranked>& order, std::size_t room) {
  Bytes bytes(kCountsBytesMax);
  Writer out(bytes);
  for (std::size_t count = 0; count < order.size(); ++count) {
    write_holding(out, *order[count].holding);
    if (bytes.size() > room || count == kHoldingsMax) return count;
  }
  return order.size();
}

}  // namespace

std::uint32_t seconds_gone(Time now, const Entry& entry) {
  return static_cast<std::uint32_t>(
      std::clamp<std::int64_t>((now - entry.gone_since.value_or(now)) / 1s, 0, UINT32_MAX));
}

std::optional<Card> Card::parse(ByteView bytes) {
  if (bytes.size() < kSignatureBytes || bytes.size() > kCardBytesMax) return std::nullopt;
  Reader in(bytes.first(bytes.size() - kSignatureBytes));
  const std::uint8_t version = in.u8();
  if (version < 1 || version > kCardVersion) return std::nullopt;
  Card card{.id = in.array<sizeof(link::PeerId)>(),
            .stamp = version == kCardVersion ? read_part<Stamp>(in) : read_stamp_of_earlier_format(in),
            .status = {.name = read_label(in), .site = read_label(in)}};
  card.status.cloned = card.stamp.lineage.cloned;
  (version == 1 ? read_holdings_of_format_1 : read_holdings)(in, card);
  if (!in.done()) return std::nullopt;
  return card;
}

bool is_card_of(const link::PeerId& id, ByteView card) {
  return card.size() > id.size() && std::ranges::equal(card.subspan(1, id.size()), id);
}

bool signed_by_its_peer(ByteView card, const link::Cryptography& cryptography) {
  const auto parsed = Card::parse(card);
  return parsed && cryptography.verify(parsed->id, with_context(card.first(card.size() - kSignatureBytes)),
                                       Reader(card.last(kSignatureBytes)).array<kSignatureBytes>());
}

void write_forerunners(Writer& out, std::span<const Forerunner> forerunners) {
  for (const Forerunner& each : forerunners) {
    out.fixed(each.id);
    out.fixed(each.starts);
  }
}

std::vector<Forerunner> read_forerunners(Reader& in) {
  std::vector<Forerunner> forerunners;
  while (in.left() > 0) forerunners.push_back({in.fixed<std::uint64_t>(), in.fixed<std::uint32_t>()});
  return forerunners;
}

void write_pulse(Writer& out, ByteView pulse) {
  out.u8((pulse[0] & kLow7) | (pulse.size() > 1 ? kFollows : 0));
  if (pulse.size() == 1) return;
  out.raw(pulse.subspan(1, pulse.size() - 2));
  out.u8(pulse.back() & kLow7);
}

Bytes read_pulse(Reader& in) {
  Bytes pulse{in.u8()};
  for (std::size_t size = kPulseUnitBytes; (pulse.back() & kFollows) != 0 && in.ok(); size += kPulseUnitBytes) {
    if (size > kPulseBytesMax) in.fail();
    Writer(pulse).raw(in.raw(size - pulse.size()));
  }
  pulse[0] &= kLow7;
  return pulse;
}

Bytes merge_pulse(ByteView earlier, ByteView change) {
  if (change.empty() || change.size() > kPulseUnitBytes) return to_bytes(change);
  Bytes pulse = to_bytes(earlier);
  if (pulse.size() < change.size()) return pulse;
  std::ranges::copy(change, pulse.begin());
  if (pulse.size() > kPulseUnitBytes) pulse[kPulseUnitBytes - 1] |= kFollows;
  return pulse;
}

double pulse_rate(ByteView pulse, const PeerStatus& status) {
  const std::size_t units = std::ranges::count(status.holdings, false, &Holding::verified);
  pulse = pulse.first(std::min(pulse.size(), units * kPulseUnitBytes));
  double sum = 0;
  for (std::size_t end = kPulseUnitBytes; end <= pulse.size(); end += kPulseUnitBytes) sum += rate_of(pulse[end - 1]);
  return sum;
}

void apply_pulse(ByteView pulse, PeerStatus& status) {
  Reader in(pulse);
  for (Holding& holding : status.holdings) {
    if (holding.verified || in.left() < kPulseUnitBytes) continue;
    const auto [low, high, last] = in.array<kPulseUnitBytes>();
    holding.progress = static_cast<double>((low & kLow7) | (high & kLow4) << 7) / kProgressMax;
    holding.phase = high >> 4;
    holding.on_cast = holding.phase == kOnCast;
    holding.bytes_per_second = rate_of(last);
  }
  if (in.left() >= Readings::kBytes) status.readings = Readings::read(in);
}

CardSigner::CardSigner(const link::PeerId& id, const link::EndpointConfig& config, Lineage lineage,
                       std::uint32_t random)
    : id_(id),
      key_(config.identity),
      cryptography_(config.cryptography),
      stamp_{.run = std::max(random, 1U), .lineage = std::move(lineage)},
      samples_(random) {}

bool CardSigner::pass(ByteView shown) {
  const auto card = is_card_of(id_, shown) ? Card::parse(shown) : std::nullopt;
  Lineage& own = stamp_.lineage;
  if (!card || card->stamp.run == stamp_.run || own.cloned) return false;  // two clones would never stop jumping
  const Stamp& other = card->stamp;
  // That run has seen a card of this one, which is still running. So they have run at the same time.
  const bool cloned = other.passed == stamp_.run || other.lineage.cloned;
  if ((!cloned && stamp_.outdates(other)) || !signed_by_its_peer(shown, cryptography_)) return false;
  own.cloned = cloned;
  own.rise_above(other.lineage.starts);
  for (const Challenge challenge : std::views::reverse(other.lineage.challenges)) own.take(challenge);
  stamp_.passed = other.run;
  renew();
  return true;
}

bool CardSigner::mark_cloned() {
  if (std::exchange(stamp_.lineage.cloned, true)) return false;
  renew();
  return true;
}

Entry CardSigner::describe(const PeerStatus& status, std::span<const Challenge> challenges) {
  ++samples_;
  Bytes statement;
  Bytes pulse;
  Writer out(statement);
  out.sized(label(status.name));
  out.sized(label(status.site));
  write_part(out, status.digest);

  Bytes fields = write_tagged(status, kDroppedBytesMax);
  if (fields.size() > kFieldsBytesMax) fields = write_tagged(status, 0);
  if (kFrameBytesMax + statement.size() + kCountsBytesMax + fields.size() > kCardBytesMax)
    fields = write_tagged(status, 0, 0);
  auto order = ranked(status);
  const std::span listed =
      std::span(order).first(fitting(order, kCardBytesMax - kFrameBytesMax - fields.size() - statement.size()));
  const std::span unlisted = std::span(order).subspan(listed.size());
  out.varint(std::ranges::count_if(unlisted, [](const Ranked& each) { return each.rank < Rank::earlier_version; }));
  out.varint(std::ranges::count_if(unlisted, [](const Ranked& each) { return each.rank < Rank::own; }));
  out.varint(listed.size());
  std::ranges::sort(listed, {}, &Ranked::holding);  // as they were given
  for (const auto& [rank, holding] : listed) {
    write_holding(out, *holding);
    if (!holding->verified) append_pulse_unit(pulse, *holding, rate_step(pulse.size() / kPulseUnitBytes, *holding));
  }
  out.raw(fields);
  const auto is_own = [&](const Ranked& it) {
    return it.rank < Rank::earlier_version && was_published_here(status, *it.holding);
  };
  if (std::ranges::any_of(unlisted, is_own)) write_field(out, Tag::hides_own);
  if (status.readings && pulse.size() + Readings::kBytes <= kPulseBytesMax)
    append_readings(pulse, *status.readings, statement != statement_);

  if (statement != statement_) {
    statement_ = std::move(statement);
    ++stamp_.serial;
    for (const Challenge challenge : challenges) stamp_.lineage.take(challenge);
    Bytes card;
    Writer frame(card);
    frame.u8(kCardVersion);
    frame.raw(id_);
    write_part(frame, stamp_);
    frame.raw(statement_);
    frame.raw(cryptography_.sign(key_, with_context(card)));
    card_ = std::make_shared<const Bytes>(std::move(card));
  }
  return {.card = card_, .pulse = std::move(pulse)};
}

// A card takes the whole pulse with it. At other times new readings cost a report, so they must be worth one.
void CardSigner::append_readings(Bytes& pulse, const Readings& latest, bool new_card) {
  if (new_card || latest.adds_to(readings_) || (samples_ % kSamplesPerReadings == 0 && latest.differs_from(readings_)))
    readings_ = latest;
  if (!pulse.empty()) pulse.back() |= kFollows;
  Writer out(pulse);
  readings_.write(out);
}

// A new rate makes a pulse three times as long, so it is smoothed, and the more so the longer the download has run. A
// dip is mostly brief, while a rise mostly lasts. See journal/design/fleet/time-left.md.
std::uint8_t CardSigner::rate_step(std::size_t unit, const Holding& holding) {
  constexpr double kRiseSamplesMax = 4, kFallSamplesMax = 16, kNewsSteps = 0.9;
  rates_.resize(std::max(rates_.size(), unit + 1));
  Rate& rate = rates_[unit];
  const double change = holding.bytes_per_second - rate.smoothed;
  rate.age = holding.bytes_per_second >= 1 ? rate.age + 1 : 0;
  rate.smoothed += change / (change > 0 ? std::clamp(rate.age / 4, 1.0, kRiseSamplesMax)
                                        : std::clamp(rate.age / 2, 1.0, kFallSamplesMax));
  const double step = std::fmin(std::log2(std::fmax(rate.smoothed, 1)) * kRateStepsPerDoubling, kLow7);
  if (std::abs(step - rate.said) > kNewsSteps) rate.said = static_cast<std::uint8_t>(std::lround(step));
  return rate.said;
}

}  // namespace kestrel::census
