// Signs a bundle's previous content as its next version.
#pragma once

#include "publish/publish.hpp"

namespace kestrel::publish {

struct RolledBack {
  Published published;
  std::uint64_t content_of = 0;  // the number of the version that had it
};

// Makes those files again in the state folder, and publishes them from there, so it is as safe as publish(). The
// request's path is not used. Without a priority it takes one above the last version's, which peers then do not finish.
Result<RolledBack> roll_back(disk::FileSystem& disk, PublishRequest request);

}  // namespace kestrel::publish
