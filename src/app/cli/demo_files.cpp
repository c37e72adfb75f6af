#include "app/cli/demo_files.hpp"

#include <cstring>
#include <set>

#include "core/base/random.hpp"
#include "core/disk/files.hpp"

namespace kestrel::cli {
namespace {

constexpr std::uint64_t kPieceBytes = 256 << 10;
constexpr std::uint32_t kExecutable = 0100;

tl::unexpected<Error> differs(const std::string& copy, std::string_view how) {
  return failure(Error::Kind::damaged, "{} differs from the original in its {}", copy, how);
}

Status compare_bytes(disk::FileSystem& disk, const std::string& original, const std::string& copy, std::uint64_t size) {
  const auto first = KESTREL_TRY(disk.open(original, disk::Access::read));
  const auto second = KESTREL_TRY(disk.open(copy, disk::Access::read));
  Bytes expected, found;
  for (std::uint64_t at = 0; at < size; at += kPieceBytes) {
    expected.resize(std::min(kPieceBytes, size - at));
    found.resize(expected.size());
    KESTREL_TRY(disk::read_exactly(*first, at, expected));
    KESTREL_TRY(disk::read_exactly(*second, at, found));
    if (expected != found) return differs(copy, "bytes");
  }
  return {};
}

Result<std::set<std::string>> names_in(disk::FileSystem& disk, const std::string& folder) {
  std::set<std::string> names;
  for (const disk::Entry& entry : KESTREL_TRY(disk.list(folder))) names.insert(entry.name);
  return names;
}

}  // namespace

ScratchFolder::~ScratchFolder() {
  if (!keep_) std::ignore = disk::remove_tree(disk_, path_);
}

std::string ScratchFolder::operator/(std::string_view name) const { return disk::join(path_, name); }

Status write_sample(disk::FileSystem& disk, const std::string& path, std::uint64_t bytes,
                    const bundle::OnProgress& progress) {
  const auto file = KESTREL_TRY(disk.open(path, disk::Access::create_new));
  Random random(bytes);
  Bytes piece(kPieceBytes);
  for (std::uint64_t at = 0; at < bytes; at += kPieceBytes) {
    for (std::size_t i = 0; i < piece.size(); i += sizeof(std::uint64_t)) {
      const std::uint64_t word = random.next();
      std::memcpy(&piece[i], &word, sizeof word);
    }
    KESTREL_TRY(file->write(at, ByteView(piece).first(std::min(kPieceBytes, bytes - at))));
    if (progress) progress(at, bytes);
  }
  return {};
}

Status compare_copy(disk::FileSystem& disk, const std::string& original, const std::string& copy,
                    const std::set<std::string>& left_out) {
  const disk::Stat expected = KESTREL_TRY(disk.stat(original));
  const disk::Stat found = KESTREL_TRY(disk.stat(copy));
  if (expected.kind != found.kind) return differs(copy, "kind");
  if (expected.kind == disk::Kind::link) {
    const std::string target = KESTREL_TRY(disk.read_link(original));
    if (target != KESTREL_TRY(disk.read_link(copy))) return differs(copy, "target");
    return {};
  }
  if (expected.kind == disk::Kind::folder) {
    auto names = KESTREL_TRY(names_in(disk, original));
    std::erase_if(names, [&](const std::string& name) { return left_out.contains(disk::join(original, name)); });
    if (names != KESTREL_TRY(names_in(disk, copy))) return differs(copy, "list of names");
    for (const std::string& name : names)
      KESTREL_TRY(compare_copy(disk, disk::join(original, name), disk::join(copy, name), left_out));
    return {};
  }
  if (expected.size != found.size) return differs(copy, "size");
  if (((expected.mode ^ found.mode) & kExecutable) != 0) return differs(copy, "executable bit");
  return compare_bytes(disk, original, copy, expected.size);
}

}  // namespace kestrel::cli
