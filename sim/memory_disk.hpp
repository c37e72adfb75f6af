// A file system in memory that is as unkind as disk/file_system.hpp allows. All its choices come from one seed.
#pragma once

#include <functional>
#include <optional>

#include "core/base/time.hpp"
#include "sim/disk_image.hpp"

namespace kestrel::sim {

class Device;

// Starts as an empty "/", which is also the working folder. Thread-safe.
class MemoryDisk final : public disk::FileSystem {
 public:
  // It stands for a folder on the system's own disk, where the rest is a card's.
  static constexpr std::string_view kLinksFolder = "/state/links/";

  struct Options {
    std::uint64_t capacity_bytes = std::uint64_t{1} << 42;
    std::uint64_t inodes_max = UINT64_MAX;
    bool reflinks = true;
    bool exchanges = true;  // otherwise rename_to_free takes two calls too, as on NFS
    bool hard_links = true;
    bool links = true;             // kLinksFolder has them in any case
    bool whole_syncs = true;       // otherwise sync_all succeeds and keeps nothing, as on FUSE
    bool loses_names = false;      // for good, when their folder's sync fails. Otherwise they stay unsynced
    bool modes = true;             // otherwise it admits to showing modes that nobody set
    bool leases = true;            // see outside()
    bool allocates_ahead = false;  // it says so, but takes no more blocks
    bool gives_blocks = false;     // when it is asked for them ahead of a write
    Duration clock_tick = 1ms;     // the grain of file times. Each changing call moves the clock on by 1 ms
    // The chance that a call of each sort fails with `io`.
    double read_failure = 0, write_failure = 0, sync_failure = 0;
    // The chance that a write beneath `lies_beneath` reaches the medium with one byte wrong, and the cache right.
    double lying_write = 0;
    std::string lies_beneath;

    // As on exFAT.
    void lack_links() { links = hard_links = exchanges = reflinks = false; }
  };
  // Of calls by the program under test.
  struct Counts {
    std::uint64_t changes = 0;  // calls that change or sync anything
    std::uint64_t syncs = 0, bytes_read = 0, bytes_written = 0, bytes_cloned = 0;
    std::uint64_t failed_changes = 0;   // by a fault, and not for lack of space
    std::uint64_t bytes_read_back = 0;  // those of bytes_read that the medium gave
    std::uint64_t looks = 0;            // calls that only examine names
  };

  explicit MemoryDisk(std::uint64_t seed = 0);

  // ---- Faults ----

  // May be changed at any time when no other thread is in a call.
  Options& options();
  [[nodiscard]] Counts counts() const;

  // Called before each call of the program under test, with that call's path. It may use all of this class but for
  // the calls of that program. It may be changed when no thread is in a call.
  void before_each_call(std::function<void(const std::string& path)> action);

  // Each of the next four stops the program: all its calls fail until restart(), and its open files for ever. Other
  // programs keep their open files through a kill.
  void kill();
  // Keeps a share `keep` of the unsynced sectors and changes of names. By default the seed picks the share.
  void cut_power(std::optional<double> keep = {});
  // Lets that many more changing calls succeed, and cuts the power during the next.
  void cut_power_after(std::uint64_t changes);
  // The same for a kill, which comes just before the call.
  void kill_after(std::uint64_t changes);
  // Lets that many more changing calls succeed, and fails the next `in_a_row`.
  void fail_after(std::uint64_t changes, std::uint64_t in_a_row = 1, Error::Kind kind = Error::Kind::io);
  [[nodiscard]] bool running() const;
  // Also calls off any cut, kill or failure that has not come yet.
  void restart();

  // An image of the whole device: inode numbers, times and unsynced changes too. DiskImage{} is an empty disk.
  [[nodiscard]] DiskImage snapshot() const;
  // Files that were open stay closed.
  void restore(const DiskImage& image);
  void advance_clock(Duration by);

  // ---- Other programs. These are never counted, never fail by a fault, and work while the program is stopped ----

  // An open that meets a lease does not wait. It gives a file whose calls fail with `busy` until that lease has ended.
  disk::FileSystem& outside();
  // Makes or replaces a file and its missing parents, durably. Throws if it cannot.
  void put(const std::string& path, ByteView bytes, std::uint32_t mode = 0644);
  // It meets no lease.
  std::optional<Bytes> get(const std::string& path);
  // The paths of all regular files beneath a folder, sorted. Follows no link, but may list them.
  std::vector<std::string> files(const std::string& folder = "/", bool with_links = false);
  // Overwrites part of a file, durably. It can put the time of modification back, but not the time of change.
  void edit(const std::string& path, std::uint64_t offset, ByteView bytes, bool forge_time = false);
  // Inverts a byte as decay of the medium would: no time changes. Does nothing in a hole or past the end.
  void flip(const std::string& path, std::uint64_t offset);
  // The same beneath a cache that stays right, until the power is cut.
  void flip_medium(const std::string& path, std::uint64_t offset);
  // The medium can no longer read the block that has this byte, whatever is written to it and wherever its file moves.
  void spoil(const std::string& path, std::uint64_t offset);

  // While a file is mapped, only the cache answers for it, as on ext4 with data=journal.
  void set_mapped(const std::string& path, bool mapped);

  // From now on this folder and all beneath it have a device number of their own, wherever it is moved. Only
  // other programs can move it, or move anything in or out.
  void mount(const std::string& folder);

  // ---- disk::FileSystem ----

  Result<std::unique_ptr<disk::File>> open(const std::string& path, disk::Access access) override;
  Result<std::unique_ptr<disk::File>> open_beneath(const std::string& folder, const std::string& relative,
                                                   disk::Access access) override;
  std::vector<Result<disk::ReadBack>> read_medium(std::span<const disk::Range> ranges) override;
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
  bool is_mount_point(const std::string& path) override;
  bool may_lack_modes(const std::string& path) override;
  bool allocates_ahead(const std::string& /*path*/) override { return options().allocates_ahead; }
  std::string boot_id() override;
  Result<disk::Space> space(const std::string& folder) override;

 private:
  explicit MemoryDisk(std::shared_ptr<Device> device);
  Status move(const std::string& from, const std::string& to, bool replace);

  std::shared_ptr<Device> device_;
  std::unique_ptr<MemoryDisk> outside_;  // null in the outside view itself
};

}  // namespace kestrel::sim
