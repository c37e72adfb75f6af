#include "app/host/lineage_file.hpp"

#include <charconv>

#include "core/disk/files.hpp"

namespace kestrel::host {
namespace {

constexpr std::string_view kFirstLine = "kestrel starts 2\n", kFirstLineOfFormat1 = "kestrel starts 1\n";
constexpr std::uint64_t kFileBytesMax = 256;

std::string path_in(const std::string& state) { return disk::join(state, "starts"); }

census::Lineage parse(ByteView bytes, const crypto::PublicKey& key) {
  Reader in(bytes);
  const std::string_view first_line = as_text(in.raw(kFirstLine.size()));
  census::Lineage lineage{.starts = 0};
  if (first_line == kFirstLineOfFormat1) {
    const std::string_view text = as_text(in.rest());
    std::from_chars(text.data(), text.data() + text.size(), lineage.starts);
  } else if (first_line == kFirstLine) {
    const bool same_key = in.array<sizeof key>() == key;
    const auto saved = read_part<census::Lineage>(in);
    if (in.ok()) lineage = same_key ? saved : census::Lineage{.starts = saved.starts};
  }
  return lineage;
}

}  // namespace

census::Lineage count_start(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& key) {
  census::Lineage lineage = parse(disk::read_file(disk, path_in(state), kFileBytesMax).value_or(Bytes{}), key);
  lineage.rise_above(lineage.starts);
  std::ignore = disk.remove(path_in(state) + "-seal");  // of format 1
  save_lineage(disk, state, key, lineage);
  return lineage;
}

void save_lineage(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& key,
                  const census::Lineage& lineage) {
  Bytes bytes = to_bytes(as_bytes(kFirstLine));
  Writer out(bytes);
  out.raw(key);
  write_part(out, lineage);
  const std::string path = path_in(state);
  if (disk::replace_file(disk, path, bytes, disk::Access::create_private)) return;
  // A full disk has no room for a new file, but most take new bytes in an old one. That must not be a backup's too.
  if (disk.stat(path).value_or(disk::Stat{}).names != 1) return;
  const auto file = disk.open(path, disk::Access::write);
  if (file && (*file)->write(0, bytes)) std::ignore = (*file)->sync();
}

}  // namespace kestrel::host
