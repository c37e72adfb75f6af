#include "store/homes/door.hpp"

#include "bundle/names.hpp"
#include "core/disk/pass.hpp"
#include "store/homes/homes.hpp"
#include "store/homes/modes.hpp"
#include "store/homes/old_wishes.hpp"
#include "store/inspect/proof.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint32_t kOpen = 0755, kPrivate = 0750, kClosed = 0700, kAllButOwner = 0077, kWritable = 0222;
constexpr std::size_t kClosersMax = 1000;

Result<disk::Permit> permit_of(disk::FileSystem& disk, const std::string& path) {
  const disk::Stat stat = KESTREL_TRY(disk.stat(path));
  return disk::Permit{stat.mode, stat.group, KESTREL_TRY(disk.access_list(path))};
}

Result<disk::Readers> readers_of(disk::FileSystem& disk, const std::string& folder) {
  return disk::Readers::of(KESTREL_TRY(permit_of(disk, folder)), true);
}

// A former output folder may have been closed to the peer itself.
Result<bool> is_in_reach(disk::FileSystem& disk, const std::string& path) {
  Result<bool> found = exists(disk, path);
  return !found && found.error().kind == Error::Kind::denied ? false : found;
}

// Where there are no modes, a refusal is no failure.
Status set_mode(disk::FileSystem& disk, const std::string& folder, std::uint32_t mode) {
  Status set = disk.set_folder_mode(folder, mode);
  return set || is_fault(set) || !disk.may_lack_modes(folder) ? set : Status{};
}

// It gets its name only once it has its mode and group, since nothing would mend those after a crash.
Status make_with(const Context& context, const std::string& bundle_name, const std::string& folder,
                 disk::Permit permit) {
  disk::FileSystem& disk = context.disk;
  if (disk.stat(folder)) return failure(Error::Kind::exists, "{} exists", bundle::shown(folder));
  const disk::Heritage passed_on = KESTREL_TRY(disk::Heritage::of(disk, disk::parent_of(folder)));
  if (permit.mode == kOpen && passed_on.is_open() && passed_on.group == permit.group) return disk.make_folder(folder);
  const std::string born = clear_birthplace(context, bundle_name);
  KESTREL_TRY(disk.make_private_folder(born));
  const auto finish = [&]() -> Status {
    if (Status set = disk.set_group(born, permit.group); is_fault(set)) return set;
    const disk::Permit found = KESTREL_TRY(permit_of(disk, born));
    if (found.group != permit.group) permit.level();
    if (!found.list.empty()) KESTREL_TRY(disk.set_access_list(born, {}));
    KESTREL_TRY(set_mode(disk, born, permit.mode));
    KESTREL_TRY(disk.sync_folder(born));
    return disk.rename_to_free(born, folder);
  };
  Status made = finish();
  if (!made) std::ignore = disk.remove(born);
  return made;
}

// Returns whether it let in somebody whom it now keeps out.
Result<bool> close_to(disk::FileSystem& disk, const std::string& door, std::vector<disk::Readers> all) {
  const disk::Permit before = KESTREL_TRY(permit_of(disk, door));
  const disk::Readers were_in = disk::Readers::of(before, true);
  all.insert(all.begin(), were_in);
  const disk::Readers common = disk::Readers::common_to(all);
  if (!common.shuts_out_any_of(were_in, were_in)) return false;
  const std::uint32_t shut = before.mode & ~kAllButOwner;
  disk::Permit permit = common.permit(common.own_group);
  if (permit.group != before.group || permit.list != before.list) {  // which takes several calls
    KESTREL_TRY(set_mode(disk, door, shut));
    if (!disk.set_group(door, permit.group)) permit = common.permit(before.group);
    if (!disk.set_access_list(door, permit.list)) permit.mode = kClosed;
  }
  KESTREL_TRY(set_mode(disk, door, shut | (permit.mode & kAllButOwner)));
  return KESTREL_TRY(readers_of(disk, door)) != were_in;
}

// An earlier try may have changed its mode, and failed to sync that.
Status sync_mode(disk::FileSystem& disk, const std::string& folder) {
  Status set = disk.set_folder_mode(folder, KESTREL_TRY(disk.stat(folder)).mode);
  return is_fault(set) ? set : disk.sync_folder(folder);
}

// Of a top that lies in a home.
std::string out_of(const std::string& top) {
  return disk::parent_of(disk::parent_of(disk::parent_of(disk::parent_of(top))));
}

std::optional<Home> home_of(const std::string& top) {
  std::optional<Home> home = Home::named(out_of(top), disk::name_of(top), disk::name_of(disk::parent_of(top)));
  return home && home->top == top ? home : std::nullopt;
}

