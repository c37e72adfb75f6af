#include "store/publish/secrets.hpp"

#include "bundle/build.hpp"
#include "bundle/names.hpp"
#include "bundle/stream.hpp"
#include "store/publish/unpack.hpp"
#include "store/records/paths.hpp"

namespace kestrel::publish {
namespace {

using bundle::shown;

tl::unexpected<Error> would_leak(const std::string& top, const std::string& path) {
  return failure(Error::Kind::bad_input,
                 "publishing {} would give the secret in {} to the whole fleet: keep it elsewhere", shown(top),
                 shown(path));
}

}  // namespace

Status check_nothing_secret(disk::FileSystem& disk, const Input& input, std::span<const std::string> secrets) {
  for (const std::string& secret : secrets) {
    const Result<std::string> path = disk.resolve(secret);
    if (!path || !records::paths::within(*path, input.top)) continue;
    const auto covers = [&](const auto& it) { return records::paths::within(*path, disk::join(input.top, it.path)); };
    if (std::ranges::none_of(input.scan.excluded, covers)) return would_leak(input.top, *path);
  }
  return {};
}

Status check_no_copy_of_a_secret(const SecretFinder& finder, const std::string& top, const bundle::Tree& tree,
                                 std::uint64_t offset, ByteView bytes) {
  static_assert(SecretFinder::kCopyBytesMax <= bundle::kInspectionOverlapBytes);
  for (const bundle::Slice& slice : tree.slices(offset, bytes.size())) {
    if (finder.is_in(bytes.subspan(slice.range_offset, slice.size))) {
      return would_leak(top, disk::join(top, tree.path(slice.entry)));
    }
  }
  return {};
}

Status check_no_packed_secret(disk::FileSystem& disk, const SecretFinder& finder, const std::string& top,
                              const bundle::Tree& tree, disk::File* snapshot, const Memo& memo,
                              const bundle::ParallelFor& parallel) {
  const Search search{[&](ByteView bytes) { return finder.is_in(bytes); }, SecretFinder::kCopyBytesMax};
  const std::vector<bundle::Slice> files = tree.slices(0, tree.total_bytes());
  const auto search_file = [&](const bundle::Slice& file) -> Result<Finding> {
    if (snapshot != nullptr) return search_unpacked(*snapshot, file.range_offset, file.size, search);
    const auto own = KESTREL_TRY(bundle::open_entry(disk, top, tree, file.entry, disk::Access::read));
    return search_unpacked(*own, 0, file.size, search);
  };
  return bundle::for_each(parallel, files.size(), [&](std::size_t i) -> Status {
    const std::uint32_t entry = files[i].entry;
    if (memo.has_searched(tree, entry)) return {};
    const Finding finding = KESTREL_TRY(search_file(files[i]));
    if (finding.found) return would_leak(top, disk::join(top, tree.path(entry)));
    if (finding.obstacle.empty()) return {};
    return failure(Error::Kind::bad_input,
                   "{} cannot be searched for the fleet's secrets ({}): unpack it, pack it again as one plain zip "
                   "or tar.gz, or leave it out with --exclude",
                   shown(disk::join(top, tree.path(entry))), finding.obstacle);
  });
}

}  // namespace kestrel::publish
