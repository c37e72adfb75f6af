// Signs a bundle's previous content as its next version.
#pragma once

#include "store/publish/publish.hpp"

namespace kestrel::publish {

struct RolledBack {
  Published published;
  std::uint64_t content_of = 0;  // the number of the version that had it
};

// Makes those files again in the state folder, and publishes them from there, so it is as safe as publish(). The
// request's path is not used. Without a priority it takes one above the last version's, which peers then do not finish.
// It signs one version for each trial that it brings back, and returns the last. `tell` is given each, and says whether
// the operator has been told of a success. Until then a repeat finishes this rollback, and does not undo it.
Result<RolledBack> roll_back(disk::FileSystem& disk, PublishRequest request,
                             const std::function<bool(const RolledBack&)>& tell = {});

}  // namespace kestrel::publish
