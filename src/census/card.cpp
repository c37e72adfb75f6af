#include "census/card.hpp"

#include <cmath>
#include <set>

#include "base/tagged.hpp"

namespace kestrel::census {
namespace {

constexpr std::uint8_t kCardVersion = 2;
constexpr std::string_view kSignatureContext = "kestrel census card";
constexpr std::size_t kSignatureBytes = sizeof(crypto::Signature);
constexpr std::size_t kFrameBytesMax = 1 + sizeof(link::PeerId) + 4 + 10 + kSignatureBytes;
constexpr std::size_t kCountsBytesMax = 10 + 10 + 1;

// A holding's last byte.
constexpr unsigned kVerified = 1, kWithdrawn = 2, kObstacleShift = 2;

// docs/formats/census.md has those that are set aside.
enum class Tag : std::uint8_t { earlier_runs = 7, marks = 8, start = 9 };

// A run's top bits count the starts, from 1 and round again. The rest are random, in case a count is lost.
constexpr int kRandomRunBits = 20;
constexpr std::uint32_t kStartsCycle = (1U << (32 - kRandomRunBits)) - 1;

std::uint32_t random_bits(std::uint32_t run) { return run % (1U << kRandomRunBits); }

std::uint32_t run_of(std::uint32_t starts, std::uint32_t random) {
  const std::uint32_t count = starts == 0 ? 0 : (starts - 1) % kStartsCycle + 1;
  return count << kRandomRunBits | random_bits(random);
}

// A pulse's unit: the low 7 bits of progress; its high 4 bits and the phase; the rate and "another unit follows".
constexpr unsigned kProgressMax = 2047, kLow7 = 0x7f, kLow4 = 0x0f, kFollows = 0x80;
constexpr double kRateStepsPerDoubling = 4;
constexpr unsigned kSamplesPerRate = 12;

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
  out.u8(static_cast<std::uint8_t>((holding.verified ? kVerified : 0) | (holding.withdrawn ? kWithdrawn : 0) |
                                   static_cast<unsigned>(holding.obstacle) << kObstacleShift));
}

Holding read_holding(Reader& in) {
  Holding holding{.bundle = read_label(in),
                  .number = in.varint(),
                  .version_id = in.fixed<std::uint64_t>(),
                  .total_bytes = in.varint()};
  const unsigned standing = in.u8();
  holding.verified = (standing & kVerified) != 0;
  holding.withdrawn = (standing & kWithdrawn) != 0;
  holding.obstacle = static_cast<Obstacle>(standing >> kObstacleShift);
  holding.progress = holding.verified ? 1 : 0;
  return holding;
}

void append_pulse_unit(Bytes& pulse, const Holding& holding, std::uint8_t rate_step) {
  if (!pulse.empty()) pulse.back() |= kFollows;
  const auto progress = static_cast<unsigned>(std::fmin(std::fmax(holding.progress, 0), 1) * kProgressMax);
  Writer out(pulse);
  out.u8(progress & kLow7);
  out.u8(static_cast<std::uint8_t>(progress >> 7 | (holding.phase & kLow4) << 4));
  out.u8(rate_step);
}

double rate_of(std::uint8_t last_byte) {
  const unsigned step = last_byte & kLow7;
  return step == 0 ? 0 : std::exp2(step / kRateStepsPerDoubling);
}

void read_holdings(Reader& in, Card& card) {
  PeerStatus& status = card.status;
  status.digest = ListDigest::read(in);
  status.unlisted = in.varint();
  status.unlisted_unready = in.varint(status.unlisted);
  status.holdings.resize(in.varint(kHoldingsMax));
  for (Holding& holding : status.holdings) holding = read_holding(in);
  read_fields<Tag>(in, [&](Tag tag, Reader& value) {
    while (tag == Tag::marks && value.left() > 0) status.marks.push_back(value.varint());
    if (tag == Tag::start) {
      card.series = value.varint32();
      card.started_ms = value.varint();
    }
    while (tag == Tag::earlier_runs && value.left() > 0) card.earlier_runs.push_back(value.varint32());
  });
}

Bytes fields_of(const link::EndpointConfig& config) {
  Bytes runs;
  for (std::size_t i = 1; i < config.starts.tokens.size(); ++i)
    Writer(runs).varint(random_bits(config.starts.tokens[i]));
  Bytes fields;
  Writer out(fields);
  if (!runs.empty()) write_field(out, Tag::earlier_runs, runs);
  Bytes marks;
  for (const std::uint64_t mark : config.marks) Writer(marks).varint(mark);
  if (!marks.empty()) write_field(out, Tag::marks, marks);
  Bytes start;
  for (const std::uint64_t number : {std::uint64_t{config.starts.series}, config.starts.date_ms})
    Writer(start).varint(number);
  if (config.starts.date_ms > 0) write_field(out, Tag::start, start);
  return fields;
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
enum class Rank : std::uint8_t { obstructed, unverified, ready, withdrawn, earlier_version };
struct Ranked {
  Rank rank;
  const Holding* holding;
};

std::vector<Ranked> ranked(const std::vector<Holding>& holdings) {
  std::vector<Ranked> order;
  std::set<std::string_view> names;
  for (const Holding& holding : holdings) {
    Rank rank = holding.withdrawn ? Rank::withdrawn : Rank::ready;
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
  if (version != 1 && version != kCardVersion) return std::nullopt;
  Card card{.id = in.array<sizeof(link::PeerId)>(),
            .run = in.fixed<std::uint32_t>(),
            .serial = in.varint(),
            .status = {.name = read_label(in), .site = read_label(in)}};
  (version == 1 ? read_holdings_of_format_1 : read_holdings)(in, card);
  if (!in.done()) return std::nullopt;
  return card;
}

bool Card::follows(std::uint32_t other_run) const {
  return std::ranges::count(earlier_runs, random_bits(other_run)) > 0;
}

// A copy of the files begins a new series. An image of the disk does not, but on another machine it has other marks.
bool Card::shares_folder_with(const Card& other) const {
  const auto &ours = status.marks, &theirs = other.status.marks;
  return series == other.series &&
         (ours.empty() || theirs.empty() || std::ranges::find_first_of(ours, theirs) != ours.end());
}

std::optional<bool> dated_later(const Card& card, const Card& other) {
  if (card.started_ms == 0 || other.started_ms == 0) return std::nullopt;
  return card.started_ms > other.started_ms;
}

std::optional<bool> counted_later(const Card& card, const Card& other) {
  const std::uint32_t count = card.run >> kRandomRunBits, other_count = other.run >> kRandomRunBits;
  if (count == 0 || other_count == 0 || count == other_count || card.series != other.series) return std::nullopt;
  const std::uint32_t ahead = (count + kStartsCycle - other_count) % kStartsCycle;
  const bool is_ahead = ahead <= kStartsCycle / 2;
  const Card &higher = is_ahead ? card : other, &lower = is_ahead ? other : card;
  // If it remembers another run under that count, the count was set back between the two.
  const bool should_remember = std::min(ahead, kStartsCycle - ahead) <= higher.earlier_runs.size();
  return should_remember && !higher.follows(lower.run) ? std::nullopt : std::optional(is_ahead);
}

bool signed_by_its_peer(ByteView card, const link::Cryptography& cryptography) {
  const auto parsed = Card::parse(card);
  return parsed && cryptography.verify(parsed->id, with_context(card.first(card.size() - kSignatureBytes)),
                                       Reader(card.last(kSignatureBytes)).array<kSignatureBytes>());
}

void write_pulse(Writer& out, ByteView pulse) {
  out.u8((pulse[0] & kLow7) | (pulse.size() > 1 ? kFollows : 0));
  out.raw(pulse.subspan(1));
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

double pulse_rate(ByteView pulse) {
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
    holding.bytes_per_second = rate_of(last);
  }
}

CardSigner::CardSigner(const link::PeerId& id, const link::EndpointConfig& config, std::uint32_t random)
    : id_(id),
      key_(config.identity),
      cryptography_(config.cryptography),
      run_(run_of(config.starts.count, config.starts.tokens.empty() ? random : config.starts.tokens[0])),
      samples_(random),
      fields_(fields_of(config)) {}

Entry CardSigner::describe(const PeerStatus& status) {
  ++samples_;
  Bytes statement;
  Bytes pulse;
  Writer out(statement);
  out.sized(label(status.name));
  out.sized(label(status.site));
  status.digest.write(out);

  auto order = ranked(status.holdings);
  const std::span listed =
      std::span(order).first(fitting(order, kCardBytesMax - kFrameBytesMax - fields_.size() - statement.size()));
  const std::span unlisted = std::span(order).subspan(listed.size());
  out.varint(std::ranges::count_if(unlisted, [](const Ranked& each) { return each.rank < Rank::earlier_version; }));
  out.varint(std::ranges::count_if(unlisted, [](const Ranked& each) { return each.rank < Rank::ready; }));
  out.varint(listed.size());
  std::ranges::sort(listed, {}, &Ranked::holding);  // as they were given
  for (const auto& [rank, holding] : listed) {
    write_holding(out, *holding);
    if (!holding->verified) append_pulse_unit(pulse, *holding, rate_step(pulse.size() / kPulseUnitBytes, *holding));
  }
  out.raw(fields_);

  if (statement != statement_) {
    statement_ = std::move(statement);
    Bytes card;
    Writer frame(card);
    frame.u8(kCardVersion);
    frame.raw(id_);
    frame.fixed(run_);
    frame.varint(++serial_);
    frame.raw(statement_);
    frame.raw(cryptography_.sign(key_, with_context(card)));
    card_ = std::make_shared<const Bytes>(std::move(card));
  }
  return {.card = card_, .pulse = std::move(pulse)};
}

// A new rate makes a pulse three times as long, so short of a jump it is smoothed, and passed on only now and then.
std::uint8_t CardSigner::rate_step(std::size_t unit, const Holding& holding) {
  rates_.resize(std::max(rates_.size(), unit + 1));
  Rate& rate = rates_[unit];
  const double step = std::fmin(std::log2(std::fmax(holding.bytes_per_second, 1)) * kRateStepsPerDoubling, kLow7);
  const bool jumped = std::abs(step - rate.said) > 1.5 * kRateStepsPerDoubling;
  rate.smoothed = jumped ? step : rate.smoothed + (step - rate.smoothed) / 4;
  if (jumped || samples_ % kSamplesPerRate == 0) rate.said = static_cast<std::uint8_t>(std::lround(rate.smoothed));
  return rate.said;
}

}  // namespace kestrel::census
