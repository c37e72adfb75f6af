// What follows a version that has been signed: its patch, and a copy of its files for the next one. Neither is needed,
// so a failure becomes one of the publication's warnings.
#pragma once

#include "release/lineage.hpp"

namespace kestrel::release {

struct PatchRequest {
  const PublishRequest& publication;
  const std::optional<Lineage::Indexed>& base;
  const store::VersionStatus* record;  // of the newest version before this one, if there is any
  const bundle::Index& index;
  const std::string& top;
};

// Makes, signs and records the patch. A dry run only finds its size.
void add_patch(disk::FileSystem& disk, const PatchRequest& request, Published& published);
void keep_files(disk::FileSystem& disk, const PatchRequest& request, Published& published);

// Removes the patches that are of no more use once this is the newest version. A withdrawal takes the files too.
void remove_outdated_patches(disk::FileSystem& disk, const PublishRequest& request, const bundle::Head& newest);

}  // namespace kestrel::release
