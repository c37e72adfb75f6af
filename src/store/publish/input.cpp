#include "store/publish/input.hpp"

#include <atomic>
#include <mutex>

#include "bundle/names.hpp"
#include "bundle/stream.hpp"
#include "core/disk/database_log.hpp"
#include "core/disk/pass.hpp"
#include "store/records/paths.hpp"

namespace kestrel::publish {
namespace {

using bundle::shown;

constexpr std::size_t kEntriesPerTask = 64;
// Beyond this many, one sync of the whole file system is cheaper than one for each entry.
constexpr std::size_t kSingleSyncsMax = 256;

Status for_each_entry(const bundle::Tree& tree, const bundle::ParallelFor& parallel,
                      const std::function<Status(std::uint32_t)>& task) {
  const std::size_t count = tree.entries().size();
  return bundle::for_each(parallel, divide_up(count, kEntriesPerTask), [&](std::size_t batch) -> Status {
    const disk::Pass pass;
    for (std::size_t i = batch * kEntriesPerTask; i < std::min(count, (batch + 1) * kEntriesPerTask); ++i) {
      KESTREL_TRY(task(static_cast<std::uint32_t>(i)));
    }
    return {};
  });
}

std::string path_of(const Input& input, std::uint32_t entry) {
  return disk::join(input.top, input.scan.tree.path(entry));
}

// The folder, and each above it.
std::vector<std::string> way_up(std::string folder) {
  std::vector<std::string> folders{folder};
  for (; folder != "/"; folders.push_back(folder)) folder = disk::parent_of(folder);
  return folders;
}

// A peer undoes changes to its installed files, so what is there need not be what the operator left.
Status check_not_output(disk::FileSystem& disk, const std::string& top, std::string_view relation,
                        const std::string& folder) {
  if (!disk.stat(records::paths::lock(records::paths::workshop(folder)))) return {};
  return failure(Error::Kind::bad_input,
                 "{} {} the output folder {}, where the peer undoes changes: copy the files elsewhere, make your "
                 "changes there, and publish that",
                 shown(top), relation, shown(folder));
}

Status unfolded(const std::string& database, const std::string& log) {
  return failure(Error::Kind::busy,
                 "the database {} has changes that are only in its log {}: close every program that uses it. If the "
                 "log stays, open the database with its program and close it again, then publish",
                 shown(database), shown(log));
}

Status check_log_folded(disk::FileSystem& disk, const std::string& database) {
  const std::optional<std::string> log = KESTREL_TRY(disk::unfolded_log(disk, database));
  return log && KESTREL_TRY(disk::has_log_header(disk, *log)) ? unfolded(database, *log) : Status{};
}

// A log counts even if it is left out, since its database is then the less whole.
Status check_logs_folded(disk::FileSystem& disk, const Input& input) {
  const bundle::Tree& tree = input.scan.tree;
  const auto check = [&](const std::string& log) -> Status {
    const std::optional<std::string> database = disk::logged_file(log);
    if (!database) return Status{};
    const std::string path = disk::join(input.top, *database);
    if (const auto signed_file = tree.find(*database)) {
      const std::string beside = disk::join(input.top, log);
      // The peer judges a log that is not signed by this same test.
      const bool unsigned_log = !tree.find(log) && tree.entries()[*signed_file].kind == bundle::Entry::Kind::file;
      if (unsigned_log && KESTREL_TRY(disk::may_hold_changes(disk, beside))) return unfolded(path, beside);
      return check_log_folded(disk, path);
    }
    const bool left_out = std::ranges::count(input.scan.excluded, *database, &bundle::Scan::Excluded::path) > 0;
    const std::optional<std::uint32_t> entry = tree.find(log);
    if (!left_out || !entry || tree.entries()[*entry].size == 0) return Status{};
    // A journal whose header has been cleared still has its pages.
    const auto journal = disk::journal_of(disk, path);
    const bool is_database = journal ? *journal != disk::Journal::none : journal.error().kind == Error::Kind::denied;
    if (!is_database && !disk::has_log_header(disk, disk::join(input.top, log)).value_or(true)) return Status{};
    return failure(Error::Kind::bad_input,
                   "the database {} is left out, but its log {} has rows of it, and would go to every machine: leave "
                   "that out too, by ending the pattern with *",
                   shown(path), shown(disk::join(input.top, log)));
  };
  if (input.scan.stats[0].kind == disk::Kind::file) return check_log_folded(disk, input.top);
  for (const bundle::Scan::Excluded& excluded : input.scan.excluded) KESTREL_TRY(check(excluded.path));
  for (std::uint32_t i = 0; i < tree.entries().size(); ++i) {
    if (disk::logged_file(tree.entries()[i].name)) KESTREL_TRY(check(tree.path(i)));
  }
  return {};
}

// The files in which a write may go unseen.
struct Doubts {
  std::vector<std::uint32_t> unknown_writers, hidden_writes;
  Bitmap beyond_doubt;
};

Result<Doubts> check_no_writers(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree,
                                const bundle::ParallelFor& parallel,
                                const std::function<bool(std::uint32_t)>& is_spared = {}) {
  std::mutex mutex;
  Doubts doubts{.beyond_doubt = Bitmap(static_cast<std::uint32_t>(tree.entries().size()))};
  const auto check = [&](std::uint32_t i) -> Status {
    if (tree.entries()[i].kind != bundle::Entry::Kind::file || (is_spared && is_spared(i))) return {};
    const auto file = KESTREL_TRY(bundle::open_entry(disk, top, tree, i, disk::Access::read));
    const disk::Writers writers = file->writers();
    const bool hides_writes = file->hides_mapped_writes();
    const std::scoped_lock lock(mutex);
    if (writers == disk::Writers::unknown) doubts.unknown_writers.push_back(i);
    if (hides_writes) doubts.hidden_writes.push_back(i);
    if (writers == disk::Writers::none && !hides_writes) doubts.beyond_doubt.set(i);
    if (writers != disk::Writers::some) return {};
    return failure(Error::Kind::busy,
                   "another program has {} open for writing, so it may not be whole: publish again once that program "
                   "has closed it",
                   shown(disk::join(top, tree.path(i))));
  };
  KESTREL_TRY(for_each_entry(tree, parallel, check));
  return doubts;
}

// A user gets the bits of the first class or rule that fits, so any one of them can shut somebody out.
Result<bool> is_private(disk::FileSystem& disk, const std::string& path, const disk::Stat& stat) {
  if (stat.kind == disk::Kind::link) return false;
  constexpr std::uint32_t kRead = 04, kEnter = 01;
  const std::uint32_t needed = kRead | (stat.kind == disk::Kind::folder ? kEnter : 0);
  const auto shuts_out = [&](std::uint32_t bits) { return (bits & needed) != needed; };
  if (shuts_out(stat.mode & (stat.mode >> 3) & (stat.mode >> 6))) return true;
  const disk::AccessList rules = KESTREL_TRY(disk.access_list(path));
  return std::ranges::any_of(rules, shuts_out, &disk::AccessRule::bits);
}

// Empty if there is none. What comes after it need not even answer.
Result<std::string> find_first_private(disk::FileSystem& disk, const Input& input) {
  std::mutex mutex;
  std::atomic<std::uint32_t> first = UINT32_MAX;
  Result<std::string> found;
  std::ignore = for_each_entry(input.scan.tree, input.options.parallel, [&](std::uint32_t entry) {
    if (entry > first) return Status{};
    const Result<bool> is_it = is_private(disk, path_of(input, entry), input.scan.stats[entry]);
    if (is_it == false) return Status{};
    const std::scoped_lock lock(mutex);
    first = std::min(first.load(), entry);
    if (first == entry) found = is_it ? Result<std::string>(path_of(input, entry)) : tl::unexpected(is_it.error());
    return Status{};
  });
  return found;
}

// The top of a drive has this folder of root's, which is the file system's own for as long as it is empty.
bool has_unused_lost_and_found(disk::FileSystem& disk, const std::string& top) {
  const auto found = disk.list(disk::join(top, "lost+found"));
  return found ? found->empty() : found.error().kind == Error::Kind::denied;
}

// A read-only medium refuses a sync, and needs none. Nor can this process sync a folder that it may only pass through.
Status unless_refused(Status synced) {
  if (synced || synced.error().kind == Error::Kind::denied || synced.error().kind == Error::Kind::bad_input) return {};
  return synced;
}

Status sync_entry(disk::FileSystem& disk, const Input& input, std::uint32_t entry) {
  const disk::Kind kind = input.scan.stats[entry].kind;
  if (kind == disk::Kind::link) return {};  // it is kept with its folder
  if (kind == disk::Kind::folder) return unless_refused(disk.sync_folder(path_of(input, entry)));
  const auto file = KESTREL_TRY(bundle::open_entry(disk, input.top, input.scan.tree, entry, disk::Access::read));
  return unless_refused(file->sync());
}

}  // namespace

Result<Input> inspect_input(disk::FileSystem& disk, const std::string& path, bundle::ScanOptions options) {
  Input input{.top = KESTREL_TRY(disk.resolve(path)), .options = std::move(options)};
  KESTREL_TRY(check_outside_output(disk, input.top, input.top));
  if (has_unused_lost_and_found(disk, input.top)) input.options.exclusions.add("/lost+found/");
  input.scan = KESTREL_TRY(bundle::scan(disk, input.top, input.options));

  const std::string workshop = records::paths::workshop("");
  for (std::uint32_t i = 0; i < input.scan.stats.size(); ++i) {
    const bundle::Entry& entry = input.scan.tree.entries()[i];
    if (entry.name == workshop) KESTREL_TRY(check_not_output(disk, input.top, "holds", path_of(input, entry.parent)));
  }
  input.first_private = KESTREL_TRY(find_first_private(disk, input));
  // To leave out what marks an output folder does not leave out the folder.
  for (const bundle::Scan::Excluded& excluded : input.scan.excluded) {
    const std::string place = disk::join(input.top, excluded.path);
    if (!place.ends_with('/' + workshop)) continue;
    KESTREL_TRY(check_not_output(disk, input.top, "holds", disk::parent_of(place)));
  }
  Doubts doubts = KESTREL_TRY(check_no_writers(disk, input.top, input.scan.tree, input.options.parallel));
  input.unproven = std::move(doubts.unknown_writers);
  if (!disk.may_lack_modes(input.top)) input.always_dated = std::move(doubts.beyond_doubt);
  KESTREL_TRY(check_logs_folded(disk, input));
  return input;
}

Status check_still_as_read(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                           const std::set<std::uint32_t>& spared, const bundle::ParallelFor& parallel) {
  const auto is_spared = [&](std::uint32_t entry) {
    auto [at, end] = index.segments_of(entry);
    while (at + 1 < end && spared.contains(at)) ++at;
    return at < end && spared.contains(at);
  };
  const Doubts doubts = KESTREL_TRY(check_no_writers(disk, top, index.tree, parallel, is_spared));
  std::vector<bool> doubtful(index.segments.size());
  for (const std::uint32_t entry : doubts.hidden_writes) {
    const auto [first, end] = index.segments_of(entry);
    std::fill(doubtful.begin() + first, doubtful.begin() + end, true);
  }
  return bundle::for_each(parallel, doubtful.size(), [&](std::size_t at) -> Status {
    if (!doubtful[at]) return {};
    const auto again = bundle::read_segment(disk, top, index, static_cast<std::uint32_t>(at));
    if (again) return {};
    return failure(Error::Kind::busy, "{}: publish again when nothing is writing there", again.error().message);
  });
}

std::optional<std::string> place_in(disk::FileSystem& disk, const std::string& folder, const std::string& path) {
  const Result<std::string> place = disk.resolve(path);
  const Result<disk::Stat> sought = disk.stat(disk.resolve(folder).value_or(folder));
  if (!place || !sought) return std::nullopt;
  for (const std::string& above : way_up(*place)) {
    const Result<disk::Stat> it = disk.stat(above);
    if (!it || it->device != sought->device || it->inode != sought->inode) continue;
    return place->substr(std::min(place->find_first_not_of('/', above.size()), place->size()));
  }
  return std::nullopt;
}

Status check_unproven_are_quiet(const Input& input, std::uint64_t unix_s) {
  for (const std::uint32_t entry : input.unproven) {
    // A program that copies may give the file any date. A share may show no time of change.
    const auto age_of = [&](std::int64_t ns) { return static_cast<std::int64_t>(unix_s) - ns / 1'000'000'000; };
    const disk::Stat& stat = input.scan.stats[entry];
    const std::int64_t age_s =
        std::ranges::min({age_of(stat.changed_ns), age_of(stat.modified_ns)}, {}, [](auto s) { return std::abs(s); });
    if (std::abs(age_s) >= kQuietTime / 1s) continue;  // a share's clock may be ahead
    return failure(
        Error::Kind::busy,
        "{} was written within the last {} minutes, so it may still be on its way. Only a file's owner and "
        "root can tell, and only on a local disk: publish as one of them, or again in {} s with --assume-whole",
        shown(path_of(input, entry)), kQuietTime / 1min, kQuietTime / 1s - age_s);
  }
  return {};
}

Status check_unproven_are_settled(const Input& input, std::int64_t unix_s, std::int64_t boot_unix_s,
                                  const std::function<bool(const std::string&)>& has_only_local_writers) {
  for (const std::uint32_t entry : input.unproven) {
    const std::string path = path_of(input, entry);
    const disk::Stat& stat = input.scan.stats[entry];
    const std::int64_t changed_s = stat.changed_ns / 1'000'000'000, written_s = stat.modified_ns / 1'000'000'000;
    const bool long_still = unix_s - std::max(changed_s, written_s) >= kStallMax / 1s;
    if (changed_s < boot_unix_s && (long_still || has_only_local_writers(path))) continue;
    return failure(Error::Kind::busy,
                   "nothing shows that {} is whole: a copy may have stalled. Only a file's owner and root can tell, "
                   "and only on a local disk: publish as one of them, or check that all copying has ended and add "
                   "--assume-whole",
                   shown(path));
  }
  return {};
}

Status check_outside_output(disk::FileSystem& disk, const std::string& top, const std::string& path) {
  for (const std::string& folder : way_up(path)) KESTREL_TRY(check_not_output(disk, top, "lies in", folder));
  return {};
}

Status sync_input(disk::FileSystem& disk, const Input& input) {
  const std::vector<disk::Stat>& stats = input.scan.stats;
  const bool one_device = std::ranges::count(stats, stats[0].device, &disk::Stat::device) == std::ssize(stats);
  // A sync of all also fails for the lost writes of other files, so each file is then asked for itself.
  if (stats.size() <= kSingleSyncsMax || !one_device || !disk.can_sync_all(input.top) ||
      !disk::is_worth_syncing_all(disk, stats.size()) || !disk.sync_all(input.top)) {
    KESTREL_TRY(for_each_entry(input.scan.tree, input.options.parallel,
                               std::bind_front(sync_entry, std::ref(disk), std::cref(input))));
  }
  for (const std::string& folder : way_up(disk::parent_of(input.top))) {
    KESTREL_TRY(unless_refused(disk.sync_folder(folder)));
  }
  return {};
}

}  // namespace kestrel::publish
