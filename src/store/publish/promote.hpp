// Sends the newest version to every machine, after it has been tried on a few.
#pragma once

#include "store/publish/publish.hpp"

namespace kestrel::publish {

// Signs the same number and content with no audience. It reads none of the files, so what has been edited since plays
// no part. The version must have been published on this machine.
Result<Published> promote(disk::FileSystem& disk, const PublishRequest& request);

}  // namespace kestrel::publish
