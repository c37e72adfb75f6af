#include "release/unpack.hpp"

#include <archive.h>

#include <cstdio>
#include <utility>

#include "release/embedded.hpp"
#include "release/zstd_stream.hpp"

namespace kestrel::release {
namespace {

constexpr std::size_t kBlockBytes = 32 << 10;
constexpr int kLayersMax = 16;
constexpr std::uint64_t kAllowedBytes = std::uint64_t{1} << 30;
constexpr std::uint64_t kAllowedGrowth = 100'000;  // zstd shrinks a blank disk image some 30,000 times
constexpr std::uint64_t kHeaderBytes = 512, kAttemptBytes = 4 << 10;  // what each counts as
constexpr std::size_t kWindowBytes = 4 << 20;
constexpr std::size_t kHeldBytesMax = 256 << 20;  // of a 7z archive inside another, whose reader must seek
constexpr std::size_t kSignatureBytes = 6;

using Archive = std::unique_ptr<archive, decltype(&archive_read_free)>;

class SeekableStream : public Stream {
 public:
  explicit SeekableStream(std::uint64_t size) : size_(size) {}

  ByteView next() final {
    const ByteView block = read(at_, std::min<std::uint64_t>(size_ - at_, kBlockBytes));
    at_ += block.size();
    return block;
  }

  la_int64_t seek(la_int64_t offset, int whence) final {
    const std::uint64_t from = whence == SEEK_END ? size_ : at_;
    const std::uint64_t to = offset + (whence == SEEK_SET ? 0 : from);
    if (to > size_) return ARCHIVE_FATAL;
    at_ = to;
    return static_cast<la_int64_t>(to);
  }

  [[nodiscard]] std::uint64_t size() const { return size_; }

 private:
  virtual ByteView read(std::uint64_t at, std::size_t count) = 0;

  std::uint64_t size_, at_ = 0;
};

class MemoryStream final : public SeekableStream {
 public:
  explicit MemoryStream(ByteView bytes) : SeekableStream(bytes.size()), bytes_(bytes) {}

 private:
  ByteView read(std::uint64_t at, std::size_t count) override { return bytes_.subspan(at, count); }

  ByteView bytes_;
};

class FileStream final : public SeekableStream {
 public:
  FileStream(disk::File& file, std::uint64_t start, std::uint64_t size)
      : SeekableStream(size), file_(&file), start_(start) {}

  [[nodiscard]] FileStream from(std::uint64_t offset) const { return {*file_, start_ + offset, size() - offset}; }

  Status status;

 private:
  ByteView read(std::uint64_t at, std::size_t count) override {
    block_.resize(count);
    const Result<std::size_t> found = count == 0 ? 0 : file_->read(start_ + at, block_);
    if (!found) status = tl::unexpected(found.error());
    return ByteView(block_).first(found.value_or(0));
  }

  disk::File* file_;
  std::uint64_t start_;
  Bytes block_;
};

// The rest of a window on a stream, and then that stream. Once it has passed the window, that holds its last block.
class OnwardStream final : public Stream {
 public:
  OnwardStream(Bytes& window, std::size_t at, Stream& rest) : window_(window), at_(at), rest_(rest) {}

  ByteView next() override {
    if (at_ == window_.size()) {
      const ByteView block = rest_.next();
      if (block.empty()) return {};
      window_.assign(block.begin(), block.end());
      at_ = 0;
      passed_ = true;
    }
    const std::size_t size = std::min(window_.size() - at_, kBlockBytes);
    return ByteView(window_).subspan(std::exchange(at_, at_ + size), size);
  }

  [[nodiscard]] bool passed() const { return passed_; }