// Without its note a tree counts as having been open to all, or to its group, so the loss of one lets nobody in.
Result<disk::Given> given_to(const Context& context, const Earlier& tree, const std::optional<Home>& home) {
  if (!home || home->adopted)
    return disk::Given{KESTREL_TRY(disk::Heritage::of(context.disk, context.config.out)), tree.is_private};
  const auto body = records::Records(records::Records::Kind::heritage)
                        .read_last(context.disk, home->memo(paths::kGivenMemoSuffix), records::Unreadable::skip);
  return disk::Given::parse(body.value_or(Bytes{})).value_or(disk::Given{.is_private = tree.is_private});
}

// A note that lists texts, each ended by a zero.
std::set<std::string> read_list(disk::FileSystem& disk, const std::string& memo) {
  constexpr std::uint64_t kListBytesMax = 8 << 20;
  const Bytes bytes = disk::read_file(disk, memo, kListBytesMax).value_or(Bytes{});
  std::set<std::string> list;
  for (std::string_view rest = as_text(bytes); rest.find('\0') != std::string_view::npos;
       rest.remove_prefix(rest.find('\0') + 1))
    list.emplace(rest.substr(0, rest.find('\0')));
  return list;
}

Status save_list(disk::FileSystem& disk, const std::string& memo, const std::set<std::string>& list) {
  if (list == read_list(disk, memo)) return {};
  std::string text;
  for (const std::string& item : list) text += item + '\0';
  return list.empty() ? disk.remove(memo) : disk::replace_file(disk, memo, as_bytes(text));
}

std::string as_saved(const std::string& relative, const disk::Stat& stat) {
  return fmt::format("{:o} {} {}", stat.mode, stat.group, relative);
}

// Tells an entry from any that takes its name, as far as the file system can.
std::string as_closer(disk::FileSystem& disk, const std::string& top, const std::string& rest) {
  const disk::Stat stat = disk.stat(top + rest).value_or(disk::Stat{});
  return fmt::format("{:x}.{:x}.{:x} {}", disk.identity(top + rest, stat), stat.inode,
                     stat.kind == disk::Kind::file ? stat.modified_ns : 0, rest);
}

// Finds whom the entries that the peer installed let in.
class Inspection {
 public:
  Inspection(disk::FileSystem& disk, const Earlier& tree, std::set<std::string> saved, const Saves& saves)
      : disk_(disk), tree_(tree), saved_(std::move(saved)), saves_(saves) {}

  // The first paths for each different pair of readers and kind: whether it is a folder.
  std::map<std::pair<disk::Readers, bool>, std::vector<std::string>> found;
  bool is_partial = false;  // a file has been left out, since the watch has yet to see that it was saved
  std::uint64_t sum = 0;    // of the inodes and dates of all signed files

  // Whether every signed file still seems to be the one that the peer installed.
  [[nodiscard]] bool is_intact() const {
    return tree_.index && std::ranges::count(tree_.index->tree.entries(), bundle::Entry::Kind::file,
                                             &bundle::Entry::kind) == stamped_files_;
  }

  Result<bool> run() {
    const disk::Pass pass;
    return visit("");
  }

 private:
  // Returns whether it is one of those. Without an index, a folder is if it holds one.
  Result<bool> visit(const std::string& relative) {  // NOLINT(misc-no-recursion): bounded by the length of a path
    const std::string path = disk::join(tree_.top, relative);
    const auto stat = disk_.stat(path);
    if (!stat) return is_fault(tl::unexpected(stat.error())) ? Result<bool>(tl::unexpected(stat.error())) : false;
    const bool is_folder = stat->kind == disk::Kind::folder;
    const std::optional<std::uint32_t> signed_as = tree_.index ? tree_.index->tree.find(relative) : 0;
    if (!signed_as) return false;
    const bool is_file = stat->kind == disk::Kind::file, is_stamped = is_file && inspect::is_stamped(*stat);
    if (is_stamped) ++stamped_files_;
    // An editor gives a closed file's mode to the one that it saves, so any file with a signed name counts.
    bool installed = tree_.index ? is_folder || is_file : is_stamped;
    if (is_file) sum += inspect::Proof::digest({.inode = stat->inode, .modified_ns = stat->modified_ns});
    if (is_file && tree_.index && saves_.is_unseen && saves_.is_unseen(*signed_as, *stat)) {
      is_partial = true;
      return false;
    }
    if (is_folder && !disk_.is_mount_point(path)) {
      const auto entries = disk_.list(path);
      if (!entries && entries.error().kind == Error::Kind::io) return tl::unexpected(entries.error());
      if (!entries && entries.error().kind == Error::Kind::denied && (installed || home_of(tree_.top)))
        found[{disk::Readers{}, true}].push_back(path);  // anything in it may be closed
      for (const disk::Entry& entry : entries.value_or(std::vector<disk::Entry>{}))
        installed = KESTREL_TRY(visit(disk::join(relative, entry.name))) || installed;
    }
    if (!installed || (!saved_.empty() && saved_.contains(as_saved(relative, *stat)))) return false;
    const auto list = disk_.access_list(path);
    if (!list) return disk::means_absent(list.error()) ? Result<bool>(false) : tl::unexpected(list.error());
    auto& paths = found[{disk::Readers::of({stat->mode, stat->group, *list}, is_folder), is_folder}];
    if (paths.size() < kClosersMax) paths.push_back(path);
    return true;
  }

