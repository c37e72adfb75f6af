#include "store/records/bookmark.hpp"

#include "core/crypto/hash.hpp"
#include "store/records/paths.hpp"
#include "store/records/records.hpp"

namespace kestrel::records {
namespace {

constexpr std::size_t kMarkBytesMax = 5 + 8;
constexpr std::uint8_t kHasVerdict = 1, kHasMounting = 2;
constexpr std::int64_t kAgeMaxNs = std::chrono::nanoseconds(24h).count();  // a running peer reads every byte that often

std::string bookmark_path(const std::string& state, const bundle::VersionId& version) {
  return disk::join(paths::version(state, version), "bookmark");
}

std::string flawed_path(const std::string& state, const bundle::VersionId& version) {
  return disk::join(paths::version(state, version), "flawed");
}

}  // namespace

std::uint64_t mounting_of(disk::FileSystem& disk, const std::string& top) {
  const crypto::Hash hash = crypto::sha256(as_bytes(fmt::format("{} {}", disk.boot_id(), disk.mount_id(top))));
  return Reader(hash).fixed<std::uint64_t>() | 1;
}

Bookmark Bookmark::parse(ByteView body) {
  Reader in(body);
  Bookmark bookmark;
  const std::uint64_t parts = in.varint(kHasVerdict | kHasMounting);
  if ((parts & kHasMounting) != 0) {
    bookmark.mounting = in.fixed<std::uint64_t>();
    in.varint32();  // a count that only 0.3.1 used
  }
  if ((parts & kHasVerdict) != 0) return {};  // of 0.3.0, whose copy counted while it was read again
  while (in.ok() && in.left() > 0) {
    const std::uint32_t segment = in.varint32();
    bookmark.read[segment] = in.fixed<std::uint64_t>();
  }
  return in.done() ? bookmark : Bookmark{};
}

void leave_bookmark(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version,
                    const Bookmark& bookmark) {
  if (bookmark.read.empty() || is_found_flawed(disk, state, version)) return;
  Bytes body, framed;
  Writer out(body);
  out.u8(kHasMounting);
  out.fixed(bookmark.mounting);
  out.varint(0);
  for (const auto& [segment, marks] : bookmark.read) {
    if (body.size() + kMarkBytesMax > Records::kBodyBytesMax) break;
    out.varint(segment);
    out.fixed(marks);
  }
  Records(Records::Kind::bookmark, version).append(framed, body);
  std::ignore = disk::replace_file(disk, bookmark_path(state, version), framed);
}

Bookmark read_bookmark(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version) {
  const Records records(Records::Kind::bookmark, version);
  return Bookmark::parse(records.read_last(disk, bookmark_path(state, version), Unreadable::skip).value_or(Bytes{}));
}

Result<Bookmark> take_bookmark(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version) {
  const std::string path = bookmark_path(state, version);
  if (!KESTREL_TRY(exists(disk, path))) return Bookmark{};
  Bookmark bookmark = read_bookmark(disk, state, version);
  const auto file = KESTREL_TRY(disk.open(path, disk::Access::write));
  const std::int64_t left_ns = KESTREL_TRY(file->stat()).modified_ns;
  // Unlike a removal, this is done again after a failed sync. Nor does it need room.
  KESTREL_TRY(file->resize(0));
  KESTREL_TRY(file->sync());
  const std::int64_t now_ns = KESTREL_TRY(file->stat()).changed_ns;
  if (left_ns > now_ns || left_ns < now_ns - kAgeMaxNs) bookmark.mounting = 0;
  std::ignore = disk.remove(path);
  return bookmark;
}

bool is_found_flawed(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version) {
  return disk.stat(flawed_path(state, version)).has_value();
}

bool set_found_flawed(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version, bool flawed) {
  if (is_found_flawed(disk, state, version) == flawed) return true;
  const std::string folder = paths::version(state, version), path = flawed_path(state, version);
  if (!flawed) return disk.remove(path) && disk.sync_folder(folder);
  std::ignore = disk.remove(bookmark_path(state, version));
  // A disk that has no room for a new file may still give an old one another name.
  return (disk.open(path, disk::Access::create_private) || disk.make_hard_link(path, paths::ledger(folder))) &&
         disk.sync_folder(folder);
}

}  // namespace kestrel::records
