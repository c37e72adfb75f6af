// What a peer measures of its own link and disk, so that a watcher can tell why it is slow.
#pragma once

#include <optional>

#include "net/link/endpoint.hpp"

namespace kestrel::census {

// What sets the pace of a download.
enum class Bottleneck : std::uint8_t {
  unknown,
  cap,        // its own --down
  link,       // the way to it is full
  senders,    // they send less than it allows them
  processor,  // its own
  turn,       // the only peers that it can reach have no room for it yet
};

// A few bits of a key, by which a watcher finds that peer among its rows. Never 0.
using Fingerprint = std::uint32_t;
Fingerprint fingerprint_of(const link::PeerId& id);

constexpr double kHeavyLoss = 0.5;  // well above what the field's links usually lose

struct Readings {
  static constexpr std::size_t kBytes = 6;  // two units of a pulse

  std::optional<double> loss;          // of the data that came last
  std::optional<Duration> round_trip;  // to whoever sent most of it, or else to a typical neighbour
  std::optional<double> free_bytes;    // for the output folder
  Bottleneck bottleneck = Bottleneck::unknown;
  bool gateway = false;    // it fetches for its site
  Fingerprint sender = 0;  // of the peer that sends most of its data, or else of its gateway

  [[nodiscard]] std::optional<double> round_trip_ms() const {
    return round_trip ? std::optional(to_seconds(*round_trip) * 1e3) : std::nullopt;
  }

  // Rounds them.
  void write(Writer& out) const;
  static Readings read(Reader& in);

  // Whether it has a figure that `earlier` lacked.
  [[nodiscard]] bool adds_to(const Readings& earlier) const;
  // By more than the noise of measuring.
  [[nodiscard]] bool differs_from(const Readings& earlier) const;
};

}  // namespace kestrel::census
