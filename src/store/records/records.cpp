#include "store/records/records.hpp"

#include <utility>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "bundle/names.hpp"
#include "core/disk/files.hpp"

namespace kestrel::records {
namespace {

using Magic = std::array<std::uint8_t, 4>;  // the last byte is the format's version
constexpr std::array kMagicsRead{Magic{'K', 'S', 'R', 1}, Magic{'K', 'S', 'R', 2}, Magic{'K', 'S', 'R', 3},
                                 Magic{'K', 'S', 'R', 4}};
constexpr Magic kMagic = kMagicsRead.back();
// Earlier releases refuse a state folder by its identity and ledgers, and can still read a drive's notes.
constexpr Magic kPortableMagic = kMagicsRead[2];
constexpr std::size_t kWindowBytes = 256 << 10;
constexpr std::uint64_t kCheckedBytesMax = 64 << 20;

std::uint64_t checksum(ByteView bytes, std::uint64_t seed) {
  return XXH3_64bits_withSeed(bytes.data(), bytes.size(), seed);
}

// The length of the whole record that starts with this header, or 0 if it is no header.
std::size_t framed_length(ByteView header) {
  Reader in(header);
  const auto magic = in.array<kMagic.size()>();
  const bool marked = std::ranges::count(kMagicsRead, magic) > 0;
  const auto length = in.fixed<std::uint32_t>();
  return marked && in.ok() && length <= Records::kBodyBytesMax ? Records::kHeaderBytes + length : 0;
}

// A moving view of a file, in which skipped sectors are zeros.
class Window {
 public:
  using Read = std::function<Status(std::uint64_t offset, ByteSpan out)>;

  Window(const Read& read, std::uint64_t size, Unreadable unreadable)
      : read_(read), size_(size), unreadable_(unreadable) {}

  // Fewer than `count` bytes only at the end of the file. Offsets must not go back.
  Result<ByteView> at(std::uint64_t offset, std::size_t count) {
    count = std::min<std::uint64_t>(count, size_ - offset);
    if (offset + count > start_ + bytes_.size()) {
      start_ = offset;
      bytes_.assign(std::min<std::uint64_t>(std::max(count, kWindowBytes), size_ - offset), 0);
      KESTREL_TRY(fill(start_, bytes_));
    }
    return ByteView(bytes_).subspan(offset - start_, count);
  }

 private:
  Status fill(std::uint64_t offset, ByteSpan out) {
    const Status read = read_(offset, out);
    if (read) return {};
    if (read.error().kind != Error::Kind::damaged) return tl::unexpected(read.error());
    if (unreadable_ == Unreadable::fail) return failure(Error::Kind::io, "{}", read.error().message);
    if (out.size() <= kSectorBytes) return {};
    const std::size_t half = out.size() / 2;
    KESTREL_TRY(fill(offset, out.first(half)));
    return fill(offset + half, out.subspan(half));
  }

  const Read& read_;
  std::uint64_t size_;
  Unreadable unreadable_;
  std::uint64_t start_ = 0;
  Bytes bytes_;
};

Magic first_magic(disk::FileSystem& disk, const std::string& path) {
  Magic magic{};
  const auto file = disk.open(path, disk::Access::read);
  return file && (*file)->read(0, magic) ? magic : Magic{};
}

}  // namespace

bool is_past_first_format(disk::FileSystem& disk, const std::string& path) {
  return std::ranges::count(std::span(kMagicsRead).subspan(1), first_magic(disk, path)) > 0;
}

bool has_latest_format(disk::FileSystem& disk, const std::string& path) { return first_magic(disk, path) == kMagic; }

Status check_format(disk::FileSystem& disk, const std::string& path) {
  Magic first = first_magic(disk, path);
  const unsigned format = std::exchange(first.back(), kMagic.back());
  if (first != kMagic || format <= kMagic.back()) return {};
  // A flipped bit looks the same, but leaves the file's other copies of the record as they were.
  const Result<Bytes> all = disk::read_file(disk, path, kCheckedBytesMax);
  if (!all || std::ranges::any_of(kMagicsRead, [&](const Magic& it) { return !std::ranges::search(*all, it).empty(); }))
    return {};
  return failure(Error::Kind::bad_input,
                 "{} has format {}, and this program reads {}: upgrade it, or use another state folder",
                 bundle::shown(path), format, kMagic.back());
}

Records::Records(Kind kind, const bundle::VersionId& version)
    : seed_(checksum(version, static_cast<std::uint64_t>(kind))),
      is_portable_(kind != Kind::identity && kind != Kind::ledger) {}

void Records::append(Bytes& out, ByteView body, std::size_t copies) const {
  const std::uint64_t sum = checksum(body, seed_);
  Writer writer(out);
  for (std::size_t copy = 0; copy < copies; ++copy) {
    writer.raw(is_portable_ ? kPortableMagic : kMagic);
    writer.fixed(static_cast<std::uint32_t>(body.size()));
    writer.fixed(sum);
    writer.raw(body);
  }
}

std::optional<ByteView> Records::parse(ByteView bytes) const {
  const std::size_t length = framed_length(bytes);
  if (length == 0 || length > bytes.size()) return std::nullopt;
  Reader in(bytes.first(length).subspan(kHeaderBytes - sizeof(std::uint64_t)));
  const auto sum = in.fixed<std::uint64_t>();
  const ByteView body = in.rest();
  if (sum != checksum(body, seed_)) return std::nullopt;
  return body;
}

Result<bool> Records::scan(disk::File& file, Unreadable unreadable, const Visit& visit) const {
  const auto read = [&](std::uint64_t offset, ByteSpan out) -> Status {
    KESTREL_TRY(read_patiently(file, offset, out));
    return {};
  };
  return scan(file, read, unreadable, visit);
}

Result<bool> Records::scan(disk::File& file, const Read& read, Unreadable unreadable, const Visit& visit) const {
  const std::uint64_t size = KESTREL_TRY(file.stat()).size;
  Window window(read, size, unreadable);
  bool sound = true;
  for (std::uint64_t offset = 0; offset < size;) {
    const std::size_t length = framed_length(KESTREL_TRY(window.at(offset, kHeaderBytes)));
    std::optional<ByteView> body;
    if (length != 0 && length <= size - offset) body = parse(KESTREL_TRY(window.at(offset, length)));
    if (body) visit(offset, *body);
    sound = sound && body;
    offset += body ? length : 1;
  }
  return sound;
}

Result<Bytes> Records::read_last(disk::FileSystem& disk, const std::string& path, Unreadable unreadable) const {
  const auto file = KESTREL_TRY(disk.open(path, disk::Access::read));
  std::optional<Bytes> last;
  const auto read = [&](std::uint64_t offset, ByteSpan out) -> Status {
    KESTREL_TRY(disk::read_back(disk, *file, offset, out));
    return {};
  };
  KESTREL_TRY(scan(*file, read, unreadable, [&](std::uint64_t, ByteView body) { last = to_bytes(body); }));
  if (last) return std::move(*last);
  KESTREL_TRY(check_format(disk, path));
  return failure(Error::Kind::damaged, "{} has no sound record", path);
}

}  // namespace kestrel::records
