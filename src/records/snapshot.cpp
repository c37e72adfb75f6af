#include "records/snapshot.hpp"

#include "records/paths.hpp"
#include "records/versions.hpp"

namespace kestrel::records {
namespace {

std::string snapshot_in(const std::string& version_folder) { return disk::join(version_folder, "snapshot"); }

}  // namespace

std::string snapshot_path(const std::string& state, const bundle::VersionId& version) {
  return snapshot_in(paths::version(state, version));
}

std::string find_snapshot(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head) {
  const std::string path = snapshot_path(state, head.id());
  const auto found = disk.stat(path);
  return found && found->size == head->total_bytes ? path : "";
}

bundle::LocalCopy as_published(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head,
                               bundle::LocalCopy origin) {
  const std::string path = find_snapshot(disk, state, head);
  if (path.empty()) return origin;
  bundle::Index one_file{.segments = origin.index->segments};
  if (!one_file.tree.add({.kind = bundle::Entry::Kind::file, .size = head->total_bytes})) return origin;
  return {.top = path, .index = std::make_shared<const bundle::Index>(std::move(one_file))};
}

std::string draft_path(const std::string& publisher_folder, const std::string& bundle_name) {
  return disk::join(publisher_folder, bundle_name + std::string(kDraftSuffix));
}

void drop_idle_draft(disk::FileSystem& disk, const std::string& path) {
  const auto file = disk.open(path, disk::Access::write);
  if (file && (*file)->lock() && disk.remove(path)) std::ignore = disk.sync_folder(disk::parent_of(path));
}

void drop_snapshots(disk::FileSystem& disk, const std::string& state, const std::string& bundle_name,
                    std::span<const bundle::SignedHead> kept) {
  const auto drop = [&](const std::string& path) {
    if (disk.stat(path) && disk.remove(path)) std::ignore = disk.sync_folder(disk::parent_of(path));
  };
  const Versions versions =
      read_versions_named(disk, state, bundle_name, std::nullopt, IfDenied::leave_out).value_or(Versions{});
  for (const Ledger& ledger : versions.ledgers) {
    if (ledger.head->name == bundle_name && std::ranges::count(kept, ledger.head.id(), &bundle::SignedHead::id) == 0)
      drop(snapshot_path(state, ledger.head.id()));
  }
  for (const auto& [folder, error] : versions.without_ledger)
    drop(snapshot_in(disk::join(paths::versions(state), folder)));
}

}  // namespace kestrel::records
