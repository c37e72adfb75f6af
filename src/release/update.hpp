// An update on a stick: the patches that lead to a version, and the segments that they leave. See
// docs/formats/export.md.
#pragma once

#include "patch/applier.hpp"
#include "release/parcel.hpp"
#include "store/patch_folder.hpp"
#include "store/state_folder.hpp"

namespace kestrel::release {

struct PlannedUpdate {
  Label::Update update;
  std::vector<store::PatchIndex> patches;
};

// From the patches that a state folder has. `since` is the number of the oldest version that it must serve.
Result<PlannedUpdate> plan_update(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                                  const bundle::SignedHead& head, const bundle::Index& index,
                                  std::optional<std::uint64_t> since);

// Whether one of an update's patches starts from this version.
bool starts_from(const Parcel& update, const bundle::VersionId& version);

// Makes the segments that an update leaves out, from its patches and a version on this machine.
class UpdateReader {
 public:
  // Fails unless the update starts from `base`. `parcel` and `index` must outlive it.
  static Result<std::unique_ptr<UpdateReader>> open(disk::FileSystem& disk, const std::string& state,
                                                    const std::optional<store::VersionStatus>& base, Parcel& parcel,
                                                    const bundle::Index& index);
  UpdateReader(const UpdateReader&) = delete;
  UpdateReader& operator=(const UpdateReader&) = delete;
  ~UpdateReader();

  // It has passed its hash. `later` are those that will be asked for next, which is quickest in rising order.
  Result<SharedBytes> read(std::uint32_t segment, const std::deque<std::uint32_t>& later);

 private:
  UpdateReader(disk::FileSystem& disk, const bundle::Index& index) : disk_(disk), index_(index) {}
  Status add_patch(Parcel& parcel);

  disk::FileSystem& disk_;
  const bundle::Index& index_;
  std::string base_top_, scratch_path_;
  bundle::Index base_;
  std::deque<patch::Table> tables_;
  std::vector<patch::Applier::Patch> patches_;
  std::unique_ptr<disk::File> scratch_;
  std::optional<patch::Applier> applier_;
  Bitmap planned_;  // and not asked for yet
  std::map<std::uint32_t, SharedBytes> made_;
};

}  // namespace kestrel::release
