// Signs the stored files of one of a bundle's versions as its next.
#pragma once

#include "store/publish/publish.hpp"

namespace kestrel::publish {

struct RolledBack {
  Published published;
  std::uint64_t content_of = 0;  // the number of the version that had it
};

// Makes that version's files again in the state folder, and publishes them from there for the request's audience. The
// request's path is not used. Without a priority it takes one above the last version's, which peers then do not finish.
//
// Without a version it undoes the last change, for the machines that got it. Only a peer that is in touch with the
// fleet can know which that was. `tell` says whether the operator has been told of a success. Until then a repeat
// finishes this rollback, and does not undo it.
Result<RolledBack> roll_back(disk::FileSystem& disk, PublishRequest request, std::optional<std::uint64_t> version,
                             const std::function<bool(const RolledBack&)>& tell = {});

}  // namespace kestrel::publish
