#include "sim/engine/file_tree.hpp"

#include <cmath>
#include <utility>

#include "core/disk/files.hpp"
#include "sim/must.hpp"
#include "sim/top_of.hpp"

namespace kestrel::sim {

using disk::Kind;

namespace {

// The shape of an update, as on the link bed.
constexpr std::uint64_t kEditBytes = 128'000;
constexpr double kAddedShare = 0.2;         // of the new bytes, in a folder
constexpr double kInsertedShare = 1.0 / 3;  // of the rest
constexpr double kMovedShare = 0.05;        // of the files
constexpr std::size_t kTextRunBytes = 64 << 10;

Bytes draw_bytes(std::uint64_t count, double compressible_share, Random& random) {
  Bytes bytes(count);
  std::uint8_t mask = 0xff;
  for (std::size_t i = 0; i < count; ++i) {
    if (i % kTextRunBytes == 0) mask = random.chance(compressible_share) ? 0x43 : 0xff;
    bytes[i] = random.next() & mask;
  }
  return bytes;
}

// In proportion to their sizes, plus one.
FileTree::iterator draw_file(FileTree& tree, Random& random) {
  auto chosen = tree.end();
  std::uint64_t total = 0;
  for (auto at = tree.begin(); at != tree.end(); ++at) {
    if (at->second.kind != Kind::file) continue;
    total += at->second.bytes.size() + 1;
    if (random.below(total) <= at->second.bytes.size()) chosen = at;
  }
  return chosen;
}

// Calls `use` with runs of new bytes that have `bytes` in all, and `mean` each on average.
void draw_runs(std::uint64_t bytes, std::uint64_t mean, Random& random, const auto& use) {
  while (bytes > 0) {
    Bytes run = draw_bytes(std::min(bytes, 1 + random.below(2 * mean)), 0, random);
    bytes -= run.size();
    use(std::move(run));
  }
}

template <class T>
T take_any(std::vector<T>& items, Random& random) {
  std::swap(items[random.below(items.size())], items.back());
  T item = std::move(items.back());
  items.pop_back();
  return item;
}

// Each block of each file is as likely as any other, so many small files are rewritten whole. Gives how many bytes
// found no place.
std::uint64_t overwrite(FileTree& tree, std::uint64_t bytes, std::uint64_t block_bytes, Random& random) {
  std::vector<ByteSpan> blocks;
  for (auto& [path, item] : tree) {
    if (item.kind != Kind::file) continue;
    for (ByteSpan rest = item.bytes; !rest.empty(); rest = rest.subspan(blocks.back().size())) {
      blocks.push_back(rest.first(std::min(block_bytes, rest.size())));
    }
  }
  while (bytes > 0 && !blocks.empty()) {
    const ByteSpan block = take_any(blocks, random);
    const Bytes run = draw_bytes(std::min(bytes, block.size()), 0, random);
    std::ranges::copy(run, block.begin());
    bytes -= run.size();
  }
  return bytes;
}

// A path that is not taken, in a folder of that name.
std::string new_path(FileTree& tree, const std::string& folder, Random& random) {
  tree[folder] = {Kind::folder};
  const std::string path = fmt::format("{}/f{}", folder, random.below(1'000'000));
  return tree.contains(path) ? new_path(tree, folder, random) : path;
}

void move_files(FileTree& tree, Random& random) {
  std::vector<std::string> paths;
  for (const auto& [path, item] : tree) {
    if (item.kind == Kind::file) paths.push_back(path);
  }
  for (auto left = std::lround(std::ceil(kMovedShare * paths.size())); left > 0; --left) {
    auto moved = tree.extract(take_any(paths, random));
    moved.key() = new_path(tree, "/moved", random);
    tree.insert(std::move(moved));
  }
}

}  // namespace

FileTree make_tree(const BundleSpec& spec, Random& random) {
  const auto draw = [&](std::uint64_t count) { return draw_bytes(count, spec.compressible_percent / 100, random); };
  if (spec.files == 1) return {{"", {.bytes = draw(spec.bytes)}}};
  FileTree tree{{"", {Kind::folder}},
                {"/hollow", {Kind::folder}},
                {"/empty", {}},
                {"/link", {.kind = Kind::link, .bytes = to_bytes(as_bytes("empty"))}}};
  double weights = 0;
  for (std::uint32_t rank = 1; rank <= spec.files; ++rank) weights += 1.0 / rank;
  std::uint64_t left = spec.bytes;
  for (std::uint32_t rank = spec.files; rank >= 1; --rank) {
    const std::uint64_t size = rank == 1 ? left : static_cast<std::uint64_t>(spec.bytes / weights / rank);
    const std::string folder = fmt::format("/d{}", random.below(spec.files / 8 + 1));
    tree[folder] = {Kind::folder};
    tree[fmt::format("{}/f{}", folder, rank)] = {.executable = random.chance(0.2), .bytes = draw(size)};
    left -= size;
  }
  return tree;
}

void change_tree(FileTree& tree, std::uint64_t new_bytes, Random& random) {
  const std::uint64_t edit_bytes = std::clamp<std::uint64_t>(new_bytes / 4, 1, kEditBytes);
  const bool is_folder = tree.size() > 1;
  std::erase_if(tree, [](const auto& item) { return item.first.starts_with("/added"); });
  const std::uint64_t added = is_folder ? std::ceil(kAddedShare * new_bytes) : 0;
  std::uint64_t inserted = kInsertedShare * (new_bytes - added);
  inserted +=
      overwrite(tree, new_bytes - added - inserted, edit_bytes, random);  // first, so that it covers no new byte
  draw_runs(inserted, edit_bytes, random, [&](const Bytes& run) {
    Bytes& bytes = draw_file(tree, random)->second.bytes;
    bytes.insert(bytes.begin() + random.below(bytes.size() + 1), run.begin(), run.end());
  });
  if (is_folder) move_files(tree, random);
  draw_runs(added, edit_bytes, random, [&](Bytes run) {
    const std::string path = new_path(tree, "/added", random);
    tree[path] = {.bytes = std::move(run)};
  });
}

void write_tree(MemoryDisk& disk, const std::string& top, const FileTree& tree) {
  const std::uint64_t capacity = std::exchange(disk.options().capacity_bytes, UINT64_MAX);
  must(disk::remove_tree(disk.outside(), top));
  std::ignore = disk.outside().make_folder(disk::parent_of(top));
  for (const auto& [rest, item] : tree) {
    const std::string path = top + rest;
    if (item.kind == Kind::folder) must(disk.outside().make_folder(path));
    if (item.kind == Kind::link) must(disk.outside().make_link(path, std::string(as_text(item.bytes))));
    if (item.kind != Kind::file) continue;
    const auto file = must(disk.outside().open(path, disk::Access::create_new));
    must(file->write(0, item.bytes));
    must(file->set_mode(item.executable ? 0755 : 0644));
  }
  disk.options().capacity_bytes = capacity;
}

FileTree read_tree(MemoryDisk& disk, const std::string& at) {
  const std::string top = top_of(disk, at);
  FileTree tree;
  for (std::vector<std::string> todo{""}; !todo.empty();) {
    const std::string rest = std::move(todo.back());
    const std::string path = top + rest;
    todo.pop_back();
    const auto stat = disk.outside().stat(path);
    if (!stat) continue;
    Item& item = tree[rest] = {stat->kind};
    if (stat->kind == Kind::file) item = {Kind::file, (stat->mode & 0100) != 0, disk.get(path).value()};
    if (stat->kind == Kind::link) item.bytes = to_bytes(as_bytes(must(disk.outside().read_link(path))));
    if (stat->kind != Kind::folder) continue;
    for (const disk::Entry& entry : must(disk.outside().list(path))) todo.push_back(rest + "/" + entry.name);
  }
  return tree;
}

std::string first_difference(const FileTree& wanted, const FileTree& found) {
  for (const auto& [rest, item] : wanted) {
    const auto other = found.find(rest);
    if (other == found.end()) return fmt::format("\"{}\" is missing", rest);
    if (other->second == item) continue;
    if (other->second.bytes == item.bytes) return fmt::format("\"{}\" has the wrong kind or mode", rest);
    const auto at = std::ranges::mismatch(item.bytes, other->second.bytes).in1 - item.bytes.begin();
    return fmt::format("\"{}\" differs at byte {} of {}", rest, at, item.bytes.size());
  }
  return "";
}

}  // namespace kestrel::sim
