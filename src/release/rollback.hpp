// Signs an earlier version's content as the next version.
#pragma once

#include "release/publish.hpp"

namespace kestrel::release {

struct RollbackRequest {
  // The version to go back to, if not the last one that had other content.
  std::optional<std::uint64_t> content_of;
  // Signs even if this machine has no whole copy, and so relies on the laptops' own.
  bool from_fleet = false;
};

struct RolledBack {
  Published published;
  std::uint64_t content_of = 0;
};

// No peer installs an earlier version afterwards, so the one that is left cannot come back. It is as safe as publish().
Result<RolledBack> roll_back(disk::FileSystem& disk, const PublishRequest& request, const RollbackRequest& rollback);

}  // namespace kestrel::release
