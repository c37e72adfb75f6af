// The room that a download can get from the unfinished versions before it.
//
// Where both fit, they stay as they are, since the peer may fall back on one. Otherwise they are drained: they keep
// just the bytes that the reuse of local files will read for the segments that the download lacks. Those are never more
// than these segments, so the trees together need the room of one, in whatever order the segments come.
#pragma once

#include "store/shared/other_versions.hpp"
#include "store/staging/salvage.hpp"

namespace kestrel::store {

class Forerunners {
 public:
  Forerunners(const Context& context, OtherVersions& other_versions, const Ledger& target, const bundle::Index& index)
      : context_(context), other_versions_(other_versions), target_(target), index_(index) {}

  struct Size {
    Need sure;                       // what it frees to remove them
    std::uint64_t hidden_bytes = 0;  // it may free this much more, where a hole can leave its blocks taken
  };
  Size size();
  // Some of their files may have lost their other names.
  void measure_again() { taken_.clear(); }

  // On a disk with no holes, a file can give up its room only as a whole. These are the ones that are too large to be
  // there twice, with the target's segments that they have, which may be none.
  struct File {
    struct Part {
      std::uint32_t segment;
      std::uint64_t from, to;  // where it lies in the file, and where the target wants it
    };
    std::string path;
    std::vector<Part> parts;  // in an order in which shifting one overwrites no other
    SavedVersion* version;
    std::vector<std::pair<std::uint32_t, std::uint64_t>>
        lost;                // that version's segments with bytes in it, and their sizes
    bool has_moved = false;  // an earlier process took it over, and was stopped while it shifted the parts
  };
  [[nodiscard]] std::map<std::uint32_t, File> files_to_take_over() const;
  // Comes before a version loses anything.
  void announce(const SavedVersion& version);
  // That file has left its version's tree.
  void uncount(const File& file);

  // Frees that much by removing their packet logs, or else removes none. Returns whether it did.
  bool drop_packets(double bytes);

  // What must go although it may be of use.
  struct Forfeit {
    std::uint64_t doubtful_bytes = 0;
    std::uint64_t any_bytes = 0;  // the doubtful ones first
  };
  // Frees all that has no use. Returns whether anything is left.
  Result<bool> drain(const Uses& uses, Forfeit forfeit);

 private:
  [[nodiscard]] std::vector<SavedVersion*> with_repairs() const;
  [[nodiscard]] std::string top_of(const SavedVersion& version) const;
  Status remove_log(const SavedVersion& version);
  // With no index, nothing is kept.
  Status drain(SavedVersion& version, const bundle::Index* index, const patch::RangeSet& kept);
  void thin_out(const SavedVersion& version, const bundle::Tree& tree, const patch::RangeSet& kept);

  const Context& context_;
  OtherVersions& other_versions_;
  const Ledger& target_;
  const bundle::Index& index_;
  std::map<VersionId, Need> taken_;            // by its tree
  std::map<VersionId, patch::RangeSet> gone_;  // of its stream
  std::set<VersionId> announced_;
};

}  // namespace kestrel::store
