#include "store/likeness.hpp"

#include "bundle/stream.hpp"
#include "disk/files.hpp"
#include "store/proof.hpp"

namespace kestrel::store {
namespace {

constexpr std::size_t kFilesTriedMax = 1000, kSegmentsTriedMax = 16;

bool has_file_that(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree, const auto& test) {
  const std::vector<bundle::Entry>& entries = tree.entries();
  for (std::uint32_t at = 0; at < entries.size(); at += entries.size() / kFilesTriedMax + 1) {
    if (entries[at].kind != bundle::Entry::Kind::file) continue;
    const auto found = disk.stat(disk::join(top, tree.path(at)));
    if (found && found->kind == disk::Kind::file && test(*found)) return true;
  }
  return false;
}

}  // namespace

bool bears_stamps(disk::FileSystem& disk, const std::string& top, const Ledger& ledger, const bundle::Index& index) {
  const auto stamped = [&](const disk::Stat& file) { return ledger.stamps.contains(file.modified_ns); };
  return has_file_that(disk, top, index.tree, stamped);
}

bool is_copy_of(disk::FileSystem& disk, const std::string& top, const Ledger& ledger, const bundle::Index& index,
                bool later_exists) {
  if (bears_stamps(disk, top, ledger, index)) return true;
  const auto dated_otherwise = [](const disk::Stat& file) { return is_stamped(file) && !coarsely_dated(file); };
  if (later_exists && has_file_that(disk, top, index.tree, dated_otherwise)) return false;
  for (std::uint32_t at = 0; at < index.segments.size(); at += index.segments.size() / kSegmentsTriedMax + 1) {
    if (bundle::read_segment(disk, top, index, at)) return true;
  }
  return false;
}

}  // namespace kestrel::store
