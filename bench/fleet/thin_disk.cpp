#include "thin_disk.hpp"

#define FUSE_USE_VERSION 312
#include <fcntl.h>
#include <fuse_lowlevel.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <vector>

#include "stream.hpp"

namespace {

constexpr std::uint64_t kBlockBytes = 4096, kPlaceBits = 51;
// Few threads with short requests keep their buffers in the cache.
constexpr unsigned kRequestBytesMax = 256 << 10, kThreadsMax = 3;
constexpr fuse_ino_t kFirstDisk = 2;
constexpr double kForGood = 1e6;  // seconds for which the kernel may keep attributes

// What a disk keeps of a block: one of these two, or a length above kPlaceBits bits of a place in the stream.
using Entry = std::uint64_t;
constexpr Entry kZeros = 0, kWhole = 1;

void expand(Entry entry, char* block) {
  const std::uint64_t length = entry >> kPlaceBits;
  stream::generate(entry & ((1ULL << kPlaceBits) - 1), {block, length});
  std::memset(block + length, 0, kBlockBytes - length);
}

// An entry other than kWhole is given only if it expands to exactly this block.
Entry squeeze(const char* block) {
  static constexpr std::array<char, kBlockBytes> kBlank{};
  if (std::memcmp(block, kBlank.data(), kBlockBytes) == 0) return kZeros;
  std::uint64_t length = kBlockBytes;
  while (block[length - 1] == 0) --length;
  for (std::uint64_t skip = 0; skip < stream::kWordBytes; ++skip) {
    std::uint64_t word = 0;
    std::memcpy(&word, block + skip, sizeof word);
    const std::uint64_t n = stream::number_of(word);
    if (n == 0 || n >= (1ULL << kPlaceBits) / stream::kWordBytes) continue;
    const Entry entry = length << kPlaceBits | (n * stream::kWordBytes - skip);
    std::array<char, kBlockBytes> again;
    expand(entry, again.data());
    if (std::memcmp(block, again.data(), kBlockBytes) == 0) return entry;
  }
  return kWhole;
}

struct Disk {
  std::span<Entry> entries;
  int spill;
};

std::vector<Disk>& disks_of(fuse_req_t request) { return *static_cast<std::vector<Disk>*>(fuse_req_userdata(request)); }

// The blocks of a request. If they are not whole or not on the disk, there are none, and the request has its answer.
Disk part_for(fuse_req_t request, fuse_ino_t inode, std::uint64_t offset, std::uint64_t size) {
  const Disk& disk = disks_of(request)[inode - kFirstDisk];
  if (size > 0 && (offset | size) % kBlockBytes == 0 && offset + size <= disk.entries.size() * kBlockBytes)
    return {disk.entries.subspan(offset / kBlockBytes, size / kBlockBytes), disk.spill};
  fuse_reply_err(request, EINVAL);
  return {};
}

// Calls `move` with the offset and size of each run of whole blocks. Returns whether it moved all their bytes.
bool move_whole_blocks(std::span<const Entry> entries, auto move) {
  for (auto begin = entries.begin(); (begin = std::find(begin, entries.end(), kWhole)) != entries.end();) {
    const auto end = std::find_if(begin, entries.end(), [](Entry entry) { return entry != kWhole; });
    const std::size_t bytes = (end - begin) * kBlockBytes;
    if (move((begin - entries.begin()) * kBlockBytes, bytes) != static_cast<ssize_t>(bytes)) return false;
    begin = end;
  }
  return true;
}

struct stat describe(fuse_req_t request, fuse_ino_t inode) {
  struct stat about {};
  about.st_ino = inode;
  about.st_nlink = 1;
  about.st_mode = inode < kFirstDisk ? S_IFDIR | 0700 : S_IFREG | 0600;
  if (inode >= kFirstDisk) about.st_size = disks_of(request)[inode - kFirstDisk].entries.size() * kBlockBytes;
  return about;
}

void on_lookup(fuse_req_t request, fuse_ino_t /*folder*/, const char* name) {
  const std::uint64_t number = std::strtoull(name, nullptr, 10);
  if (number < disks_of(request).size() && std::to_string(number) == name) {
    const fuse_entry_param entry{kFirstDisk + number, 0, describe(request, kFirstDisk + number), kForGood, kForGood};
    fuse_reply_entry(request, &entry);
  } else {
    fuse_reply_err(request, ENOENT);
  }
}

void on_getattr(fuse_req_t request, fuse_ino_t inode, fuse_file_info* /*file*/) {
  const struct stat about = describe(request, inode);
  fuse_reply_attr(request, &about, kForGood);
}

void on_open(fuse_req_t request, fuse_ino_t /*inode*/, fuse_file_info* file) {
  file->direct_io = 1;
  fuse_reply_open(request, file);
}

void on_read(fuse_req_t request, fuse_ino_t inode, std::size_t size, off_t offset, fuse_file_info* /*file*/) {
  const Disk part = part_for(request, inode, offset, size);
  if (part.entries.empty()) return;
  thread_local std::vector<char> buffer;
  if (buffer.size() < size) buffer.resize(size);
  for (std::size_t n = 0; n < part.entries.size(); ++n) {
    if (part.entries[n] != kWhole) expand(part.entries[n], &buffer[n * kBlockBytes]);
  }
  const bool is_read = move_whole_blocks(part.entries, [&](std::size_t at, std::size_t bytes) {
    return ::pread(part.spill, &buffer[at], bytes, offset + at);
  });
  is_read ? fuse_reply_buf(request, buffer.data(), size) : fuse_reply_err(request, EIO);
}

void on_write(fuse_req_t request, fuse_ino_t inode, const char* data, std::size_t size, off_t offset,
              fuse_file_info* /*file*/) {
  const Disk part = part_for(request, inode, offset, size);
  if (part.entries.empty()) return;
  for (std::size_t n = 0; n < part.entries.size(); ++n) part.entries[n] = squeeze(data + n * kBlockBytes);
  const bool is_written = move_whole_blocks(part.entries, [&](std::size_t at, std::size_t bytes) {
    return ::pwrite(part.spill, data + at, bytes, offset + at);
  });
  is_written ? fuse_reply_write(request, size) : fuse_reply_err(request, EIO);
}

// A loop device asks for this to discard blocks, or to fill them with zeros.
void on_fallocate(fuse_req_t request, fuse_ino_t inode, int mode, off_t offset, off_t size, fuse_file_info* /*file*/) {
  if ((mode & (FALLOC_FL_PUNCH_HOLE | FALLOC_FL_ZERO_RANGE)) == 0) {
    fuse_reply_err(request, EOPNOTSUPP);
  } else if (const Disk part = part_for(request, inode, offset, size); !part.entries.empty()) {
    ::fallocate(part.spill, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, size);
    std::ranges::replace_if(part.entries, std::identity(), kZeros);  // an untouched page takes no memory
    fuse_reply_err(request, 0);
  }
}

void on_init(void* /*disks*/, fuse_conn_info* connection) {
  connection->max_write = kRequestBytesMax;
  connection->max_background = connection->congestion_threshold = 4096;
}

}  // namespace

