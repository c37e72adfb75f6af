// The drives that former output folders lie on, and those that the present one has had before. While that very drive is
// not mounted, its folder is unknown, and not empty.
#pragma once

#include <optional>

#include "core/disk/file_system.hpp"

namespace kestrel::records {

class FormerDrives {
 public:
  FormerDrives(disk::FileSystem& disk, const std::string& state);

  // A number for the drive that is mounted there, and has the output folder `out`. If the drive has no lasting number
  // of its own, the folder gets a mark, unless it has that of the number `last`. 0 if that fails too.
  std::uint64_t identify(const std::string& out, const std::string& mount_point, std::uint64_t last);
  // Durably. The peer no longer installs into `out`, which lies on the drive that is mounted at `mount_point`.
  Status add(const std::string& out, const std::string& mount_point, std::uint64_t drive,
             const std::optional<std::string>& versions = {});
  // The same, if another drive has taken its place. It has only the versions that have been on record while it was
  // here, and the withdrawn files that were last found on it.
  Status add_swapped(const std::string& out, const std::string& mount_point, std::uint64_t drive);
  // The same, if the last drive has no number on record, and this one has none of the installed trees.
  Status add_unnumbered(const std::string& out, const std::string& mount_point);
  // That drive has just come. If it is such a one, it gets the mark that its note asks for.
  void recognise(const std::string& out, std::uint64_t drive);
  // Once for each state folder: adds the folders that an earlier release has left, whose drives are not known.
  Status add_unrecorded(const std::string& present_out);
  [[nodiscard]] std::vector<std::string> mount_points() const;
  // Each is laid out as a state folder, and may have the records of the versions on a swapped drive.
  [[nodiscard]] std::vector<std::string> records_of(const std::string& bundle_name) const;

  // Fails with `exists` if a drive of `place`, an OUT/NAME, is away and may have files of a version below `floor`.
  Status check_in_sight(const std::string& place, std::uint64_t floor);
  // That place has just been found to have some, on the drive that is there now. They count when that drive leaves.
  void note_found(const std::string& place);
  // The same, if it has none.
  void note_cleared(const std::string& place, std::uint64_t floor);

 private:
  [[nodiscard]] std::vector<std::string> notes(const std::string& prefix) const;
  [[nodiscard]] std::optional<std::string> text_in(const std::string& note, std::string_view name) const;
  [[nodiscard]] std::string found_path(const std::string& place) const;
  [[nodiscard]] bool may_have(const std::string& note, const std::string& bundle_name, std::uint64_t floor) const;
  [[nodiscard]] bool is_mounted(const std::string& note, const std::string& out) const;
  [[nodiscard]] bool is_drive(std::uint64_t drive, const std::string& out, const std::string& mount_point) const;

  disk::FileSystem& disk_;
  std::string state_, folder_;
};

}  // namespace kestrel::records
