// The standing versions of each bundle in the goal, and how far a peer is from holding those that are for it.
#pragma once

#include <map>

#include "fleet/verdict/assessment.hpp"

namespace kestrel::verdict {

struct Standing {
  State state = State::verified;
  std::size_t targets = 0;      // bundles that have a version for it
  double bytes = 0;             // of those
  bool holds_more = false;      // it has the latest version of another too
  std::size_t bundles = 0;      // how many of those that are not withdrawn it knows at all
  std::size_t withdrawals = 0;  // and how many of the others
  double known_bytes = 0;       // of the targets that it knows
  double done_bytes = 0, bytes_per_second = 0;
  double spared_bytes = 0;  // of the rest, which need not travel

  [[nodiscard]] double progress() const { return bytes > 0 ? done_bytes / bytes : state == State::verified ? 1 : 0; }
};

class Targets {
 public:
  // `versions` and `view` must outlive it, and only these peers may be judged. `names` are those that a pattern may
  // match.
  Targets(const std::vector<Version>& versions, std::set<std::string> names, const census::View& view,
          const std::vector<Peer>& peers, const Goal& goal);

  // The latest.
  [[nodiscard]] const Version* find(std::string_view bundle) const;
  // The latest first.
  [[nodiscard]] std::span<const Version* const> standing(std::string_view bundle) const;

  [[nodiscard]] Standing judge(const Peer& peer) const;
  // Whether this peer may know of a version in the goal that no card or list names.
  [[nodiscard]] bool outdone_by(const Peer& peer) const;
  [[nodiscard]] bool may_keep_withdrawn(const census::PeerStatus& status) const;
  [[nodiscard]] bool may_keep_untrusted(const census::PeerStatus& status) const;
  // The bundles whose heads could show that some machine is ready after all.
  [[nodiscard]] std::set<std::string> heads_needed(const std::vector<Peer>& peers) const;
  // Whether it says that the fleet ignored a publication of a bundle in the goal. Once it is off, that holds until
  // there is another version for all.
  [[nodiscard]] bool overrode_publication_of(const Peer& peer) const;

 private:
  // Of one machine's targets.
  struct Load {
    std::size_t all = 0, live = 0;  // the second are not withdrawn
    double bytes = 0;
  };

  // The versions whose floors may forbid a copy that it does not keep up, each with the highest number that it surely
  // knew.
  [[nodiscard]] std::map<const Version*, std::uint64_t> idle_copies(const census::PeerStatus& status) const;
  [[nodiscard]] bool is_in_goal(const std::string& name) const;
  [[nodiscard]] bool is_current(const census::Holding& holding, const Version& target) const;
  [[nodiscard]] bool needs_list(const census::PeerStatus& status) const;
  [[nodiscard]] Standing judge(const std::vector<census::Holding>& holdings, const bundle::Choice& choice) const;
  [[nodiscard]] const Version* target_of(std::string_view bundle, const bundle::Choice& choice) const;
  [[nodiscard]] Load load_of(const bundle::Choice& choice) const;

  bool one_bundle_;
  std::uint64_t number_min_;
  std::set<std::string> names_;
  const Heads& heads_;
  std::uint32_t replacements_;
  std::map<std::string_view, std::vector<const Version*>> by_name_;  // the latest first
  bool has_audience_ = false, has_live_ = false;
  Load common_;                                      // of a machine that has no patterns, and that no audience names
  std::uint64_t height_ = 0;                         // of the highest list whose heads are all known
  std::map<census::SharedList, Standing> of_lists_;  // each judged once, however many peers have it
};

}  // namespace kestrel::verdict
