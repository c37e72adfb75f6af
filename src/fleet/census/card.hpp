// A peer's status in bytes: a signed card for what seldom changes, and a pulse for what always does.
#pragma once

#include <optional>

#include "fleet/census/stamp.hpp"
#include "fleet/census/status.hpp"

namespace kestrel::census {

// A card and its pulse fit one message together. Holdings past either limit are only counted. Those that are ready are
// left out first.
constexpr std::size_t kCardBytesMax = 1000;
constexpr std::size_t kHoldingsMax = 48;
constexpr std::size_t kPulseUnitBytes = 3;  // for each holding that is not verified
constexpr std::size_t kPulseBytesMax = kHoldingsMax * kPulseUnitBytes;

// What travels for one peer.
struct Entry {
  SharedBytes card;
  Bytes pulse;
  std::optional<Time> gone_since;  // when this source last heard of the peer, once it no longer does
};

// The keepers of a peer may differ so much on that. By more, it had come back and gone again.
constexpr Duration kAgesDifferBy = 2min;

// How long ago that was, in the whole seconds in which it is sent and saved.
[[nodiscard]] std::uint32_t seconds_gone(Time now, const Entry& entry);

struct Card {
  link::PeerId id{};
  Stamp stamp;
  PeerStatus status;

  // Also reads formats 1 and 2, which saved rosters hold. Does not check the signature.
  static std::optional<Card> parse(ByteView bytes);
};

// Without reading the rest of the card.
[[nodiscard]] bool is_card_of(const link::PeerId& id, ByteView card);
[[nodiscard]] bool signed_by_its_peer(ByteView card, const link::Cryptography& cryptography = {});

void write_forerunners(Writer& out, std::span<const Forerunner> forerunners);
// Up to the end of `in`.
std::vector<Forerunner> read_forerunners(Reader& in);

// Never an empty one.
void write_pulse(Writer& out, ByteView pulse);
Bytes read_pulse(Reader& in);
// A pulse of one byte or one unit that comes without a card replaces only the start of the one before it.
Bytes merge_pulse(ByteView earlier, ByteView change);
// Of all its holdings, in bytes a second.
double pulse_rate(ByteView pulse, const PeerStatus& status);
// Fills in the readings, and the holdings that are not verified. Nothing in a pulse can make one verified.
void apply_pulse(ByteView pulse, PeerStatus& status);

// Turns this peer's statuses into entries, and signs only when a signed field has changed.
class CardSigner {
 public:
  CardSigner(const link::PeerId& id, const link::EndpointConfig& config, Lineage lineage, std::uint32_t random);

  // The card is the same object as last time unless it has changed. A new one names those challenges.
  Entry describe(const PeerStatus& status, std::span<const Challenge> challenges = {});
  // Makes the next card a new one.
  void renew() { statement_.clear(); }
  // Takes any card. If this key signed it in another run, and this run's cards do not outdate it, the next one does.
  // Returns whether that is so.
  bool pass(ByteView shown);
  // Returns whether that is news.
  bool mark_cloned();

  [[nodiscard]] const Lineage& lineage() const { return stamp_.lineage; }

 private:
  struct Rate {
    double smoothed = 0, age = 0;  // in samples
    std::uint8_t said = 0;
  };
  std::uint8_t rate_step(std::size_t unit, const Holding& holding);
  void append_readings(Bytes& pulse, const Readings& latest, bool new_card);

  link::PeerId id_;
  crypto::Secret key_;
  link::Cryptography cryptography_;
  Stamp stamp_;
  std::uint32_t samples_;
  Bytes statement_;
  SharedBytes card_;
  std::vector<Rate> rates_;
  Readings readings_;  // as last said
};

}  // namespace kestrel::census
