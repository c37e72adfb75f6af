#include "store/past.hpp"

#include "bundle/names.hpp"
#include "bundle/target.hpp"
#include "store/likeness.hpp"
#include "store/paths.hpp"

namespace kestrel::store {
namespace {

// Of each bundle. The latest stays whatever its size.
constexpr std::size_t kVersionsMax = 64;
constexpr std::uint64_t kBytesMax = 32 << 20;

std::vector<disk::Entry> entries_of(disk::FileSystem& disk, const std::string& folder) {
  return disk.list(folder).value_or(std::vector<disk::Entry>{});
}

// Newest first.
std::vector<Ledger> read_past(disk::FileSystem& disk, const std::string& past) {
  std::vector<Ledger> ledgers;
  for (const disk::Entry& folder : entries_of(disk, paths::versions(past))) {
    if (auto ledger = read_saved_ledger(disk, past, folder.name, Unreadable::skip))
      ledgers.push_back(std::move(*ledger));
  }
  std::ranges::sort(ledgers, &bundle::SignedHead::supersedes, &Ledger::head);
  return ledgers;
}

Status forget_oldest(disk::FileSystem& disk, const std::string& past) {
  std::set<std::string> kept;
  std::uint64_t bytes = 0;
  for (const Ledger& ledger : read_past(disk, past)) {
    const std::string folder = paths::version(past, ledger.head.id());
    for (const std::string& file : {paths::ledger(folder), paths::pages(folder)}) {
      bytes += disk.stat(file).value_or(disk::Stat{}).size;
    }
    if (kept.empty() || (kept.size() < kVersionsMax && bytes <= kBytesMax)) kept.insert(folder);
  }
  for (const disk::Entry& entry : entries_of(disk, paths::versions(past))) {
    const std::string folder = disk::join(paths::versions(past), entry.name);
    if (!kept.contains(folder)) KESTREL_TRY(disk::remove_tree(disk, folder));
  }
  return {};
}

bool of_same_bundle(const Ledger& one, const Ledger& other) {
  return one.publisher == other.publisher && one.head->name == other.head->name;
}

Status check_against_all_before(disk::FileSystem& disk, const std::string& state, const std::string& top,
                                const Ledger& withdrawal, std::span<const Ledger* const> known, Look look) {
  const auto may_be = [&](const std::string& what) {
    return failure(Error::Kind::bad_input, "{} may {}: delete it, or give it another name if it is your own",
                   bundle::shown(top), what);
  };
  std::set<std::uint64_t> numbers;
  std::vector<bundle::Ancestry::Mark> unknown = withdrawal.head->ancestry.marks;
  const auto rule_out = [&](const std::string& folder, const Ledger& ledger) -> Status {
    if (!of_same_bundle(ledger, withdrawal) || ledger.head->number >= withdrawal.head->number) return {};
    const auto index = read_index(disk, folder, ledger.head);
    if (!index && !ledger.head->withdrawn) return {};
    const std::optional<bool> shares = ledger.head->withdrawn ? false : may_have_file_of(disk, top, *index, look);
    if (!shares) {
      return failure(Error::Kind::busy, "{} is being compared with version {}, which has been withdrawn",
                     bundle::shown(top), ledger.head->number);
    }
    if (*shares) return may_be(fmt::format("hold files of version {}, which has been withdrawn", ledger.head->number));
    numbers.insert(ledger.head->number);
    std::erase(unknown, bundle::Ancestry::mark_of(ledger.head.id()));
    return {};
  };
  for (const Ledger* ledger : known) {
    if (ledger->in_out() || ledger->head->withdrawn) KESTREL_TRY(rule_out(state, *ledger));
  }
  const std::string past = paths::past(state, withdrawal.head->name);
  for (const Ledger& ledger : read_past(disk, past)) KESTREL_TRY(rule_out(past, ledger));
  if (unknown.empty() && numbers.size() + 1 == withdrawal.head->number) return {};
  return may_be("be a withdrawn version of which this machine has no record");
}

// Programs that miss their data often leave an empty file or folder in its place.
bool may_hold_bytes(disk::FileSystem& disk, const std::string& top) {
  for (std::vector<std::string> left{top}; !left.empty();) {
    const std::string path = std::move(left.back());
    left.pop_back();
    const Result<disk::Stat> found = disk.stat(path);
    if (!found || (found->kind == disk::Kind::file && found->size > 0)) return true;
    if (found->kind != disk::Kind::folder) continue;
    const auto entries = disk.list(path);
    if (!entries) return true;
    for (const disk::Entry& entry : *entries) left.push_back(disk::join(path, entry.name));
  }
  return false;
}

}  // namespace

Status move_to_past(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head) {
  const std::string past = paths::past(state, head->name), from = paths::version(state, head.id());
  KESTREL_TRY(disk::make_private_folder(disk, disk::parent_of(past)));
  KESTREL_TRY(disk::make_folders(disk, paths::versions(past)));
  for (const disk::Entry& entry : entries_of(disk, from)) {
    const std::string path = disk::join(from, entry.name);
    if (path != paths::ledger(from) && path != paths::pages(from)) KESTREL_TRY(disk::remove_tree(disk, path));
  }
  KESTREL_TRY(disk::remove_tree(disk, paths::version(past, head.id())));
  KESTREL_TRY(disk.rename(from, paths::version(past, head.id())));
  KESTREL_TRY(disk.sync_folder(paths::versions(past)));
  return forget_oldest(disk, past);
}

std::vector<Ledger> list_past(disk::FileSystem& disk, const std::string& state, const std::string& bundle_name) {
  return read_past(disk, paths::past(state, bundle_name));
}

std::optional<Ledger> find_withdrawn_copy(disk::FileSystem& disk, const std::string& state, const std::string& top,
                                          const Ledger& target, std::vector<const Ledger*> known, bool former) {
  const auto belongs = [&](const Ledger& ledger) { return of_same_bundle(ledger, target); };
  known.push_back(&target);
  const auto is_withdrawn = [&](const Ledger& ledger) {
    const auto forbids = [&](const Ledger* it) { return belongs(*it) && bundle::withdraws(it->head, ledger.head); };
    return belongs(ledger) && std::ranges::any_of(known, forbids);
  };
  const bool later_exists = !target.head->withdrawn;
  for (const Ledger* ledger : known) {
    if (!is_withdrawn(*ledger) || !(ledger->in_out() || (ledger->served_in_place() && ledger->path == top))) continue;
    const auto index = read_index(disk, state, ledger->head);
    if (!index || is_copy_of(disk, top, *ledger, *index, later_exists, former)) return *ledger;
  }
  const std::string past = paths::past(state, target.head->name);
  for (Ledger& ledger : read_past(disk, past)) {
    if (!is_withdrawn(ledger)) continue;
    const auto index = read_index(disk, past, ledger.head);
    if (index && is_copy_of(disk, top, ledger, *index, later_exists, former)) return std::move(ledger);
  }
  return std::nullopt;
}

Status check_is_users_own(disk::FileSystem& disk, const std::string& state, const std::string& top,
                          const Ledger& withdrawal, std::span<const Ledger* const> known, Look look) {
  const bool holds_state = paths::within(disk.resolve(state).value_or(state), top);  // so nothing was installed there
  if (holds_state || !may_hold_bytes(disk, top)) return {};
  return check_against_all_before(disk, state, top, withdrawal, known, look);
}

}  // namespace kestrel::store
