// Preloaded into the real program, this lets a small disk hold a huge bundle of unrepeated data.
//
// A file named like those of bench/fleet/bundle reads as random bytes that depend only on its number and the offset. A
// write to one must match them, or the process aborts, and only its last byte is stored. Free space reads as 4 TB.
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cstring>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "core/base/random.hpp"

namespace {

std::optional<std::uint64_t> file_number(int fd) {
  std::error_code ignored;
  const std::string name = std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(fd), ignored).filename();
  if (!name.starts_with("file") || !name.ends_with(".bin")) return std::nullopt;
  std::uint64_t number = 0;
  std::from_chars(&name[4], &name.back(), number);
  return number;
}

void generate(std::uint64_t file, std::uint64_t offset, std::span<char> out) {
  std::array<std::uint64_t, 64> block{};
  while (!out.empty()) {
    kestrel::Random random(kestrel::Random::mix(file << 40 | offset / sizeof block));
    std::ranges::generate(block, [&] { return random.next(); });
    const auto part = std::as_bytes(std::span(block)).subspan(offset % sizeof block);
    const std::size_t count = std::min(part.size(), out.size());
    std::memcpy(out.data(), part.data(), count);
    out = out.subspan(count);
    offset += count;
  }
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): the C library's are reserved names
extern "C" ssize_t pread(int fd, void* out, std::size_t count, off_t offset) {
  const std::optional<std::uint64_t> file = file_number(fd);
  struct stat found {};
  if (!file || fstat(fd, &found) != 0) return syscall(SYS_pread64, fd, out, count, offset);
  const ssize_t there = std::clamp<ssize_t>(found.st_size - offset, 0, static_cast<ssize_t>(count));
  generate(*file, offset, {static_cast<char*>(out), static_cast<std::size_t>(there)});
  return there;
}

extern "C" ssize_t pwrite(int fd, const void* bytes, std::size_t count, off_t offset) {
  const std::optional<std::uint64_t> file = file_number(fd);
  if (!file || count == 0) return syscall(SYS_pwrite64, fd, bytes, count, offset);
  std::vector<char> expected(count);
  generate(*file, offset, expected);
  if (std::memcmp(bytes, expected.data(), count) != 0) std::abort();
  return syscall(SYS_pwrite64, fd, &expected.back(), 1, offset + count - 1) < 0 ? -1 : static_cast<ssize_t>(count);
}

extern "C" int statvfs(const char* /*path*/, struct statvfs* found) noexcept {
  *found = {.f_bsize = 4096, .f_frsize = 4096, .f_blocks = 1 << 30, .f_bfree = 1 << 30, .f_bavail = 1 << 30};
  return 0;
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
