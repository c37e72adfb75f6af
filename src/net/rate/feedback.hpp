// What the two ends of a flow tell each other. See docs/internals/formats/swarm.md.
#pragma once

#include "net/rate/loss.hpp"
#include "net/rate/path.hpp"

namespace kestrel::rate {

// A batch that arrives this fast was held up and let go at once, and shows nothing of the link.
constexpr double kUnspaced = 1e5 * kPacketBytes;

// Where a packet stands in its batch. The packets of one batch leave together, and have the same stamp.
enum class Half : std::uint8_t { neither, first, second };

// The middle packet of an odd number is in neither half.
constexpr Half half_of(int place, int count) {
  if (2 * place + 1 == count) return Half::neither;
  return 2 * place < count ? Half::first : Half::second;
}

// The part of a data packet's header that is for rate control.
struct Label {
  std::uint16_t sequence = 0;
  Stamp stamp = 0;
  Half half = Half::neither;
  bool spare = false;   // the sender is not using all of its grant
  bool queued = false;  // the sender fills its uplink, and keeps a queue there
  bool deaf = false;    // it has missed several reports in a row
};

// Running Counts, modulo 2^16, so that a lost report costs nothing but time.
struct Totals {
  std::uint16_t settled = 0;  // also the first sequence number that may yet arrive
  std::uint16_t received = 0, gaps = 0, skew = 0, skew_squared = 0;

  [[nodiscard]] Counts since(const Totals& earlier) const {
    const auto gained = [&](std::uint16_t Totals::*total) {
      return 1.0 * static_cast<std::uint16_t>(this->*total - earlier.*total);
    };
    return {gained(&Totals::settled), gained(&Totals::received), gained(&Totals::gaps), 1.0 * ahead(skew, earlier.skew),
            gained(&Totals::skew_squared)};
  }
};

// The least delayed packet of a while. Jitter, time slots and late wake-ups only ever add delay, so it shows the queue.
struct Anchor {
  std::uint16_t sequence = 0;
  Stamp sent = 0, arrived = 0;  // each by its own end's clock
  bool small = false;           // so it crosses a link sooner than most data

  [[nodiscard]] Stamp transit() const { return static_cast<Stamp>(arrived - sent); }
};

// What a receiver has measured. Both ends steer by the same figures.
struct Sample {
  Totals totals;
  std::optional<Anchor> anchor;  // if anything has arrived since the last sample
  double link = 0;               // the rate at which the packets of a batch follow each other, or zero
};

struct Feedback {
  static constexpr double kGrantMin = 600;  // about a packet in two seconds

  double grant = kGrantMin;  // the rate to keep under
  double burst = 0;          // the seconds of that rate to send at once
  bool competing = false;    // the flow's queue is someone else's, and the receiver sees to it
  bool has_room = false;     // the receiver's link is not full
  double queue = 0;          // that the receiver keeps at its own link
  Loss loss;                 // to allow for
  Duration patience{};       // for which a packet may be overtaken
  Sample sample;
};

}  // namespace kestrel::rate
