// The real disk.
#pragma once

#include <map>
#include <mutex>

#include "app/host/fd.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::host {

class PosixFileSystem : public disk::FileSystem {
 public:
  // From now on, this thread calls that whenever it is about to wait for a sync.
  static void before_each_sync(std::function<void()> call);

  Result<std::unique_ptr<disk::File>> open(const std::string& path, disk::Access access) override;
  Result<std::unique_ptr<disk::File>> open_beneath(const std::string& folder, const std::string& relative,
                                                   disk::Access access) override;
  std::vector<Result<disk::ReadBack>> read_medium(std::span<const disk::Range> ranges) override;
  Result<disk::Stat> stat(const std::string& path) override;
  [[nodiscard]] std::uint64_t identity(const std::string& path, const disk::Stat& found) override;
  [[nodiscard]] std::int64_t born_ns(const std::string& path) override;
  [[nodiscard]] std::uint64_t volume_id(const std::string& path) override;
  Result<std::string> resolve(const std::string& path) override;
  Result<std::vector<disk::Entry>> list(const std::string& folder) override;
  Result<std::string> read_link(const std::string& path) override;
  Status make_folder(const std::string& path) override;
  Status make_private_folder(const std::string& path) override;
  Status make_link(const std::string& path, const std::string& target) override;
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
  std::uint64_t unsynced_bytes() override;
  Result<disk::AccessList> access_list(const std::string& path) override;
  Result<disk::AccessList> default_access_list(const std::string& folder) override;
  Status set_access_list(const std::string& path, const disk::AccessList& list) override;
  void let_go(std::uint64_t device) override;
  bool is_mount_point(const std::string& path) override;
  bool follows_outer_mount(const std::string& path) override;
  std::uint64_t mount_id(const std::string& path) override;
  disk::User user() override;
  bool lacks_until_restart(std::uint32_t group) override;
  std::uint32_t creation_mask() override;
  bool allocates_ahead(const std::string& path) override;
  bool frees_late(const std::string& path) override;
  bool may_lack_modes(const std::string& path) override;
  std::string boot_id() override;
  Result<disk::Space> space(const std::string& folder) override;

 private:
  // syncfs reports the failures since its descriptor was opened or last synced, so one is kept for each device, from
  // the first sync of any folder on it.
  Result<std::shared_ptr<const Fd>> sync_handle(Fd fd, const std::string& folder);

  std::mutex mutex_;
  std::map<std::uint64_t, std::shared_ptr<const Fd>> sync_handles_;
};

}  // namespace kestrel::host
