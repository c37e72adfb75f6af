// The room that a download can get from the unfinished versions before it.
//
// Where both fit, they stay as they are, since the peer may fall back on one. Otherwise they are drained: each of their
// segments goes as soon as the download has it durably, or if it has no use for it. One that the download has no equal
// of may still have most chunks of the segment that takes its place in the file, and so stays until that one is
// durable.
#pragma once

#include "store/shared/other_versions.hpp"

namespace kestrel::store {

class Forerunners {
 public:
  Forerunners(const Context& context, OtherVersions& other_versions, const Ledger& target, const bundle::Index& index)
      : context_(context), other_versions_(other_versions), target_(target), index_(index) {}

  struct Size {
    Need all;                     // what it frees to remove them
    std::uint64_t overlap_bytes;  // what must be there twice while they are drained
  };
  const Size& size();
  // Some of their files may have lost their other names.
  void measure_again() { size_.reset(); }

  // On a disk with no holes, a file can give up its room only as a whole. These are the ones that are too large to be
  // there twice, with the segments that they have in the places where the target wants them, which may be none.
  struct File {
    std::string path;
    std::vector<std::uint32_t> segments;
    const SavedVersion* version;
  };
  [[nodiscard]] std::map<std::uint32_t, File> files_to_take_over() const;
  // Comes before a version loses anything.
  void announce(const SavedVersion& version);

  // Frees what the target's durable ledger no longer lacks.
  Status drain();
  // Frees all, and leaves only their records.
  Status clear();
  // Frees what a killed peer wrote of them and never recorded, which size() does not count.
  void drop_unrecorded();
  // Frees all of one staged file but the `kept` segments.
  Status thin_out(const std::string& top, const bundle::Index& index, std::uint32_t entry, const Bitmap& kept) const;

 private:
  // What the target's durable ledger lacks. An empty one has no use for anything.
  struct Lack {
    std::set<BlobRef> blobs, held_blobs;
    std::vector<std::uint64_t> open_bytes;  // by segment: those in whose place no forerunner has anything yet
  };

  [[nodiscard]] std::vector<SavedVersion*> with_repairs() const;
  [[nodiscard]] const Bitmap& held_by(const SavedVersion& version) const;
  [[nodiscard]] std::string top_of(const SavedVersion& version) const;
  [[nodiscard]] Lack lack() const;
  // The segments that it holds for the sake of that lack. They take no more room than the target's that they stand for.
  [[nodiscard]] Bitmap useful(const SavedVersion& version, const bundle::Index& index, Lack& lack) const;
  void measure(const SavedVersion& version, Lack& lack, Size& size) const;
  Status drain(SavedVersion& version, Lack& lack);

  const Context& context_;
  OtherVersions& other_versions_;
  const Ledger& target_;
  const bundle::Index& index_;
  std::optional<Size> size_;
  std::uint64_t measured_at_saved_bytes_ = 0;  // of them all
  std::uint64_t measured_at_step_ = 0;         // of the target's progress
  std::set<VersionId> announced_;
  // A repair's ledger stays as it is, since the installed files are served by it.
  std::map<VersionId, Bitmap> left_of_repairs_;
};

}  // namespace kestrel::store
