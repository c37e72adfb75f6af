// An output folder that the peer no longer installs into.
#pragma once

#include "store/records/paths.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

// Null if that of `place`, an OUT/NAME, is no output folder any more. Fails with `busy` if it is another peer's.
inline Result<std::unique_ptr<disk::File>> lock_former(disk::FileSystem& disk, const std::string& place) {
  auto lock = disk.open(paths::lock(paths::workshop(disk::parent_of(place))), disk::Access::write);
  if (!lock) return disk::means_absent(lock.error()) ? decltype(lock)(nullptr) : tl::unexpected(lock.error());
  KESTREL_TRY((*lock)->lock());
  return lock;
}

// It is locked for as long as this lives.
struct FormerFolder {
  FormerFolder(const Context& home, const std::string& out, std::unique_ptr<disk::File> out_lock)
      : lock(std::move(out_lock)),
        config(home.config),
        context{{home.disk, config, home.whole_sync, home.originals, home.room, home.stuck, home.installed,
                 home.foreign, home.bundles},
                home.outputs,
                home.server,
                home.proofs} {
    config.out = out;
  }

  std::unique_ptr<disk::File> lock;
  Config config;
  Context context;
};

}  // namespace kestrel::store
