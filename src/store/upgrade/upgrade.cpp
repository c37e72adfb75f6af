#include "store/upgrade/upgrade.hpp"

#include <charconv>
#include <map>

#include "core/disk/in_use.hpp"
#include "store/shared/staging_mark.hpp"
#include "store/upgrade/upgrade_parts.hpp"

namespace kestrel::store {
namespace {

using upgrade::Leftover;
using Ledgers = std::span<const Ledger* const>;

constexpr const char* kHomeMemo = ".home";  // names the home that a tree and its companions are being moved to

// `name` begins with NAME@ID, which has `staged_size` characters.
Leftover parse(const std::string& workshop, const std::string& name, std::size_t staged_size) {
  Leftover tree{.staged = disk::join(workshop, name.substr(0, staged_size))};
  tree.top = tree.staged;
  const std::string rest = name.substr(staged_size);
  const std::size_t digits_end = rest.find_first_not_of("0123456789", 1);
  const auto take = [&](std::size_t from, std::string_view suffix, Leftover::Kind kind) {
    if (from > rest.size() || !rest.substr(from).starts_with(suffix)) return;
    tree.top += rest.substr(0, from + suffix.size());
    tree.kind = kind;
  };
  take(0, records::kLeaving, Leftover::Kind::leaving);
  take(digits_end, ".old", Leftover::Kind::old);
  take(digits_end, ".damaged", Leftover::Kind::damaged);
  if (tree.is_replaced()) std::from_chars(&rest[1], &rest[digits_end], tree.serial);
  return tree;
}

// Whether the tree under a staged name, if there is one, has surely never had the name OUT/NAME.
bool is_vouched_for(const Context& context, const std::string& bundle_name, const Leftover& tree) {
  const auto is_of_switch = [](const std::string& ending) {
    return ending == upgrade::kSwitching || ending == kHomeMemo || disk::principal_of(ending) == ".kept" ||
           disk::principal_of(ending) == ".saved";
  };
  if (tree.kind != Leftover::Kind::staged || std::ranges::any_of(tree.endings, is_of_switch)) return false;
  if (!tree.endings.contains("")) return true;
  if (const Ledger* ledger = tree.ledger) {
    if (ledger->switching) return !ledger->arriving.empty();
    // A copy begins before the ledger is saved, and a drive may return with an older one. So only a tree that was
    // installed here with no home, by an exchange, speaks against the mark.
    const bool is_here = ledger->in_out() && ledger->path == paths::installed(context.config.out, ledger->head);
    if (ledger->place == Place::installed && is_here) {
      if (ledger->repair == Repair::linking) return true;
      if (ledger->home.empty()) return false;
    }
    if (ledger->place == Place::staged && ledger->stamp_ns != 0) return true;
  }
  return std::ranges::count(list_never_installed(context, bundle_name), tree.top, &MarkedTree::top) > 0;
}

// Oldest first.
Result<std::vector<Leftover>> list_leftovers(const Context& context, const std::string& bundle_name, Ledgers ledgers) {
  const std::string workshop = paths::workshop(context.config.out), prefix = bundle_name + paths::kLabelMark;
  const auto entries = context.disk.list(workshop);
  if (!entries && !disk::means_absent(entries.error())) return tl::unexpected(entries.error());
  std::map<std::string, Leftover> by_top;
  for (const disk::Entry& entry : entries.value_or(std::vector<disk::Entry>{})) {
    if (!entry.name.starts_with(prefix)) continue;
    const Leftover named =
        parse(workshop, entry.name, std::min(entry.name.find_first_of(".-", prefix.size()), entry.name.size()));
    Leftover& tree = by_top.try_emplace(named.top, named).first->second;
    tree.endings.insert(disk::join(workshop, entry.name).substr(tree.top.size()));
  }
  std::vector<Leftover> trees;
  for (auto& [top, tree] : by_top) {
    for (const Ledger* ledger : ledgers) {
      if (paths::staged(context.config.out, ledger->head) == tree.staged) tree.ledger = ledger;
    }
    if (!is_vouched_for(context, bundle_name, tree)) trees.push_back(std::move(tree));
  }
  std::ranges::stable_sort(trees, {}, [](const Leftover& tree) { return std::pair(tree.serial, tree.kind); });
  return trees;
}

bool is_arriving(const Leftover& tree) {
  return tree.kind == Leftover::Kind::staged && tree.ledger != nullptr && tree.ledger->switching;
}

// The version that a tree holds, as far as its name or its dates tell. A wrong one only keeps its files from pruning.
const Ledger* held_by(disk::FileSystem& disk, const Leftover& tree, Ledgers ledgers) {
  const Ledger* named = tree.ledger;
  if (named != nullptr && (tree.kind == Leftover::Kind::damaged || is_arriving(tree))) return named;
  const auto first = [&](const auto& test) {
    const auto found = std::ranges::find_if(ledgers, test);
    return found == ledgers.end() ? nullptr : *found;
  };
  const Ledger* dated = first([&](const Ledger* it) { return records::count_stamped(disk, tree.top, *it) > 0; });
  if (named == nullptr || (dated == named && tree.kind != Leftover::Kind::old)) return dated;
  if (named->repair == Repair::staging && tree.kind != Leftover::Kind::old) return named;
  const Ledger* before = first([&](const Ledger* it) { return it->in_out() && named->head.supersedes(it->head); });
  return before != nullptr ? before : dated;
}

Result<Home> find_home(const Context& context, const std::string& bundle_name, const Leftover& tree, Ledgers ledgers) {
  constexpr std::uint64_t kMemoBytesMax = 256;
  const std::string memo = tree.top + kHomeMemo;
  const Result<Bytes> noted = disk::read_file(context.disk, memo, kMemoBytesMax);
  if (!noted && !disk::means_absent(noted.error())) return tl::unexpected(noted.error());
  std::optional<Home> home = Home::named(context.config.out, bundle_name, noted ? std::string(as_text(*noted)) : "");
  if (home) {
    KESTREL_TRY(make_home(context, *home, false));
    return *home;
  }
  const Ledger* held = held_by(context.disk, tree, ledgers);
  home = KESTREL_TRY(upgrade::make_joined_home(context, bundle_name, held != nullptr ? &held->head : nullptr));
  KESTREL_TRY(disk::replace_file(context.disk, memo, as_bytes(home->name())));
  return *home;
}

// The tree goes after its logs and the files that were about to be deleted, which the pruner puts back. All else with
// its name is a note, or a copy of something that stays.
Status rehome(const Context& context, const std::string& bundle_name, const Leftover& tree, Ledgers ledgers) {
  disk::FileSystem& disk = context.disk;
  const std::string workshop = disk::parent_of(tree.top);
  for (const std::string& stopper : upgrade::list_stoppers(disk, tree.top))
    KESTREL_TRY(upgrade::remove_stopper(disk, stopper));
  std::vector<std::string> moving(disk::kCompanionSuffixes.begin(), disk::kCompanionSuffixes.end());
  std::ranges::copy_if(tree.endings, std::back_inserter(moving),
                       [](auto& it) { return it.starts_with(upgrade::kGoing); });
  moving.emplace_back();

  std::optional<Home> home;
  for (const std::string& ending : moving) {
    if (!KESTREL_TRY(disk::exists(disk, tree.top + ending))) continue;
    if (!home) home = KESTREL_TRY(find_home(context, bundle_name, tree, ledgers));
    if (!is_arriving(tree)) std::ignore = disk.set_folder_mode(home->folder, 0700);  // as the workshop was
    KESTREL_TRY(disk.rename_to_free(tree.top + ending, home->top + ending));
    KESTREL_TRY(disk.sync_folder(home->folder));
  }
  KESTREL_TRY(disk.sync_folder(workshop));
  for (const std::string& ending : tree.endings) {
    if (std::ranges::count(moving, ending) == 0) KESTREL_TRY(disk::remove_tree(disk, tree.top + ending));
  }
  KESTREL_TRY(disk::remove_tree(disk, tree.top + kHomeMemo));
  return disk.sync_folder(workshop);
}

// A switch without an exchange that got only half way is undone.
Status bring_back(const Context& context, const std::string& shown, std::span<const Leftover> trees) {
  for (const Leftover& tree : trees) {
    if (tree.kind != Leftover::Kind::leaving || !tree.endings.contains("")) continue;
    if (KESTREL_TRY(disk::exists(context.disk, shown)) || tree.endings.size() > 1) continue;
    KESTREL_TRY(context.disk.rename_to_free(tree.top, shown));
    KESTREL_TRY(context.disk.sync_folder(context.config.out));
  }
  return {};
}

}  // namespace

Status upgrade_workshop(const Context& context, const std::string& bundle_name, Ledgers ledgers) {
  disk::FileSystem& disk = context.disk;
  const std::string shown = disk::join(context.config.out, bundle_name);
  const std::vector<Leftover> trees = KESTREL_TRY(list_leftovers(context, bundle_name, ledgers));
  KESTREL_TRY(bring_back(context, shown, trees));

  const std::vector<std::string> stoppers = upgrade::list_stoppers(disk, shown);
  KESTREL_TRY(upgrade::check_unguarded(disk, shown, stoppers, trees));
  KESTREL_TRY(upgrade::gather_logs(context, shown, trees, ledgers));
  for (const std::string& stopper : stoppers) {
    if (upgrade::is_stopper(disk, stopper)) KESTREL_TRY(upgrade::remove_stopper(disk, stopper));
  }
  for (const Leftover& tree : trees) KESTREL_TRY(rehome(context, bundle_name, tree, ledgers));
  return {};
}

}  // namespace kestrel::store
