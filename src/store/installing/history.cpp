#include "store/installing/history.hpp"

#include "bundle/target.hpp"
#include "store/records/former_drives.hpp"
#include "store/records/past.hpp"
#include "store/records/patch_folder.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"
#include "store/records/snapshot.hpp"
#include "store/records/trust_files.hpp"
#include "store/serving/server.hpp"
#include "store/shared/account.hpp"
#include "store/shared/guarded.hpp"
#include "store/staging/thinning.hpp"
#include "store/staging/unrecorded.hpp"
#include "store/upgrade/upgrade.hpp"

namespace kestrel::store {
namespace {

constexpr std::size_t kUnfinishedKeptMax = 4;

// Leaves only what can prove a version's files, and none of their bytes.
Status strip(disk::FileSystem& disk, const SavedVersion& version) {
  const std::string& folder = version.folder();
  const std::set stay{paths::ledger(folder), paths::pages(folder), paths::slices(folder),
                      paths::label(folder, *version.head())};
  for (const disk::Entry& entry : disk.list(folder).value_or(std::vector<disk::Entry>{})) {
    if (const std::string path = disk::join(folder, entry.name); !stay.contains(path))
      KESTREL_TRY(disk::remove_tree(disk, path));
  }
  return {};
}

// Whether `rollback` made its files, in the state folder.
bool lies_in_past(disk::FileSystem& disk, const std::string& state, const Ledger& ledger) {
  const std::string files = records::Past(disk, state, ledger.head->name).files_path(ledger.head->number);
  return ledger.path == files || ledger.origin == files;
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
  return ledger.publisher == newest.publisher ? forbidder_of(ledger, newest) != nullptr : newest.head->withdrawn;
}

bool History::has_withdrawn(const Ledger& newest) const {
  return std::ranges::any_of(versions_, [&](const auto& it) { return withdrawn(it->ledger(), newest); });
}

std::vector<std::unique_ptr<SavedVersion>>& History::foreign(const Ledger& newest) {
  if (foreign_) return *foreign_;
  auto& found = foreign_.emplace();
  const std::string& state = context_.config.state;
  for (const std::string& folder : context_.foreign.folders_of(newest.head->name)) {
    auto other = records::read_saved_ledger(context_.disk, state, folder);
    if (!other) continue;
    std::ignore = records::learn_switch(context_.disk, state, *other);
    found.push_back(std::make_unique<SavedVersion>(context_.disk, state, std::move(*other)));
  }
  std::ranges::sort(found, std::greater{},
                    [](const auto& it) { return std::pair(it->ledger().stamp_ns, it->head()->number); });
  return found;
}

std::vector<const Ledger*> History::all_ledgers(const Ledger& newest) {
  std::vector<const Ledger*> all{&newest};
  for (const auto& version : versions_) all.push_back(&version->ledger());
  std::ranges::sort(all, [](const Ledger* a, const Ledger* b) { return a->head.supersedes(b->head); });
  if (!foreign_ && !newest.head->withdrawn) return all;
  for (const auto& version : foreign(newest)) all.push_back(&version->ledger());
  return all;
}

const Ledger* History::record_of(const Home& home, const Ledger& newest) {
  const auto find_in = [](const std::vector<const Ledger*>& all, const auto& test) {
    const auto found = std::ranges::find_if(all, test);
    return found == all.end() ? nullptr : *found;
  };
  const auto names_it = [&](const Ledger* it) { return home.is_of(it->head.id()); };
  if (const Ledger* own = find_in(all_ledgers(newest), names_it)) return own;
  if (!home.is_of({})) foreign(newest);
  const std::vector<const Ledger*> all = all_ledgers(newest);
  const Ledger* named = find_in(all, names_it);
  if (named == nullptr) named = find_in(all, [&](const Ledger* it) { return it->home == home.name(); });
  return named != nullptr || home.is_of({}) ? named : noted_record_of(home, newest);
}

const Ledger* History::find_noted(const Ledger& newest,
                                  const std::function<bool(const Ledger&, const std::string& state)>& fits) {
  for (const auto& [id, noted] : noted_) {
    if (fits(noted.ledger, noted.state)) return &noted.ledger;
  }
  disk::FileSystem& disk = context_.disk;
  for (const std::string& state : records::FormerDrives(disk, context_.config.state).records_of(newest.head->name)) {
    for (const disk::Entry& folder : disk.list(paths::versions(state)).value_or(std::vector<disk::Entry>{})) {
      const Result<Ledger> ledger = records::read_saved_ledger(disk, state, folder.name);
      if (ledger && fits(*ledger, state))
        return &noted_.emplace(ledger->head.id(), Noted{*ledger, state}).first->second.ledger;
    }
  }
  return nullptr;
}

const Ledger* History::noted_record_of(const Home& home, const Ledger& newest) {
  const auto is_its = [&](const Ledger& it, const std::string& /*state*/) { return home.is_of(it.head.id()); };
  if (const Ledger* noted = find_noted(newest, is_its)) return noted;
  disk::FileSystem& disk = context_.disk;
  const auto head =
      bundle::SignedHead::parse_any_signer(read_description(disk, home.out(), home).head, newest.publisher);
  if (!head || !home.is_of(head->id()) || (*head)->name != newest.head->name) return nullptr;
  Ledger described = Ledger::empty(newest.publisher, *head);
  described.place = Place::installed;
  described.path = paths::installed(home.out(), *head);
  described.home = home.name();
  const auto trust = records::read_trust(disk, context_.config.state, trust::Records::none(newest.publisher));
  if (head->validity(*trust) == trust::Validity::early) return nullptr;  // anybody may have signed it
  described.weigh(*trust);
  return &noted_.emplace(head->id(), Noted{std::move(described), ""}).first->second.ledger;
}

bool History::is_only_noted(const Ledger& ledger) const {
  const auto found = noted_.find(ledger.head.id());
  return found != noted_.end() && &found->second.ledger == &ledger;
}

const Ledger* History::returned_at_name(const Ledger& newest) {
  const std::string path = paths::installed(context_.config.out, newest.head);
  const std::optional<Home> origin = records::read_origin(context_.disk, path).home;
  const Ledger* record = origin ? record_of(*origin, newest) : nullptr;
  if (record != nullptr) return is_only_noted(*record) || withdrawn(*record, newest) ? record : nullptr;
  // Releases before 0.3.0 left no word of a tree's version, but gave its files their dates.
  const auto found = context_.disk.stat(path);
  if (!found || found->kind == disk::Kind::link || recorded_at_name(newest) != nullptr) return nullptr;
  return find_noted(newest, [&](const Ledger& it, const std::string& state) {
    if (state.empty() || !withdrawn(it, newest)) return false;
    const auto index = records::read_index(context_.disk, state, it.head, records::SliceHashes::leave);
    return index && inspect::bears_stamps(context_.disk, path, index->tree, it.stamps);
  });
}

const Ledger* History::recorded_at_name(const Ledger& newest) {
  const std::string path = paths::installed(context_.config.out, newest.head);
  const auto has_name = [&](const Ledger* it) { return it->in_out() && it->path == path; };
  if (std::ranges::none_of(all_ledgers(newest), has_name) && records::has_name(context_.disk, path) == true)
    foreign(newest);
  const std::vector<const Ledger*> all = all_ledgers(newest);
  const auto found = std::ranges::find_if(all, has_name);
  return found == all.end() ? nullptr : *found;
}

void History::forget_name(const Ledger& newest) {
  const std::string path = paths::installed(context_.config.out, newest.head);
  for (const auto* versions : {&versions_, &foreign(newest)}) {
    for (const auto& version : *versions) {
      const Ledger& ledger = version->ledger();
      if (!ledger.in_out() || ledger.path != path || !withdrawn(ledger, newest)) continue;
      Account(context_, *version).set_evicted();
      std::ignore = save(*version);
    }
  }
}

Status History::forget_replaced(const Ledger& installed) {
  for (const auto& version : versions_) {
    const Ledger& ledger = version->ledger();
    const bool is_here = ledger.path == paths::installed(context_.config.out, ledger.head);
    if (is_here || !(ledger.in_out() || ledger.unshown) || !installed.head.supersedes(ledger.head)) continue;
    Account(context_, *version).set_evicted();
    KESTREL_TRY(save(*version));
  }
  return {};
}

std::set<std::string> History::places_elsewhere(const Ledger& ledger) const {
  std::set<std::string> places = ledger.left;
  if (has_tree(ledger) && !ledger.path.empty()) places.insert(ledger.path);
  places.erase(paths::installed(context_.config.out, ledger.head));
  return places;
}

std::vector<std::string> History::former_places(const Ledger& newest) {
  std::set<std::string> places;
  for (const Ledger* ledger : all_ledgers(newest)) {
    if (withdrawn(*ledger, newest)) places.merge(places_elsewhere(*ledger));
  }
  return {places.begin(), places.end()};
}

std::shared_ptr<const bundle::Index> History::index_of(const Ledger& ledger) const {
  if (const auto served = context_.server.find(ledger.head.id())) return served->index;
  std::erase_if(indexes_, [](const auto& it) { return it.second.expired(); });
  std::weak_ptr<const bundle::Index>& known = indexes_[ledger.head.id()];
  if (auto in_use = known.lock()) return in_use;
  const std::string& state = is_only_noted(ledger) ? noted_.at(ledger.head.id()).state : context_.config.state;
  auto read = state.empty() ? read_described_index(context_.disk, ledger.home_named(ledger.home), ledger.head)
                            : records::read_index(context_.disk, state, ledger.head, records::SliceHashes::leave);
  auto index = read ? std::make_shared<const bundle::Index>(std::move(*read)) : nullptr;
  known = index;
  return index;
}

Earlier History::describe(const std::string& top, const Ledger* ledger) const {
  if (ledger == nullptr) return {.top = top};
  Earlier tree = Earlier::of(context_.disk, top, *ledger, index_of(*ledger));
  if (top != ledger->top()) tree.proven_ns = 0;  // the ledger's times are about another copy
  return tree;
}

Earlier History::shown(const Ledger& newest) {
  const std::string path = paths::installed(context_.config.out, newest.head);
  if (const auto linked = records::linked_home(context_.disk, path, newest.head->name).value_or(std::nullopt))
    return describe(linked->top, record_of(*linked, newest));
  if (const Ledger* returned = returned_at_name(newest)) return describe(path, returned);
  if (const Ledger* recorded = recorded_at_name(newest))
    return describe(path, recorded->home.empty() ? recorded : nullptr);
  // The output folder may be a copy of the one that a ledger is about.
  Earlier copy = describe(path, installed_before(newest.head));
  return copy.index && inspect::bears_stamps(context_.disk, path, copy.index->tree, copy.stamps) ? copy
                                                                                                 : Earlier{.top = path};
}

std::optional<Earlier> History::hidden(const Ledger& newest) const {
  const Ledger* last = newest.in_out() ? nullptr : installed_before(newest.head);
  if (last == nullptr || last->head.is_trusted() || last->home.empty() || withdrawn(*last, newest) ||
      last->path != paths::installed(context_.config.out, newest.head))
    return std::nullopt;
  return describe(last->top(), last);
}

std::optional<Earlier> History::previous(const Ledger& newest) const {
  const Ledger* shown = installed_before(newest.head);
  const Ledger* before = shown != nullptr ? installed_before(shown->head) : nullptr;
  if (before == nullptr || before->home.empty() || before->path != newest.path || withdrawn(*before, newest))
    return std::nullopt;
  return describe(before->top(), before);
}

std::optional<std::string> History::top_of(const VersionId& id, const Ledger& newest) const {
  const SavedVersion* version = find(id);
  if (version == nullptr) return std::nullopt;
  const Ledger& ledger = version->ledger();
  if (ledger.place == Place::published || ledger.place == Place::seed) return ledger.path;
  if (ledger.place == Place::staged && !ledger.in_out()) return paths::staged(context_.config.out, ledger.head);
  if (!ledger.home.empty()) return ledger.top();
  if (!newest.in_out() && installed_before(newest.head) == &ledger)
    return records::shown_top(context_.disk, ledger.path);
  std::optional<std::string> top;
  for (Home& home :
       records::list_homes(context_.disk, context_.config.out, ledger.head->name).value_or(std::vector<Home>{})) {
    if (home.is_of(id)) top = std::move(home.top);
  }
  return top;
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
    for (const records::Former& former : ledger.formers) {  // its move has been cut short
      if (is_new(former.top)) copies.push_back({former.top, index_of(ledger), former.held});
    }
    // The published files have all that a publisher's unfinished copy of a trial lacks.
    if (!ledger.origin.empty() && !ledger.in_out() && bundle::are_twins(*ledger.head, *newest.head)) {
      if (auto index = index_of(ledger))
        copies.push_back(
            records::as_published(context_.disk, context_.config.state, ledger.head, {ledger.origin, index}));
    }
    // The files of a repair, or of a download into another output folder, are not where top_of says.
    if (ledger.place == Place::staged && ledger.held.count() > 0 && !ledger.path.empty() &&
        !withdrawn(ledger, newest)) {
      const bool is_elsewhere = ledger.path != paths::installed(out, ledger.head);
      const std::string staged = paths::staged(disk::parent_of(ledger.path), ledger.head);
      if ((is_elsewhere || ledger.in_out()) && is_new(staged, is_elsewhere))
        copies.push_back({staged, index_of(ledger), ledger.held});
    }
    const std::string top = top_of(ledger.head.id(), newest).value_or("");
    const bool is_unfinished = ledger.place == Place::staged && !ledger.in_out();
    if ((ledger.held.count() == 0 && !is_unfinished) || !is_new(top, ledger.place == Place::seed)) continue;
    // A publisher edits its files in place, and a seed may have been swapped for a newer one, so those are read afresh.
    const bool own = ledger.place == Place::staged || ledger.place == Place::installed;
    auto index = own ? index_of(ledger) : nullptr;
    const auto remnants =
        index && is_unfinished ? find_remnants(context_.disk, top, *index, ledger.held) : Bitmap(ledger.held.size());
    if (ledger.held.count() + remnants.count() == 0) continue;
    copies.push_back(
        {top, index,
         index && !ledger.held.all() && ledger.repair == Repair::none ? std::optional(ledger.held) : std::nullopt});
    copies.back().remnants = remnants;
  }
  std::vector<std::string> others = seeds;
  others.push_back(records::shown_top(context_.disk, paths::installed(out, newest.head)));
  if (const std::optional<Earlier> tree = hidden(newest)) others.push_back(tree->top);
  if (newest.place != Place::published && newest.top() != paths::installed(out, newest.head))
    others.push_back(newest.top());
  if (newest.stamp_ns == 0 && !newest.in_out()) {  // its ledger may have been lost
    others.push_back(paths::staged(out, newest.head));
    for (const Home& home : records::list_homes(context_.disk, out, newest.head->name).value_or(std::vector<Home>{})) {
      const bool may_be_hidden = newest.head->basis.replacements > 0 && home.number >= newest.head->floor;
      if (home.is_of(newest.head.id()) || home.is_of({}) || may_be_hidden) others.push_back(home.top);
    }
  }
  for (const MarkedTree& orphan : orphans(newest)) others.push_back(orphan.top);
  for (const std::string& top : others) {
    if (is_new(top, newest.place == Place::seed && top == newest.path)) copies.push_back({.top = top});
  }
  // A real tree that is in doubt may well have every file of this version, each in its place.
  const std::string name = paths::installed(out, newest.head);
  if (newest.in_out() && std::ranges::count(copies, name, &bundle::LocalCopy::top) > 0)
    copies.push_back({name, index_of(newest)});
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

Status History::settle(const Ledger& newest) {
  if (settled_) return {};
  // This reads another publisher's records, if only they can tell what the trees hold.
  recorded_at_name(newest);
  KESTREL_TRY(upgrade_workshop(context_, newest.head->name, all_ledgers(newest)));
  for (const auto& version : versions_) {
    if (version->ledger().switching && version->ledger().path == paths::installed(context_.config.out, newest.head))
      KESTREL_TRY(Account(context_, *version).learn_switch());
    // Whether it has been shown may be known only from the output folder, which is about to change.
    if (version->ledger().place != Place::installed) continue;
    KESTREL_TRY(save(*version));
  }
  settled_ = true;
  restart_pruning();
  return {};
}

Status History::settle_unless_full(const Ledger& newest) {
  Status settled = settle(newest);
  return settled || settled.error().kind == Error::Kind::no_space ? Status{} : settled;
}

Status History::check_unread(const Ledger& ledger) const {
  const std::string& name = ledger.head->name;
  const auto& lock = context_.config.switch_lock;
  const records::Past past(context_.disk, context_.config.state, name);
  if (!lock || lock->is_free(name) || !context_.disk.stat(past.files_path(ledger.head->number))) return {};
  return failure(Error::Kind::busy, "the --on-complete command for {} is still running", name);
}

Status History::drop(std::size_t at) {
  const SavedVersion& version = *versions_[at];
  const Ledger& ledger = version.ledger();
  KESTREL_TRY(context_.stuck.save_successor_of(ledger.head));  // or `status` would go back to an earlier version
  // A tree that a power cut brought back without its record would be taken for somebody's work.
  const std::string door = paths::door(context_.config.out, ledger.head->name);
  if (ledger.place == Place::installed && KESTREL_TRY(exists(context_.disk, door)))
    KESTREL_TRY(context_.disk.sync_folder(door));
  if (ledger.place == Place::staged) {
    KESTREL_TRY(disk::remove_tree(context_.disk, paths::staged(context_.config.out, ledger.head)));
  }
  const records::Past past(context_.disk, context_.config.state, ledger.head->name);
  if (ledger.was_published_here() && context_.disk.stat(past.bytes_path(ledger.head->number))) {
    KESTREL_TRY(check_unread(ledger));
    KESTREL_TRY(disk::remove_tree(context_.disk, past.files_path(ledger.head->number)));  // if `rollback` made it
  }
  // A label without its ledger would tell of damage.
  if (const std::string label = paths::label(version.folder(), *ledger.head);
      KESTREL_TRY(exists(context_.disk, label))) {
    KESTREL_TRY(context_.disk.remove(label));
    KESTREL_TRY(context_.disk.sync_folder(version.folder()));
  }
  KESTREL_TRY(disk::remove_tree(context_.disk, version.folder()));
  versions_.erase(versions_.begin() + static_cast<std::ptrdiff_t>(at));
  return {};
}

bool History::is_staged(const Ledger& ledger, const Ledger& newest) const {
  if (ledger.place != Place::staged || ledger.head->withdrawn) return false;
  if (!settled_ && (ledger.switching || ledger.in_out())) return false;  // an earlier release may have shown that tree
  return !(newest.in_out() && ledger.saved_bytes > 0 && ledger.head.supersedes(newest.head));
}

std::vector<SavedVersion*> History::unfinished(const Ledger& newest) const {
  std::vector<SavedVersion*> found;
  for (const auto& version : versions_) {
    const Ledger& ledger = version->ledger();
    const bool is_latest = version == versions_.front() && !newest.head.supersedes(ledger.head);
    if (is_staged(ledger, newest) && !ledger.in_out() && !is_latest) found.push_back(version.get());
  }
  return found;
}

Status History::drop_unfinished(const Ledger& newest, bool taken) {
  // The record of a repair, or of a move from another output folder, also says where the version's files lie.
  for (const auto& version : versions_) {
    if (is_repair_for(version->ledger(), newest)) continue;
    if (is_staged(version->ledger(), newest) && (version->ledger().in_out() || withdrawn(version->ledger(), newest)))
      KESTREL_TRY(disk::remove_tree(context_.disk, paths::staged(context_.config.out, version->head())));
  }
  std::vector<SavedVersion*> all = unfinished(newest);
  std::erase_if(all, [&](const SavedVersion* it) { return !places_elsewhere(it->ledger()).empty(); });
  std::map<const SavedVersion*, std::uint64_t> bytes;  // a ledger does not count what is left of a segment
  for (const SavedVersion* it : all) {
    const std::string top = paths::staged(context_.config.out, it->head());
    if (all.size() > kUnfinishedKeptMax)
      bytes[it] = std::max(it->ledger().saved_bytes, room_taken_by(context_.disk, top).content_bytes);
  }
  std::ranges::stable_sort(all, std::greater{}, [&](const SavedVersion* it) {
    return std::pair(kept_.contains(it->head().id()), bytes[it]);
  });
  std::size_t kept = 0;
  for (const SavedVersion* version : all) {
    if (!withdrawn(version->ledger(), newest)) {
      if (++kept <= kUnfinishedKeptMax || (!taken && bytes[version] > 0)) continue;
      announce_loss(*version, version->ledger().saved_bytes,
                    fmt::format("a peer keeps at most {} other unfinished versions of a bundle, so its room is needed "
                                "for another version",
                                kUnfinishedKeptMax));
    } else if (lies_in_past(context_.disk, context_.config.state, version->ledger())) {
      continue;  // strip_withdrawn needs the record
    }
    KESTREL_TRY(drop(std::ranges::find(versions_, version, &std::unique_ptr<SavedVersion>::get) - versions_.begin()));
  }
  return {};
}

bool History::drop_empty(const Ledger& newest) {
  const std::vector<SavedVersion*> all = unfinished(newest);
  for (const SavedVersion* version : all) {
    const Ledger& ledger = version->ledger();
    const auto forbids = [&](const auto& it) { return bundle::withdraws(ledger.head, it->head()); };
    if (ledger.saved_bytes > 0 || !newest.head.supersedes(ledger.head) || kept_.contains(ledger.head.id()) ||
        !ledger.origin.empty() || !places_elsewhere(ledger).empty() || std::ranges::any_of(versions_, forbids) ||
        room_taken_by(context_.disk, paths::staged(context_.config.out, ledger.head)).content_bytes > 0)
      continue;
    std::ignore = drop(std::ranges::find(versions_, version, &std::unique_ptr<SavedVersion>::get) - versions_.begin());
  }
  return unfinished(newest).size() < all.size();
}

Retention& History::retention(const Ledger& newest) {
  judgement_.set_target(newest);
  if (!retention_) retention_.emplace(context_, context_.config.out, newest.head->name, judgement_, heir_);
  std::vector<std::string> tops;
  for (const SavedVersion* version : unfinished(newest))
    tops.push_back(paths::staged(context_.config.out, version->head()));
  retention_->set_unfinished(std::move(tops));
  return *retention_;
}

void History::restart_pruning() {
  if (retention_) retention_->stop();
  swept_ = stripped_ = false;
}

Result<Time> History::prune_step(Time now, const Ledger& newest, const std::shared_ptr<const bundle::Index>& index,
                                 bool complete) {
  now_ = now;
  const bool glanced = retention(newest).is_glancing();
  const Time next = KESTREL_TRY(retention_->step(now, index));
  if (next <= now && !glanced && !retention_->is_glancing()) swept_ = false;
  if (next > now && settled_ && !stripped_) KESTREL_TRY(strip_withdrawn(newest));
  if (next <= now || swept_ || !complete) return next;
  KESTREL_TRY(sweep(newest));
  return swept_ ? next : now;
}

bool History::make_room(const Ledger& newest, const std::shared_ptr<const bundle::Index>& index, bool at_any_cost) {
  const auto free = [&] {
    const disk::Space space = context_.disk.space(context_.config.out).value_or(disk::Space{});
    return std::pair(space.bytes, space.inodes);
  };
  const auto before = free();
  const auto prune = [&] {
    while (retention(newest).step(now_, index).value_or(kNever) <= now_) continue;
  };
  prune();  // which finds out what there is to spare
  const bool called_for = retention_->is_called_for();
  if (at_any_cost || called_for) {
    retention_->give_up();
    prune();
  }
  swept_ = false;
  const auto removed = [&](const MarkedTree& tree) { return disk::remove_tree(context_.disk, tree.top).has_value(); };
  return called_for || free() > before || std::ranges::any_of(orphans(newest), removed);
}

// This does not wait for the target, which may never be complete.
Status History::strip_withdrawn(const Ledger& newest) {
  const std::uint64_t floor = newest.head->floor;
  records::Past past(context_.disk, context_.config.state, newest.head->name);
  for (const auto& version : versions_) {
    const Ledger& ledger = version->ledger();
    if (!withdrawn(ledger, newest)) continue;
    KESTREL_TRY(check_unread(ledger));
    if (lies_in_past(context_.disk, context_.config.state, ledger))
      KESTREL_TRY(past.drop_if([&](std::uint64_t it) { return it == ledger.head->number; }));
    KESTREL_TRY(disk::remove_tree(context_.disk, paths::staged(context_.config.out, version->head())));
    KESTREL_TRY(strip(context_.disk, *version));
  }
  // A `rollback` that was cut short may have left files under the number that the withdrawal then took.
  const auto is_rival = [&](const Ledger* it) { return it->head->number == floor && !it->head->withdrawn; };
  const std::uint64_t first_kept = std::ranges::any_of(all_ledgers(newest), is_rival) ? floor : floor + 1;
  std::set<std::uint64_t> unaware;  // signed without word of the withdrawal, whatever their numbers
  for (const auto& it : floor > 0 ? past.all(newest.publisher) : std::vector<records::Replaced>()) {
    if (bundle::withdraws(newest.head, it.head)) unaware.insert(it.head->number);
  }
  if (floor > 0) KESTREL_TRY(past.drop_if([&](std::uint64_t it) { return it < first_kept || unaware.contains(it); }));
  for (const std::string& name : {newest.head->name, newest.head->name + std::string(records::kDraftBaseMark)}) {
    if (floor > 0)
      records::drop_idle_draft(context_.disk, records::draft_path(paths::publisher(context_.config.state), name));
  }
  stripped_ = true;
  return {};
}

// Removes the records that no tree needs.
Status History::sweep(const Ledger& newest) {
  KESTREL_TRY(disk::make_folders(context_.disk, paths::workshop(context_.config.out)));
  if (!settled_) return settle(newest);
  const std::vector<Home> homes =
      KESTREL_TRY(records::list_homes(context_.disk, context_.config.out, newest.head->name));
  const Ledger* installed = newest.in_out() ? nullptr : installed_before(newest.head);
  // Nothing else says that its files must go, if a rival of the withdrawal has won.
  std::set<const Ledger*> needed{installed, installed != nullptr ? forbidder_of(*installed, newest) : nullptr};
  for (const Home& home : homes) needed.insert(record_of(home, newest));
  for (std::size_t at = versions_.size(); at-- > 0;) {
    const Ledger& ledger = versions_[at]->ledger();
    if (ledger.head.supersedes(newest.head) || kept_.contains(ledger.head.id())) continue;
    if (!needed.contains(&ledger) && places_elsewhere(ledger).empty()) {
      KESTREL_TRY(drop(at));
      continue;
    }
    KESTREL_TRY(disk::remove_tree(context_.disk, paths::staged(context_.config.out, ledger.head)));
  }
  for (std::size_t at = 0; newest.head->withdrawn && at < foreign(newest).size(); ++at)
    KESTREL_TRY(strip(context_.disk, *foreign(newest)[at]));
  if (newest.head->withdrawn)  // a `publish` may have been killed
    std::ignore =
        disk::remove_tree(context_.disk, disk::join(paths::publisher(context_.config.state),
                                                    newest.head->name + std::string(records::kPatchDraftSuffix)));
  KESTREL_TRY(sweep_workshop(newest, homes));
  swept_ = true;
  return {};
}

// Removes the scraps that a crash has left.
Status History::sweep_workshop(const Ledger& newest, std::span<const Home> homes) {
  const std::string &out = context_.config.out, &name = newest.head->name;
  // The records may have been set back, and the peer hear of a later version again.
  for (const MarkedTree& orphan : orphans(newest)) {
    const auto owns = [&](const auto& it) { return paths::staged(out, it->head()) == orphan.top; };
    if (orphan.number <= newest.head->number || newest.head->withdrawn || std::ranges::any_of(foreign(newest), owns))
      KESTREL_TRY(disk::remove_tree(context_.disk, orphan.top));
  }
  for (const disk::Entry& entry : KESTREL_TRY(context_.disk.list(paths::workshop(out)))) {
    const std::string path = disk::join(paths::workshop(out), entry.name);
    const auto ends = [&](std::string_view suffix) { return path.ends_with(suffix); };
    const auto owns = [&](const Home& home) { return path.starts_with(home.memo("")); };
    const bool is_scratch =
        entry.name.starts_with(name + paths::kLabelMark) &&
        std::ranges::any_of(std::array{paths::kCopySuffix, paths::kProbeSuffix, paths::kSpareSuffix}, ends);
    if (is_scratch || (path.starts_with(paths::memos(out, name)) && std::ranges::none_of(homes, owns)))
      KESTREL_TRY(disk::remove_tree(context_.disk, path));
  }
  return remove_idle_marks(context_, name);
}

}  // namespace kestrel::store
