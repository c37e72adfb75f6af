#include "records/versions.hpp"

#include "bundle/target.hpp"
#include "records/paths.hpp"

namespace kestrel::records {

Result<Versions> read_versions(disk::FileSystem& disk, const std::string& state,
                               const std::optional<crypto::PublicKey>& publisher, IfDenied if_denied) {
  KESTREL_TRY(disk.resolve(state));
  KESTREL_TRY(check_state_format(disk, state));
  Versions versions;
  const auto folders = disk.list(paths::versions(state));
  if (!folders && folders.error().kind == Error::Kind::not_found) return versions;
  if (!folders) return tl::unexpected(folders.error());
  for (const disk::Entry& folder : *folders) {
    auto ledger = read_ledger(disk, state, folder.name);
    if (!ledger && ledger.error().kind == Error::Kind::denied && if_denied == IfDenied::fail)
      return tl::unexpected(ledger.error());
    if (!ledger) versions.without_ledger.emplace(folder.name, ledger.error());
    if (ledger && (!publisher || ledger->publisher == *publisher)) versions.ledgers.push_back(std::move(*ledger));
  }
  return versions;
}

std::vector<BundleStatus> group_by_name(std::vector<Ledger> ledgers) {
  std::ranges::sort(ledgers, [](const auto& a, const auto& b) { return a.head.supersedes(b.head); });
  std::vector<BundleStatus> bundles;
  for (Ledger& ledger : ledgers) {
    VersionStatus& version = ledger;
    if (ledger.in_out()) version.place = Place::installed;  // a repair leaves the damaged tree there until its end
    if (ledger.unshown) version.place = Place::staged;
    const bool staged = version.place == Place::staged, installed = version.place == Place::installed;
    const std::string out = (staged || installed) && !version.path.empty() ? disk::parent_of(version.path) : "";
    if (staged) version.path.clear();
    auto known = std::ranges::find(bundles, version.head->name, [](auto& b) { return b.newest.head->name; });
    const auto withdraws = [&](const Ledger& other) {
      return other.head->name == version.head->name && bundle::withdraws(other.head, version.head);
    };
    if (known == bundles.end()) {
      known = bundles.insert(known, {.newest = version});
    } else if (installed && known->newest.place != Place::installed && !known->installed) {
      if (std::ranges::none_of(ledgers, withdraws)) known->installed = version;
      if (!known->installed && !known->withdrawn) known->withdrawn = version;
    } else if (staged && !version.waiting && known->newest.waiting && !known->installed && !known->fetching) {
      known->fetching = version;
    }
    if (known->out.empty()) known->out = out;
    if (!out.empty()) known->former_outs.insert(out);
    for (const std::string& place : ledger.left) known->former_outs.insert(disk::parent_of(place));
    known->former_outs.erase(known->out);
  }
  std::ranges::sort(bundles, {}, [](const BundleStatus& status) { return status.newest.head->name; });
  return bundles;
}

}  // namespace kestrel::records