  disk::FileSystem& disk_;
  const Earlier& tree_;
  std::set<std::string> saved_;
  const Saves& saves_;
  std::ptrdiff_t stamped_files_ = 0;
};

// Whom one tree's entries let in, beside whom they were made to.
struct Closings {
  decltype(Inspection::found) found;
  bool is_partial = false;
  std::string sum;
  bool rests_on_note = false;  // a closed entry has gone, and so cannot have been opened again
  disk::Permit given;
  std::vector<disk::Readers> also;  // which a door that is closed must match too

  // The path of an entry that shuts out somebody whom it was made for, and who gets `past` a folder above it.
  [[nodiscard]] std::optional<std::string> first(const std::optional<disk::Readers>& past = std::nullopt) const {
    for (const auto& [entry, paths] : found) {
      const disk::Readers made_for = disk::Readers::of(given, entry.second);
      if (entry.first.shuts_out_any_of(made_for, past.value_or(made_for))) return paths.front();
    }
    return std::nullopt;
  }
  // All such entries. If they are too many, the sum stands for them.
  [[nodiscard]] std::set<std::string> closers(disk::FileSystem& disk, const std::string& top) const {
    std::set<std::string> list;
    for (const auto& [entry, paths] : found) {
      const disk::Readers made_for = disk::Readers::of(given, entry.second);
      if (!entry.first.shuts_out_any_of(made_for, made_for)) continue;
      if (paths.size() >= kClosersMax) return {sum};
      for (const std::string& path : paths)
        list.insert(as_closer(disk, top, path.substr(std::min(path.size(), top.size()))));
    }
    return list;
  }
  [[nodiscard]] std::vector<disk::Readers> all() const {
    std::vector<disk::Readers> readers;
    readers.reserve(found.size() + also.size());
    for (const auto& entry : found) readers.push_back(entry.first.first);
    readers.insert(readers.end(), also.begin(), also.end());
    return readers;
  }
};

// Only the very entries that were closed can take that back.
bool closers_remain(disk::FileSystem& disk, const Home& home, const std::string& sum) {
  const std::set<std::string> closers = read_list(disk, home.memo(kClosersMemoSuffix));
  return !closers.empty() && std::ranges::all_of(closers, [&](const std::string& it) {
    return it == sum || it == as_closer(disk, home.top, it.substr(it.find(' ') + 1));
  });
}

