#include "store/publish/unpack.hpp"

#include <archive.h>
#include <archive_entry.h>

#include <cstdio>
#include <utility>

#include "store/publish/base64_run.hpp"
#include "store/publish/decoders.hpp"
#include "store/publish/qcow2.hpp"

namespace kestrel::publish {
namespace {

constexpr std::size_t kBlockBytes = 32 << 10;
constexpr int kLayersMax = 16;
constexpr std::uint64_t kAllowedBytes = std::uint64_t{1} << 30;
constexpr std::uint64_t kAllowedGrowth = 100'000;  // zstd shrinks a blank disk image some 30,000 times
constexpr std::uint64_t kHeaderBytes = 512, kAttemptBytes = 4 << 10;  // what each counts as
constexpr std::size_t kWindowBytes = 1 << 20, kHeaderBytesMax = 128 << 10;
constexpr std::size_t kHeldBytesMax = 256 << 20;  // of a 7z or qcow2 inside packed data, since its reader must seek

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

  // It is valid until the next call.
  virtual ByteView read(std::uint64_t at, std::size_t count) = 0;

 private:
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

  // How many bytes from there on lie in a hole.
  [[nodiscard]] std::uint64_t hole_at(std::uint64_t at) const {
    return std::min(file_->skip_hole(start_ + at) - start_, size()) - at;
  }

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
  explicit Window(Stream& rest) : rest_(rest) {}

  // Reads on until it has `count` bytes from `at`, or the stream ends. It gives all that it has from there.
  ByteView from(std::uint64_t at, std::size_t count) {
    while (!ended_ && end() < at + count) {
      const ByteView block = rest_.next();
      bytes_.insert(bytes_.end(), block.begin(), block.end());
      ended_ = block.empty();
    }
    return ByteView(bytes_).subspan(std::clamp(at, begin_, end()) - begin_);
  }

  // What lies well before `at` may go. A reader takes less than kWindowBytes beyond what it uses.
  void pass(std::uint64_t at) {
    if (at < begin_ + 4 * kWindowBytes) return;
    const std::uint64_t begin = std::min(at - kWindowBytes, end());
    bytes_.erase(bytes_.begin(), bytes_.begin() + static_cast<std::ptrdiff_t>(begin - begin_));
    begin_ = begin;
  }

