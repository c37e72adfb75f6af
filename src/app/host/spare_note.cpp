#include "app/host/spare_note.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "app/host/posix_file_system.hpp"
#include "core/crypto/hash.hpp"
#include "core/disk/files.hpp"

namespace kestrel::host {

SpareNote::SpareNote(std::string_view subject, std::uint32_t owner) : owner_(owner) {
  if (::geteuid() != 0 && ::geteuid() != owner) return;
  for (const char* folder : {"/dev/shm", "/var/tmp"})
    paths_.push_back(fmt::format("{}/kestrel-{}-{:.32}", folder, owner, to_hex(crypto::sha256(as_bytes(subject)))));
}

// Any user could have taken the name.
Fd SpareNote::open(const std::string& path, int flags) const {
  Fd note(::open(path.c_str(), flags | O_NONBLOCK | O_NOFOLLOW | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat found {};
  if (!note || ::fstat(note.get(), &found) < 0 || !S_ISREG(found.st_mode) || found.st_nlink != 1) return {};
  return found.st_uid == owner_ || (flags & O_EXCL) != 0 ? std::move(note) : Fd();
}

std::vector<Bytes> SpareNote::read() const {
  constexpr std::size_t kBytesMax = 4 << 20;
  std::vector<Bytes> copies;
  for (const std::string& path : paths_) {
    const Fd note = open(path, O_RDONLY);
    if (!note) continue;
    Bytes& bytes = copies.emplace_back(kBytesMax);
    bytes.resize(static_cast<std::size_t>(std::max<ssize_t>(::read(note.get(), bytes.data(), bytes.size()), 0)));
  }
  return copies;
}

void SpareNote::append(ByteView bytes) const {
  for (const std::string& path : paths_) {
    if (const Fd made = open(path, O_WRONLY | O_CREAT | O_EXCL))
      std::ignore = ::fchown(made.get(), owner_, static_cast<gid_t>(-1));
    const Fd note = open(path, O_WRONLY | O_APPEND);
    if (note && ::write(note.get(), bytes.data(), bytes.size()) > 0 && ::fsync(note.get()) == 0)
      std::ignore = PosixFileSystem().sync_folder(disk::parent_of(path));
  }
}

void SpareNote::remove() const {
  for (const std::string& path : paths_) ::unlink(path.c_str());
}

}  // namespace kestrel::host
