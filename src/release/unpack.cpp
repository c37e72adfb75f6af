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
  // Unless `is_new`, an outer stream is searching the same bytes.
  MemberStream(archive* from, Walk& walk, bool is_new) : from_(from), walk_(walk), is_new_(is_new) {}

  ByteView next() override {
    const void* data = nullptr;
    std::size_t size = 0;
    for (la_int64_t offset = 0; size == 0;) {
      ended_ = ended_ || walk_.over() || archive_read_data_block(from_, &data, &size, &offset) != ARCHIVE_OK;
      if (ended_) return {};
    }
    const ByteView block(static_cast<const std::uint8_t*>(data), size);
    if (!is_new_) return block;
    window_.erase(window_.begin(), window_.end() - std::min(std::ssize(window_), overlap()));
    window_.insert(window_.end(), block.begin(), block.end());
    walk_.found = walk_.found || walk_.search.finds(window_);
    walk_.bytes_left -= std::min<std::uint64_t>(walk_.bytes_left, size);
    return block;
  }

  void drain() {
    while (is_new_ && !next().empty()) {
    }
  }

 private:
  [[nodiscard]] std::ptrdiff_t overlap() const { return static_cast<std::ptrdiff_t>(walk_.search.overlap_bytes); }

  archive* from_;
  Walk& walk_;
  Bytes window_;
  bool is_new_, ended_ = false;
};

// Each is named, since some of libarchive's others start programs. The two are used apart, so that all of a compressed
// file is searched even if a format misreads it, as tar does one that starts with zeros.
using Support = int (*)(archive*);
constexpr std::array<Support, 6> kCompressions{archive_read_support_filter_gzip, archive_read_support_filter_bzip2,
                                               archive_read_support_filter_xz,   archive_read_support_filter_zstd,
                                               archive_read_support_filter_lz4,  archive_read_support_format_raw};
constexpr std::array<Support, 4> kFormats{archive_read_support_format_tar, archive_read_support_format_cpio,
                                          archive_read_support_format_zip, archive_read_support_format_7zip};

Archive open(Stream& stream, std::span<const Support> supports, bool seekable) {
  Archive reader(archive_read_new(), archive_read_free);
  for (const Support support : supports) support(reader.get());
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

void search_content(Stream& stream, Walk& walk, int layer);

void search_members(Stream& stream, Walk& walk, int layer, bool seekable) {
  const Archive reader = open(stream, kFormats, seekable);
  archive_entry* entry = nullptr;
  while (reader && !walk.over()) {
    const int result = archive_read_next_header(reader.get(), &entry);
    if (result == ARCHIVE_EOF || result == ARCHIVE_FATAL) return;
    constexpr std::uint64_t kHeaderBytes = 512;
    walk.bytes_left -= std::min(walk.bytes_left, kHeaderBytes);
    if (result != ARCHIVE_OK && result != ARCHIVE_WARN) continue;
    MemberStream member(reader.get(), walk, true);
    if (layer + 1 < kLayersMax) search_content(member, walk, layer + 1);
    member.drain();
  }
}

void search_content(Stream& stream, Walk& walk, int layer) {
  const Archive reader = open(stream, kCompressions, false);
  archive_entry* entry = nullptr;
  if (!reader || archive_read_next_header(reader.get(), &entry) != ARCHIVE_OK) return;
  const bool compressed = archive_filter_count(reader.get()) > 1;
  if (!compressed && stream.seek(0, SEEK_SET) == 0) return search_members(stream, walk, layer, true);
  MemberStream plain(reader.get(), walk, compressed);
  search_members(plain, walk, layer, false);
  plain.drain();
}

}  // namespace

Result<bool> search_unpacked(disk::File& file, std::uint64_t size, const Search& search) {
  FileStream stream(file, size);
  Walk walk{search, kAllowedBytes + kAllowedGrowth * size};
  search_content(stream, walk, 0);
  KESTREL_TRY(stream.status);
  return walk.found;
}

}  // namespace kestrel::release
