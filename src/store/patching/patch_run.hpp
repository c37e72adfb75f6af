// One try at getting a version's missing segments through a chain of patches. It fetches their tables, checks the base,
// and only if that promises fewer bytes does it fetch the records and apply them.
#pragma once

#include <set>

#include "bundle/patch/applier.hpp"
#include "store/patching/saved_patch.hpp"

namespace kestrel::store {

class PatchRun {
 public:
  // How the fetch of the version's own segments has gone so far.
  struct Start {
    std::shared_ptr<const bundle::Index> target;
    Bitmap lacking, local;
    std::uint64_t packet_bytes = 0;      // that are saved for them, or on their way
    double seconds_left = -1;            // at their pace, if that is known
    bool base_is_watched = false;        // since it was checked, so a sample of it will do if that passes
    std::uint64_t unfinished_bytes = 0;  // of earlier versions, which give it their room
  };
  using Put = std::function<void(patch::Applier::Made)>;

  // The patches must outlive it. Does no I/O.
  PatchRun(const Context& context, std::vector<SavedPatch*> chain, PatchBase base, Start start, Put put);
  PatchRun(const PatchRun&) = delete;
  PatchRun& operator=(const PatchRun&) = delete;
  ~PatchRun() = default;

  // Whether patches of this size are worth fetching.
  static bool may_pay(std::uint64_t cost_bytes, std::uint64_t spared_bytes);

  // Does one short piece of work, and returns when to come back.
  Time step(Time now);
  // Until this, it only fetches. The plan may lack fewer segments than Start did.
  void on_planned(const Bitmap& lacking);
  // The segment has come some other way.
  void drop(std::uint32_t segment);
  // Stops the fetch of the patches, and frees the scratch file.
  void end();

  [[nodiscard]] bool done() const { return done_; }
  // Whether the version's own segments should wait.
  [[nodiscard]] bool defers() const { return !done_ && !overtaken_; }
  [[nodiscard]] bool uses(const SavedPatch& patch) const { return std::ranges::count(chain_, &patch) > 0; }
  // What is still to travel, of the patches and of the segments that they leave. Nothing until it is known.
  [[nodiscard]] std::optional<std::uint64_t> bytes_to_fetch() const;

 private:
  Result<Time> advance(Time now);
  // Returns whether they are all here.
  Result<bool> read_tables();
  void check_base();
  Status begin_applying();
  [[nodiscard]] std::uint64_t bytes_missing() const;
  [[nodiscard]] std::uint64_t bytes_left_to_segments() const;
  [[nodiscard]] bool has_room(std::uint64_t bytes, std::uint64_t given_back) const;
  Time apply(Time now);
  void weigh_link();

  const Context& context_;
  std::vector<SavedPatch*> chain_;
  PatchBase base_;
  Start start_;
  Put put_;
  std::uint64_t trusted_bytes_ = 0;  // of records, to fetch before they are known to pay
  bool planned_ = false, done_ = false;

  std::vector<const bundle::Segment*> unchecked_;  // of the base
  std::size_t passed_ = 0;
  patch::RangeSet sound_;
  std::vector<std::uint32_t> base_chunks_;  // for a chain of several

  std::vector<patch::Table> tables_;
  std::vector<patch::RangeSet> needed_;  // of each patch
  patch::Plan plan_;
  std::unique_ptr<disk::File> scratch_;
  std::optional<patch::Applier> applier_;

  // To compare the link with the processor.
  Time busy_since_ = kNever;
  Duration busy_{};
  bool overtaken_ = false;
};

}  // namespace kestrel::store
