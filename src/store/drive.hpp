// The disk as a peer sees it, which may use its output folder only while that is its own and where it was told.
//
// When the folder's drive is unmounted, the same paths lead into the bare mount point, on the system's disk. The files
// would seem to have been removed, and be fetched again. So while it is away, every call beneath the mount point fails.
// Calls fail likewise while another peer has the folder, or while the path that was given leads elsewhere, and in the
// state folder while a drive of its own is away, or another is in its place.
#pragma once

#include <functional>
#include <mutex>
#include <optional>
#include <set>

#include "bundle/names.hpp"
#include "store/records/paths.hpp"
#include "store/shared/guarded.hpp"

namespace kestrel::store {

// What the state folder remembers of the drive, for a start at which it is away.
struct DriveRecord {
  std::string given_out;     // as the user wrote it, which may be a link to the drive
  std::string out;           // resolved
  std::string mount_point;   // empty for the system's own disk, of which nothing is saved
  std::uint64_t number = 0;  // from FormerDrives::identify. save() finds it
  bool operator==(const DriveRecord&) const = default;

  static std::optional<DriveRecord> parse(ByteView body);
  // Of the drive that has `out` now. Nothing if that is the system's own disk.
  static std::optional<DriveRecord> find(disk::FileSystem& disk, const std::string& given_out, const std::string& out);
  // Of the drive that the last start used, if this output folder would lie on it and it is not mounted now.
  static std::optional<DriveRecord> find_missing(disk::FileSystem& disk, const std::string& state,
                                                 const std::string& given_out, const std::string& out);
  static std::optional<DriveRecord> read(disk::FileSystem& disk, const std::string& state);
  static Status save(disk::FileSystem& disk, const std::string& state, std::optional<DriveRecord> record, bool answers);
};

class Drive final : public disk::FileSystem {
 public:
  // Makes the peer's folders on the drive, and returns their lock.
  using Take = std::function<Result<std::unique_ptr<disk::File>>()>;

  // `take` is called before the first use, and whenever the drive has come back or the folder is a new one.
  Drive(disk::FileSystem& disk, std::string state, DriveRecord record, Take take);

  // Fails with `io` while the drive is away.
  Status attach();
  // Call now and then, to notice a changed link, a replaced lock, or a drive that only this process still has.
  void review();
  // Call once the identity is saved, before any other thread uses this.
  void note_identity() { identity_ = read_identity(); }
  // Likewise. From now on the record is saved whenever a drive comes, which may be another one.
  void keep_recorded() { is_recorded_ = true; }
  // Likewise. Each call by a path on the drive of a former output folder then has the time limit of a seed. While that
  // drive does not answer, it seems not to be mounted.
  void doubt_former_drives(bundle::Guard guard);

