// Keeps the downlink full: keeps enough requested of each parent to last until the next round trip.
//
// A ParentChooser says whom to request of, and a BlobChooser what. Only the Planner acts on their choices.
#pragma once

#include "swarm/catalogue/catalogue.hpp"
#include "swarm/fetch/blob_chooser.hpp"
#include "swarm/fetch/downlink.hpp"
#include "swarm/fetch/parent_chooser.hpp"
#include "swarm/fetch/requests.hpp"
#include "swarm/fetch/transfer.hpp"

namespace kestrel::fetch {

// What the site should know of a round.
struct PlanOutcome {
  bool behind_site = false;   // the site holds more for this peer than it can fetch in a few seconds
  bool went_outside = false;  // it made a request of an outsider
};

class Planner {
 public:
  Planner(const catalogue::Catalogue& catalogue, assemble::Assembler& assembler, const assemble::Reputation& reputation,
          const Downlink& downlink, Requests& requests, Random& random)
      : catalogue_(catalogue),
        assembler_(assembler),
        reputation_(reputation),
        downlink_(downlink),
        requests_(requests),
        random_(random) {}

  // Makes one round's new requests. A `strained` peer is short of processor time.
  PlanOutcome plan(Time now, Parents& parents, Transfers& transfers, const site::Policy& policy, bool strained);

 private:
  // What a parent may be given, from the most wanted down.
  enum class Work { whole, unfinished, straggler };
  static constexpr std::array kWorks{Work::whole, Work::unfinished, Work::straggler};

  struct Round {
    Time now;
    Parents& parents;
    Transfers& transfers;
    const site::Policy& policy;
    bool strained;
    std::vector<BlobChooser> choosers;  // one for each version that is wanted, the most urgent first
    std::span<BlobChooser> tier;        // those that are being planned for, which have this priority
    std::uint64_t priority = 0;
    bool helped = false;  // a piece got a further parent
    PlanOutcome outcome;
  };

  struct Pressure {
    std::uint64_t priority = 0;
    Time until = kLongAgo;
  };

  std::vector<const catalogue::Version*> wanted_versions();
  void prepare(Round& round, const catalogue::Version& version);
  void review_lists(const Round& round, const assemble::Assembly& assembly, Transfer& transfer);
  [[nodiscard]] bool is_ending(const assemble::Assembly& assembly, const Parents& parents) const;
  [[nodiscard]] bool is_behind_site(const Round& round, BlobChooser& chooser) const;
  void release_slow_claims(Parents& parents);
  void plan_side(Round& round, bool near);
  void plan_uplink(Round& round, bool near, link::Way uplink);
  void top_up(Round& round, Parent& parent);
  bool presses(const Round& round, bool near);
  void end_less_urgent(const Round& round, Parent& parent);
  // Returns how many it found.
  std::size_t recruit(Round& round, std::span<const link::ConnectionId> idle, std::size_t count);
  [[nodiscard]] bool needs_work(const Parent& parent, Work work) const;
  // Makes one request of that kind. Returns whether there was any to make.
  bool give(Round& round, Parent& parent, Work work);
  std::optional<Pick> pick(Time now, BlobChooser& chooser, Parent& parent, const Offer& offer, Work work);
  void foretell(Round& round, BlobChooser& chooser, const Parent& parent, const assemble::Piece& piece);

  const catalogue::Catalogue& catalogue_;
  assemble::Assembler& assembler_;
  const assemble::Reputation& reputation_;
  const Downlink& downlink_;
  Requests& requests_;
  Random& random_;
  std::map<std::pair<bool, link::Way>, ParentChooser> uplink_choosers_;  // by side too, besides the usual ones:
  site::Sides<ParentChooser> parent_choosers_{ParentChooser(false), ParentChooser(true)};
  site::Sides<Pressure> pressures_;
  assemble::Assembler::Room room_;  // as of the latest round or the latest piece opened
};

}  // namespace kestrel::fetch
