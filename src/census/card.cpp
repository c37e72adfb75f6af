#include "census/card.hpp"

#include <cmath>

namespace kestrel::census {
namespace {

constexpr std::uint8_t kCardVersion = 1;
constexpr std::string_view kSignatureContext = "kestrel census card";
constexpr std::size_t kSignatureBytes = sizeof(crypto::Signature);
constexpr std::size_t kFrameBytesMax = 1 + sizeof(link::PeerId) + 4 + 10 + 1 + kSignatureBytes;
constexpr std::uint8_t kHasMore = 0;  // the one byte that may follow the holdings

// A run's top bits count the starts, from 1 and round again. The rest are random, in case a count is lost.
constexpr int kRandomRunBits = 20;
constexpr std::uint32_t kStartsCycle = (1U << (32 - kRandomRunBits)) - 1;

std::uint32_t run_of(std::uint32_t starts, std::uint32_t random) {
  const std::uint32_t count = starts == 0 ? 0 : (starts - 1) % kStartsCycle + 1;
  return count << kRandomRunBits | random % (1U << kRandomRunBits);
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
  out.u8(holding.verified ? 1 : 0);
}

Holding read_holding(Reader& in) {
  Holding holding{.bundle = read_label(in),
                  .number = in.varint(),
                  .version_id = in.fixed<std::uint64_t>(),
                  .total_bytes = in.varint(),
                  .verified = in.varint(1) == 1};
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

// An older version of a bundle that is listed does not count.
bool leaves_out_a_bundle(std::span<const Holding> holdings, std::size_t listed) {
  return std::ranges::any_of(holdings.subspan(listed), [&](const Holding& holding) {
    return std::ranges::count(holdings.first(listed), holding.bundle, &Holding::bundle) == 0;
  });
}

}  // namespace

std::optional<Card> Card::parse(ByteView bytes) {
  if (bytes.size() < kSignatureBytes || bytes.size() > kCardBytesMax) return std::nullopt;
  Reader in(bytes.first(bytes.size() - kSignatureBytes));
  if (in.u8() != kCardVersion) return std::nullopt;
  Card card{.id = in.array<sizeof(link::PeerId)>(),
            .run = in.fixed<std::uint32_t>(),
            .serial = in.varint(),
            .status = {.name = read_label(in), .site = read_label(in)}};
  while (in.left() > 1 && card.status.holdings.size() < kHoldingsMax) card.status.holdings.push_back(read_holding(in));
  card.status.has_more = in.left() > 0;
  if (card.status.has_more && in.u8() != kHasMore) return std::nullopt;
  if (!in.done()) return std::nullopt;
  return card;
}

std::optional<bool> started_later(std::uint32_t run, std::uint32_t other) {
  const std::uint32_t count = run >> kRandomRunBits, other_count = other >> kRandomRunBits;
  if (count == 0 || other_count == 0 || count == other_count) return std::nullopt;
  return (count + kStartsCycle - other_count) % kStartsCycle <= kStartsCycle / 2;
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

void apply_pulse(ByteView pulse, PeerStatus& status) {
  Reader in(pulse);
  for (Holding& holding : status.holdings) {
    if (holding.verified || in.left() < kPulseUnitBytes) continue;
    const auto [low, high, last] = in.array<kPulseUnitBytes>();
    const unsigned rate = last & kLow7;
    holding.progress = static_cast<double>((low & kLow7) | (high & kLow4) << 7) / kProgressMax;
    holding.phase = high >> 4;
    holding.bytes_per_second = rate == 0 ? 0 : std::exp2(rate / kRateStepsPerDoubling);
  }
}

CardSigner::CardSigner(const link::PeerId& id, const link::EndpointConfig& config, std::uint32_t random)
    : id_(id),
      key_(config.identity),
      cryptography_(config.cryptography),
      run_(run_of(config.starts, random)),
      samples_(random) {}

Entry CardSigner::describe(const PeerStatus& status) {
  ++samples_;
  Bytes statement;
  Bytes pulse;
  Writer out(statement);
  out.sized(label(status.name));
  out.sized(label(status.site));
  std::size_t listed = 0;
  for (; listed < std::min(status.holdings.size(), kHoldingsMax); ++listed) {
    const Holding& holding = status.holdings[listed];
    const std::size_t before = statement.size();
    write_holding(out, holding);
    if (statement.size() > kCardBytesMax - kFrameBytesMax) {
      statement.resize(before);
      break;
    }
    if (!holding.verified) append_pulse_unit(pulse, holding, rate_step(pulse.size() / kPulseUnitBytes, holding));
  }
  if (leaves_out_a_bundle(status.holdings, listed)) out.u8(kHasMore);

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
