// What a peer tells the program that runs it.
#pragma once

#include <variant>

#include "bundle/head.hpp"
#include "fleet/census/phase.hpp"
#include "fleet/census/status.hpp"
#include "store/records/protests.hpp"
#include "swarm/cast/settings.hpp"

namespace kestrel::node {

// Data packets of one version in this process.
struct PacketCounts {
  std::uint64_t received = 0;    // late ones too
  std::uint64_t innovative = 0;  // raised a joint rank
  std::uint64_t recoded = 0;     // came from a holder that had not decoded the segment
  std::uint64_t sent = 0;
  std::uint64_t cast = 0;  // came from a cast
};

using census::Phase;

struct BundleStatus {
  bundle::SignedHead head;
  Phase phase = Phase::indexing;
  std::uint64_t saved_bytes = 0, decoded_bytes = 0;
  double bytes_per_second = 0;  // useful bytes, over the last few seconds
  PacketCounts packets;
  std::uint8_t saving = 0;                             // as in census::Holding
  census::Obstacle obstacle = census::Obstacle::none;  // to counting it for a go, once it is complete
  // Unless `head` is complete: the version that programs read, if it has been checked and is still whole.
  std::optional<bundle::SignedHead> sound;
  bool counted = true;  // otherwise the store has not said what is saved, and the two totals mean nothing
  cast::Part cast = cast::Part::none;
  std::uint32_t cast_members = 0;  // if it is the caster
  cast::Obstacle cast_obstacle = cast::Obstacle::none;
  std::optional<bundle::SignedHead> later;  // the newest of that name, if it is for other machines
};

struct Uplink {
  link::Way way = 0;
  bool metered = false;
  bool operator==(const Uplink&) const = default;
};

enum class WayIn : std::uint8_t { udp, tcp_for_blocked_udp, tcp_for_slow_udp };

// The part of its settings that a peer keeps from its start. Once that has changed, it idles until it is made anew.
struct Placement {
  std::string site;
  std::vector<std::string> only;
  bool operator==(const Placement&) const = default;
};

struct NodeStatus {
  link::PeerId id{};
  std::vector<BundleStatus> bundles;
  std::uint32_t neighbours = 0, parents = 0, children = 0;  // the first counts all contacts
  Time heard_at = kLongAgo;  // from any of them. kLongAgo while it is cut off from the fleet
  census::Currency currency = census::Currency::unknown;  // confirmed only with Role::enquires
  double loss = 0;                                        // share of data packets lost on their way here
  std::uint64_t data_bytes_sent = 0, control_bytes_sent = 0, bytes_received = 0;  // with IP and UDP headers
  std::uint64_t datagrams_dropped = 0;                                            // not authentic, or malformed
  std::uint64_t foreign_initiations = 0;  // those of them that look like a dial with another fleet's secret
  std::uint64_t segments_failed = 0, peers_shunned = 0;
  std::uint64_t buffer_drops = 0;  // datagrams for which this machine's receive buffer had no room
  std::uint64_t buffer_bytes = 0;  // of the segments that it is fetching, writing or serving
  WayIn way_in = WayIn::udp;
  bool paused = false;
  census::Passage passage;
  Placement placement;                     // that it should have
  std::vector<bundle::Repeat> repeats;     // of the newest versions, on any machine
  bool passes_heads = false;               // it knows of versions that it does not install
  std::vector<bundle::SignedHead> passed;  // those that stand
  bool awaits_look = false;                // for the files of one of those, which was withdrawn
  bool cloned = false;                     // its key has run in two places at once
  std::vector<records::Protest> protests;
  std::vector<std::string> unmatched;  // patterns of --only
  trust::SharedRecords trust;
  trust::Standing standing = trust::Standing::admitted;
  bool lacks_trust_records = false;  // under which one of its versions was signed, so it trades with nobody
};

// About once a second while a bundle is incomplete, and once more just before CompleteEvent.
struct ProgressEvent {
  BundleStatus status;
};
struct DiscardedEvent {
  bundle::SignedHead head;
  std::uint64_t bytes;
  std::string reason;
};
struct CompleteEvent {
  bundle::SignedHead head;
  std::string path;
  std::optional<std::uint64_t> marks;  // as in store::Completed
};
// A member was caught sending wrong data, or claiming data that it does not deliver.
struct CulpritEvent {
  link::PeerId peer;
  link::Address address;
  std::string reason;
};
// What has held up a bundle, or the whole peer, for long enough to be in the log.
struct Cause {
  std::string bundle;  // empty for the whole peer
  std::string message;
  void lay_out(Codec& io) { io.sized(bundle).sized(message); }
  bool operator==(const Cause&) const = default;
};
struct LogEvent {
  enum class Level { info, warning };
  Level level;
  std::string message;
};

using Event = std::variant<ProgressEvent, DiscardedEvent, CompleteEvent, CulpritEvent, LogEvent>;

}  // namespace kestrel::node
