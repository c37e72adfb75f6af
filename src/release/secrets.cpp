#include "release/secrets.hpp"

#include <cctype>

#include "bundle/names.hpp"
#include "store/paths.hpp"

namespace kestrel::release {
namespace {

using bundle::shown;

tl::unexpected<Error> would_leak(const std::string& top, const std::string& path) {
  return failure(Error::Kind::bad_input,
                 "publishing {} would give the secret in {} to the whole fleet: keep it elsewhere", shown(top),
                 shown(path));
}

// In either letter case, as the files may have it.
bool holds(ByteView bytes, const crypto::Secret& secret) {
  static_assert(2 * sizeof secret <= bundle::kInspectionOverlapBytes);
  const std::string hex = to_hex(secret);
  const auto same = [](std::uint8_t byte, char digit) { return (byte | 0x20) == digit; };
  // A copy covers one of these places, and few of them hold a hex digit.
  for (std::size_t place = hex.size() - 1; place < bytes.size(); place += hex.size()) {
    if (std::isxdigit(bytes[place]) == 0) continue;
    const ByteView from = bytes.subspan(place + 1 - hex.size());
    if (std::ranges::search(from.first(std::min(from.size(), 2 * hex.size() - 1)), hex, same)) return true;
  }
  return false;
}

}  // namespace

Status check_nothing_secret(disk::FileSystem& disk, const Input& input, std::span<const std::string> secrets) {
  for (const std::string& secret : secrets) {
    const Result<std::string> path = disk.resolve(secret);
    if (!path || !store::paths::within(*path, input.top)) continue;
    const auto covers = [&](const auto& it) { return store::paths::within(*path, disk::join(input.top, it.path)); };
    if (std::ranges::none_of(input.scan.excluded, covers)) return would_leak(input.top, *path);
  }
  return {};
}

// A backup of the key or of the fleet file is as secret as the original, whatever its name. A large file may hold the
// fleet's secret on purpose, as a disk image for new machines would.
Status check_no_copy_of_a_secret(const crypto::Secret& key, const std::optional<crypto::Secret>& fleet_secret,
                                 const std::string& top, const bundle::Tree& tree, std::uint64_t offset,
                                 ByteView bytes) {
  for (const bundle::Slice& slice : tree.slices(offset, bytes.size())) {
    const ByteView content = bytes.subspan(slice.range_offset, slice.size);
    const bool small = tree.entries()[slice.entry].size <= kSecretFileBytesMax;
    if (holds(content, key) || (small && fleet_secret && holds(content, *fleet_secret))) {
      return would_leak(top, disk::join(top, tree.path(slice.entry)));
    }
  }
  return {};
}

}  // namespace kestrel::release
