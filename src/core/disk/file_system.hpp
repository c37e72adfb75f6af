// The one door to the disk: blocking calls, which the daemon makes on POSIX and the simulator in memory.
//
// Durability. A power cut keeps what is listed here. Of all else it keeps any subset, in any order, and a write may
// tear at any 512-byte boundary. A killed process loses nothing, and releases its locks.
// - File::sync keeps all earlier writes, resizes, clones and mode changes of that file, through any handle. It does
//   not keep the file's name.
// - sync_folder keeps all earlier changes to the names directly in that folder: creations (of links too, with their
//   targets), removals, renames and exchanges. It does not keep the folder's own name, nor any file's content.
// - A rename or an exchange happens whole or not at all. Syncing either folder keeps it.
// - sync_all keeps everything on that file system, if can_sync_all says so. Otherwise it promises nothing.
// - After a failed sync, what it should have kept may be lost for good, although reads still show it and a later sync
//   succeeds. Only writing those bytes again, then a successful sync, makes them durable.
// - After a failed write, any part of it may have happened.
//
// Errors have the kinds not_found, exists, no_space (quotas too), denied (read-only file systems too), busy (a lock),
// bad_input (a name or size that this file system cannot hold, a symbolic link or folder where a file must be, or an
// operation that it lacks) and io. Their messages name the path. Paths use '/'.
//
// All calls, on the file system and on one File, may come from several threads at once.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "core/base/bytes.hpp"
#include "core/base/result.hpp"
#include "core/base/time.hpp"

namespace kestrel::disk {

enum class Kind : std::uint8_t { file, folder, link, other };

struct Stat {
  Kind kind = Kind::other;
  std::uint32_t mode = 0;  // permission bits
  std::uint64_t size = 0;
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  // Both come from a clock that may tick as rarely as every 2 s, and can only be compared with each other.
  std::int64_t modified_ns =
      0;                        // set by writes, resizes and clones, and in a folder by changes of names. Can be forged
  std::int64_t changed_ns = 0;  // set by those, and by a new mode or name. No program can choose it
  std::uint32_t names = 1;      // a file's hard links
  std::uint32_t group = 0;
  std::uint32_t owner = 0;
  bool operator==(const Stat&) const = default;
};

// What a POSIX access list says beyond the mode. While there is one, the mode's bits for the group limit every rule.
struct AccessRule {
  enum class Kind : std::uint8_t { user, own_group, group, others };
  Kind kind;
  std::uint32_t id, bits;
  bool operator==(const AccessRule&) const = default;
};
using AccessList = std::vector<AccessRule>;

struct User {
  std::uint32_t id = 0, group = 0;
};

struct Entry {
  std::string name;
  Kind kind = Kind::other;
};

enum class Access : std::uint8_t {
  read,
  write,           // and read. The file must exist
  create,          // as write, but makes a missing file, with mode 0644
  create_new,      // as create, but fails with `exists` if anything has that name
  create_private,  // as create_new, with mode 0600
};

// The system caches a file in aligned runs of up to this size, and File::drop_cache drops only whole ones.
constexpr std::uint64_t kCacheRunBytes = 2 << 20;

enum class Writers : std::uint8_t {
  none,
  some,
  unknown,
  unseen,  // a lease shows none, but misses a mapping or another spelling in a process that this one may not examine
};

// An open that has found a file shows at a barrier only when it gets there, and its thread may be held up between.
constexpr Duration kOpenGrace = 50ms;

// Whom a barrier keeps out.
enum class Bars : std::uint8_t { writers, everyone };

// While it stands, such a program on this machine that opens one of its files waits in that call, where the system
// allows: on Linux, by leases. The program has chosen the file by then, whatever happens to the name meanwhile.
class Barrier {
 public:
  virtual ~Barrier() = default;

  // Whether such a program had a file open when the barrier was raised, or `unknown` if the file gives no lease. They
  // are numbered in the order given. Once one had, the barrier stands at none of them.
  [[nodiscard]] virtual Writers found(std::size_t file) const = 0;
  // Whether a program is waiting for it.
  [[nodiscard]] virtual bool challenged(std::size_t file) = 0;
  // Returns after so long. The system lets a program through that has waited for about 45 s.
  virtual void keep_up(Duration time) = 0;
};

// An open regular file. It outlives its name, as on POSIX.
class File {
 public:
  virtual ~File() = default;

