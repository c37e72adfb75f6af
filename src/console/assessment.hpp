// Go or no-go: what the census's view means for the operator.
#pragma once

#include <array>
#include <map>
#include <optional>

#include "census/status.hpp"
#include "node/events.hpp"
#include "store/publications.hpp"

namespace kestrel::console {

struct Version {
  std::string bundle;
  std::uint64_t number = 0, id = 0, total_bytes = 0;
  bool withdrawn = false;
  bool newest = false;
  std::size_t verified = 0, fetching = 0;  // peers
  bool made_up = false;                    // it stands for the lowest number that the goal accepts
};

// What must be true before the answer is go.
struct Goal {
  std::size_t expected = 0;                      // peers with a verified copy; zero if the number is not known
  std::string bundle;                            // empty means every bundle
  std::uint64_t version = 0;                     // the lowest that counts, for when its publisher may be out of sight
  Duration forget_after = Duration::max();       // peers silent for longer are left out
  std::vector<Version> known;                    // versions that exist, even if no peer has heard of them yet
  std::vector<store::Publication> publications;  // made on this machine
  std::map<std::uint64_t, bundle::SignedHead> heads;  // by short id: only a head shows what it has replaced
};

// `unconfirmed`: every known peer is ready, but no number was given, and nobody can list a peer that was never heard
// of.
enum class Verdict : std::uint8_t { counting, no_go, unconfirmed, go };

// Why the verdict is no go.
enum class Reason : std::uint8_t {
  no_bundle,            // there is nothing to hold
  too_few,              // fewer peers are ready than are expected
  peer_not_ready,       // one that is answering is not
  publication_ignored,  // a version was published, and the fleet kept another
  unknown_version,      // a silent peer knew of more than any list of heads shows
};
constexpr std::size_t kReasonCount = static_cast<std::size_t>(Reason::unknown_version) + 1;

// The most urgent first. Those before `indexing` make a peer a straggler.
enum class State : std::uint8_t {
  silent,
  disk_full,
  disk_error,
  publication_ignored,
  modified,
  in_use,
  hook_failed,
  bad_data,
  old_version,
  no_bundle,
  unlisted,
  no_source,
  slow_disk,
  slow_link,
  indexing,
  receiving,
  checking,
  hook_running,
  verified,
};
constexpr std::size_t kStateCount = static_cast<std::size_t>(State::verified) + 1;
constexpr bool straggles(State state) { return state < State::indexing; }
State state_of(node::Phase phase, census::Obstacle obstacle);
State state_of(const census::Holding& holding);
// In snake case, as JSON and metrics have them.
std::string_view name_of(State state);
std::string_view name_of(Verdict verdict);
std::string_view name_of(Reason reason);
// For people.
std::string words_for(State state);

// Of one peer or many, towards the newest version of each bundle in the goal.
struct Tally {
  std::size_t peers = 0, verified = 0, stragglers = 0;
  double progress = 0;  // the mean, from 0 to 1
  double bytes_per_second = 0;
  std::optional<double> seconds_left;  // for the last of those that are moving
  std::size_t stalled = 0;             // not verified and not moving, so not in seconds_left
};

struct Peer {
  census::Row row;
  State state = State::no_bundle;
  Tally tally;
  bool lacking = false;  // it is answering, and is not ready
};

struct Site {
  std::string name;
  Tally tally;
};

struct Assessment {
  Verdict verdict = Verdict::counting;
  std::vector<Reason> reasons;  // empty unless the verdict is no go
  std::string summary;          // a few sentences that give the verdict's reasons. They hold no text from peers
  std::size_t expected = 0;
  std::size_t replaced = 0;  // rows that may be a machine's earlier key. They are listed as silent
  std::size_t lacking = 0;
  bool reached = false;
  Tally fleet;
  std::array<std::size_t, kStateCount> states{};
  std::vector<Version> versions;  // by bundle, the newest first. None of a withdrawn name that no peer holds
  std::vector<Site> sites;        // the furthest behind first
  std::vector<Peer> peers;        // likewise
};

Assessment assess(census::View view, const Goal& goal);

}  // namespace kestrel::console