bool serve_thin_disks(const std::string& mount_point, const std::string& spill, std::uint64_t count,
                      std::uint64_t bytes_each) {
  std::vector<Disk> disks;
  for (const std::size_t blocks = bytes_each / kBlockBytes; disks.size() < count;) {
    void* entries = ::mmap(nullptr, blocks * sizeof(Entry), PROT_READ | PROT_WRITE,
                           MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    const int file = ::open((spill + "/" + std::to_string(disks.size())).c_str(), O_RDWR | O_CREAT | O_TRUNC, 0600);
    if (entries == MAP_FAILED || file < 0) return false;
    disks.push_back({{static_cast<Entry*>(entries), blocks}, file});
  }
  ::prctl(PR_SET_IO_FLUSHER, 1, 0, 0, 0);  // the kernel waits for this process when it frees memory
  const fuse_lowlevel_ops operations{.init = on_init,
                                     .lookup = on_lookup,
                                     .getattr = on_getattr,
                                     .open = on_open,
                                     .read = on_read,
                                     .write = on_write,
                                     .fallocate = on_fallocate};
  std::string name = "thin-disk";
  std::array words{name.data()};
  fuse_args arguments = FUSE_ARGS_INIT(1, words.data());
  fuse_session* session = fuse_session_new(&arguments, &operations, sizeof operations, &disks);
  if (session == nullptr || fuse_session_mount(session, mount_point.c_str()) != 0) return false;
  fuse_loop_config* loop = fuse_loop_cfg_create();
  fuse_loop_cfg_set_max_threads(loop, kThreadsMax);
  return fuse_session_loop_mt(session, loop) == 0;
}
