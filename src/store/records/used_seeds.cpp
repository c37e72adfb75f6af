#include "store/records/used_seeds.hpp"

#include "core/disk/files.hpp"
#include "store/records/paths.hpp"
#include "store/records/records.hpp"

namespace kestrel::records {
namespace {

std::string used_seeds_path(const std::string& state, const std::string& name) {
  return disk::join(disk::join(state, "seeds"), name + paths::kLabelMark);
}

Status save(disk::FileSystem& disk, const std::string& state, const std::string& name, const Seeds& seeds) {
  if (seeds == read_used_seeds(disk, state, name)) return {};
  Bytes body, framed;
  for (const auto& [seed, number] : seeds) {
    Writer(body).sized(as_bytes(seed));
    Writer(body).varint(number);
  }
  Records(Records::Kind::leftovers).append(framed, body, kSturdyCopies);
  const std::string file = used_seeds_path(state, name);
  KESTREL_TRY(disk::make_folders(disk, disk::parent_of(file)));
  return disk::replace_file(disk, file, framed);
}

}  // namespace

Seeds read_used_seeds(disk::FileSystem& disk, const std::string& state, const std::string& name) {
  const Bytes body = Records(Records::Kind::leftovers)
                         .read_last(disk, used_seeds_path(state, name), Unreadable::skip)
                         .value_or(Bytes{});
  Seeds seeds;
  for (Reader in(body); in.ok() && in.left() > 0;) seeds.insert({std::string(as_text(in.sized())), in.varint()});
  return seeds;
}

Status note_used_seed(disk::FileSystem& disk, const std::string& state, const std::string& name,
                      const std::string& path, std::uint64_t number) {
  Seeds seeds = read_used_seeds(disk, state, name);
  seeds[path] = number;
  return save(disk, state, name, seeds);
}

Status note_given_seeds(disk::FileSystem& disk, const std::string& state, std::span<const std::string> paths,
                        std::span<const std::string> hung) {
  Seeds seeds;
  for (const std::string& path : paths) seeds[path] = 0;
  for (const std::string& path : hung) seeds[path] = kSeedHung;
  return save(disk, state, "", seeds);
}

Seeds read_possible_seeds(disk::FileSystem& disk, const std::string& state, const std::string& name) {
  Seeds seeds = read_used_seeds(disk, state, name), unknown = read_used_seeds(disk, state, "");
  if (seeds.empty() && unknown.empty()) return seeds;
  const std::string folder = disk::parent_of(used_seeds_path(state, ""));
  for (const disk::Entry& entry : disk.list(folder).value_or(std::vector<disk::Entry>{})) {
    if (entry.name.size() < 2 || !entry.name.ends_with(paths::kLabelMark)) continue;
    for (const auto& [seed, number] : read_used_seeds(disk, state, entry.name.substr(0, entry.name.size() - 1))) {
      unknown.erase(seed);
      if (number > 0 && seeds.contains(seed) && seeds.at(seed) == 0) seeds.erase(seed);
    }
  }
  seeds.merge(unknown);
  return seeds;
}

bool is_akin(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree) {
  constexpr std::uint32_t kSample = 256;
  const auto count = static_cast<std::uint32_t>(tree.entries().size());
  std::uint64_t bytes = 0, found_bytes = 0;
  for (std::uint32_t at = 0; at < count; at += 1 + count / kSample) {
    const bundle::Entry& entry = tree.entries()[at];
    if (entry.kind != bundle::Entry::Kind::file || entry.size == 0) continue;
    bytes += entry.size;
    const auto found = disk.stat(disk::join(top, tree.path(at)));
    if (!found || found->kind != disk::Kind::file) continue;
    if (found->size == entry.size) return true;
    found_bytes += entry.size;
  }
  return 2 * found_bytes > bytes;
}

}  // namespace kestrel::records
