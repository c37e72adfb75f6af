// Whether this machine can be switched off without stranding what was published on it.
#pragma once

#include <set>

#include "app/hooks/publication_watch.hpp"
#include "fleet/census/census.hpp"

namespace kestrel::hooks {

// Each version or withdrawal that was published here, and still stands, must be verified on another machine's disk. A
// neighbour's marks do not show that, and the holder may be behind a relay that stores nothing. So it goes by the
// cards that machines sign for the fleet's view, and only by those of machines that have run since this peer started.
// A copy counts only on a machine that will pass it on.
class Handover {
 public:
  enum class Stage : std::uint8_t {
    done,
    under_way,  // some machine is fetching or checking what is missing
    awaited,    // one that wants it is held up, or the fleet has not been counted yet
    unwanted,   // no machine that answers is going to take it
  };
  struct State {
    Stage stage = Stage::done;
    std::string missing;  // one such version, for people
  };

  static bool moves(census::Phase phase);
  // How far the furthest other machine has come, of those that have run within `lately`.
  static Stage best_in(const census::View& view, const link::PeerId& own, Duration lately,
                       const bundle::SignedHead& head, std::span<const bundle::SignedHead> known);

  void on_publications(const PublicationWatch::Findings& findings);
  // Call about once a second. It has the fleet report to this peer while anything is missing.
  State review(Time now, const node::NodeStatus& peer, census::Census& census);

 private:
  std::vector<bundle::VersionId> reviewed_;  // sorted. Any other head may have been published here a moment ago
  std::set<bundle::VersionId> published_, handed_over_;
  Time started_at_ = kNever;
};

}  // namespace kestrel::hooks