  Result<std::unique_ptr<disk::File>> open(const std::string& path, disk::Access access) override;
  Result<std::unique_ptr<disk::File>> open_beneath(const std::string& folder, const std::string& relative,
                                                   disk::Access access) override;
  std::vector<Result<disk::ReadBack>> read_medium(std::span<const disk::Range> ranges) override {
    return disk_.read_medium(ranges);
  }
  Result<disk::Stat> stat(const std::string& path) override;
  Result<std::string> resolve(const std::string& path) override;
  Result<std::vector<disk::Entry>> list(const std::string& folder) override;
  Result<std::string> read_link(const std::string& path) override;
  Status make_folder(const std::string& path) override;
  Status make_link(const std::string& path, const std::string& target) override;
  Status make_private_folder(const std::string& path) override;
  Status make_hard_link(const std::string& path, const std::string& existing) override;
  Status set_folder_mode(const std::string& path, std::uint32_t mode) override;
  Status set_group(const std::string& path, std::uint32_t group) override;
  Status remove(const std::string& path) override;
  Status rename(const std::string& from, const std::string& to) override;
  Status rename_to_free(const std::string& from, const std::string& to) override;
  Status exchange(const std::string& first, const std::string& second) override;
  Status sync_folder(const std::string& folder) override;
  Status sync_all(const std::string& folder) override;
  bool can_sync_all(const std::string& folder) override;
  std::uint64_t unsynced_bytes() override { return disk_.unsynced_bytes(); }
  Result<disk::AccessList> access_list(const std::string& path) override {
    return in_time(path, &FileSystem::access_list, path);
  }
  Result<disk::AccessList> default_access_list(const std::string& folder) override {
    return in_time(folder, &FileSystem::default_access_list, folder);
  }
  Status set_access_list(const std::string& path, const disk::AccessList& list) override {
    return in_time(path, &FileSystem::set_access_list, path, list);
  }
  void let_go(std::uint64_t device) override { disk_.let_go(device); }
  bool is_mount_point(const std::string& path) override { return in_time(path, &FileSystem::is_mount_point, path); }
  bool follows_outer_mount(const std::string& path) override {
    return in_time(path, &FileSystem::follows_outer_mount, path);
  }
  std::uint64_t mount_id(const std::string& path) override { return in_time(path, &FileSystem::mount_id, path); }
  std::int64_t born_ns(const std::string& path) override { return in_time(path, &FileSystem::born_ns, path); }
  std::uint64_t identity(const std::string& path, const disk::Stat& found) override {
    return in_time(path, &FileSystem::identity, path, found);
  }
  std::uint64_t volume_id(const std::string& path) override { return in_time(path, &FileSystem::volume_id, path); }
  disk::User user() override { return disk_.user(); }
  bool lacks_until_restart(std::uint32_t group) override { return disk_.lacks_until_restart(group); }
  std::uint32_t creation_mask() override { return disk_.creation_mask(); }
  bool allocates_ahead(const std::string& path) override { return disk_.allocates_ahead(path); }
  bool frees_late(const std::string& path) override { return disk_.frees_late(path); }
  bool may_lack_modes(const std::string& path) override { return in_time(path, &FileSystem::may_lack_modes, path); }
  std::string boot_id() override { return disk_.boot_id(); }
  Result<disk::Space> space(const std::string& folder) override;

 private:
  template <class Method, class... Arguments>
  using Answer = std::invoke_result_t<Method, FileSystem&, const Arguments&...>;

  template <class Method, class... Arguments>
  Answer<Method, Arguments...> guarded(const std::string& path, Method method, const Arguments&... arguments);
  // A call that is left behind has its own copy of the arguments. One that cannot fail then answers false or 0.
  template <class Method, class... Arguments>
  Answer<Method, Arguments...> in_time(const std::string& path, Method method, const Arguments&... arguments) {
    const auto point = std::ranges::find_if(former_points_, std::bind_front(records::paths::within, std::cref(path)));
    if (point == former_points_.end()) return std::invoke(method, disk_, arguments...);
    const auto call = [method, arguments...](FileSystem& own) { return std::invoke(method, own, arguments...); };
    if (auto answer = store::guarded(guard_, disk_, *point, call)) return std::move(*answer);
    if constexpr (std::is_arithmetic_v<Answer<Method, Arguments...>>) {
      return {};
    } else {
      return failure(Error::Kind::not_found, "{} does not answer", bundle::shown(*point));
    }
  }
  [[nodiscard]] bool attached_to(std::uint64_t device) const;
  std::optional<std::uint64_t> exchange_device(std::optional<std::uint64_t> device);
  Status check_given_path();
  Bytes read_identity();
  Status check_state_is_mounted();
  Status check_not_left_behind();
  Status hold_if_workshop(const std::string& path, Status made);

  disk::FileSystem& disk_;
  std::string state_, state_mount_point_;
  std::optional<std::uint64_t> state_device_;  // at the start
  Bytes identity_;                             // the file, by which that drive is known as another device
  DriveRecord record_;
  Take take_;
  bundle::Guard guard_;
  std::set<std::string> former_points_;  // where those drives are mounted
  bool is_recorded_ = false;
  bool follows_;       // the drive was a sandbox's copy of an outer mount at the start
  std::mutex taking_;  // guards lock_
  std::unique_ptr<disk::File> lock_;
  mutable std::mutex mutex_;             // guards device_, and is never held over a call to the disk
  std::optional<std::uint64_t> device_;  // 0 for the system's own disk
};

}  // namespace kestrel::store
