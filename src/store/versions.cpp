#include "store/versions.hpp"

#include <cctype>
#include <charconv>

#include "store/paths.hpp"

namespace kestrel::store {

Label read_label(disk::FileSystem& disk, const std::string& folder) {
  Label label;
  for (const disk::Entry& entry : disk.list(folder).value_or(std::vector<disk::Entry>{})) {
    const std::size_t mark = entry.name.find(paths::kLabelMark);
    if (mark == std::string::npos) continue;
    label.name = entry.name.substr(0, mark);
    std::from_chars(&entry.name[mark + 1], std::to_address(entry.name.end()), label.number);
  }
  return label;
}

Result<Versions> read_versions(disk::FileSystem& disk, const std::string& state,
                               const std::optional<crypto::PublicKey>& publisher, std::string_view name) {
  KESTREL_TRY(disk.resolve(state));
  KESTREL_TRY(check_state_format(disk, state));
  Versions versions;
  const auto folders = disk.list(paths::versions(state));
  if (!folders && folders.error().kind == Error::Kind::not_found) return versions;
  if (!folders) return tl::unexpected(folders.error());
  for (const disk::Entry& folder : *folders) {
    // Each ledger costs a read from the medium and the check of a signature.
    const std::string its_name =
        name.empty() ? "" : read_label(disk, disk::join(paths::versions(state), folder.name)).name;
    const auto folded = [](unsigned char letter) { return std::tolower(letter); };
    if (!its_name.empty() && !std::ranges::equal(its_name, name, {}, folded, folded)) continue;
    auto ledger = read_ledger(disk, state, folder.name);
    if (!ledger && ledger.error().kind == Error::Kind::denied) return tl::unexpected(ledger.error());
    if (!ledger) versions.without_ledger.emplace(folder.name, ledger.error());
    if (ledger && (!publisher || ledger->publisher == *publisher)) versions.ledgers.push_back(std::move(*ledger));
  }
  return versions;
}

std::vector<BundleStatus> group_by_name(std::vector<Ledger> ledgers) {
  std::ranges::sort(ledgers, [](const auto& a, const auto& b) {
    return a.head->name != b.head->name ? a.head->name < b.head->name : a.head.supersedes(b.head);
  });
  std::vector<BundleStatus> bundles;
  for (Ledger& ledger : ledgers) {
    VersionStatus& version = ledger;
    if (ledger.in_out()) version.place = Place::installed;  // a repair leaves the damaged tree there until its end
    const bool staged = version.place == Place::staged, installed = version.place == Place::installed;
    const std::string out = (staged || installed) && !version.path.empty() ? disk::parent_of(version.path) : "";
    if (staged) version.path.clear();
    BundleStatus* known = bundles.empty() ? nullptr : &bundles.back();
    if (known == nullptr || known->newest.head->name != version.head->name) {
      known = &bundles.emplace_back(BundleStatus{.newest = version});
    } else if (installed && known->newest.place != Place::installed && !known->installed) {
      known->installed = version;
    } else if (staged && !version.waiting && known->newest.waiting && !known->installed && !known->fetching) {
      known->fetching = version;
    }
    if (known->out.empty()) known->out = out;
  }
  return bundles;
}

}  // namespace kestrel::store
