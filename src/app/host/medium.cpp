#include "app/host/medium.hpp"

#include <fcntl.h>
#include <linux/aio_abi.h>
#include <linux/fs.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <bit>
#include <cassert>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "app/host/fd.hpp"
#include "core/disk/files.hpp"

namespace kestrel::host {
namespace {

constexpr std::uint64_t kBlockBytes = 4096;
constexpr std::size_t kSmallFileBytes = 64 << 10;  // below which ext4 packs files together
constexpr int kEvictionAttempts = 4;
constexpr std::size_t kJoinedReadsMin = 3;  // the kernel does not try to join fewer

// What a read with O_DIRECT does for one file.
enum class Direct : std::uint8_t {
  reads_medium,
  may_read_cache,  // and does not say so: ext4 with data=journal or encryption, and compressed parts of Btrfs
  unknown,         // it reads the medium or is refused, as far as is known
  has_no_medium,   // tmpfs
};

Direct direct_reads_of(int fd, const struct statx& found) {
  if ((found.stx_mask & STATX_DIOALIGN) != 0) {
    if (found.stx_dio_offset_align == 0) return Direct::may_read_cache;
    if (std::max(found.stx_dio_offset_align, found.stx_dio_mem_align) <= kBlockBytes) return Direct::reads_medium;
  }
  const std::uint32_t type = file_system_type(fd);
  if (type == TMPFS_MAGIC || type == RAMFS_MAGIC) return Direct::has_no_medium;
  return type == BTRFS_SUPER_MAGIC ? Direct::may_read_cache : Direct::unknown;
}

// The whole units of a file that a range touches.
struct Extent {
  Extent(const OpenRange& range, std::uint64_t unit)
      : start(range.offset / unit * unit), size(round_up(range.offset + range.out.size(), unit) - start) {}
  void advise(int fd, int advice) const {
    ::posix_fadvise(fd, static_cast<off_t>(start), static_cast<off_t>(size), advice);
  }
  std::uint64_t start, size;
};

// Linux dates a file when a write begins, so a read that overtook the write would pass bytes that then change unseen.
// A write holds the file's lock, and these calls do nothing but wait for that. See waiting-out-writes.md in the
// journal.
void wait_out_writes(int fd, const struct statx& found) {
  // This works on a read-only mount too, but not on FAT, and it shares the lock with a direct write.
  ::lseek(fd, static_cast<off_t>(found.stx_size), SEEK_HOLE);
  // This takes the whole lock on any file system, and then fails, since no attribute has such a name. It holds up other
  // readers, so it is spared where the last change was no write, as with every file that the store has dated.
  if (found.stx_mtime.tv_sec == found.stx_ctime.tv_sec) ::fremovexattr(fd, "kestrel.none");
}

// ---- Past the cache ----

// Hands the kernel many reads in one call, so that it joins those that lie side by side on the disk, as small files
// that were written together do.
class ReadQueue {
 public:
  // To end a queue takes the kernel tens of milliseconds, so that of a thread which has ended is kept for the next.
  ReadQueue() {
    const std::scoped_lock lock(idle_mutex);
    if (idle_count > 0) context_ = idle.at(--idle_count);
    if (context_ == 0) ::syscall(SYS_io_setup, disk::kRangesMax, &context_);
  }
  ReadQueue(const ReadQueue&) = delete;
  ReadQueue& operator=(const ReadQueue&) = delete;
  ~ReadQueue() {
    const std::scoped_lock lock(idle_mutex);
    if (idle_count < idle.size()) idle.at(idle_count++) = std::exchange(context_, 0);
    if (context_ != 0) ::syscall(SYS_io_destroy, context_);
  }

