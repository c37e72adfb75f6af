// The checksummed records that every file of the state folder is made of. See docs/internals/formats/state.md.
#pragma once

#include <functional>
#include <optional>

#include "bundle/head.hpp"
#include "core/disk/files.hpp"

namespace kestrel::records {

// One of this many copies of a record outlives damage in any eight places.
constexpr std::size_t kSturdyCopies = 9;
constexpr std::size_t kSectorBytes = 4096;

// What to do about bytes that the disk cannot read. The fault may pass, so a file whose loss would be felt should fail
// with `io` for a while before it settles for the rest.
enum class Unreadable : std::uint8_t { fail, skip };

// Fails only if a later release wrote this file, which must not be taken for damage and replaced.
Status check_format(disk::FileSystem& disk, const std::string& path);

// Whether release 0.1.0 cannot have written this file.
bool is_past_first_format(disk::FileSystem& disk, const std::string& path);
// Whether no earlier release can read it.
bool has_latest_format(disk::FileSystem& disk, const std::string& path);

// Frames the records of one kind and one version. Those of any other fail their checksums.
class Records {
 public:
  enum class Kind : std::uint8_t {
    identity,
    ledger,
    page,
    packets,
    page_packets,
    stuck,
    drive,
    slices,
    access,
    kept = 16,
    heritage,
    bookmark,
    leftovers = 20,  // release 0.3.1 used 19
    pointer,
    passed = 24
  };
  static constexpr std::size_t kHeaderBytes = 16;
  static constexpr std::size_t kBodyBytesMax = 16 << 20;

  explicit Records(Kind kind, const bundle::VersionId& version = {});

  void append(Bytes& out, ByteView body, std::size_t copies = 1) const;
  // The body of the sound record that `bytes` starts with.
  [[nodiscard]] std::optional<ByteView> parse(ByteView bytes) const;

  using Visit = std::function<void(std::uint64_t offset, ByteView body)>;
  // Visits each sound record in order, stepping over damage. Returns whether there was none.
  Result<bool> scan(disk::File& file, Unreadable unreadable, const Visit& visit) const;
  // Reads the medium, since after a failed sync the cache may show a record that a power cut would take back.
  // Fails with not_found if there is no such file, and with `damaged` if it has no sound record.
  Result<Bytes> read_last(disk::FileSystem& disk, const std::string& path, Unreadable unreadable) const;

 private:
  using Read = std::function<Status(std::uint64_t offset, ByteSpan out)>;
  Result<bool> scan(disk::File& file, const Read& read, Unreadable unreadable, const Visit& visit) const;

  std::uint64_t seed_;
  bool is_portable_;
};

}  // namespace kestrel::records
