#include "store/report.hpp"

#include <charconv>

#include "bundle/names.hpp"
#include "store/paths.hpp"
#include "store/stuck_list.hpp"
#include "store/versions.hpp"

namespace kestrel::store {
namespace {

// The peer may be between a write and its sync, or may have been stopped there by a full disk or a kill. A failure here
// changes nothing, since the ledgers were read from the medium.
void make_durable(disk::FileSystem& disk, const std::string& state, const std::vector<Ledger>& ledgers) {
  for (const Ledger& ledger : ledgers) {
    const std::string folder = paths::version(state, ledger.head.id());
    if (const auto file = disk.open(paths::ledger(folder), disk::Access::read)) std::ignore = (*file)->sync();
    std::ignore = disk.sync_folder(folder);
  }
  std::ignore = disk.sync_folder(paths::versions(state));
  if (const auto file = disk.open(paths::stuck(state), disk::Access::read)) std::ignore = (*file)->sync();
}

void add_stuck(std::vector<Ledger>& ledgers, const StuckList::Content& stuck) {
  for (const auto& [head, problem] : stuck.entries) {
    auto ledger = std::ranges::find(ledgers, head.id(), [](const Ledger& it) { return it.head.id(); });
    if (ledger == ledgers.end()) ledger = ledgers.insert(ledger, Ledger::empty(stuck.publisher, head));
    ledger->complete = false;
    ledger->problem = problem;
  }
}

void add_word(Versions& versions, const crypto::PublicKey& publisher, const PeerWord& word) {
  const auto head = bundle::SignedHead::parse(word.head, publisher);
  if (!head || (word.fault.empty() && versions.without_ledger.contains(to_hex(head->id())))) return;
  std::vector<Ledger>& ledgers = versions.ledgers;
  auto ledger = std::ranges::find(ledgers, head->id(), [](const Ledger& it) { return it.head.id(); });
  if (ledger == ledgers.end()) ledger = ledgers.insert(ledger, Ledger::empty(publisher, *head));
  if (word.fault.empty()) return;
  ledger->complete = false;
  if (ledger->problem.empty() && ledger->modified.empty()) ledger->problem = word.fault;
}

// A peer copies a version that is served in place to the output folder, if that has an older one. Until it has, the
// version is as good as staged.
void mark_if_uncopied(disk::FileSystem& disk, BundleStatus& bundle, bool running) {
  VersionStatus& newest = bundle.newest;
  const std::string& older = bundle.installed ? bundle.installed->path : bundle.withdrawn_path;
  if (older.empty() || newest.place == Place::staged || newest.path == older || !disk.stat(older)) return;
  newest.place = Place::staged;
  newest.origin = std::exchange(newest.path, "");
  newest.complete = false;
  if (!running) newest.problem = "the output folder has an older version until the peer runs";
  if (newest.problem.empty()) newest.problem = "the output folder still has an older version";
}

// Nothing for a folder that has never had a ledger, as while a publication is under way.
std::optional<DamagedRecord> damage_in(disk::FileSystem& disk, const std::string& folder, const Error& error) {
  DamagedRecord record;
  for (const disk::Entry& entry : disk.list(folder).value_or(std::vector<disk::Entry>{})) {
    const std::size_t mark = entry.name.find(paths::kLabelMark);
    if (mark == std::string::npos) continue;
    record.name = entry.name.substr(0, mark);
    std::from_chars(&entry.name[mark + 1], std::to_address(entry.name.end()), record.number);
  }
  if (error.kind == Error::Kind::not_found) {
    const bool just_saved = disk.stat(paths::ledger(folder)).has_value();
    if (record.name.empty() || just_saved) return std::nullopt;
  }
  record.problem = fmt::format(
      "its records are damaged, so its files cannot be checked ({}). Run the peer where it can reach the fleet, or "
      "publish again. If this lasts, remove {}",
      error.message, bundle::shown(folder));
  return record;
}

}  // namespace

Result<Report> read_report(disk::FileSystem& disk, const std::string& state,
                           const std::optional<crypto::PublicKey>& publisher, std::span<const PeerWord> words) {
  // In this order, since a version leaves the list only once it has a ledger.
  const StuckList::Content stuck = StuckList::read(disk, state);
  Versions versions = KESTREL_TRY(read_versions(disk, state, publisher));
  make_durable(disk, state, versions.ledgers);
  if (!publisher || stuck.publisher == *publisher) add_stuck(versions.ledgers, stuck);
  const crypto::PublicKey signer =
      publisher.value_or(versions.ledgers.empty() ? stuck.publisher : versions.ledgers.front().publisher);
  for (const PeerWord& word : words) add_word(versions, signer, word);

  Report report{group_by_name(std::move(versions.ledgers))};
  const bool running = peer_is_running(disk, state);
  for (BundleStatus& bundle : report.bundles) {
    const auto settles = [&](const PeerWord& word) {  // a fault may be that the output folder hangs
      return (word.complete || !word.fault.empty()) && std::ranges::equal(word.head, bundle.newest.head.bytes());
    };
    if (std::ranges::none_of(words, settles)) mark_if_uncopied(disk, bundle, running);
  }
  const auto name_of = [](const BundleStatus& status) { return status.newest.head->name; };
  for (const auto& [folder, error] : versions.without_ledger) {
    const std::optional<DamagedRecord> record = damage_in(disk, disk::join(paths::versions(state), folder), error);
    if (!record) continue;
    const auto sound = std::ranges::find(report.bundles, record->name, name_of);
    if (sound != report.bundles.end() && sound->newest.head->number >= record->number) continue;
    if (sound != report.bundles.end()) report.bundles.erase(sound);
    report.damaged.push_back(*record);
  }
  std::ranges::sort(report.damaged, {}, [](const DamagedRecord& it) { return std::pair(it.name, ~it.number); });
  const auto older = std::ranges::unique(
      report.damaged, [](const auto& a, const auto& b) { return !a.name.empty() && a.name == b.name; });
  report.damaged.erase(older.begin(), older.end());
  return report;
}

}  // namespace kestrel::store
