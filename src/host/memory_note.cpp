#include "host/memory_note.hpp"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include "crypto/hash.hpp"

namespace kestrel::host {

MemoryNote::MemoryNote(std::string_view subject)
    : name_(fmt::format("/kestrel-{}-{:.32}", ::geteuid(), to_hex(crypto::sha256(as_bytes(subject))))) {}

// Any user could have taken the name.
Fd MemoryNote::open(int flags) const {
  Fd note(::shm_open(name_.c_str(), flags | O_NONBLOCK, S_IRUSR | S_IWUSR));
  struct stat found {};
  if (!note || ::fstat(note.get(), &found) < 0 || found.st_uid != ::geteuid() || found.st_nlink != 1) return {};
  return note;
}

Bytes MemoryNote::read() const {
  constexpr std::size_t kBytesMax = 4 << 20;
  const Fd note = open(O_RDONLY);
  if (!note) return {};
  Bytes bytes(kBytesMax);
  bytes.resize(static_cast<std::size_t>(std::max<ssize_t>(::read(note.get(), bytes.data(), bytes.size()), 0)));
  return bytes;
}

void MemoryNote::append(ByteView bytes) const {
  if (const Fd note = open(O_RDWR | O_CREAT | O_APPEND)) std::ignore = ::write(note.get(), bytes.data(), bytes.size());
}

void MemoryNote::remove() const { ::shm_unlink(name_.c_str()); }

}  // namespace kestrel::host