Result<Closings> find_closings(const Context& context, const std::string& bundle_name, const Earlier& tree,
                               const Saves& saves) {
  disk::FileSystem& disk = context.disk;
  const std::optional<Home> home = home_of(tree.top);
  if (!home && shows_modes_of_mount(disk, disk::parent_of(tree.top))) return Closings{};
  Inspection inspection(disk, tree, home ? read_list(disk, home->memo(kSavedMemoSuffix)) : std::set<std::string>{},
                        saves);
  KESTREL_TRY(inspection.run());
  Closings closings{inspection.found, inspection.is_partial, fmt::format("{:x}", inspection.sum)};
  if (home && KESTREL_TRY(is_in_reach(disk, home->memo(kClosedMemoSuffix))) &&
      !closers_remain(disk, *home, closings.sum)) {
    closings.rests_on_note = true;
    closings.found[{KESTREL_TRY(readers_of(disk, home->memo(kClosedMemoSuffix))), true}].push_back(tree.top);
  }
  // A folder above it may be closed to the peer too.
  if (const auto top = disk.stat(tree.top); closings.found.empty() && (top || top.error().kind != Error::Kind::denied))
    return closings;

  const auto [heritage, is_private] = KESTREL_TRY(given_to(context, tree, home));
  std::optional<std::uint32_t> private_group;
  if (is_private) {
    private_group = home && !home->adopted && KESTREL_TRY(is_in_reach(disk, home->folder))
                        ? KESTREL_TRY(disk.stat(home->folder)).group
                        : KESTREL_TRY(group_of_private(context, bundle_name));
  }
  closings.given = disk::Permit::given(heritage, private_group);
  // The first releases gave a private version the output folder's group, which must not become the door's.
  if (is_private && heritage.is_set_group)
    closings.also.push_back({.groups = {{heritage.group, false}}, .others = true});
  if (!home) return closings;
  // The peer itself closes a home that it prunes.
  const std::string name = disk::join(out_of(tree.top), bundle_name);
  const bool may_be_pruned = !inspection.is_intact() && records::shown_top(disk, name) != tree.top;
  for (const std::string& folder : {home->folder, disk::parent_of(home->folder)}) {
    if (folder == paths::door(context.config.out, bundle_name) || !KESTREL_TRY(is_in_reach(disk, folder))) continue;
    if (folder == home->folder && may_be_pruned) continue;
    const disk::Readers readers = KESTREL_TRY(readers_of(disk, folder)),
                        given = disk::Readers::of(closings.given, true);
    if (readers.shuts_out_any_of(given, given)) closings.found[{readers, true}].push_back(folder);
  }
  return closings;
}

// Whether its mode has changed since it was written and given its name. A copy that keeps its date gets its mode last.
bool is_changed_after_its_save(disk::FileSystem& disk, const std::string& path, const disk::Stat& file) {
  constexpr std::int64_t kOneRenameNs = 100'000;  // which dates the file and its folder apart
  const auto folder = disk.stat(disk::parent_of(path));
  return folder && file.changed_ns > std::max(file.modified_ns, folder->modified_ns) + kOneRenameNs &&
         file.modified_ns >= disk.born_ns(path);
}

// The note is an empty folder that is closed as the door would be.
Status save_closings(const Context& context, const std::string& bundle_name, const Earlier& tree, const Home& home,
                     const Saves& saves) {
  disk::FileSystem& disk = context.disk;
  std::set<std::string> saved = read_list(disk, home.memo(kSavedMemoSuffix));
  std::set<std::string> known;
  for (const std::string& item : saved) known.insert(item.substr(item.find(' ', item.find(' ') + 1) + 1));
  for (const std::uint32_t entry : saves.entries) {
    const std::string relative = tree.index->tree.path(entry);
    const std::string path = disk::join(tree.top, relative);
    const auto file = disk.stat(path);
    if (file && (file->mode & kWritable) != 0 && !known.contains(relative) &&
        !is_changed_after_its_save(disk, path, *file))
      saved.insert(as_saved(relative, *file));
  }
  KESTREL_TRY(save_list(disk, home.memo(kSavedMemoSuffix), saved));

  const std::string note = home.memo(kClosedMemoSuffix);
  const Closings closings = KESTREL_TRY(find_closings(context, bundle_name, tree, saves));
  if (!closings.rests_on_note && !(closings.is_partial && !closings.first())) {
    KESTREL_TRY(disk::remove_tree(disk, note));
    KESTREL_TRY(save_list(disk, home.memo(kClosersMemoSuffix), closings.closers(disk, tree.top)));
  }
  if (!closings.first()) return {};
  if (!disk.stat(note)) KESTREL_TRY(make_with(context, bundle_name, note, {kOpen, disk.user().group}));
  KESTREL_TRY(close_to(disk, note, closings.all()));
  KESTREL_TRY(sync_mode(disk, note));
  return disk.sync_folder(disk::parent_of(note));
}

void tell(const Context& context, const std::string& bundle_name, const std::string& reason) {
  context.outputs.notify(Remark{fmt::format(
      "{}, so {} is now closed to match. That holds for all of {}, in every version, until you open that folder again",
      reason, bundle::shown(paths::door(context.config.out, bundle_name)), bundle_name)});
}

// Whether it is empty, and nobody has chosen its mode, its access list or its group.
bool is_unused(disk::FileSystem& disk, const std::string& folder) {
  const disk::Stat found = disk.stat(folder).value_or(disk::Stat{});
  return found.kind == disk::Kind::folder && (found.mode & kOpen) == kOpen &&
         (found.group == disk.user().group || disk.may_lack_modes(folder)) &&
         disk.access_list(folder).value_or(disk::AccessList{}).empty() &&
         disk.list(folder).value_or(std::vector<disk::Entry>{}).empty();
}