  // Leaves out all before `at`. The stream must be one that can seek.
  void jump(std::uint64_t at) {
    if (at <= end()) return;
    rest_.seek(static_cast<la_int64_t>(at), SEEK_SET);
    bytes_.clear();
    begin_ = at;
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

// Of a search within a search.
struct Layer {
  int depth = 0;
  // It is known to be an archive, or a file or member as a whole, and is no chance find amid other data.
  bool is_sure = false;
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
  void give_up(std::string_view why) {
    if (!over()) obstacle = why;
  }
  // What is missing may be in another file, and another program may read what this one cannot.
  void stop_short(Layer layer) {
    if (layer.is_sure) give_up("it is or holds an archive that is in volumes, cut short, damaged or encrypted");
  }
  // libarchive tells its own limits from broken data only in words.
  void note_failure(archive* reader) {
    const char* error = archive_error_string(reader);
    if (error == nullptr) return;
    for (const char* limit : {"ZIP compression method", "codec ID", "many filters", "memory", "Truncated lzma"}) {
      if (std::string_view(error).find(limit) != std::string_view::npos) give_up(error);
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
      if (result_ != ARCHIVE_OK || walk_.over()) return {};
      result_ = archive_read_data_block(from_, &data, &size, &offset);
      if (result_ < ARCHIVE_OK) walk_.note_failure(from_);
      // A warning, as of a wrong checksum, may come with bytes.
      if (result_ != ARCHIVE_OK && (result_ != ARCHIVE_WARN || data == nullptr)) return {};
    }
    return {static_cast<const std::uint8_t*>(data), size};
  }

  [[nodiscard]] bool is_whole() const { return result_ == ARCHIVE_EOF; }
  // Likewise, or but for a checksum or a length.
  [[nodiscard]] bool came_to_its_end() const { return is_whole() || result_ == ARCHIVE_WARN; }

 private:
  archive* from_;
  Walk& walk_;
  int result_ = ARCHIVE_OK;
};

// What a decoder gives. An archive may be several streams in a row, as parallel packers write it, and is read as one.
class DecodedStream final : public Stream {
 public:
  DecodedStream(Window& window, std::uint64_t at, Embedded::Kind kind, Layer layer)
      : window_(window), kind_(kind), joins_(layer.is_sure) {
    begin(at);
  }

  ByteView next() override {
    for (;;) {
      const ByteView block = decoder_->next();
      if (!block.empty() || !joins_ || !end()) return block;
      const std::optional<Embedded> more = recognise_archive(window_.from(*end(), kBlockBytes));
      if (!more || more->kind != kind_) return {};
      begin(*end() + more->start);
    }
  }

  // Where it ends in the window's stream, if it has come to a proper end.
  [[nodiscard]] std::optional<std::uint64_t> end() const {
    return decoder_->packed_bytes() == 0 ? std::nullopt : std::optional(at_ + decoder_->packed_bytes());
  }
  [[nodiscard]] std::string_view shortcoming() const { return decoder_->shortcoming(); }

 private:
  void begin(std::uint64_t at) {
    at_ = at;
    decoder_ = Decoder::of(kind_, packed_.emplace(window_, at));
  }

  Window& window_;
  Embedded::Kind kind_;
  bool joins_;
  std::uint64_t at_ = 0;
  std::optional<OnwardStream> packed_;
  std::unique_ptr<Decoder> decoder_;
};

// What has been unpacked. All that is read of it is searched.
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
    return block;
  }

 private:
  [[nodiscard]] std::ptrdiff_t overlap() const { return static_cast<std::ptrdiff_t>(walk_.search.overlap_bytes); }

