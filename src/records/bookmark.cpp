#include "records/bookmark.hpp"

#include "records/paths.hpp"
#include "records/records.hpp"

namespace kestrel::records {
namespace {

constexpr std::size_t kMarkBytesMax = 5 + 8;

std::string bookmark_path(const std::string& state, const bundle::VersionId& version) {
  return disk::join(paths::version(state, version), "bookmark");
}

}  // namespace

Bookmark Bookmark::parse(ByteView body) {
  Reader in(body);
  const auto time = [&] { return static_cast<std::int64_t>(in.fixed<std::uint64_t>()); };
  Bookmark bookmark;
  if (in.varint(1) != 0) bookmark.verdict = Verdict{in.fixed<std::uint64_t>(), time(), time()};
  while (in.ok() && in.left() > 0) {
    const std::uint32_t segment = in.varint32();
    bookmark.read[segment] = in.fixed<std::uint64_t>();
  }
  return in.done() ? bookmark : Bookmark{};
}

void leave_bookmark(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version,
                    const Bookmark& bookmark) {
  if (bookmark.read.empty() && !bookmark.verdict) return;
  Bytes body, framed;
  Writer out(body);
  out.u8(bookmark.verdict ? 1 : 0);
  if (bookmark.verdict) {
    out.fixed(bookmark.verdict->marks);
    out.fixed(static_cast<std::uint64_t>(bookmark.verdict->changed_ns));
    out.fixed(static_cast<std::uint64_t>(bookmark.verdict->given_ns));
  }
  for (const auto& [segment, marks] : bookmark.read) {
    if (body.size() + kMarkBytesMax > Records::kBodyBytesMax) break;
    out.varint(segment);
    out.fixed(marks);
  }
  Records(Records::Kind::bookmark, version).append(framed, body);
  std::ignore = disk::replace_file(disk, bookmark_path(state, version), framed);
}

Result<Bookmark> take_bookmark(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version) {
  const std::string path = bookmark_path(state, version);
  if (!KESTREL_TRY(exists(disk, path))) return Bookmark{};
  Bookmark bookmark = Bookmark::parse(
      Records(Records::Kind::bookmark, version).read_last(disk, path, Unreadable::skip).value_or(Bytes{}));
  const auto file = KESTREL_TRY(disk.open(path, disk::Access::write));
  if (bookmark.verdict && bookmark.verdict->given_ns == 0)
    bookmark.verdict->given_ns = KESTREL_TRY(file->stat()).modified_ns;
  // Unlike a removal, this is done again after a failed sync. Nor does it need room.
  KESTREL_TRY(file->resize(0));
  KESTREL_TRY(file->sync());
  std::ignore = disk.remove(path);
  return bookmark;
}

}  // namespace kestrel::records
