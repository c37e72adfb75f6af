// The latest version of each bundle in the goal, and how far a peer is from holding them all.
#pragma once

#include <map>

#include "verdict/assessment.hpp"

namespace kestrel::verdict {

struct Standing {
  State state = State::verified;
  std::size_t bundles = 0;  // how many of those that are not withdrawn it knows at all
  double known_bytes = 0;   // of the targets that it knows
  double done_bytes = 0, bytes_per_second = 0;
  double spared_bytes = 0;  // of the rest, which need not travel
};

class Targets {
 public:
  // `versions` must outlive it, and only these peers may be judged.
  Targets(const std::vector<Version>& versions, const std::vector<Peer>& peers, const Goal& goal);

  [[nodiscard]] const Version* find(std::string_view bundle) const;
  [[nodiscard]] double bytes() const { return bytes_; }

  [[nodiscard]] Standing judge(const census::PeerStatus& status) const;
  // Whether this peer knows of a version that may be in the goal, and that no card or list names.
  [[nodiscard]] bool outdone_by(const census::PeerStatus& status) const;
  // Whether it says that a version in the goal won over one that was published there.
  [[nodiscard]] bool overrode_publication_of(const census::PeerStatus& status) const;

 private:
  [[nodiscard]] bool needs_list(const census::PeerStatus& status) const;
  [[nodiscard]] Standing judge(const std::vector<census::Holding>& holdings) const;
  void add_unlisted(Standing& standing, const census::PeerStatus& status) const;

  bool one_bundle_;
  std::uint64_t number_min_;
  std::map<std::string_view, const Version*> by_name_;
  std::size_t live_ = 0;  // those that are not withdrawn
  double bytes_ = 0;
  std::uint64_t height_ = 0;                         // of the highest list whose heads are all known
  std::map<census::SharedList, Standing> of_lists_;  // each judged once, however many peers have it
};

}  // namespace kestrel::verdict
