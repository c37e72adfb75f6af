#include "release/archives.hpp"

#include <set>

#include "bundle/stream.hpp"

namespace kestrel::release {
namespace {

using namespace std::string_view_literals;

constexpr std::uint64_t kNewBytesMin = 64 << 10;

// The first bytes of gzip, zip, xz, zstd, bzip2, LZ4, 7z, RAR, SquashFS, cabinets, and Debian's and RPM's packages.
constexpr std::array kMagics{"\x1f\x8b"sv, "PK\x03\x04"sv,    "\xfd\x37zXZ"sv,     "\x28\xb5\x2f\xfd"sv,
                             "BZh"sv,      "\x04\x22M\x18"sv, "7z\xbc\xaf"sv,      "Rar!"sv,
                             "hsqs"sv,     "MSCF"sv,          "!<arch>\ndebian"sv, "\xed\xab\xee\xdb"sv};

bool is_archive(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree, const bundle::Entry& file) {
  std::array<std::uint8_t, 16> start{};
  bundle::read_what_is_there(disk, top, tree, file.offset, start);
  return std::ranges::any_of(kMagics, [&](std::string_view magic) { return as_text(start).starts_with(magic); });
}

std::string_view ending_of(std::string_view path) { return path.substr(std::min(path.rfind('.'), path.size())); }

}  // namespace

std::vector<Archive> find_rewritten_archives(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree,
                                             const Changes& changes, const Novelty& novelty) {
  // An archive's name often has its version or date, so a file of the same ending may have made way for it.
  std::set<std::string_view> removed_endings;
  for (const std::string& path : changes.removed) removed_endings.insert(ending_of(path));
  const std::set<std::string_view> changed(changes.changed.begin(), changes.changed.end());

  std::vector<Archive> archives;
  for (std::uint32_t entry = 0; entry < tree.entries().size(); ++entry) {
    const bundle::Entry& file = tree.entries()[entry];
    const std::uint64_t new_bytes = file.size < kNewBytesMin ? 0 : novelty.new_bytes_within(file.offset, file.size);
    if (new_bytes < std::max(kNewBytesMin, file.size / 3)) continue;
    const std::string path = entry == 0 ? "." : tree.path(entry);
    if ((changed.contains(path) || removed_endings.contains(ending_of(path))) && is_archive(disk, top, tree, file))
      archives.push_back({path, new_bytes});
  }
  std::ranges::stable_sort(archives, std::greater{}, &Archive::new_bytes);
  return archives;
}

}  // namespace kestrel::release
