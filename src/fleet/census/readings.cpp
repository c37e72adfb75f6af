#include "fleet/census/readings.hpp"

#include <algorithm>
#include <cmath>

namespace kestrel::census {
namespace {

constexpr unsigned kLow7 = 0x7f, kFollows = 0x80;  // the last byte of a pulse's unit says whether another follows
constexpr unsigned kBottleneckMask = 0x07, kGateway = 0x08, kSenderShift = 4, kSenderLowMask = 0x0f;
constexpr Fingerprint kFingerprintMax = (1U << 19) - 1;

constexpr double kStepsPerDoubling = 8, kMillisecond = 1e-3, kMegabyte = 1e6;
constexpr double kLossNoise = 0.06, kRoundTripNoise = 8, kFreeNoise = 2;  // the last two in steps

// 0 is unknown, 1 is less than `unit`, and 2 is `unit`.
std::uint8_t step_of(std::optional<double> amount, double unit, unsigned step_max) {
  if (!amount) return 0;
  if (*amount < unit) return 1;
  return static_cast<std::uint8_t>(std::fmin(2 + std::round(std::log2(*amount / unit) * kStepsPerDoubling), step_max));
}

std::optional<double> amount_of(unsigned step, double unit) {
  if (step == 0) return std::nullopt;
  return step == 1 ? 0 : unit * std::exp2((step - 2) / kStepsPerDoubling);
}

std::uint8_t free_step(const Readings& readings) { return step_of(readings.free_bytes, kMegabyte, UINT8_MAX); }

std::uint8_t round_trip_step(const Readings& readings) {
  return readings.round_trip ? step_of(to_seconds(*readings.round_trip), kMillisecond, kLow7) : 0;
}

}  // namespace

Fingerprint fingerprint_of(const link::PeerId& id) { return Reader(id).fixed<std::uint32_t>() % kFingerprintMax + 1; }

void Readings::write(Writer& out) const {
  out.u8(loss ? static_cast<std::uint8_t>(1 + std::lround(100 * std::clamp(*loss, 0.0, 1.0))) : 0);
  out.u8(free_step(*this));
  out.u8(round_trip_step(*this) | kFollows);
  out.u8(static_cast<std::uint8_t>(static_cast<unsigned>(bottleneck) | (gateway ? kGateway : 0) |
                                   (sender & kSenderLowMask) << kSenderShift));
  out.fixed(static_cast<std::uint16_t>((sender & kFingerprintMax) >> kSenderShift));
}

Readings Readings::read(Reader& in) {
  const auto [percent, free, trip, flags] = in.array<4>();
  Readings readings{.free_bytes = amount_of(free, kMegabyte),
                    .bottleneck = static_cast<Bottleneck>(flags & kBottleneckMask),
                    .gateway = (flags & kGateway) != 0,
                    .sender = (in.fixed<std::uint16_t>() << kSenderShift | flags >> kSenderShift) & kFingerprintMax};
  if (percent > 0) readings.loss = std::min(percent - 1, 100) / 100.0;
  if (const auto seconds = amount_of(trip & kLow7, kMillisecond)) readings.round_trip = from_seconds(*seconds);
  return readings;
}

bool Readings::adds_to(const Readings& earlier) const {
  return (loss && !earlier.loss) || (round_trip && !earlier.round_trip) || (free_bytes && !earlier.free_bytes) ||
         (bottleneck != Bottleneck::unknown && earlier.bottleneck == Bottleneck::unknown);
}

bool Readings::differs_from(const Readings& earlier) const {
  return bottleneck != earlier.bottleneck || gateway != earlier.gateway || sender != earlier.sender ||
         std::abs(loss.value_or(0) - earlier.loss.value_or(0)) > kLossNoise ||
         std::abs(round_trip_step(*this) - round_trip_step(earlier)) > kRoundTripNoise ||
         std::abs(free_step(*this) - free_step(earlier)) > kFreeNoise;
}

}  // namespace kestrel::census
