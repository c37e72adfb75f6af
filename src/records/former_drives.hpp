// The drives that former output folders lie on. While that very drive is not mounted, its folder is unknown, and not
// empty.
#pragma once

#include "disk/file_system.hpp"

namespace kestrel::records {

class FormerDrives {
 public:
  FormerDrives(disk::FileSystem& disk, const std::string& state);

  // A number for the drive that is mounted there, and has the output folder `out`. If the drive has no lasting number
  // of its own, the folder gets a mark, unless it has that of the number `last`. 0 if that fails too.
  std::uint64_t identify(const std::string& out, const std::string& mount_point, std::uint64_t last);
  // Durably. The peer no longer installs into `out`, which lies on the drive that is mounted at `mount_point`.
  Status add(const std::string& out, const std::string& mount_point, std::uint64_t drive);
  // Fails with `exists` if the drive of `place`, a former OUT/NAME, is away and may have files of that bundle.
  Status check_in_sight(const std::string& place);
  // That place has just been found to have none.
  void note_cleared(const std::string& place);

 private:
  [[nodiscard]] std::string note_of(const std::string& out) const;
  [[nodiscard]] std::string cleared_mark(const std::string& place) const;
  [[nodiscard]] std::string mount_point_in(const std::string& note) const;
  [[nodiscard]] bool is_mounted(const std::string& out) const;

  disk::FileSystem& disk_;
  std::string state_, folder_;
};

}  // namespace kestrel::records