  // Fills `out`, unless the file ends first. Returns the count. Holes read as zeros.
  virtual Result<std::size_t> read(std::uint64_t offset, ByteSpan out) = 0;
  // Writes all of `bytes`. Writing past the end leaves a hole, which takes no space where the file system allows.
  virtual Status write(std::uint64_t offset, ByteView bytes) = 0;
  virtual Status resize(std::uint64_t size) = 0;
  // Gives back the blocks of a range, which then reads as zeros. Fails with bad_input where the file system cannot.
  virtual Status punch_hole(std::uint64_t /*offset*/, std::uint64_t size) {
    return size == 0 ? Status{} : failure(Error::Kind::bad_input, "this file system cannot make holes");
  }
  // Lengthens it to `size`, and takes all the blocks for that. Fails with bad_input where the file system cannot.
  virtual Status allocate(std::uint64_t /*size*/) {
    return failure(Error::Kind::bad_input, "this file system cannot take blocks ahead");
  }
  // Whether it is known to take its whole size on the disk, as every file does where there are no holes.
  [[nodiscard]] virtual bool has_all_blocks() { return false; }
  // The room that its blocks take, and no more than its size where the file system does not tell.
  [[nodiscard]] virtual std::uint64_t taken_bytes() { return stat().value_or(Stat{}).size; }
  // The first offset from this one on that is not known to lie in a hole.
  [[nodiscard]] virtual std::uint64_t skip_hole(std::uint64_t offset) { return offset; }
  virtual Status set_mode(std::uint32_t mode) = 0;
  virtual Status sync() = 0;
  virtual Result<Stat> stat() = 0;

  // Makes a range of this file share the blocks of a range of `from` (a reflink). Later writes to either do not show in
  // the other. Fails with bad_input, changing nothing, if the file system cannot, or if the offsets, or a size that
  // does not reach the end of `from`, are not multiples of its block.
  virtual Status clone(std::uint64_t offset, File& from, std::uint64_t from_offset, std::uint64_t size) = 0;

  // Takes the file's lock until this handle closes, or fails at once with `busy`. Two handles conflict even
  // within one process. Handles that are only for reading need not conflict with each other.
  virtual Status lock() = 0;

  // Sets Stat::modified_ns, which the file system may round down to 2 s. It is kept like a mode change.
  virtual Status set_modified(std::int64_t /*modified_ns*/) {
    return failure(Error::Kind::bad_input, "this file system cannot set times");
  }
  // Proves that no other program writes the file until end_lease, which must follow within moments: on Linux, a write
  // lease, which makes others wait in open. False if there is no such proof, as when another handle has the file open.
  [[nodiscard]] virtual bool begin_lease() { return false; }
  // False if the proof did not last: the kernel ends a lease that has kept another program waiting for too long.
  [[nodiscard]] virtual bool end_lease() { return false; }

  // Whether any handle or shared mapping can write the file at this moment. It is `none` only by a test that would see
  // one: on Linux a read lease on a local disk, which only the file's owner and root get. This handle must be for
  // reading.
  [[nodiscard]] virtual Writers writers() { return Writers::unknown; }
  // Whether a lease shows that the file is open through another handle, if only for reading.
  [[nodiscard]] virtual bool has_other_handle() { return false; }
  // Raises a barrier at `files`, of which this is one. They must be open for reading, and outlast it.
  virtual std::unique_ptr<Barrier> bar(std::span<File* const> files, Bars bars) = 0;

  // A write through a memory mapping moves the file's times only if its page is clean. This cleans a range, so that the
  // next such write shows. It may use up this handle's notice of a failed write, so the handle must be for reading.
  virtual void expose_mapped_writes(std::uint64_t /*offset*/, std::uint64_t /*size*/) {}
  // Whether such a write can leave the times alone even so, as on tmpfs, where no page is ever cleaned.
  [[nodiscard]] virtual bool hides_mapped_writes() { return false; }
  // For such a file: a number that changes whenever a program lets go of a handle or mapping that could write it, from
  // the first call on. 0 if the system does not tell.
  [[nodiscard]] virtual std::uint64_t last_closing() { return 0; }