  Stream& from_;
  Walk& walk_;
  Bytes window_;
};

using Support = int (*)(archive*);

Archive open(Stream& stream, std::initializer_list<Support> supports, bool seekable, Walk& walk) {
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

void search_within(Stream& stream, FileStream* file, Walk& walk, Layer layer);

void search_output(Stream& unpacked, Walk& walk, Layer layer) {
  SearchedStream searched(unpacked, walk);
  if (layer.depth < kLayersMax) return search_within(searched, nullptr, walk, layer);
  if (!searched.next().empty()) walk.give_up("its archives lie too deep within each other");
}

// Whether all of it was read.
bool search_7z(Stream& whole, Walk& walk, Layer layer) {
  const Archive reader = open(whole, {archive_read_support_format_7zip}, true, walk);
  bool all = true;
  for (archive_entry* entry = nullptr; reader && !walk.over(); walk.spend(kHeaderBytes)) {
    const int result = archive_read_next_header(reader.get(), &entry);
    if (result == ARCHIVE_EOF) return all;
    if (result < ARCHIVE_WARN) walk.note_failure(reader.get());
    if (result < ARCHIVE_WARN) break;
    MemberStream member(reader.get(), walk);
    search_output(member, walk, layer);
    all = all && member.is_whole();
    // Its list of members has passed a checksum, so it is no fragment. libarchive skips some filters in silence.
    if (!member.is_whole() && archive_entry_is_encrypted(entry) == 0)
      walk.give_up("it is or holds a 7z archive that is damaged, or packed by a method that this program lacks");
  }
  return false;
}

// Likewise. The disk in it may hold fragments of anything.
bool search_qcow2(SeekableStream& whole, const Qcow2Stream::Header& header, Walk& walk, Layer layer) {
  bool all = true;
  Qcow2Stream disk(header, [&](std::uint64_t at, std::size_t count) {
    walk.spend(count);
    all = all && (at < whole.size() || count == 0);
    if (walk.over() || at >= whole.size()) return Bytes{};
    return to_bytes(whole.read(at, std::min<std::uint64_t>(count, whole.size() - at)));
  });
  search_output(disk, walk, {.depth = layer.depth});
  return all;
}

// This and the next four return how many bytes need no other look.
std::uint64_t search_one_member(Embedded::Kind kind, std::uint64_t at, Window& window, Walk& walk, Layer layer) {
  const bool is_zip = kind == Embedded::Kind::zip_member;
  const Support filter =
      kind == Embedded::Kind::lz4 ? archive_read_support_filter_lz4 : archive_read_support_filter_bzip2;
  OnwardStream packed(window, at);
  const Archive reader = is_zip ? open(packed, {archive_read_support_format_zip_streamable}, false, walk)
                                : open(packed, {filter, archive_read_support_format_raw}, false, walk);
  if (reader && (is_zip || archive_filter_count(reader.get()) > 1)) {
    archive_entry* entry = nullptr;
    if (archive_read_next_header(reader.get(), &entry) >= ARCHIVE_WARN) {
      MemberStream member(reader.get(), walk);
      search_output(member, walk, layer);
      // Some programs write a wrong length for a zip's member of over 4 GiB. A folder's data is read only by a skip.
      const bool read = layer.is_sure ? member.came_to_its_end() && archive_read_data_skip(reader.get()) >= ARCHIVE_WARN
                                      : member.is_whole();
      if (read) return std::max<la_int64_t>(archive_filter_bytes(reader.get(), -1), 0);
    } else {
      walk.note_failure(reader.get());
    }
  }
  walk.stop_short(layer);
  return 0;
}

// A zip is read by its members' own headers, which its list of them must follow.
std::uint64_t search_zip(std::uint64_t start, Window& window, Walk& walk, Layer layer) {
  constexpr std::size_t kListBytesMin = 46;
  for (std::uint64_t at = start;; walk.spend(kHeaderBytes)) {
    const std::uint64_t searched = search_one_member(Embedded::Kind::zip_member, at, window, walk, layer);
    at += searched;
    if (searched == 0 || walk.over()) return at - start;
    const ByteView next = window.from(at, kListBytesMin);
    if (as_text(next).starts_with("PK\x03\x04")) continue;
    if (next.size() < kListBytesMin) walk.stop_short(layer);
    return at - start;
  }
}

std::uint64_t search_decoded(Embedded::Kind kind, std::uint64_t at, Window& window, Walk& walk, Layer layer) {
  DecodedStream decoded(window, at, kind, layer);
  search_output(decoded, walk, layer);
  if (!decoded.shortcoming().empty()) walk.give_up(decoded.shortcoming());
  if (!decoded.end()) walk.stop_short(layer);
  return decoded.end().value_or(at) - at;
}

// `file` is the window's stream, if that is a file.
std::uint64_t search_by_seeking(const Embedded& found, std::uint64_t at, Window& window, FileStream* file, Walk& walk,
                                Layer layer) {
  const bool is_7z = found.kind == Embedded::Kind::seven_zip;
  const auto image = is_7z ? std::nullopt : Qcow2Stream::Header::parse(window.from(at, 0));
  if (!is_7z && !image) return 0;
  const auto search = [&](SeekableStream& whole) {
    if (!(image ? search_qcow2(whole, *image, walk, layer) : search_7z(whole, walk, layer))) walk.stop_short(layer);
  };
  if (file != nullptr) {
    FileStream whole = file->from(at);
    search(whole);
    if (!whole.status) file->status = whole.status;
    return 0;
  }
  const std::size_t wanted = is_7z ? std::min(found.size, kHeldBytesMax + 1) : kHeldBytesMax + 1;
  MemoryStream whole(window.from(at, wanted));
  if (std::min(wanted, whole.size()) > kHeldBytesMax) {
    walk.give_up("it has a 7z archive or a qcow2 image of over 256 MiB inside packed data");
  }
  search(whole);
  return 0;
}

std::uint64_t search_found(const Embedded& found, std::uint64_t at, Window& window, FileStream* file, Walk& walk,
                           Layer layer) {
  walk.spend(kAttemptBytes);
  switch (found.kind) {
    case Embedded::Kind::rar:
      walk.give_up("it is or holds a RAR archive, which this program cannot read");
      return 0;
    case Embedded::Kind::seven_zip:
    case Embedded::Kind::qcow2:
      return search_by_seeking(found, at, window, file, walk, layer);
    case Embedded::Kind::zip_member:
      if (layer.is_sure) return search_zip(at, window, walk, layer);
      [[fallthrough]];
    case Embedded::Kind::bzip2:
    case Embedded::Kind::lz4:
      return search_one_member(found.kind, at, window, walk, layer);
    default:
      return search_decoded(found.kind, at, window, walk, layer);
  }
}

// The places in a stream at which a file begins: its start and, if it is a tar, each member's.
class FileStarts {
 public:
  explicit FileStarts(Layer layer) : header_(layer.is_sure ? 0 : kNone), start_(header_) {}

  // Whether `at` is one. `ahead` has the bytes from there.
  bool reach(std::uint64_t at, ByteView ahead) {
    if (const auto member = at == header_ ? TarMember::parse(ahead) : std::nullopt) {
      constexpr std::size_t kBytes = TarMember::kHeaderBytes;
      start_ = member->is_file ? at + kBytes : kNone;
      header_ = at + kBytes + divide_up(member->size, kBytes) * kBytes;
    }
    return at == start_;
  }
  // How far a search may go from `at` before it must call reach().
  [[nodiscard]] std::uint64_t room(std::uint64_t at) const {
    return std::min(header_ > at ? header_ : kNone, start_ > at ? start_ : kNone) - at;
  }

 private:
  static constexpr std::uint64_t kNone = UINT64_MAX;
  std::uint64_t header_, start_;
};

// Reads all of the stream. What only holds files, as a tar or a disk image does, needs no reader of its own.
void search_within(Stream& stream, FileStream* file, Walk& walk, Layer layer) {
  Window window(stream);
  Base64Run run;
  FileStarts starts(layer);
  for (std::uint64_t at = 0; !walk.over();) {
    window.pass(at);
    const ByteView ahead = window.from(at, 2 * kHeaderBytesMax);
    if (ahead.empty()) return;
    // Nothing begins in a hole.
    const bool may_be_hole = file != nullptr && ahead.size() > kHeaderBytesMax && ahead.front() == 0;
    if (const auto hole = may_be_hole ? std::min(file->hole_at(at), starts.room(at)) : 0; hole > kWindowBytes) {
      window.jump(at += hole - kHeaderBytesMax);
      continue;
    }
    const std::optional<Embedded> archive = starts.reach(at, ahead) ? recognise_archive(ahead) : std::nullopt;
    const std::size_t span = std::min({ahead.size(), kHeaderBytesMax, starts.room(at)});
    const std::optional<Embedded> found = archive ? archive : find_embedded(ahead, span);
    run.pass(ahead.first(found ? found->start : span));
    at += found ? found->start : span;
    if (!found) continue;
    const bool is_new = found->kind != Embedded::Kind::base64 || run.take_start();
    run.pass(ahead.subspan(found->start, 1));
    const Layer inner{layer.depth + 1, archive.has_value()};
    const std::uint64_t searched = is_new ? search_found(*found, at, window, file, walk, inner) : 0;
    const std::uint64_t next = std::max({at + 1, at + searched, window.begin()});
    if (next > at + 1) run.end();
    at = next;
  }
}

}  // namespace

Result<Finding> search_unpacked(disk::File& file, std::uint64_t start, std::uint64_t size, const Search& search) {
  FileStream stream(file, start, size);
  Walk walk{search, kAllowedBytes + kAllowedGrowth * size};
  search_within(stream, &stream, walk, {.is_sure = true});
  KESTREL_TRY(stream.status);
  return Finding{walk.found, walk.obstacle};
}

}  // namespace kestrel::publish
