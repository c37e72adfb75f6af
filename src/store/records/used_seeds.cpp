#include "store/records/used_seeds.hpp"

#include "core/disk/files.hpp"
#include "store/records/paths.hpp"
#include "store/records/records.hpp"

namespace kestrel::records {
namespace {

std::string used_seeds_path(const std::string& state, const std::string& name) {
  return disk::join(disk::join(state, "seeds"), name + paths::kLabelMark);
}

}  // namespace

std::map<std::string, std::uint64_t> read_used_seeds(disk::FileSystem& disk, const std::string& state,
                                                     const std::string& name) {
  const Bytes body = Records(Records::Kind::leftovers)
                         .read_last(disk, used_seeds_path(state, name), Unreadable::skip)
                         .value_or(Bytes{});
  std::map<std::string, std::uint64_t> seeds;
  for (Reader in(body); in.ok() && in.left() > 0;) seeds.insert({std::string(as_text(in.sized())), in.varint()});
  return seeds;
}

Status note_used_seed(disk::FileSystem& disk, const std::string& state, const std::string& name,
                      const std::string& path, std::uint64_t number) {
  std::map<std::string, std::uint64_t> seeds = read_used_seeds(disk, state, name);
  if (std::exchange(seeds[path], number) == number) return {};
  Bytes body, framed;
  for (const auto& [seed, its_number] : seeds) {
    Writer(body).sized(as_bytes(seed));
    Writer(body).varint(its_number);
  }
  Records(Records::Kind::leftovers).append(framed, body, kSturdyCopies);
  const std::string file = used_seeds_path(state, name);
  KESTREL_TRY(disk::make_folders(disk, disk::parent_of(file)));
  return disk::replace_file(disk, file, framed);
}

bool has_most_of(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree) {
  constexpr std::uint32_t kSample = 256;
  const auto count = static_cast<std::uint32_t>(tree.entries().size());
  std::uint64_t bytes = 0, found_bytes = 0;
  for (std::uint32_t at = 0; at < count; at += 1 + count / kSample) {
    const bundle::Entry& entry = tree.entries()[at];
    if (entry.kind != bundle::Entry::Kind::file) continue;
    const auto found = disk.stat(disk::join(top, tree.path(at)));
    bytes += entry.size;
    if (at > 0 && found && found->kind == disk::Kind::file && found->size == entry.size) found_bytes += entry.size;
  }
  return 2 * found_bytes > bytes;
}

}  // namespace kestrel::records
