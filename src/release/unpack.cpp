#include "release/unpack.hpp"

#include <archive.h>

#include <cstdio>

namespace kestrel::release {
namespace {

constexpr std::size_t kBlockBytes = 32 << 10;
constexpr int kLayersMax = 8;
constexpr std::uint64_t kAllowedBytes = std::uint64_t{1} << 30;
constexpr std::uint64_t kAllowedGrowth = 100;

using Archive = std::unique_ptr<archive, decltype(&archive_read_free)>;

// What libarchive reads from.
class Stream {
 public:
  virtual ~Stream() = default;
  // Empty at the end, and after an error. It is valid until the next call.
  virtual ByteView next() = 0;
  virtual la_int64_t seek(la_int64_t /*offset*/, int /*whence*/) { return ARCHIVE_FATAL; }
};

class FileStream final : public Stream {
 public:
  FileStream(disk::File& file, std::uint64_t size)
      : file_(file), size_(size), block_(std::min<std::uint64_t>(size, kBlockBytes)) {}

  ByteView next() override {
    const Result<std::size_t> count = file_.read(at_, block_);
    if (!count) status = tl::unexpected(count.error());
    at_ += count.value_or(0);
    return ByteView(block_).first(count.value_or(0));
  }

  la_int64_t seek(la_int64_t offset, int whence) override {
    const std::uint64_t from = whence == SEEK_END ? size_ : at_;
    const std::uint64_t to = offset + (whence == SEEK_SET ? 0 : from);
    if (to > size_) return ARCHIVE_FATAL;
    at_ = to;
    return static_cast<la_int64_t>(to);
  }

  Status status;

 private:
  disk::File& file_;
  std::uint64_t size_, at_ = 0;
  Bytes block_;
};

struct Walk {
  const Search& search;
  std::uint64_t bytes_left;
  bool found = false;
  [[nodiscard]] bool over() const { return found || bytes_left == 0; }
};

// An archive's present member. All that is read of it is searched, whether or not it is an archive itself.
class MemberStream final : public Stream {
 public:
  MemberStream(archive* from, Walk& walk) : from_(from), walk_(walk) {}

  ByteView next() override {
    const void* data = nullptr;
    std::size_t size = 0;
    for (la_int64_t offset = 0; size == 0;) {
      ended_ = ended_ || walk_.over() || archive_read_data_block(from_, &data, &size, &offset) != ARCHIVE_OK;
      if (ended_) return {};
    }
    const ByteView block(static_cast<const std::uint8_t*>(data), size);
    window_.erase(window_.begin(), window_.end() - std::min(std::ssize(window_), overlap()));
    window_.insert(window_.end(), block.begin(), block.end());
    walk_.found = walk_.search.finds(window_);
    walk_.bytes_left -= std::min<std::uint64_t>(walk_.bytes_left, size);
    return block;
  }

 private:
  [[nodiscard]] std::ptrdiff_t overlap() const { return static_cast<std::ptrdiff_t>(walk_.search.overlap_bytes); }

  archive* from_;
  Walk& walk_;
  Bytes window_;
  bool ended_ = false;
};

// Each is named, since some of libarchive's others start programs. `raw` takes whatever no other format does.
Archive open(Stream& stream, bool seekable) {
  Archive reader(archive_read_new(), archive_read_free);
  for (const auto support :
       {archive_read_support_filter_gzip, archive_read_support_filter_bzip2, archive_read_support_filter_xz,
        archive_read_support_filter_zstd, archive_read_support_filter_lz4, archive_read_support_format_tar,
        archive_read_support_format_cpio, archive_read_support_format_zip, archive_read_support_format_7zip,
        archive_read_support_format_raw}) {
    support(reader.get());
  }
  archive_read_set_callback_data(reader.get(), &stream);
  archive_read_set_read_callback(reader.get(), [](archive*, void* from, const void** data) {
    const ByteView block = static_cast<Stream*>(from)->next();
    *data = block.data();
    return static_cast<la_ssize_t>(block.size());
  });
  if (seekable) {
    archive_read_set_seek_callback(reader.get(), [](archive*, void* from, la_int64_t offset, int whence) {
      return static_cast<Stream*>(from)->seek(offset, whence);
    });
  }
  if (archive_read_open1(reader.get()) != ARCHIVE_OK) reader.reset();
  return reader;
}

void search_members(Stream& stream, Walk& walk, int layer) {
  const Archive reader = layer < kLayersMax ? open(stream, layer == 0) : Archive(nullptr, archive_read_free);
  archive_entry* entry = nullptr;
  while (reader && !walk.over()) {
    const int result = archive_read_next_header(reader.get(), &entry);
    const bool plain = archive_format(reader.get()) == ARCHIVE_FORMAT_RAW && archive_filter_count(reader.get()) == 1;
    if (result == ARCHIVE_EOF || result == ARCHIVE_FATAL || plain) return;
    constexpr std::uint64_t kHeaderBytes = 512;
    walk.bytes_left -= std::min(walk.bytes_left, kHeaderBytes);
    if (result != ARCHIVE_OK && result != ARCHIVE_WARN) continue;
    MemberStream member(reader.get(), walk);
    search_members(member, walk, layer + 1);
    while (!member.next().empty()) {
    }
  }
}

}  // namespace

Result<bool> search_unpacked(disk::File& file, std::uint64_t size, const Search& search) {
  FileStream stream(file, size);
  Walk walk{search, kAllowedBytes + kAllowedGrowth * size};
  search_members(stream, walk, 0);
  KESTREL_TRY(stream.status);
  return walk.found;
}

}  // namespace kestrel::release