// The group that was chosen in a former output folder holds here too, unless another has been chosen here.
Status bring_group_along(const Context& context, const std::string& bundle_name, const Earlier& tree) {
  disk::FileSystem& disk = context.disk;
  const std::string door = paths::door(context.config.out, bundle_name);
  const auto former = disk.stat(paths::door(out_of(tree.top), bundle_name));
  const std::uint32_t own = disk.user().group;
  if (!home_of(tree.top) || out_of(tree.top) == context.config.out || !former || former->group == own ||
      disk.may_lack_modes(out_of(tree.top)))
    return {};
  KESTREL_TRY(make_door(context, bundle_name));
  if (Status set = is_unused(disk, door) ? disk.set_group(door, former->group) : Status{}; is_fault(set)) return set;
  if (tree.is_private && KESTREL_TRY(disk.stat(door)).group == own &&
      KESTREL_TRY(close_to(disk, door, {disk::Readers::of({kPrivate, former->group}, true)})))
    tell(context, bundle_name, bundle::shown(tree.top) + " has been given to another group");
  return sync_mode(disk, door);
}

}  // namespace

void remove_if_unused(disk::FileSystem& disk, const std::string& folder) {
  if (is_unused(disk, folder)) std::ignore = disk.remove(folder);
}

Status make_door(const Context& context, const std::string& bundle_name) {
  disk::FileSystem& disk = context.disk;
  const std::string door = paths::door(context.config.out, bundle_name);
  // Until it holds something, it may have been made by a process that did not get to sync it.
  if (disk.list(door).value_or(std::vector<disk::Entry>{}).empty()) {
    remove_if_unused(disk, door);  // all bundles share the folder above it, so that is left to the start
    for (const std::string& folder : {disk::parent_of(door), door}) {
      Status made = make_with(context, bundle_name, folder, {kOpen, disk.user().group});
      if (!made && made.error().kind != Error::Kind::exists) return made;
      Status synced = disk.sync_folder(disk::parent_of(folder));
      if (!synced && made) std::ignore = disk.remove(folder);  // only making it again can make it durable now
      KESTREL_TRY(std::move(synced));
    }
  }
  if (const std::vector<disk::Readers> wished = KESTREL_TRY(read_old_wishes(context, bundle_name)); !wished.empty()) {
    const bool closed = KESTREL_TRY(close_to(disk, door, wished));
    KESTREL_TRY(sync_mode(disk, door));
    if (closed) tell(context, bundle_name, "an earlier release recorded that you had changed who may read some files");
  }
  return remove_old_wishes(context, bundle_name);
}

Status make_behind_door(const Context& context, const std::string& folder, bool is_private) {
  disk::FileSystem& disk = context.disk;
  const std::string door = disk::parent_of(folder), bundle_name = disk::name_of(door);
  const disk::Heritage heritage = KESTREL_TRY(disk::Heritage::of(disk, context.config.out));
  const std::uint32_t group = is_private ? KESTREL_TRY(disk.stat(door)).group : disk.user().group;
  KESTREL_TRY(make_with(context, bundle_name, folder, {is_private ? kPrivate : kOpen, group}));
  if (const auto home = home_of(disk::join(folder, bundle_name));
      home && !home->adopted && (is_private || !heritage.is_open())) {
    Bytes record;
    records::Records(records::Records::Kind::heritage).append(record, disk::Given{heritage, is_private}.encode());
    std::ignore = disk::replace_file(disk, home->memo(paths::kGivenMemoSuffix), record);
  }
  return {};
}

Status close_door_to_match(const Context& context, const std::string& bundle_name, const Earlier& tree) {
  disk::FileSystem& disk = context.disk;
  const std::string door = paths::door(context.config.out, bundle_name);
  KESTREL_TRY(bring_group_along(context, bundle_name, tree));
  const Closings closings = KESTREL_TRY(find_closings(context, bundle_name, tree, {}));
  if (!closings.first()) return {};
  KESTREL_TRY(make_door(context, bundle_name));
  const std::optional<std::string> closed = closings.first(KESTREL_TRY(readers_of(disk, door)));
  if (closed && KESTREL_TRY(close_to(disk, door, closings.all())))
    tell(context, bundle_name, bundle::shown(*closed) + " has been closed to some users");
  return sync_mode(disk, door);
}

void note_closings(const Context& context, const std::string& bundle_name, const Earlier& tree, const Saves& saves) {
  const std::optional<Home> home = home_of(tree.top);
  // The door needs no room.
  if (home && !save_closings(context, bundle_name, tree, *home, saves))
    std::ignore = close_door_to_match(context, bundle_name, tree);
}

}  // namespace kestrel::store
