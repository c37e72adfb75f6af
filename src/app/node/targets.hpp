// Tells the store which version of each bundle to fetch, and which others to keep for neighbours. It gathers what
// bundle::choose_target needs to know. See docs/internals/store.md.
#pragma once

#include <set>

#include "bundle/target.hpp"
#include "swarm/fetch/fetcher.hpp"
#include "swarm/serve/uploader.hpp"

namespace kestrel::node {

class Targets {
 public:
  Targets(const catalogue::Catalogue& catalogue, const assemble::Assembler& assembler, const fetch::Fetcher& fetcher,
          const serve::Uploader& uploader, serve::Outputs& outputs)
      : catalogue_(catalogue), assembler_(assembler), fetcher_(fetcher), uploader_(uploader), outputs_(outputs) {}

  // Call each after the catalogue has been told.
  void on_newest(Time now, const bundle::SignedHead& head);
  // The order of that name's heads has changed.
  void start_over(Time now, const std::string& name);
  void on_target_opened(Time now, const bundle::SignedHead& head, std::uint64_t saved_bytes);
  void on_progress(const catalogue::Version& version, std::uint64_t saved_bytes);
  void on_modified(const bundle::SignedHead& head, bool stands);
  void on_watched(const store::Watched& watched);
  void on_completed(Time now, const bundle::SignedHead& head);
  // A broadcast of that version has been heard, so this peer is not cut off even if it has no neighbour.
  void on_broadcast(Time now, const bundle::SignedHead& head);
  // This peer sends or follows a cast inside its site.
  void on_cast(Time now) { cast_at_ = now; }

  // Looks again at the bundles that are not up to date, and at what neighbours fetch. Call it every second or so.
  void review(Time now);
  // Whether a review may have something to do although nothing else happens.
  [[nodiscard]] bool waiting() const;

 private:
  // How an update stood when it made way for a repair. It carries on from there.
  struct Pause {
    bundle::VersionId update, installed;
    bool worth_finishing;
    unsigned given_up;
    std::uint64_t reused_bytes;
  };
  // Of a bundle whose newest version is not whole here.
  struct Pursuit {
    std::optional<bundle::SignedHead> aim;  // the store's target, or the one that it has been given since
    std::optional<bundle::SignedHead> opened;
    std::uint64_t saved_bytes = 0;                   // of the target
    std::uint64_t reused_bytes = 0;                  // of those, before it was last opened
    Time quiet_since = kLongAgo;                     // it has wanted packets since, and has had none
    unsigned given_up = 0;                           // unfinished versions, since the last whole one
    std::optional<bundle::VersionId> starved;        // the newest, if it has been tried and nothing came
    Time starved_since = kNever, retry_at = kNever;  // of the newest. Nothing has come of it since the first
    std::set<bundle::VersionId> ran_dry;             // since a relay may offer what it can no longer get
    Time mending_since = kLongAgo;                   // the installed version
    std::uint64_t update_bytes = 0;                  // that were left to fetch then
    std::optional<Pause> pause;                      // until an update is opened again
    Time planning_since = kNever;                    // the store has been searching local files for the update
    Time cut_off_since = kNever;                     // with no neighbour and no broadcast
    Time blocked_since = kNever;                     // the store has not been taking the target's data
    Time may_mend_at = kLongAgo;                     // at the cost of an update that can be had
    bool left_modified = false;                      // the store does not repair it, because of a program
    std::optional<bundle::VersionId> blemished;      // the installed version, if its repair needs no neighbour
    bool only_blemished = false;                     // that is why it is being mended
  };
  struct OnAir {
    bundle::SignedHead head;
    Time heard_at;
  };
  // What neighbours and broadcasts say of one version.
  struct Supply {
    const bundle::SignedHead* head;
    bool passed_on = false;  // by a relay or a broadcast. Only trying tells whether it comes
    bool whole = false;      // a dependable neighbour holds all of it
  };
  using Supplies = std::map<bundle::VersionId, Supply>;

  // By name: of that bundle, or of all that are pursued if it is null.
  [[nodiscard]] std::map<std::string, Supplies> gather_supplies(const std::string* name) const;
  // Whether a relay or a broadcast is worth a try for that version.
  static bool may_be_passed_on(const bundle::SignedHead& head, const Pursuit& pursuit, const Supplies& supplies);
  bundle::Candidate judge_target(Time now, const catalogue::Version& target, Pursuit& pursuit,
                                 const Supplies& supplies) const;
  // The installed version, if it is damaged and is to be the target in place of `wanted`.
  const bundle::SignedHead* to_mend(Time now, const bundle::SignedHead& wanted, Pursuit& pursuit,
                                    const Supplies& supplies) const;
  static void end_mending(Time now, Pursuit& pursuit);
  // Roughly. Zero until the store has planned that version, and weighed its patches.
  [[nodiscard]] std::uint64_t bytes_to_fetch(const bundle::SignedHead& head) const;
  void choose(Time now, const std::string& name, const Supplies& supplies);
  void review_pins(Time now);

  const catalogue::Catalogue& catalogue_;
  const assemble::Assembler& assembler_;
  const fetch::Fetcher& fetcher_;
  const serve::Uploader& uploader_;
  serve::Outputs& outputs_;
  std::map<std::string, Pursuit> pursuits_;
  std::set<bundle::VersionId> pinned_;
  std::map<bundle::VersionId, OnAir> on_air_;
  Time cast_at_ = kLongAgo;
};

}  // namespace kestrel::node
