#include "release/unpack.hpp"

#include <archive.h>

#include <cstdio>
#include <utility>

#include "release/embedded.hpp"
#include "release/zlib_stream.hpp"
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
constexpr std::size_t kSignatureBytes = 32;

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

// The part of a stream that is in memory. Places count from the start of the stream.
class Window {
 public:
  Window(Bytes start, Stream& rest) : bytes_(std::move(start)), rest_(rest) {}

  // Reads on until it has `count` bytes from `at`, or the stream ends. It gives all that it has from there.
  ByteView from(std::uint64_t at, std::size_t count) {
    while (!ended_ && end() < at + count) {
      const ByteView block = rest_.next();
      bytes_.insert(bytes_.end(), block.begin(), block.end());
      ended_ = block.empty();
    }
    return ByteView(bytes_).subspan(std::min(at, end()) - begin_);
  }

  // What lies well before `at` may go. A reader takes less than kWindowBytes beyond what it uses.
  void pass(std::uint64_t at) {
    if (at < begin_ + 4 * kWindowBytes) return;
    const std::uint64_t begin = std::min(at - kWindowBytes, end());
    bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<std::ptrdiff_t>(begin - begin_));
    begin_ = begin;
  }

  [[nodiscard]] std::uint64_t begin() const { return begin_; }

 private:
  [[nodiscard]] std::uint64_t end() const { return begin_ + bytes_.size(); }

  Bytes bytes_;
  Stream& rest_;
  std::uint64_t begin_ = 0;
  bool ended_ = false;
};

// All of a window's stream from some place on.
class OnwardStream final : public Stream {
 public:
  OnwardStream(Window& window, std::uint64_t at) : window_(window), at_(at) {}

  ByteView next() override {
    window_.pass(at_);
    const ByteView rest = window_.from(at_, kBlockBytes), block = rest.first(std::min(rest.size(), kBlockBytes));
    at_ += block.size();
    return block;
  }

 private:
  Window& window_;
  std::uint64_t at_;
};

struct Walk {
  const Search& search;
  std::uint64_t bytes_left;
  bool found = false;
  std::string obstacle{};  // why the search cannot be finished
  [[nodiscard]] bool over() const { return found || !obstacle.empty(); }
  void spend(std::uint64_t bytes) {
    bytes_left -= std::min(bytes_left, bytes);
    if (bytes_left == 0) obstacle = "it unpacks to too much";
  }
  // What is broken, no other program reads either. libarchive tells that from its own limits only in words.
  void note_failure(archive* reader) {
    const char* error = archive_error_string(reader);
    if (error == nullptr) return;
    for (const char* limit : {"ZIP compression method", "codec ID", "many filters", "memory"}) {
      if (std::string_view(error).find(limit) != std::string_view::npos) obstacle = error;
    }
  }
};

// An archive's present member.
class MemberStream final : public Stream {
 public:
  MemberStream(archive* from, Walk& walk) : from_(from), walk_(walk) {}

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
    return {static_cast<const std::uint8_t*>(data), size};
  }

 private:
  archive* from_;
  Walk& walk_;
  bool ended_ = false;
};

// What has been unpacked. All that is read of it is searched, whether or not it is an archive itself.
class SearchedStream final : public Stream {
 public:
  SearchedStream(Stream& from, Walk& walk) : from_(from), walk_(walk) {}

  ByteView next() override {
    const ByteView block = walk_.over() ? ByteView() : from_.next();
    if (block.empty()) return {};
    window_.erase(window_.begin(), window_.end() - std::min(std::ssize(window_), overlap()));
    window_.insert(window_.end(), block.begin(), block.end());
    walk_.found = walk_.found || walk_.search.finds(window_);
    walk_.spend(block.size());
    if (keeps_start_ && start_.size() < kWindowBytes) start_.insert(start_.end(), block.begin(), block.end());
    return block;
  }

  // What has been read so far. To find that it is no archive takes far less than is kept.
  Bytes take_start() {
    keeps_start_ = false;
    return std::move(start_);
  }

  void drain() {
    while (!next().empty()) {
    }
  }

 private:
  [[nodiscard]] std::ptrdiff_t overlap() const { return static_cast<std::ptrdiff_t>(walk_.search.overlap_bytes); }

