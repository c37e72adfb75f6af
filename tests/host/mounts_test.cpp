#include "app/host/mounts.hpp"

#include <gmock/gmock.h>

namespace kestrel::host {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::string_view kTable =
    "21 1 8:1 / / rw,relatime shared:1 - ext4 /dev/sda1 rw\n"
    "22 21 8:2 / /var rw - ext4 /dev/sda2 rw\n"
    "23 21 8:2 /lib/out/maps /srv/field\\040maps ro - ext4 /dev/sda2 rw\n"
    "24 21 0:40 / /mnt/share rw - nfs4 server:/ rw\n"
    "25 21 0:41 /home /home rw - btrfs /dev/sdb1 rw\n"
    "a line that makes no sense\n";

TEST(Mounts, TellsLocalDisksFromShares) {
  std::vector<std::string> writable;
  for (const Mount& mount : parse_mounts(kTable)) {
    if (mount.is_local_disk() && !mount.read_only) writable.push_back(mount.point);
  }
  EXPECT_THAT(writable, ElementsAre("/", "/var", "/home"));
}

TEST(Mounts, FindsWhereABindMountComesFrom) {
  const std::vector<Mount> mounts = parse_mounts(kTable);
  EXPECT_THAT(other_paths_of(mounts, "/srv/field maps/north"), ElementsAre("/var/lib/out/maps/north"));
  EXPECT_THAT(other_paths_of(mounts, "/srv"), ElementsAre("/var/lib/out/maps"));
  EXPECT_THAT(other_paths_of(mounts, "/srv/field"), IsEmpty());
}

}  // namespace
}  // namespace kestrel::host
