// An update on a stick: the patches that lead to a version, and the segments that they leave. See
// docs/internals/formats/export.md.
#pragma once

#include "store/records/patch_folder.hpp"
#include "store/sticks/parcel.hpp"
#include "store/sticks/stick.hpp"

namespace kestrel::sticks {

// The oldest version that an update must serve.
struct Start {
  std::uint64_t number = 0;
  std::optional<bundle::VersionId> id;  // if it is known, and then the index is too
  bundle::Index index;
};

// As far as this machine has records of it. Without `since`, it is the version that `head`'s machines had before.
Start find_start(disk::FileSystem& disk, const ExportRequest& request, const bundle::SignedHead& head);
// The newest whole export on the stick that is older than `head`, and for all its machines.
std::optional<Parcel> find_earlier_export(disk::FileSystem& disk, const ExportRequest& request,
                                          const bundle::SignedHead& head);

// Seals it for today's members, and reads it back from the medium.
Status write_label(disk::FileSystem& disk, const FleetKeys& fleet, const std::string& folder, const Label& label);

// It takes this machine's patches if they lead all the way, and otherwise the segments that the start lacks.
Result<Label::Update> plan_update(disk::FileSystem& disk, const ExportRequest& request, const bundle::SignedHead& head,
                                  const bundle::Index& index, const Start& start);

// Copies one of an update's patches to the state folder, where the store applies it and the peer later serves it.
Status unload_patch(disk::FileSystem& disk, const std::string& state, Parcel& patch);

}  // namespace kestrel::sticks