  Stream& from_;
  Walk& walk_;
  Bytes window_, start_;
  bool keeps_start_ = true;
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
enum class Reading : std::uint8_t { seeking, in_order, first_member };
std::uint64_t search_members(Stream& stream, Walk& walk, int layer, Reading reading);
std::uint64_t search_zlib(Stream& stream, Walk& walk, int layer);

std::uint64_t bytes_read(const Archive& reader) {
  return std::max<la_int64_t>(archive_filter_bytes(reader.get(), -1), 1);
}

// What lies at that place of the window. `file` is the window's stream, if that is a file.
std::uint64_t search_found(const Embedded& found, std::uint64_t at, Window& window, FileStream* file, Walk& walk,
                           int layer) {
  using Kind = Embedded::Kind;
  walk.spend(kAttemptBytes);
  if (found.kind == Kind::seven_zip && file != nullptr) {
    FileStream whole = file->from(at);
    const std::uint64_t read = search_members(whole, walk, layer, Reading::seeking);
    if (!whole.status) file->status = whole.status;
    return read;
  }
  if (found.size) {
    if (*found.size > kHeldBytesMax) walk.obstacle = "it has a 7z archive of over 256 MiB inside another archive";
    if (walk.over()) return 0;
    const ByteView held = window.from(at, *found.size);
    MemoryStream whole(held.first(std::min(held.size(), *found.size)));
    return found.kind == Kind::seven_zip ? search_members(whole, walk, layer, Reading::seeking)
                                         : search_content(whole, walk, layer);
  }
  OnwardStream onward(window, at);
  if (found.kind == Kind::zlib) return search_zlib(onward, walk, layer);
  // The zip reader would look for the next member in all that follows. That is found by its own header instead.
  return found.kind == Kind::zip_member ? search_members(onward, walk, layer, Reading::first_member)
                                        : search_content(onward, walk, layer);
}

// For data that is no archive itself, but may have some inside. `start` has what was taken from the stream already.
void search_embedded(Bytes start, Stream& stream, FileStream* file, Walk& walk, int layer) {
  Window window(std::move(start), stream);
  for (std::uint64_t at = 0; layer + 1 < kLayersMax && !walk.over();) {
    window.pass(at);
    const ByteView ahead = window.from(at, 2 * kWindowBytes);
    if (ahead.empty()) return;
    const std::size_t span = std::min(ahead.size(), kWindowBytes);
    const std::optional<Embedded> found = find_embedded(ahead, 0, span);
    at += found ? found->start : span;
    if (found) at += std::max<std::uint64_t>(search_found(*found, at, window, file, walk, layer + 1), 1);
    at = std::max(at, window.begin());
  }
}

void finish(SearchedStream& member, bool was_unpacked, Walk& walk, int layer) {
  if (layer + 1 >= kLayersMax) walk.obstacle = "its archives lie too deep within each other";
  if (!was_unpacked) search_embedded(member.take_start(), member, nullptr, walk, layer);
  member.drain();
}

std::uint64_t search_members(Stream& stream, Walk& walk, int layer, Reading reading) {
  const bool seeks = reading == Reading::seeking;  // a 7z needs that, and is otherwise left to search_embedded
  const Archive reader = open(stream, std::span(kFormats).first(kFormats.size() - (seeks ? 0 : 1)), seeks, walk);
  archive_entry* entry = nullptr;
  std::uint64_t read = 0;
  while (reader && !walk.over()) {
    const int result = archive_read_next_header(reader.get(), &entry);
    if (result == ARCHIVE_FATAL) walk.note_failure(reader.get());
    if (result == ARCHIVE_EOF || result == ARCHIVE_FATAL) break;
    walk.spend(kHeaderBytes);
    if (result == ARCHIVE_OK || result == ARCHIVE_WARN) {
      MemberStream unpacked(reader.get(), walk);
      SearchedStream member(unpacked, walk);
      finish(member, layer + 1 < kLayersMax && search_content(member, walk, layer + 1) > 0, walk, layer);
      read = bytes_read(reader);
    }
    if (reading == Reading::first_member) break;
  }
  return read;
}

// Most are none, and fail within a few bytes.
std::uint64_t search_zlib(Stream& stream, Walk& walk, int layer) {
  ZlibStream unpacked(stream);
  SearchedStream plain(unpacked, walk);
  finish(plain, false, walk, layer);
  if (unpacked.lacked_memory()) walk.obstacle = "there is too little memory to unpack it";
  return unpacked.packed_bytes();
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
    if (!compressed && stream.seek(0, SEEK_SET) == 0) return search_members(stream, walk, layer, Reading::seeking);
    MemberStream unpacked(reader.get(), walk);
    if (!compressed) return search_members(unpacked, walk, layer, Reading::in_order);  // an outer stream searches it
    SearchedStream member(unpacked, walk);
    finish(member, search_members(member, walk, layer, Reading::in_order) > 0, walk, layer);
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
