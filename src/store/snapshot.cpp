#include "store/snapshot.hpp"

#include "bundle/stream.hpp"
#include "store/paths.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint64_t kLeftFreeBytes = std::uint64_t{1} << 30, kShareOfTheRest = 10, kStepBytes = 4 << 20;

std::string path_of(const std::string& state, const bundle::SignedHead& head) {
  return disk::join(paths::version(state, head.id()), "snapshot");
}

Status copy(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree, const std::string& path) {
  const auto file = KESTREL_TRY(disk.open(path, disk::Access::create_private));
  Bytes bytes;
  for (std::uint64_t at = 0; at < tree.total_bytes(); at += bytes.size()) {
    bytes.resize(std::min(kStepBytes, tree.total_bytes() - at));
    KESTREL_TRY(bundle::read_stream(disk, top, tree, at, bytes));
    KESTREL_TRY(file->write(at, bytes));
  }
  return {};
}

}  // namespace

void take_snapshot(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head,
                   const bundle::Tree& tree, const std::string& top) {
  if (disk.free_bytes(state).value_or(0) < kLeftFreeBytes + kShareOfTheRest * tree.total_bytes()) return;
  if (!copy(disk, top, tree, path_of(state, head))) drop_snapshot(disk, state, head);
}

void drop_snapshot(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head) {
  if (disk.stat(path_of(state, head))) std::ignore = disk.remove(path_of(state, head));
}

std::string find_snapshot(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head) {
  const auto found = disk.stat(path_of(state, head));
  return found && found->size == head->total_bytes ? path_of(state, head) : "";
}

}  // namespace kestrel::store
