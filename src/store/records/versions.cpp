#include "store/records/versions.hpp"

#include <cctype>

#include "bundle/target.hpp"
#include "store/records/paths.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::records {
namespace {

bool is_labelled_otherwise(disk::FileSystem& disk, const std::string& folder, const std::string& name) {
  const auto folded = [](unsigned char letter) { return std::tolower(letter); };
  bool labelled = false;
  for (const disk::Entry& entry : disk.list(folder).value_or(std::vector<disk::Entry>{})) {
    const std::size_t mark = entry.name.find(paths::kLabelMark);
    if (mark == std::string::npos) continue;
    if (std::ranges::equal(entry.name.substr(0, mark), name, {}, folded, folded)) return false;
    labelled = true;
  }
  return labelled;
}

// Of every bundle, if `name` is empty.
Result<Versions> read_ledgers(disk::FileSystem& disk, const std::string& state, const std::string& name,
                              const std::optional<crypto::PublicKey>& publisher, IfDenied if_denied) {
  KESTREL_TRY(disk.resolve(state));
  Versions versions;
  const auto folders = disk.list(paths::versions(state));
  if (!folders && folders.error().kind == Error::Kind::not_found) return versions;
  if (!folders) return tl::unexpected(folders.error());
  for (const disk::Entry& folder : *folders) {
    if (!name.empty() && is_labelled_otherwise(disk, disk::join(paths::versions(state), folder.name), name)) continue;
    auto ledger = read_ledger(disk, state, folder.name);
    if (!ledger && ledger.error().kind == Error::Kind::denied && if_denied == IfDenied::fail)
      return tl::unexpected(ledger.error());
    if (!ledger) versions.without_ledger.emplace(folder.name, ledger.error());
    if (ledger && (!publisher || ledger->publisher == *publisher)) versions.ledgers.push_back(std::move(*ledger));
  }
  weigh_all(disk, state, versions.ledgers);
  return versions;
}

}  // namespace

void weigh_all(disk::FileSystem& disk, const std::string& state, std::span<Ledger> ledgers) {
  trust::SharedRecords trust;
  std::map<crypto::PublicKey, std::vector<bundle::SignedHead*>> heads;
  for (Ledger& ledger : ledgers) {
    if (!trust || trust->fleet() != ledger.publisher)
      trust = read_trust(disk, state, trust::Records::none(ledger.publisher));
    ledger.weigh(*trust);
    heads[ledger.publisher].push_back(&ledger.head);
  }
  for (const auto& [fleet, its] : heads) bundle::SignedHead::spread_doubt(its);
}

Result<Versions> read_versions(disk::FileSystem& disk, const std::string& state,
                               const std::optional<crypto::PublicKey>& publisher, IfDenied if_denied) {
  KESTREL_TRY(check_state_format(disk, state));
  return read_ledgers(disk, state, "", publisher, if_denied);
}

Result<Versions> read_versions_named(disk::FileSystem& disk, const std::string& state, const std::string& name,
                                     const std::optional<crypto::PublicKey>& publisher, IfDenied if_denied) {
  return read_ledgers(disk, state, name, publisher, if_denied);
}

Result<std::vector<BundleStatus>> bundles_of(Versions versions) {
  for (const auto& lost : versions.without_ledger) {
    const auto is_it = [&](const bundle::Ancestry::Mark& mark) { return lost.first.starts_with(to_hex(mark)); };
    const auto has_replaced_it = [&](const Ledger& it) {
      return it.head.is_trusted() && it.head->audience.empty() && std::ranges::any_of(it.head->ancestry.marks, is_it);
    };
    if (lost.second.kind == Error::Kind::io && std::ranges::none_of(versions.ledgers, has_replaced_it))
      return tl::unexpected(lost.second);
  }
  return group_by_name(std::move(versions.ledgers));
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
    if (installed && !version.head.is_trusted()) version.path = ledger.top();  // it loses OUT/NAME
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
