// Makes the patch that goes with a new version. The fleet can do without it, so its failure fails no publication.
#pragma once

#include "store/publish/lineage.hpp"
#include "store/records/snapshot.hpp"

namespace kestrel::publish {

struct PatchRequest {
  const PublishRequest& publication;
  const Lineage& lineage;
  const std::optional<Lineage::Indexed>& base;
  const bundle::Index& index;
  std::span<const std::uint64_t> prices;  // see Novelty
};

// The two steps by which a version comes out. The first sets the heads of the Published.
struct Release {
  std::function<Status()> sign, record;
};

// Takes each step once, as late as it can, and fails only if one does. The patch is on record before the version, so
// that nobody starts on the dearer segments, unless it would keep the fleet waiting for minutes.
// `snapshot` has the version's signed bytes. Without one there is no patch.
Status release_with_patch(disk::FileSystem& disk, const PatchRequest& request,
                          const std::optional<records::Snapshot>& snapshot, const Release& release,
                          Published& published);
// For a dry run: finds the patch's size from the files at `top`.
void estimate_patch(disk::FileSystem& disk, const PatchRequest& request, const std::string& top, Published& published);

// Signs the newest version's patch again, as one that leads to `promoted`.
Status hand_on_patch(disk::FileSystem& disk, const PublishRequest& request, const Lineage& lineage,
                     const bundle::SignedHead& promoted);

// Removes the unfinished patch that a killed command may have left.
void drop_patch_draft(disk::FileSystem& disk, const Lineage& lineage, const std::string& bundle_name);

}  // namespace kestrel::publish