  // Hints, which promise nothing.
  virtual void start_writeback(std::uint64_t /*offset*/, std::uint64_t /*size*/) {}
  virtual void drop_cache(std::uint64_t /*offset*/, std::uint64_t /*size*/) {}
};

// A part of a file, and where to put its bytes.
struct Range {
  File* file;
  std::uint64_t offset;
  ByteSpan out;
  bool may_borrow = false;  // see ReadBack::lent. Only for a range that is read alone
};
constexpr std::size_t kRangesMax = 32;  // in one call, and so open files for each thread that reads

struct ReadBack {
  std::size_t count = 0;  // less than was asked for only if the file ends first
  // The cache had to answer: another program has the range mapped, and this file system has no way round the cache.
  bool cached = false;
  ByteView lent;  // if not empty, all the bytes are here and not in `out`, until this thread reads again
};

// What this process may still add to a file system. UINT64_MAX where it sets no limit, or does not tell.
struct Space {
  std::uint64_t bytes = UINT64_MAX;
  std::uint64_t inodes = UINT64_MAX;  // one for each file, folder or link
  std::uint64_t block_bytes = 1;      // a file takes a whole number of these
  std::uint64_t inode_bytes = 0;      // what an inode takes, where they are not set apart beforehand
};

class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Follows symbolic links. Never blocks on a pipe or device: anything but a regular file is bad_input.
  virtual Result<std::unique_ptr<File>> open(const std::string& path, Access access) = 0;
  // Opens `folder`/`relative`, but fails with bad_input if any part of `relative` is a symbolic link.
  virtual Result<std::unique_ptr<File>> open_beneath(const std::string& folder, const std::string& relative,
                                                     Access access) = 0;

  // Reads each range from the medium itself, past the system's cache. Small files cost far less together than one by
  // one, but may then fail together, so most callers want read_back. The files must be of this file system, and not
  // in use by another thread.
  virtual std::vector<Result<ReadBack>> read_medium(std::span<const Range> ranges) = 0;

  // Describes a symbolic link itself, not its target.
  virtual Result<Stat> stat(const std::string& path) = 0;
  // When it was made, by the clock of Stat::changed_ns. 0 if the file system does not tell.
  [[nodiscard]] virtual std::int64_t born_ns(const std::string& /*path*/) { return 0; }
  // Stays the same for one file, and differs for one that takes its name, even with its inode. 0 if nothing tells.
  [[nodiscard]] virtual std::uint64_t identity(const std::string& /*path*/, const Stat& found) { return found.inode; }
  // The absolute path of something that exists, with no symbolic links, "." or ".." in it.
  virtual Result<std::string> resolve(const std::string& path) = 0;
  // In no particular order, and without "." and "..".
  virtual Result<std::vector<Entry>> list(const std::string& folder) = 0;
  virtual Result<std::string> read_link(const std::string& path) = 0;

