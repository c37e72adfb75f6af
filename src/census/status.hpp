// What a peer says of itself, and what a watcher learns of the fleet.
#pragma once

#include <string>
#include <vector>

#include "link/endpoint.hpp"

namespace kestrel::census {

// One version of one bundle on one machine.
struct Holding {
  // Signed by the peer.
  std::string bundle;
  std::uint64_t number = 0;
  std::uint64_t version_id = 0;  // its first eight bytes, big-endian, so that it sorts as the whole id does
  std::uint64_t total_bytes = 0;
  bool verified = false;
  // Rounded and not signed: these change too often to pay for a signature each time.
  std::uint8_t phase = 0;  // a node::Phase; below 16
  double progress = 0;     // from 0 to 1
  double bytes_per_second = 0;

  bool operator==(const Holding&) const = default;
};

struct PeerStatus {
  std::string name, site;
  std::vector<Holding> holdings;
  bool has_more = false;  // bundles, for which its card had no room

  bool operator==(const PeerStatus&) const = default;
};

// A peer is called silent when there has been no news of it for this long.
constexpr Duration kSilentAfter = 20s;

struct Row {
  link::PeerId id{};
  PeerStatus status;
  Duration unheard_for{};

  [[nodiscard]] bool silent() const { return unheard_for >= kSilentAfter; }
};

struct View {
  std::vector<Row> rows;  // every peer ever heard of, in order of id
  bool settled = false;   // the first wave of answers has passed
  bool reached = false;   // at least one neighbour is answering
};

}  // namespace kestrel::census