 private:
  Bytes& window_;
  std::size_t at_;
  Stream& rest_;
  bool passed_ = false;
};

struct Walk {
  const Search& search;
  std::uint64_t bytes_left;
  bool found = false;
  std::string obstacle{};  // why the search cannot be finished
  int guesses = 0;         // how many of the open layers were taken for archives by a few bytes inside other data
  [[nodiscard]] bool over() const { return found || !obstacle.empty(); }
  void spend(std::uint64_t bytes) {
    bytes_left -= std::min(bytes_left, bytes);
    if (bytes_left == 0) obstacle = "it unpacks to too much";
  }
  // What is broken, no other program reads either. libarchive tells that from its own limits only in words.
  void note_failure(archive* reader) {
    const char* error = archive_error_string(reader);
    if (error == nullptr || guesses > 0) return;
    for (const char* limit : {"ZIP compression method", "codec ID", "many filters", "memory"}) {
      if (std::string_view(error).find(limit) != std::string_view::npos) obstacle = error;
    }
  }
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
      if (ended_ || walk_.over()) return {};
      const int result = archive_read_data_block(from_, &data, &size, &offset);
      if (result < ARCHIVE_OK) walk_.note_failure(from_);
      // A warning, as of a wrong checksum, may come with bytes.
      ended_ = result != ARCHIVE_OK;
      if (ended_ && (result != ARCHIVE_WARN || data == nullptr)) return {};
    }
    const ByteView block(static_cast<const std::uint8_t*>(data), size);
    if (!is_new_) return block;
    window_.erase(window_.begin(), window_.end() - std::min(std::ssize(window_), overlap()));
    window_.insert(window_.end(), block.begin(), block.end());
    walk_.found = walk_.found || walk_.search.finds(window_);
    walk_.spend(size);
    if (keeps_start_ && start_.size() < kWindowBytes) start_.insert(start_.end(), block.begin(), block.end());
    return block;
  }

  // What has been read so far. To find that it is no archive takes far less than is kept.
  Bytes take_start() {
    keeps_start_ = false;
    return std::move(start_);
  }

  void drain() {
    while (is_new_ && !next().empty()) {
    }
  }

 private:
  [[nodiscard]] std::ptrdiff_t overlap() const { return static_cast<std::ptrdiff_t>(walk_.search.overlap_bytes); }

  archive* from_;
  Walk& walk_;
  Bytes window_, start_;
  bool is_new_, ended_ = false, keeps_start_ = true;
};

// Each is named, since some of libarchive's others start programs. The two are used apart, so that all of a compressed
// file is searched even if a format misreads it, as tar does one that starts with zeros.
using Support = int (*)(archive*);
constexpr std::array<Support, 6> kCompressions{archive_read_support_filter_gzip, archive_read_support_filter_bzip2,
                                               archive_read_support_filter_xz,   archive_read_support_filter_zstd,
                                               archive_read_support_filter_lz4,  archive_read_support_format_raw};
constexpr std::array<Support, 4> kFormats{archive_read_support_format_tar, archive_read_support_format_cpio,
                                          archive_read_support_format_zip, archive_read_support_format_7zip};

Archive open(Stream& stream, std::span<const Support> supports, bool seekable, Walk& walk) {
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
  if (archive_read_open1(reader.get()) == ARCHIVE_OK) return reader;
  walk.note_failure(reader.get());
  return {nullptr, archive_read_free};
}

// Each returns how much of the stream it has read, which is 0 if that is not what it looks for.
std::uint64_t search_content(Stream& stream, Walk& walk, int layer);
std::uint64_t search_members(Stream& stream, Walk& walk, int layer, bool seekable);

std::uint64_t bytes_read(const Archive& reader) {
  return std::max<la_int64_t>(archive_filter_bytes(reader.get(), -1), 1);
}

// For data that is no archive itself, but may have some inside. `window` has what was taken from the stream already.
// `file` is the stream, if that is a file. In any other, only the first kWindowBytes of a zip or 7z can be read,
// since their readers go past what follows them.
void search_embedded(Bytes window, Stream& stream, FileStream* file, Walk& walk, int layer) {
  using Kind = Embedded::Kind;
  const auto search_one = [&](Stream& one, Kind kind) {
    walk.spend(kAttemptBytes);
    ++walk.guesses;
    const std::uint64_t read = kind == Kind::zip_member || kind == Kind::seven_zip
                                   ? search_members(one, walk, layer + 1, kind == Kind::seven_zip)
                                   : search_content(one, walk, layer + 1);
    --walk.guesses;
    return read;
  };
  std::uint64_t offset = 0;  // of the window
  std::uint64_t from = 0;    // within it
  for (bool ended = layer + 1 >= kLayersMax; !ended && !walk.over();) {
    while (!ended && window.size() < 2 * kWindowBytes) {
      const ByteView block = stream.next();
      window.insert(window.end(), block.begin(), block.end());
      ended = block.empty();
    }
    std::size_t to = window.size() - (ended ? 0 : kWindowBytes);
    for (std::optional<Embedded> found; !walk.over() && (found = find_embedded(window, from, to));) {
      if (file == nullptr && !found->size && found->kind != Kind::zip_member && found->kind != Kind::seven_zip) {
        OnwardStream onward(window, found->start, stream);
        from = found->start + std::max<std::uint64_t>(search_one(onward, found->kind), 1);
        if (onward.passed()) from = to = 0;
        continue;
      }
      MemoryStream near(ByteView(window).subspan(found->start, found->size.value_or(std::dynamic_extent)));
      std::optional<FileStream> whole;
      if (file != nullptr && !found->size) whole.emplace(file->from(offset + found->start));
      const std::uint64_t read = search_one(whole ? static_cast<Stream&>(*whole) : near, found->kind);
      if (whole && !whole->status) file->status = whole->status;
      from = found->start + std::max<std::uint64_t>(read, 1);
    }
    window.erase(window.begin(), window.begin() + static_cast<std::ptrdiff_t>(to));
    offset += to;
    from -= std::min<std::uint64_t>(from, to);
  }
}

