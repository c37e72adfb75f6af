// Go or no-go: what the census's view means for the operator. No I/O and no clock.
#pragma once

#include <array>

#include "fleet/verdict/goal.hpp"
#include "fleet/verdict/state.hpp"

namespace kestrel::verdict {

// `unconfirmed`: every known machine is ready, but nothing says who must be, or that the versions are still the newest.
enum class Verdict : std::uint8_t { counting, no_go, unconfirmed, go };

// Why the verdict is no go.
enum class Reason : std::uint8_t {
  no_bundle,              // there is nothing to hold
  too_few,                // fewer machines are ready than are expected, or are on the roster
  peer_not_ready,         // one that is answering is not
  silent_peer_not_ready,  // one was not when it was last heard
  cloned,                 // two machines have one key
  version_too_old,        // none has been heard of that is as high as the goal's
  list_full,              // the watcher has had no room for some peers
  publication_ignored,    // a version was published, and the fleet kept another
  unknown_version,        // a peer may know of more than the lists of heads that were read
  unknown_machine,        // a trial is for a name that no member which would take it has
};
constexpr std::size_t kReasonCount = static_cast<std::size_t>(Reason::unknown_machine) + 1;

// In snake case, as JSON and metrics have them.
std::string_view name_of(Verdict verdict);
std::string_view name_of(Reason reason);

// Of one peer or many, towards the latest version of each bundle in the goal.
struct Tally {
  std::size_t peers = 0, verified = 0, stragglers = 0;
  double progress = 0;  // the mean, from 0 to 1
  double bytes_per_second = 0;
  std::optional<double> seconds_left;  // for the last of those that are moving
  std::size_t stalled = 0;             // not verified and not moving, so not in seconds_left
};

// Why a machine in the goal need hold nothing, as its own card shows.
enum class Excuse : std::uint8_t {
  none,
  unconcerned,  // the goal's one bundle is not for it
  relay,
};

struct Peer {
  census::Row row;
  State own_state = State::no_bundle;  // by its last card alone
  State state = State::no_bundle;      // as it is shown
  Tally tally;
  bool wiped = false;            // its machine may have another key now
  bool judged = false;           // it is in the goal, and still has its name
  bool stands_for_name = false;  // it is the worst off of the keys that its row of the roster means
  Excuse excuse = Excuse::none;
  std::string gateway;  // the name of whoever fetches for its site, or last did
  std::string cause;    // why it is not ready, or no faster. It may hold names that peers chose

  [[nodiscard]] census::Readings readings() const { return row.status.readings.value_or(census::Readings{}); }
  [[nodiscard]] bundle::Choice choice() const { return {key_of(row.status.name), row.id, row.status.only}; }
  [[nodiscard]] bool on_cast() const {
    return !row.silent() && std::ranges::any_of(row.status.holdings, &census::Holding::on_cast);
  }

  [[nodiscard]] bool ready() const { return own_state == State::verified; }
  [[nodiscard]] bool finished() const { return state >= State::removed; }
  [[nodiscard]] bool answers() const { return row.unheard_for == 0s; }
  [[nodiscard]] bool counts_while_off() const { return state == State::verified && !answers(); }
};

struct Site {
  std::string name;  // one of its spellings
  Tally tally;
  std::string cause;        // that of the machine that will finish last, after its name
  bool done = false;        // nothing that prevents a go can lie here
  std::size_t missing = 0;  // of those that the roster places here. They are in the tally only as stalled
};

// The machines that count by their last card.
struct Off {
  std::size_t machines = 0;
  Duration shortest = Duration::max(), longest{};  // since they were heard
};

// Each count is of names, and covers only the machines in the goal.
struct Assessment {
  Verdict verdict = Verdict::counting;
  std::vector<Reason> reasons;  // empty unless the verdict is no go
  std::string summary;          // a few sentences that give the verdict's reasons. They hold names that peers chose
  std::size_t expected = 0;     // by the number or by the roster
  std::size_t lacking = 0;      // answering, and not ready
  std::vector<Peer> unconcerned, relays;  // left out, with that excuse
  Off off;
  bool reached = false, refused = false, overdue = false, full = false;  // as census::View has them
  bool in_touch = false;   // a publisher or a first contact bears out that the latest versions are the newest
  bool withdrawn = false;  // every bundle is, and no machine has one left
  Tally fleet;
  std::array<std::size_t, kStateCount> states{};
  Roster missing;                    // on the roster, and never heard from or forgotten
  std::size_t at_unknown_sites = 0;  // so many of those, at the end, have a site that no machine bears out
  Roster elsewhere;                  // on the roster, and left out for the site that each has here
  Roster unready_elsewhere;          // left out for their sites, on a roster or not, and not known to be ready
  Roster unlabelled;                 // left out of a site's head count, since they report no site
  std::size_t placed = 0;            // machines in the count whose label or row has the goal's site
  Roster unplaced;                   // judged or missing, though nothing shows whether they are at the goal's site
  Roster stand_ins;               // judged for a row with no id, though they report another site, which each has here
  bool site_is_known = false;     // some machine or row has it
  std::vector<Version> versions;  // by bundle, the latest first. None of a withdrawn name that no peer holds
  std::vector<Site> sites;        // whichever will finish last comes first
  std::vector<Peer> peers;        // by state, and then likewise
  std::vector<census::Row> waiting, revoked;  // those of the goal's site
  std::vector<census::Row> awaited;  // of those that wait, one for each name in the goal that no peer has, and these:
  std::vector<census::Row> waiting_namesakes;  // they have the name of a peer that is judged
  std::set<std::string> wiped;                 // the names of those that were dropped as such
  std::set<std::string> heads_needed;          // bundles whose heads would settle a doubt

  [[nodiscard]] bool has_all_rows() const { return verdict != Verdict::counting && !full; }
  [[nodiscard]] bool is_newest(const Version& version) const { return version.latest && in_touch; }
};

Assessment assess(census::View view, Goal goal);

}  // namespace kestrel::verdict
