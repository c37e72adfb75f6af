#include "store/state_folder.hpp"

#include "bundle/pages.hpp"
#include "store/page_file.hpp"
#include "store/paths.hpp"

namespace kestrel::store {
namespace {

// Newest first.
Result<std::vector<Ledger>> read_versions(disk::FileSystem& disk, const std::string& state,
                                          const std::optional<crypto::PublicKey>& publisher) {
  KESTREL_TRY(disk.resolve(state));
  KESTREL_TRY(check_state_format(disk, state));
  std::vector<Ledger> versions;
  const auto folders = disk.list(paths::versions(state));
  if (!folders && folders.error().kind == Error::Kind::not_found) return versions;
  if (!folders) return tl::unexpected(folders.error());
  for (const disk::Entry& folder : *folders) {
    const auto ledger = read_ledger(disk, state, folder.name);
    if (!ledger && (ledger.error().kind == Error::Kind::io || ledger.error().kind == Error::Kind::denied)) {
      return tl::unexpected(ledger.error());
    }
    if (!ledger || (publisher && ledger->publisher != *publisher)) continue;
    VersionStatus& version = versions.emplace_back(*ledger);
    if (version.place == Place::staged) version.path.clear();
  }
  std::ranges::sort(versions, [](const auto& a, const auto& b) { return a.head.supersedes(b.head); });
  return versions;
}

}  // namespace

Status check_state_format(disk::FileSystem& disk, const std::string& state) {
  KESTREL_TRY(check_format(disk, paths::identity(state)));
  const std::string versions = paths::versions(state);
  for (const disk::Entry& folder : disk.list(versions).value_or(std::vector<disk::Entry>{})) {
    KESTREL_TRY(check_format(disk, paths::ledger(disk::join(versions, folder.name))));
  }
  return {};
}

Result<std::vector<BundleStatus>> read_bundles(disk::FileSystem& disk, const std::string& state,
                                               const std::optional<crypto::PublicKey>& publisher) {
  std::vector<BundleStatus> bundles;
  for (VersionStatus& version : KESTREL_TRY(read_versions(disk, state, publisher))) {
    const auto known = std::ranges::find(bundles, version.head->name, [](auto& b) { return b.newest.head->name; });
    if (known == bundles.end()) {
      bundles.push_back({.newest = std::move(version)});
    } else if (version.place == Place::installed && known->newest.place != Place::installed && !known->installed) {
      known->installed = std::move(version);
    }
  }
  std::ranges::sort(bundles, {}, [](const BundleStatus& status) { return status.newest.head->name; });
  return bundles;
}

Result<bool> has_several_publishers(disk::FileSystem& disk, const std::string& state) {
  const std::vector<Ledger> versions = KESTREL_TRY(read_versions(disk, state, std::nullopt));
  return std::ranges::adjacent_find(versions, std::ranges::not_equal_to{}, &Ledger::publisher) != versions.end();
}

bool peer_is_running(disk::FileSystem& disk, const std::string& state) {
  const auto file = disk.open(paths::running(state), disk::Access::read);
  if (!file) return false;
  const Status locked = (*file)->lock();
  return !locked && locked.error().kind == Error::Kind::busy;
}

bool peer_has_run(disk::FileSystem& disk, const std::string& state) {
  return disk.stat(paths::identity(state)).has_value();
}

Result<bundle::Index> read_index(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head) {
  return bundle::load_index(*head, KESTREL_TRY(read_pages(disk, state, head.id())).pages);
}

Status record_publication(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                          const bundle::SignedHead& head, const bundle::Index& index, const std::string& source) {
  Ledger ledger = Ledger::empty(publisher, head);
  ledger.place = Place::published;
  ledger.path = ledger.origin = source;
  ledger.complete = true;
  ledger.hold_all();
  SavedVersion version(disk, state, std::move(ledger));
  KESTREL_TRY(save_pages(disk, version, index.pages));
  return version.save();  // last, since a folder counts as a version once it has a ledger
}

}  // namespace kestrel::store