  // The outcomes of the first reads, as many as the kernel took: none if it has no such queues.
  [[nodiscard]] std::vector<std::int64_t> run(std::vector<iocb>& reads) const {
    std::vector<iocb*> list;
    for (iocb& read : reads) {
      read.aio_data = list.size();
      list.push_back(&read);
    }
    const long queued = std::max(::syscall(SYS_io_submit, context_, list.size(), list.data()), 0L);
    std::vector<std::int64_t> outcomes(static_cast<std::size_t>(queued));
    std::array<io_event, disk::kRangesMax> events{};
    for (long left = queued; left > 0;) {
      const long count = std::max(::syscall(SYS_io_getevents, context_, left, left, events.data(), nullptr), 0L);
      assert(count > 0 || errno == EINTR);
      for (const io_event& done : std::span(events).first(count)) outcomes[done.data] = done.res;
      left -= count;
    }
    return outcomes;
  }

 private:
  static inline std::mutex idle_mutex;
  static inline std::array<aio_context_t, 16> idle{};
  static inline std::size_t idle_count = 0;
  aio_context_t context_ = 0;
};

// For each read, its count or a negated errno.
std::vector<std::int64_t> run(std::vector<iocb>& reads) {
  std::vector<std::int64_t> outcomes;
  if (reads.size() >= kJoinedReadsMin) {
    thread_local const ReadQueue queue;
    outcomes = queue.run(reads);
  }
  for (const iocb& read : std::span(reads).subspan(outcomes.size())) {
    const ssize_t count = uninterrupted([&] {
      return ::pread(static_cast<int>(read.aio_fildes), reinterpret_cast<void*>(read.aio_buf), read.aio_nbytes,
                     read.aio_offset);
    });
    outcomes.push_back(count < 0 ? -errno : count);
  }
  return outcomes;
}

struct Unmap {
  std::size_t size;
  void operator()(void* mapping) const { ::munmap(mapping, size); }
};

// One buffer for each thread, outside the heap: there, aligned blocks leave holes that the next thread's do not fit. A
// large one lies in huge pages if it can, since a request to the disk holds only so many scattered ones.
std::uint8_t* aligned_buffer(std::size_t size) {
  constexpr std::size_t kHugePageBytes = 2 << 20;
  thread_local std::unique_ptr<void, Unmap> mapping;
  thread_local void* buffer = nullptr;
  thread_local std::size_t room = 0;
  if (room < size) {
    const std::size_t unit = size > kHugePageBytes / 4 ? kHugePageBytes : kBlockBytes;
    const std::size_t wanted = std::max(std::bit_ceil(size), unit);
    std::size_t space = wanted + unit;
    void* start = ::mmap(nullptr, space, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (start == MAP_FAILED) throw std::bad_alloc();
    mapping = {start, Unmap{space}};
    room = wanted;
    buffer = std::align(unit, room, start, space);
    if (unit == kHugePageBytes) ::madvise(buffer, room, MADV_HUGEPAGE);
  }
  return static_cast<std::uint8_t*>(buffer);
}

void set_direct(int fd, bool direct) {
  ::fcntl(fd, F_SETFL, direct ? O_DIRECT : 0);
}  // it has no other flag that counts

// Leaves the cache as it is, for serving.
std::vector<Result<disk::ReadBack>> read_direct(const std::vector<OpenRange>& ranges) {
  if (ranges.empty()) return {};
  std::size_t size = 0;
  for (const OpenRange& range : ranges) size += Extent(range, kBlockBytes).size;
  std::uint8_t* memory = aligned_buffer(size);
  std::vector<iocb> reads;
  for (const OpenRange& range : ranges) {
    const Extent blocks(range, kBlockBytes);
    iocb& read = reads.emplace_back();
    read.aio_lio_opcode = IOCB_CMD_PREAD;
    read.aio_fildes = static_cast<std::uint32_t>(range.fd);
    read.aio_buf = reinterpret_cast<std::uintptr_t>(memory);
    read.aio_nbytes = blocks.size;
    read.aio_offset = static_cast<std::int64_t>(blocks.start);
    memory += blocks.size;
    set_direct(range.fd, true);
  }
  const std::vector<std::int64_t> outcomes = run(reads);

  std::vector<Result<disk::ReadBack>> results;
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    const OpenRange& range = ranges[i];
    set_direct(range.fd, false);
    if (outcomes[i] < 0) {
      results.emplace_back(system_failure("read", range.path, static_cast<int>(-outcomes[i])));
      continue;
    }
    ByteView bytes(reinterpret_cast<const std::uint8_t*>(reads[i].aio_buf), static_cast<std::size_t>(outcomes[i]));
    bytes = bytes.subspan(std::min<std::size_t>(range.offset % kBlockBytes, bytes.size()));
    bytes = bytes.first(std::min(bytes.size(), range.out.size()));
    const bool lends = range.may_borrow && bytes.size() == range.out.size();
    if (!lends) std::ranges::copy(bytes, range.out.begin());
    results.emplace_back(disk::ReadBack{.count = bytes.size(), .lent = lends ? bytes : ByteView{}});
  }
  return results;
}

// ---- Through an emptied cache ----

// One byte for each page, whose lowest bit says that it is in the cache. Nothing if the kernel will not tell: to a
// user who does not own the file it may claim that every page is.
std::optional<Bytes> cached_pages(int fd, const Extent& pages, std::uint64_t page_bytes) {
  struct stat found {};
  if (::fstat(fd, &found) < 0 || (::geteuid() != 0 && ::geteuid() != found.st_uid)) return std::nullopt;
  void* mapping = ::mmap(nullptr, pages.size, PROT_NONE, MAP_SHARED, fd, static_cast<off_t>(pages.start));
  if (mapping == MAP_FAILED) return std::nullopt;
  Bytes cached(pages.size / page_bytes);
  const bool told = ::mincore(mapping, pages.size, cached.data()) == 0;
  ::munmap(mapping, pages.size);
  return told ? std::optional(std::move(cached)) : std::nullopt;
}

enum class Eviction : std::uint8_t { done, unchecked, failed };

// The cache keeps pages that are dirty, that share a larger unit with others, or that a program has mapped. The later
// attempts deal with the first two. A page that another reader brings back meanwhile has come from the medium.
Eviction evict(const OpenRange& range) {
  const auto page_bytes = static_cast<std::uint64_t>(::sysconf(_SC_PAGESIZE));
  const Extent pages(range, page_bytes), runs(range, disk::kCacheRunBytes);
  Bytes stayed(pages.size / page_bytes, 1);
  for (int attempt = 0; attempt < kEvictionAttempts; ++attempt) {
    if (attempt == 1) {
      ::sync_file_range(range.fd, static_cast<off_t>(runs.start), static_cast<off_t>(runs.size),
                        SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
    }
    if (attempt == 2) ::fdatasync(range.fd);  // a journal holds on to its pages until it commits
    (attempt == 0 ? pages : runs).advise(range.fd, POSIX_FADV_DONTNEED);
    const std::optional<Bytes> cached = cached_pages(range.fd, pages, page_bytes);
    if (!cached && attempt > 0) return Eviction::unchecked;
    if (cached) std::ranges::transform(stayed, *cached, stayed.begin(), std::bit_and{});
    if (std::ranges::count(stayed, 1) == 0) return Eviction::done;
  }
  return Eviction::failed;
}

// Reading ahead would only fetch pages that the next eviction throws away.
Result<std::size_t> read_evicted(const OpenRange& range) {
  ::posix_fadvise(range.fd, 0, 0, POSIX_FADV_RANDOM);
  Result<std::size_t> count = read_cached(range);
  ::posix_fadvise(range.fd, 0, 0, POSIX_FADV_NORMAL);
  return count;
}

// A nameless file that shares the range's blocks, and has a cache of its own. None if the file system has no reflinks.
Fd clone_of(const OpenRange& range) {
  Fd clone(::open(disk::parent_of(range.path).c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0600));
  struct stat found {};
  if (!clone || ::fstat(range.fd, &found) < 0) return {};
  const Extent runs(range, disk::kCacheRunBytes);
  const bool to_the_end = runs.start + runs.size >= static_cast<std::uint64_t>(found.st_size);
  file_clone_range wanted{range.fd, runs.start, to_the_end ? 0 : runs.size, runs.start};
  return ::ioctl(clone.get(), FICLONERANGE, &wanted) == 0 ? std::move(clone) : Fd();
}

Result<disk::ReadBack> from_medium(Result<std::size_t> count) { return disk::ReadBack{KESTREL_TRY(std::move(count))}; }

// For a range whose pages may still be in the cache.
Result<disk::ReadBack> read_around_cache(const OpenRange& range, Direct direct, Eviction eviction) {
  if (const Fd clone = direct == Direct::may_read_cache && eviction == Eviction::failed ? clone_of(range) : Fd()) {
    return from_medium(read_evicted({clone.get(), range.path, range.offset, range.out}));
  }
  Result<disk::ReadBack> read = read_direct({range}).front();
  if (!read && read.error().kind == Error::Kind::bad_input) read = from_medium(read_evicted(range));
  if (read) read->cached = direct == Direct::may_read_cache && eviction == Eviction::failed;
  return read;
}

}  // namespace

Result<std::size_t> read_cached(const OpenRange& range) {
  std::size_t done = 0;
  while (done < range.out.size()) {
    const ssize_t count = uninterrupted([&] {
      return ::pread(range.fd, &range.out[done], range.out.size() - done, static_cast<off_t>(range.offset + done));
    });
    if (count < 0) return system_failure("read", range.path);
    if (count == 0) break;
    done += static_cast<std::size_t>(count);
  }
  return done;
}

std::vector<Result<disk::ReadBack>> read_medium(std::span<const OpenRange> ranges) {
  assert(ranges.size() <= disk::kRangesMax);
  std::vector<Result<disk::ReadBack>> reads(ranges.size());
  std::vector<std::size_t> direct_at, evicted_at;
  for (std::size_t i = 0; i < ranges.size(); ++i) {
    const OpenRange& range = ranges[i];
    if (range.out.empty()) continue;
    struct statx found {};
    ::statx(range.fd, "", AT_EMPTY_PATH, STATX_BASIC_STATS | STATX_DIOALIGN, &found);
    wait_out_writes(range.fd, found);
    const Direct direct = direct_reads_of(range.fd, found);
    if (direct == Direct::reads_medium) {
      direct_at.push_back(i);
    } else if (direct == Direct::has_no_medium) {
      reads[i] = from_medium(read_cached(range));
    } else if (const Eviction eviction = evict(range); eviction == Eviction::done) {
      evicted_at.push_back(i);
    } else {
      reads[i] = read_around_cache(range, direct, eviction);
    }
  }
  // With all of them under way, the disk can take them in its own order.
  for (const std::size_t i : evicted_at) Extent(ranges[i], kBlockBytes).advise(ranges[i].fd, POSIX_FADV_WILLNEED);
  for (const std::size_t i : evicted_at) reads[i] = from_medium(read_evicted(ranges[i]));
  // Small files lie side by side and larger ones elsewhere, and the kernel joins no reads across a large one.
  std::ranges::stable_partition(direct_at, [&](std::size_t i) { return ranges[i].out.size() < kSmallFileBytes; });
  std::vector<OpenRange> direct_ranges;
  direct_ranges.reserve(direct_at.size());
  for (const std::size_t i : direct_at) direct_ranges.push_back(ranges[i]);
  for (std::size_t i = 0; Result<disk::ReadBack> & read : read_direct(direct_ranges))
    reads[direct_at[i++]] = std::move(read);
  return reads;
}

}  // namespace kestrel::host
