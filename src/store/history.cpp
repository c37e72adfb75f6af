#include "store/history.hpp"

#include "bundle/target.hpp"
#include "store/guarded.hpp"
#include "store/installer.hpp"
#include "store/likeness.hpp"
#include "store/past.hpp"
#include "store/paths.hpp"
#include "store/stoppers.hpp"
#include "store/switch_check.hpp"

namespace kestrel::store {
namespace {

bool may_foretell_switch(const Ledger& ledger) {
  return ledger.switching || (ledger.place == Place::staged && ledger.held.all());
}

}  // namespace

void History::add(std::unique_ptr<SavedVersion> version) {
  version->close();
  const auto older = std::ranges::find_if(versions_, [&](auto& it) { return version->head().supersedes(it->head()); });
  versions_.insert(older, std::move(version));
}

std::unique_ptr<SavedVersion> History::take(const VersionId& id) {
  const auto found = std::ranges::find(versions_, id, [](const auto& it) { return it->head().id(); });
  std::unique_ptr<SavedVersion> version = std::move(*found);
  versions_.erase(found);
  return version;
}

SavedVersion* History::find(const VersionId& id) const {
  const auto found = std::ranges::find(versions_, id, [](const auto& it) { return it->head().id(); });
  return found == versions_.end() ? nullptr : found->get();
}

std::vector<VersionId> History::ids() const {
  std::vector<VersionId> ids;
  ids.reserve(versions_.size());
  for (const auto& version : versions_) ids.push_back(version->head().id());
  return ids;
}

const Ledger* History::installed_before(const bundle::SignedHead& head) const {
  const auto found = std::ranges::find_if(
      versions_, [&](const auto& version) { return version->ledger().in_out() && head.supersedes(version->head()); });
  return found == versions_.end() ? nullptr : &(*found)->ledger();
}

const Ledger* History::forbidder_of(const Ledger& ledger, const Ledger& newest) const {
  if (bundle::withdraws(newest.head, ledger.head)) return &newest;
  const auto oldest = std::find_if(versions_.rbegin(), versions_.rend(),
                                   [&](const auto& it) { return bundle::withdraws(it->head(), ledger.head); });
  return oldest == versions_.rend() ? nullptr : &(*oldest)->ledger();
}

bool History::withdrawn(const Ledger& ledger, const Ledger& newest) const {
  return forbidder_of(ledger, newest) != nullptr;
}

const Ledger* History::successor_of(const Replaced& tree, const Ledger& newest) const {
  for (const auto& version : versions_) {
    if (tree.replaced_by(context_.config.out, version->head())) return &version->ledger();
  }
  return tree.replaced_by(context_.config.out, newest.head) ? &newest : nullptr;
}

const Ledger* History::held_by(const Replaced& tree, const Ledger& newest) const {
  const Ledger* successor = successor_of(tree, newest);
  if (tree.damaged) return successor;
  if (successor != nullptr) return installed_before(successor->head);
  for (const Ledger& dropped : list_past(context_.disk, context_.config.state, newest.head->name)) {
    if (tree.replaced_by(context_.config.out, dropped.head)) return installed_before(dropped.head);
  }
  // A withdrawal on a full disk leaves no record. Trees go oldest first, and their records with them.
  const auto oldest =
      std::find_if(versions_.rbegin(), versions_.rend(), [](auto& it) { return it->ledger().in_out(); });
  return oldest == versions_.rend() ? nullptr : &(*oldest)->ledger();
}

std::shared_ptr<const bundle::Index> History::index_of(const Ledger& ledger) const {
  auto index = read_index(context_.disk, context_.config.state, ledger.head);
  return index ? std::make_shared<const bundle::Index>(std::move(*index)) : nullptr;
}

Earlier History::describe(const std::string& top, const Ledger* ledger, const Ledger& newest) const {
  const std::string& state = context_.config.state;
  const std::string target = paths::installed(context_.config.out, newest.head);
  if (ledger != nullptr && ledger->path == target) return Earlier::of(context_.disk, top, *ledger, index_of(*ledger));
  // The output folder may be a copy of the one that the ledger is about.
  const auto index = ledger != nullptr ? index_of(*ledger) : nullptr;
  if (index && bears_stamps(context_.disk, top, *ledger, *index)) {
    Earlier copy = Earlier::of(context_.disk, top, *ledger, index);
    copy.proven_ns = 0;
    return copy;
  }
  std::optional<Ledger> latest;
  for (const disk::Entry& folder : context_.disk.list(paths::versions(state)).value_or(std::vector<disk::Entry>{})) {
    auto other = read_ledger(context_.disk, state, folder.name);
    if (!other || other->publisher == newest.publisher || !other->in_out() || other->path != target) continue;
    if (!latest || other->proven_ns > latest->proven_ns) latest = std::move(*other);
  }
  return latest ? Earlier::of(context_.disk, top, *latest, index_of(*latest)) : Earlier{.top = top};
}

std::optional<Earlier> History::earlier(const Ledger& newest) const {
  const std::string target = paths::installed(context_.config.out, newest.head);
  if (!context_.disk.stat(target)) return std::nullopt;
  Earlier found = describe(target, newest.repair == Repair::staging ? &newest : installed_before(newest.head), newest);
  if (found.stamp_ns != 0) return found;
  // The output folder may have been renamed. The modes of a private version are then still not the owner's wish.
  const auto was_installed = [](const Ledger& ledger) { return ledger.proven_ns != 0 && !ledger.served_in_place(); };
  const Ledger* last = was_installed(newest) ? &newest : nullptr;
  for (const auto& version : versions_) {
    if (last == nullptr && was_installed(version->ledger())) last = &version->ledger();
  }
  const auto index = last != nullptr && last->head->is_private ? index_of(*last) : nullptr;
  for (std::uint32_t entry = 0; index && !found.is_private && entry < index->tree.entries().size(); ++entry) {
    const auto stat = context_.disk.stat(disk::join(target, index->tree.path(entry)));
    found.is_private = stat && last->stamps.contains(stat->modified_ns);
  }
  return found;
}

std::optional<std::string> History::top_of(const VersionId& id, const Ledger& newest) const {
  const SavedVersion* version = find(id);
  if (version == nullptr) return std::nullopt;
  const Ledger& ledger = version->ledger();
  if (ledger.place == Place::published || ledger.place == Place::seed) return ledger.path;
  if (!ledger.in_out()) return paths::staged(context_.config.out, ledger.head);
  if (!newest.in_out() && installed_before(newest.head) == &ledger) return ledger.path;
  for (const Replaced& tree : list_replaced(context_, ledger.head->name).value_or(std::vector<Replaced>{})) {
    if (!tree.damaged && held_by(tree, newest) == &ledger) return tree.top;
  }
  return std::nullopt;
}

void History::keep(std::set<VersionId> ids) {
  if (std::exchange(kept_, std::move(ids)) != kept_) restart_pruning();
}

std::vector<bundle::LocalCopy> History::copies(const Ledger& newest, const std::vector<std::string>& seeds) const {
  const std::string& out = context_.config.out;
  std::vector<bundle::LocalCopy> copies;
  const auto is_new = [&](const std::string& top, bool is_seed = false) {
    const auto is_there = [top, is_seed](disk::FileSystem& disk) {
      if (is_seed) probe(disk, top);
      return disk.stat(top).has_value();
    };
    return !top.empty() && std::ranges::count(copies, top, &bundle::LocalCopy::top) == 0 &&
           guarded(is_seed ? context_.config.seed_guard : nullptr, context_.disk, top, is_there).value_or(false);
  };
  for (const auto& version : versions_) {
    const Ledger& ledger = version->ledger();
    const std::string top = top_of(ledger.head.id(), newest).value_or("");
    if (ledger.held.count() == 0 || !is_new(top, ledger.place == Place::seed)) continue;
    // A publisher edits its files in place, and a seed may have been swapped for a newer one, so those are read afresh.
    const bool own = ledger.place == Place::staged || ledger.place == Place::installed;
    auto index = own ? index_of(ledger) : nullptr;
    copies.push_back(
        {top, index,
         index && !ledger.held.all() && ledger.repair == Repair::none ? std::optional(ledger.held) : std::nullopt});
  }
  std::vector<std::string> others = seeds;
  others.push_back(paths::installed(out, newest.head));
  if (newest.place != Place::published) others.push_back(newest.path);
  if (newest.stamp_ns == 0 && !newest.in_out()) {  // its ledger may have been lost
    others.push_back(paths::staged(out, newest.head));
    for (const Replaced& tree : list_replaced(context_, newest.head->name).value_or(std::vector<Replaced>{})) {
      if (tree.replaced_by(out, newest.head)) others.push_back(tree.top);
    }
  }
  for (const MarkedTree& orphan : orphans(newest)) others.push_back(orphan.top);
  for (const std::string& top : others) {
    if (is_new(top, newest.place == Place::seed && top == newest.path)) copies.push_back({.top = top});
  }
  return copies;
}

std::vector<MarkedTree> History::orphans(const Ledger& newest) const {
  std::vector<MarkedTree> trees = list_never_installed(context_, newest.head->name);
  std::erase_if(trees, [&](const MarkedTree& tree) {
    const auto owns = [&](const bundle::SignedHead& head) {
      return paths::staged(context_.config.out, head) == tree.top;
    };
    return (owns(newest.head) && !newest.served_in_place()) ||
           std::ranges::any_of(versions_, owns, &SavedVersion::head);
  });
  return trees;
}

Status History::clear_staged_name(const Ledger& newest) {
  const std::string top = paths::staged(context_.config.out, newest.head);
  if (newest.stamp_ns != 0 || newest.in_out() || !KESTREL_TRY(exists(context_.disk, top))) return {};
  if (std::ranges::count(list_never_installed(context_, newest.head->name), top, &MarkedTree::top) > 0) return {};
  KESTREL_TRY(hand_to_pruner(top, newest));
  return context_.disk.sync_folder(disk::parent_of(top));
}

Status History::hand_to_pruner(const std::string& top, const Ledger& newest, bool damaged) {
  restart_pruning();
  return context_.disk.rename(top, KESTREL_TRY(next_replaced_path(context_, newest.head, damaged)));
}

Status History::spare_work(const Ledger& ledger) {
  if (ledger.place != Place::staged || !KESTREL_TRY(may_hold_work(context_.disk, context_.config.state, ledger)))
    return {};
  KESTREL_TRY(hand_to_pruner(paths::staged(context_.config.out, ledger.head), ledger, true));
  return context_.disk.sync_folder(paths::workshop(context_.config.out));
}

Status History::settle() {
  for (const auto& version : versions_) {
    KESTREL_TRY(settle_switch(context_, version->ledger()));
    // Whether its switch has happened may be known only from the output folder, which is about to change.
    if (version->ledger().place != Place::installed && !may_foretell_switch(version->ledger())) continue;
    KESTREL_TRY(version->save());
    version->close();
  }
  return {};
}

Status History::settle_unless_full() {
  Status settled = settle();
  return settled || settled.error().kind == Error::Kind::no_space ? Status{} : settled;
}

Status History::drop(std::size_t at) {
  const SavedVersion& version = *versions_[at];
  const Ledger& ledger = version.ledger();
  KESTREL_TRY(context_.stuck.save_successor_of(ledger.head));  // or `status` would go back to an earlier version
  KESTREL_TRY(settle_switch(context_, ledger));
  KESTREL_TRY(spare_work(ledger));
  KESTREL_TRY(unmark_switch(context_, ledger.head));
  const bool seeded_out =
      ledger.place == Place::seed && ledger.path == paths::installed(context_.config.out, ledger.head);
  // A tree that a power cut brought back without its record would be taken for somebody's work.
  if (ledger.in_out()) KESTREL_TRY(context_.disk.sync_folder(paths::workshop(context_.config.out)));
  // A withdrawn tree is named after the version that evicted it, and only that one's head tells what it holds.
  const bool names_tree = std::ranges::any_of(
      list_replaced(context_, ledger.head->name).value_or(std::vector<Replaced>{}),
      [&](const Replaced& tree) { return !tree.damaged && tree.replaced_by(context_.config.out, ledger.head); });
  // A full disk must not hold it up.
  if (ledger.in_out() || seeded_out || names_tree || ledger.head->withdrawn)
    std::ignore = move_to_past(context_.disk, context_.config.state, ledger.head);
  if (may_foretell_switch(ledger)) {  // without its staged tree, such a ledger would seem to be installed
    KESTREL_TRY(disk::remove_tree(context_.disk, version.folder()));
    KESTREL_TRY(context_.disk.sync_folder(disk::parent_of(version.folder())));
  }
  if (ledger.place == Place::staged) {
    KESTREL_TRY(disk::remove_tree(context_.disk, paths::staged(context_.config.out, ledger.head)));
  }
  KESTREL_TRY(disk::remove_tree(context_.disk, version.folder()));
  versions_.erase(versions_.begin() + static_cast<std::ptrdiff_t>(at));
  return {};
}

std::size_t History::count_held(const Ledger& ledger, const std::set<BlobRef>& wanted) const {
  const Bitmap& held = ledger.held;
  const auto index = wanted.empty() || held.count() == 0 ? nullptr : index_of(ledger);
  std::size_t count = 0;
  for (auto at = held.find(true); index && at < held.size(); at = held.find(true, at + 1)) {
    count += wanted.count(index->segments[at].plain);
  }
  return count;
}

Status History::drop_unfinished(const Ledger& newest, const bundle::Index* index, std::size_t kept, bool spare_useful) {
  std::vector<const Ledger*> unfinished;
  for (const auto& version : versions_) {
    const Ledger& ledger = version->ledger();
    if (ledger.place != Place::staged || ledger.head->withdrawn) continue;
    if (newest.in_out() && ledger.saved_bytes > 0 && ledger.head.supersedes(newest.head)) continue;
    if (ledger.in_out()) {
      KESTREL_TRY(settle_switch(context_, ledger));
      KESTREL_TRY(spare_work(ledger));
      KESTREL_TRY(disk::remove_tree(context_.disk, paths::staged(context_.config.out, ledger.head)));  // a repair
    } else if (version != versions_.front() || newest.head.supersedes(ledger.head)) {
      unfinished.push_back(&ledger);
    }
  }
  if (unfinished.size() <= kept) return {};

  std::set<BlobRef> wanted;
  for (std::uint32_t at = 0; index != nullptr && at < index->segments.size(); ++at) {
    if (newest.place != Place::staged || !newest.held.test(at)) wanted.insert(index->segments[at].plain);
  }
  std::map<const Ledger*, std::size_t> use;
  for (const Ledger* ledger : unfinished) use[ledger] = count_held(*ledger, wanted);
  std::ranges::stable_sort(unfinished, std::greater{}, [&](const Ledger* ledger) {
    return std::tuple(use[ledger], kept_.contains(ledger->head.id()), ledger->held.count());
  });
  for (const Ledger* ledger : std::span(unfinished).subspan(kept)) {
    if (spare_useful && use[ledger] > 0) continue;
    const auto found = std::ranges::find(versions_, ledger, [](const auto& it) { return &it->ledger(); });
    on_drop_(**found, kept);
    KESTREL_TRY(drop(found - versions_.begin()));
  }
  return {};
}

Retention& History::retention(const Ledger& newest) {
  newest_ = &newest;
  if (retention_) return *retention_;
  const auto describe_tree = [this](const Replaced& tree) {
    Earlier described = describe(tree.top, held_by(tree, *newest_), *newest_);
    // The ledger's own times have moved on with the repair.
    if (tree.damaged) described.proven_ns = 0;
    return described;
  };
  const auto needed = [this](const Replaced& tree) {
    const Ledger* held = held_by(tree, *newest_);
    return held != nullptr && !tree.damaged && kept_.contains(held->head.id());
  };
  return retention_.emplace(context_, newest.head->name, describe_tree, needed);
}

void History::restart_pruning() {
  if (retention_) retention_->stop();
  swept_ = false;
}

Result<Time> History::prune_step(Time now, const Ledger& newest, const std::shared_ptr<const bundle::Index>& index,
                                 bool complete) {
  now_ = now;
  const Ledger* previous = installed_before(newest.head);
  retention(newest).set_ended(newest.head->withdrawn || (previous != nullptr && withdrawn(*previous, newest)));
  const Time next = KESTREL_TRY(retention_->step(now, index));
  if (next <= now) swept_ = false;
  if (next <= now || swept_ || !complete) return next;
  KESTREL_TRY(sweep(newest));
  return swept_ ? next : now;
}

bool History::make_room(const Ledger& newest, const std::shared_ptr<const bundle::Index>& index) {
  const auto count = [&] {
    return list_replaced(context_, newest.head->name).value_or(std::vector<Replaced>{}).size();
  };
  const std::size_t before = count();
  if (before == 0) {
    const auto removed = [&](const MarkedTree& tree) { return disk::remove_tree(context_.disk, tree.top).has_value(); };
    return std::ranges::any_of(orphans(newest), removed);
  }
  const auto free_bytes = [&] { return context_.disk.space(context_.config.out).value_or(disk::Space{}).bytes; };
  const std::uint64_t free_before = free_bytes();
  retention(newest).give_up();
  while (retention_->step(now_, index).value_or(kNever) <= now_) continue;
  swept_ = false;
  return count() < before || free_bytes() > free_before;  // a tree may stay for one file that is open
}

// Removes the records that no tree needs, and the scraps that a crash has left in the workshop.
Status History::sweep(const Ledger& newest) {
  const std::string &out = context_.config.out, &name = newest.head->name;
  KESTREL_TRY(disk::make_folders(context_.disk, paths::workshop(out)));
  const std::size_t settled = KESTREL_TRY(list_replaced(context_, name)).size();
  KESTREL_TRY(settle());
  const std::vector<Replaced> trees = KESTREL_TRY(list_replaced(context_, name));
  if (trees.size() != settled) {
    restart_pruning();
    return {};
  }

  const Ledger* installed = newest.in_out() ? nullptr : installed_before(newest.head);
  // Nothing else says that its files have gone, if a rival of the withdrawal has won.
  const Ledger* forbidder = installed != nullptr ? forbidder_of(*installed, newest) : nullptr;
  std::set<const Ledger*> needed{installed, forbidder};
  std::vector<std::string> tops;
  for (const Replaced& tree : trees) {
    needed.insert({successor_of(tree, newest), held_by(tree, newest)});
    tops.push_back(tree.top);
  }
  for (std::size_t at = versions_.size(); at-- > 0;) {
    const Ledger& ledger = versions_[at]->ledger();
    const bool forbids_with_files = &ledger == forbidder && !ledger.head->withdrawn;
    if (ledger.head.supersedes(newest.head) || kept_.contains(ledger.head.id()) || forbids_with_files) {
      if (!ledger.in_out()) tops.push_back(paths::staged(out, ledger.head));
    } else if (!needed.contains(&ledger)) {
      KESTREL_TRY(drop(at));
    }
  }
  if (KESTREL_TRY(list_replaced(context_, name)).size() != settled) return {};  // a dropped tree has joined them
  // The records may have been set back, and the peer hear of a later version again.
  for (const MarkedTree& orphan : orphans(newest)) {
    if (orphan.number <= newest.head->number) KESTREL_TRY(disk::remove_tree(context_.disk, orphan.top));
    if (orphan.number > newest.head->number) tops.push_back(orphan.top);
  }
  std::vector<disk::Entry> entries = KESTREL_TRY(context_.disk.list(paths::workshop(out)));
  std::ranges::sort(entries, {}, &disk::Entry::name);  // so each tree comes before its mark
  for (const disk::Entry& entry : entries) {
    const std::string path = disk::join(paths::workshop(out), entry.name);
    const auto owns = [&](const std::string& top) { return path.starts_with(top); };
    if (!entry.name.starts_with(name + '@') || std::ranges::any_of(tops, owns)) continue;
    // For a moment after an exchange, the replaced tree has the staged one's name.
    const bool has_staged_name = entry.name.find('.', name.size()) == std::string::npos;
    if (!has_staged_name && !path.ends_with(paths::kLeavingSuffix) && !is_kept_log(path)) {
      // The last move that such a memo or mark was for may not be durable yet.
      if (path.ends_with(paths::kAsideMemoSuffix) || path.ends_with(paths::kSwitchingSuffix)) {
        KESTREL_TRY(context_.disk.sync_folder(paths::workshop(out)));
      }
      KESTREL_TRY(disk::remove_tree(context_.disk, path));
      continue;
    }
    return hand_to_pruner(path, newest);  // it may have been installed once, by a version whose record is lost
  }
  KESTREL_TRY(remove_idle_marks(context_, name));
  swept_ = true;
  return {};
}

}  // namespace kestrel::store