  // Both fail with `exists` if anything has that name. The parent must exist.
  virtual Status make_folder(const std::string& path) = 0;
  virtual Status make_link(const std::string& path, const std::string& target) = 0;
  // As make_folder, with mode 0700 in place of 0755.
  virtual Status make_private_folder(const std::string& path) { return make_folder(path); }
  // Gives the file at `existing` a second name. Fails with bad_input where the file system has no hard links.
  virtual Status make_hard_link(const std::string& path, const std::string& /*existing*/) {
    return failure(Error::Kind::bad_input, "this file system cannot make the hard link {}", path);
  }
  // Neither follows a symbolic link. A sync of that folder or file keeps the change.
  virtual Status set_folder_mode(const std::string& /*path*/, std::uint32_t /*mode*/) { return {}; }
  virtual Status set_group(const std::string& /*path*/, std::uint32_t /*group*/) { return {}; }
  // Empty if it has none, or the file system has none. To set one leaves the mode as it is, and is kept likewise.
  virtual Result<AccessList> access_list(const std::string& /*path*/) { return AccessList{}; }
  // The one that a folder passes on to new entries. It has a rule for others too, and its mask has been applied.
  virtual Result<AccessList> default_access_list(const std::string& /*folder*/) { return AccessList{}; }
  virtual Status set_access_list(const std::string& /*path*/, const AccessList& /*list*/) { return {}; }
  // Removes a file, a link or an empty folder.
  virtual Status remove(const std::string& path) = 0;
  // Replaces a file, link or empty folder at `to`, as POSIX does. Across file systems it is bad_input.
  virtual Status rename(const std::string& from, const std::string& to) = 0;
  // Fails with `exists` if `to` is taken. Where the file system cannot refuse that itself, a name that is taken in the
  // very moment of the call is still replaced.
  virtual Status rename_to_free(const std::string& from, const std::string& to) {
    return stat(to) ? failure(Error::Kind::exists, "a program has just taken the name {}", to) : rename(from, to);
  }
  // Swaps two existing names of any kinds in one step. Fails with bad_input where the file system cannot.
  virtual Status exchange(const std::string& first, const std::string& second) = 0;

  virtual Status sync_folder(const std::string& folder) = 0;
  // Syncs the whole file system that holds `folder`, and fails if any write to it has failed since the last such call,
  // whoever made that.
  virtual Status sync_all(const std::string& folder) = 0;
  // Whether sync_all is known to do all that for `folder`.
  [[nodiscard]] virtual bool can_sync_all(const std::string& /*folder*/) { return false; }
  // What all programs together have written and not yet synced, which sync_all may have to wait for.
  [[nodiscard]] virtual std::uint64_t unsynced_bytes() { return 0; }
  // Closes what is kept open on a device that has been unmounted, which could otherwise not be mounted afresh.
  virtual void let_go(std::uint64_t /*device*/) {}
  // Whether something is mounted on `path`, so that what lies beneath it is really somewhere else.
  [[nodiscard]] virtual bool is_mount_point(const std::string& /*path*/) { return false; }
  // Whether the mount that shows `path` is a sandbox's copy of one that is still there outside it.
  [[nodiscard]] virtual bool follows_outer_mount(const std::string& /*path*/) { return false; }
  // With boot_id, it names one mounting of the file system that has `path`. 0 if the system does not tell.
  [[nodiscard]] virtual std::uint64_t mount_id(const std::string& /*path*/) { return 0; }
  // With born_ns of its root, it tells one file system from another. 0 unless it is the same at every mounting.
  [[nodiscard]] virtual std::uint64_t volume_id(const std::string& /*path*/) { return 0; }
  // Whom this process works as.
  [[nodiscard]] virtual User user() { return {}; }
  // Whether that user has joined this group since the process started, which therefore cannot give it to a file.
  [[nodiscard]] virtual bool lacks_until_restart(std::uint32_t /*group*/) { return false; }
  // The permission bits that this process withholds from all that it makes.
  [[nodiscard]] virtual std::uint32_t creation_mask() { return 0; }
  // Whether the file system that holds `path` is of a kind that may show modes which nobody set, as FAT and NTFS do.
  [[nodiscard]] virtual bool may_lack_modes(const std::string& /*path*/) { return false; }
  // Whether a file that grows is given blocks beyond its end, as on XFS.
  [[nodiscard]] virtual bool allocates_ahead(const std::string& /*path*/) { return false; }
  // Whether Space is true only after sync_all, and a hole frees nothing until all that was written with it has gone,
  // as on Btrfs.
  [[nodiscard]] virtual bool frees_late(const std::string& /*path*/) { return false; }
  // Differs after each start of the machine, which no open file outlasts. Empty if the system does not say.
  [[nodiscard]] virtual std::string boot_id() { return ""; }
  // Of the file system that holds `folder`.
  virtual Result<Space> space(const std::string& folder) = 0;
  Result<std::uint64_t> free_bytes(const std::string& folder) { return KESTREL_TRY(space(folder)).bytes; }
};

}  // namespace kestrel::disk