void finish(MemberStream& member, bool was_unpacked, Walk& walk, int layer) {
  if (layer + 1 >= kLayersMax) walk.obstacle = "its archives lie too deep within each other";
  if (!was_unpacked) search_embedded(member.take_start(), member, nullptr, walk, layer);
  member.drain();
}

std::uint64_t search_members(Stream& stream, Walk& walk, int layer, bool seekable) {
  const Archive reader = open(stream, kFormats, seekable, walk);
  archive_entry* entry = nullptr;
  std::uint64_t read = 0;
  while (reader && !walk.over()) {
    const int result = archive_read_next_header(reader.get(), &entry);
    if (result == ARCHIVE_FATAL) walk.note_failure(reader.get());
    if (result == ARCHIVE_EOF || result == ARCHIVE_FATAL) break;
    walk.spend(kHeaderBytes);
    if (result != ARCHIVE_OK && result != ARCHIVE_WARN) continue;
    MemberStream member(reader.get(), walk, true);
    finish(member, layer + 1 < kLayersMax && search_content(member, walk, layer + 1) > 0, walk, layer);
    read = bytes_read(reader);
  }
  return read;
}

std::uint64_t search_held(Stream& stream, Walk& walk, int layer) {
  Bytes held;
  for (ByteView block; held.size() <= kHeldBytesMax && !(block = stream.next()).empty();) {
    held.insert(held.end(), block.begin(), block.end());
  }
  if (held.size() > kHeldBytesMax) walk.obstacle = "it has a 7z archive of over 256 MiB inside another archive";
  MemoryStream whole(held);
  return search_members(whole, walk, layer, true);
}

bool begins_as(const PeekedStream& stream, Embedded::Kind kind) {
  const auto found = find_embedded(stream.start(), 0, 1);
  return found && found->kind == kind;
}

std::uint64_t search_content(Stream& stream, Walk& walk, int layer) {
  PeekedStream packed(stream, kSignatureBytes);
  std::optional<ZstdStream> zstd;
  if (begins_as(packed, Embedded::Kind::zstd)) zstd.emplace(packed);
  const auto search = [&]() -> std::uint64_t {
    const Archive reader = open(zstd ? static_cast<Stream&>(*zstd) : packed, kCompressions, false, walk);
    archive_entry* entry = nullptr;
    if (!reader || archive_read_next_header(reader.get(), &entry) != ARCHIVE_OK) return 0;
    const bool compressed = zstd || archive_filter_count(reader.get()) > 1;
    if (!compressed && stream.seek(0, SEEK_SET) == 0) return search_members(stream, walk, layer, true);
    MemberStream member(reader.get(), walk, compressed);
    PeekedStream plain(member, kSignatureBytes);
    const std::uint64_t read = begins_as(plain, Embedded::Kind::seven_zip) ? search_held(plain, walk, layer)
                                                                           : search_members(plain, walk, layer, false);
    if (!compressed) return read;
    finish(member, read > 0, walk, layer);
    return zstd ? zstd->packed_bytes() : bytes_read(reader);
  };
  const std::uint64_t read = search();
  if (zstd && zstd->lacked_memory()) walk.obstacle = "there is too little memory to unpack it";
  return read;
}

}  // namespace

Result<Finding> search_unpacked(disk::File& file, std::uint64_t size, const Search& search) {
  FileStream stream(file, 0, size);
  Walk walk{search, kAllowedBytes + kAllowedGrowth * size};
  if (search_content(stream, walk, 0) == 0 && stream.seek(0, SEEK_SET) == 0)
    search_embedded({}, stream, &stream, walk, 0);
  KESTREL_TRY(stream.status);
  return Finding{walk.found, walk.obstacle};
}

}  // namespace kestrel::release
