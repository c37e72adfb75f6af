// A patch's own folder, as other commands see it. See docs/internals/formats/state.md.
#pragma once

#include "bundle/index.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::records {

constexpr std::size_t kChainMax = 8;
constexpr std::string_view kPatchDraftSuffix = ".patch";  // after the bundle's name, in the publisher's folder

// A patch is laid out as a bundle of one file.
struct PatchIndex {
  bundle::SignedHead head;
  bundle::Index index;

  static Result<PatchIndex> parse(ByteView bytes, const crypto::PublicKey& publisher);
};

// Durable. A folder counts from then on, and its data is checked whenever it is opened.
Status save_patch_index(disk::FileSystem& disk, const std::string& folder, const bundle::SignedHead& head,
                        const bundle::Pages& pages);
// Makes the folder of a bundle's patches, which only its owner may read, if it is missing.
Status make_patches_folder(disk::FileSystem& disk, const std::string& state, const std::string& bundle_name);
// Durably moves a folder in the state folder, whose data has been synced, to the patch's place. A peer that runs there
// and has the target then serves it.
Status record_patch(disk::FileSystem& disk, const std::string& state, const std::string& draft,
                    const bundle::SignedHead& head, const bundle::Pages& pages);
Result<PatchIndex> read_patch_index(disk::FileSystem& disk, const std::string& folder,
                                    const crypto::PublicKey& publisher);
// Those of a bundle that can be read, in the order of their targets' numbers.
std::vector<PatchIndex> read_patch_indexes(disk::FileSystem& disk, const std::string& state, const std::string& bundle,
                                           const crypto::PublicKey& publisher);

// Of patches in that order, and the newest version: those that are not worth their room any more.
std::vector<bundle::SignedHead> outdated_patches(std::span<const bundle::SignedHead> patches,
                                                 const bundle::Head& newest);
// Removes those, unless a peer is running: it is offering them, and removes them itself.
void drop_outdated_patches(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                           const bundle::Head& newest);

// The patches that lead to `target` from the latest version that passes `is_base`, in order. Empty if there are none.
std::vector<bundle::SignedHead> find_chain(std::span<const bundle::SignedHead> patches, bundle::VersionId target,
                                           const std::function<bool(const bundle::VersionId&)>& is_base);

}  // namespace kestrel::records
