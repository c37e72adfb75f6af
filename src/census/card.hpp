// A peer's status in bytes: a signed card for what seldom changes, and a pulse for what always does.
#pragma once

#include <optional>

#include "census/status.hpp"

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

// How long ago that was, in the whole seconds in which it is sent and saved.
[[nodiscard]] std::uint32_t seconds_gone(Time now, const Entry& entry);

struct Card {
  link::PeerId id{};
  std::uint32_t run = 0;     // differs for each start
  std::uint64_t serial = 0;  // orders the cards of one run
  PeerStatus status;
  std::vector<std::uint32_t> earlier_runs;  // the random bits of the last few
  std::uint32_t series = 0;                 // as link::Starts has them
  std::uint64_t started_ms = 0;

  // Whether its peer remembers that run, which proves that it began before.
  [[nodiscard]] bool follows(std::uint32_t other_run) const;
  // False if one of the two may come from a copy of the other's state folder, so that they may have run side by side.
  [[nodiscard]] bool shares_folder_with(const Card& other) const;
  // Whether that run had ended when this one began.
  [[nodiscard]] bool succeeds(const Card& other) const { return follows(other.run) && shares_folder_with(other); }
  // Also reads format 1, which saved rosters hold. Does not check the signature.
  static std::optional<Card> parse(ByteView bytes);
};

// Whether a peer's own count of its starts puts the run of `card` after the other's. Nothing if the counts do not tell.
[[nodiscard]] std::optional<bool> counted_later(const Card& card, const Card& other);
// The same by that peer's own calendar.
[[nodiscard]] std::optional<bool> dated_later(const Card& card, const Card& other);

[[nodiscard]] bool signed_by_its_peer(ByteView card, const link::Cryptography& cryptography = {});

// Never an empty one. A pulse of one byte stands for the one before it, with that as its first byte.
void write_pulse(Writer& out, ByteView pulse);
Bytes read_pulse(Reader& in);
// Of all its holdings, in bytes a second.
double pulse_rate(ByteView pulse);
// Fills in the holdings that are not verified. Nothing in a pulse can make one verified.
void apply_pulse(ByteView pulse, PeerStatus& status);

// Turns this peer's statuses into entries, and signs only when a signed field has changed.
class CardSigner {
 public:
  CardSigner(const link::PeerId& id, const link::EndpointConfig& config, std::uint32_t random);

  // The card is the same object as last time unless it has changed.
  Entry describe(const PeerStatus& status);

 private:
  struct Rate {
    double smoothed = 0;
    std::uint8_t said = 0;
  };
  std::uint8_t rate_step(std::size_t unit, const Holding& holding);

  link::PeerId id_;
  crypto::Secret key_;
  link::Cryptography cryptography_;
  std::uint32_t run_, samples_;
  std::uint64_t serial_ = 0;
  Bytes fields_, statement_;
  SharedBytes card_;
  std::vector<Rate> rates_;
};

}  // namespace kestrel::census
