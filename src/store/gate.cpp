#include "store/gate.hpp"

#include <algorithm>
#include <set>

#include "bundle/names.hpp"
#include "disk/database_log.hpp"
#include "disk/files.hpp"
#include "store/in_use.hpp"
#include "store/paths.hpp"
#include "store/proof.hpp"
#include "store/stoppers.hpp"
#include "store/super_journals.hpp"
#include "store/survey.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kGrace = disk::kOpenGrace;
constexpr Duration kQuiet = 500ms;
// It must be over before the system lets a waiting program through.
constexpr Duration kPatience = 8s;
constexpr int kTriesMax = 4;
constexpr std::size_t kOpenFilesPerGuarded = 4;
// An open is seldom held up. If they keep coming after the move, a program reaches the old tree by its working folder
// or a mount. It is in no danger from the move, and it would never stop.
constexpr int kStragglersMax = 2;

bool is_open_and_empty(disk::FileSystem& disk, const std::string& path) {
  return is_empty_file(disk, path) && (has_writer(disk, path) || is_empty_with_reader(disk, path));
}

}  // namespace

Gate::Gate(disk::FileSystem& disk, std::string top, std::string arriving, std::size_t open_files_max)
    : disk_(disk),
      top_(std::move(top)),
      arriving_(std::move(arriving)),
      leaving_(disk),
      coming_(disk),
      guarded_max_(std::max<std::size_t>(open_files_max / kOpenFilesPerGuarded, 1)) {}

std::span<const Database> Gate::batch_of(std::span<const Database> all, std::size_t first) const {
  return all.subspan(first, std::min(all.size() - first, guarded_max_));
}

std::string Gate::successor_of(const Database& database) const { return arriving_ + database.path.substr(top_.size()); }

std::string Gate::predecessor_of(const Database& next) const { return top_ + next.path.substr(arriving_.size()); }

bool Gate::meets_write_ahead_log(const Database& database) const {
  return database.write_ahead || to_be_logged_.contains(database.path);
}

Status Gate::hold(const Database& database) {
  holder_ = database;
  if (auto file = disk_.open(database.path, disk::Access::read); file && database.write_ahead)
    holders_file_ = std::move(*file);
  return held_by_writer(database.path);
}

Status Gate::hold_for_reader(const Database& database) {
  holder_ = database;
  return held_by_reader(database.path);
}

Status Gate::hold_in_doubt(const Database& database) {
  holder_ = database;
  return failure(Error::Kind::busy,
                 "the peer cannot tell whether a program has the database {} open for writing. Close the programs "
                 "that use it, and move it out of the output folder with its -wal and -shm files. On a local disk, a "
                 "peer that owns the file or has CAP_LEASE can tell",
                 bundle::shown(database.path));
}

Status Gate::hold_for_early_program() const {
  return failure(Error::Kind::busy,
                 "a program has the empty file {} open by the path of a database that is to come, and would delete "
                 "that database's log. The peer carries on by itself once that program has closed it",
                 bundle::shown(early_));
}

Status Gate::judge(const Guard& guard) {
  if (const auto open = guard.with(disk::Writers::some); !open.empty()) return hold(open.front());
  // An idle connection takes no lock. With a rollback journal, SQLite refuses its writes once the file has moved,
  // unless it finds a write-ahead log by its path.
  for (const Database& database : guard.with(disk::Writers::unknown)) {
    if (meets_write_ahead_log(database)) return hold_in_doubt(database);
  }
  return {};
}

// A reader needs a write-ahead log, and also the journal of a transaction that was cut short. It finds both by path.
// The reader of an empty file deletes the write-ahead log that it finds there.
void Gate::note_logs(std::span<const Database> databases) {
  logged_.clear();
  for (const Database& database : databases) {
    if (database.write_ahead || disk::has_log_header(disk_, database.path + "-journal").value_or(false) ||
        (to_be_filled_.contains(database.path) && is_empty_file(disk_, database.path)))
      logged_.insert(database.path);
  }
}

Status Gate::recheck() {
  if (!early_.empty() && is_open_and_empty(disk_, early_)) return hold_for_early_program();
  early_.clear();
  const std::optional<Database> last = std::exchange(holder_, {});
  if (!last) return {};
  std::unique_ptr<disk::File> file = std::move(holders_file_);
  Guard guard = KESTREL_TRY(Guard::raise(disk_, {&*last, 1}, kGrace));
  const Status judged = judge(guard);
  // It may have been moved away, even during that look. Its program still goes by the old path.
  if (file && !disk_.stat(last->path) && file->writers() == disk::Writers::some) {
    holders_file_ = std::move(file);
    return hold(*last);
  }
  file.reset();
  KESTREL_TRY(judged);
  note_logs({&*last, 1});
  return guard.reader_to_come(logged_, kGrace) != nullptr ? hold_for_reader(*last) : Status{};
}

void Gate::suppose_predecessors() {
  to_be_logged_.clear();
  to_be_filled_.clear();
  for (const Database& next : coming_.list()) {
    leaving_.suppose({predecessor_of(next), next.write_ahead});
    if (next.write_ahead) to_be_logged_.insert(predecessor_of(next));
    if (!is_empty_file(disk_, next.path)) to_be_filled_.insert(predecessor_of(next));
  }
}

// An empty file may have left with an earlier version, when nothing showed that it is a database. Its program still
// goes by the old path. The pruner leaves such a file in its tree.
Status Gate::check_replaced_trees() {
  const std::string workshop = paths::workshop(disk::parent_of(top_));
  const auto trees = disk_.list(workshop);
  if (!trees) return means_absent(trees.error()) ? Status{} : tl::unexpected(trees.error());
  for (const disk::Entry& tree : *trees) {
    if (!tree.name.starts_with(disk::name_of(top_) + paths::kLabelMark) || paths::is_staged_name(tree.name) ||
        principal_of(tree.name) != tree.name)
      continue;
    for (const std::string& path : to_be_filled_) {
      const std::string twin = disk::join(workshop, tree.name) + path.substr(top_.size());
      if (!is_open_and_empty(disk_, twin)) continue;
      early_ = twin;
      return hold_for_early_program();
    }
  }
  return {};
}

Status Gate::approach() {
  KESTREL_TRY(recheck());
  KESTREL_TRY(leaving_.search(top_));
  KESTREL_TRY(coming_.search(arriving_));
  suppose_predecessors();
  if (!to_be_filled_.empty()) KESTREL_TRY(check_replaced_trees());
  const std::vector<Database> all = leaving_.list();
  note_logs(all);
  // Where the move leaves no file, a program would make one, and no barrier can stop that. So they must be idle.
  // The same goes for those that get no barrier.
  const bool open_ended = all.size() > guarded_max_ || std::ranges::any_of(all, [&](const Database& database) {
                            const std::string next = successor_of(database);
                            return !disk_.stat(next) && disk_.stat(disk::parent_of(next));
                          });
  for (std::size_t first = 0; first < all.size(); first += guarded_max_) {
    Guard guard = KESTREL_TRY(Guard::raise(disk_, batch_of(all, first), kQuiet));
    KESTREL_TRY(judge(guard));
    if (const Database* read = guard.reader_to_come(logged_, kQuiet)) return hold_for_reader(*read);
    for (const Database& database : batch_of(all, first)) {
      if (!KESTREL_TRY(lift_stoppers(disk_, top_, database.path))) return hold(database);
      KESTREL_TRY(free_from_super_journal(disk_, top_, database.path));
    }
    if (const Database* used = open_ended ? guard.challenged(kQuiet) : nullptr) return hold(*used);
  }
  return {};
}

// An earlier try may have left them for a database that has gone since. stop_unbarred sees to the others.
Status Gate::clear_stale_stoppers(std::span<const Database> old_ones) {
  std::set<std::string> successors;
  for (const Database& database : old_ones) successors.insert(successor_of(database));
  for (const Database& next : coming_.list()) {
    if (!successors.contains(next.path)) KESTREL_TRY(remove_stoppers(disk_, next.path));
  }
  return {};
}

// Nothing makes a program wait at these, so it may come just before the move. Its stoppers must be there by then.
Status Gate::stop_unbarred(std::span<const Database> old_ones, const Guard& behind) {
  const std::set<std::string> held = behind.held();
  unbarred_.clear();
  for (const Database& database : old_ones) {
    const std::string next = successor_of(database);
    const disk::Stat stat = disk_.stat(database.path).value_or(disk::Stat{});
    const bool exposed =
        meets_write_ahead_log(database) && !held.contains(database.path) && !same_file(disk_, stat, next);
    if (exposed) unbarred_.push_back(database);
    if (!exposed || database.path == top_) {
      KESTREL_TRY(remove_stoppers(disk_, next));
      if (exposed) KESTREL_TRY(add_stopper(disk_, top_));  // the logs of a bundle of one file do not move
    } else if (disk_.stat(disk::parent_of(next)).value_or(disk::Stat{}).kind == disk::Kind::folder) {
      place_stoppers(disk_, next);
      KESTREL_TRY(add_stopper(disk_, next));
      if (is_stopper(disk_, next + "-wal")) continue;
      KESTREL_TRY(remove_stoppers(disk_, next));  // a signed file has that name
      if (old_ones.size() <= guarded_max_) return hold_in_doubt(database);
      return failure(
          Error::Kind::denied,
          "{} has {} databases, and the peer's limit on open files lets it guard only {} in an update. Raise "
          "that limit to {}, or publish them without their -wal files",
          bundle::shown(top_), old_ones.size(), guarded_max_, kOpenFilesPerGuarded * old_ones.size());
    }
  }
  return {};
}

// No lease makes a reader wait. One that has come for an old file may query as soon as the move is made, and must not
// then do without a log that has content. Returns the databases that have got a stopper for that.
std::vector<Database> Gate::stop_readers(std::span<const Database> old_ones) {
  std::vector<Database> stopped;
  for (const Database& database : old_ones) {
    const std::string next = successor_of(database);
    // A bundle of one file has its log swapped by the move, and a database with no lease has its stoppers already.
    if (!logged_.contains(database.path) || database.path == top_ || is_stopper(disk_, next + "-wal")) continue;
    for (const std::string_view suffix : {"-wal", "-journal"}) {
      if (!disk::has_log_header(disk_, database.path + std::string(suffix)).value_or(false)) continue;
      std::ignore = add_stopper_over_signed(disk_, next, suffix);
      stopped.push_back(database);
    }
  }
  return stopped;
}

// The old files that a program waits to write, or has open without their log.
std::vector<Database> Gate::left_behind(std::span<const Database> old_ones, Guard& behind) const {
  std::vector<Database> found;
  for (const Database& database : old_ones) {
    if (logged_.contains(database.path) && behind.reader_to_come({database.path}, {}) != nullptr)
      found.push_back(database);
  }
  std::ranges::move(behind.all_challenged(), std::back_inserter(found));
  return found;
}

// This fails if a program has made a file of the name that the move left free. Nothing bars that program, so the names
// of its logs can be taken only while it does not use them.
Status Gate::move_back(const Move& move, std::span<const Database> old_ones, Guard& behind) {
  Status back = move.back();
  if (back) return {};
  const std::vector<Database> parted = left_behind(old_ones, behind);
  const auto in_use = [&](const Database& database) { return !add_lasting_stoppers(disk_, database.path); };
  for (Duration left = kPatience; std::ranges::count_if(parted, in_use) > 0 && left > 0s; left -= kGrace)
    behind.keep_up(kGrace);
  return back;
}

// The programs that wait for the new files go on waiting meanwhile.
void Gate::await_lifting(std::span<const Database> stopped, Guard behind, Guard& ahead) {
  behind.drop();
  const auto stays = [&](const Database& database) {
    return !lift_stoppers(disk_, top_, database.path).value_or(false);
  };
  left_stoppers_ = true;
  for (Duration left = kPatience; left_stoppers_ && left > 0s; left -= kGrace) {
    ahead.keep_up(kGrace);
    left_stoppers_ = std::ranges::count_if(stopped, stays) > 0;
  }
}

// One program has come for an old file and another waits for a new one, so no meaning of the name suits both. Neither
// has written a log yet. The move stays, and no log can be begun until the first has given up. The second waits for
// that.
Status Gate::part_programs(const Move& move, std::span<const Database> old_ones, Guard behind, Guard& ahead) {
  std::vector<Database> parted = left_behind(old_ones, behind);
  for (const Database& database : parted) place_stoppers(disk_, database.path);
  behind.keep_up(kGrace);
  Status kept = move.keep();
  if (kept && move.finish) move.finish(!ahead.gave_way());
  std::ranges::move(behind.all_challenged(), std::back_inserter(parted));
  for (const Database& database : parted) std::ignore = force_stoppers(disk_, database.path);
  await_lifting(old_ones, std::move(behind), ahead);
  return kept;
}

Status Gate::pass(const Move& move) {
  left_stoppers_ = false;
  Status passed = move_guarded(move);
  // A bundle of one file has them even if it has not moved.
  for (const Database& database : std::exchange(unbarred_, {})) {
    if (!passed && database.path == top_) std::ignore = lift_stoppers(disk_, top_, top_);
  }
  return passed;
}

// A program that the barrier has stopped gets the file that it found, whatever the name means by then. So the name must
// mean that file again before the program is let through.
Status Gate::move_guarded(const Move& move) {
  KESTREL_TRY(leaving_.refresh());
  suppose_predecessors();
  std::vector<Database> old_ones = leaving_.list();
  std::vector<Database> new_ones = coming_.list();
  if (old_ones.empty() && !leaving_.may_hide_some()) new_ones.clear();  // the move will not be undone for a program
  KESTREL_TRY(clear_stale_stoppers(old_ones));
  std::set<std::string> shared;  // a file that both trees have is the right one either way
  for (const Database& database : old_ones) {
    const std::string next = successor_of(database);
    if (same_file(disk_, disk_.stat(database.path).value_or(disk::Stat{}), next)) shared.insert({database.path, next});
  }
  std::erase_if(new_ones, [&](const Database& database) { return shared.contains(database.path); });

  note_logs(old_ones);
  if (!logged_.empty()) {  // apart, since it may take too long for a barrier that must go unchallenged
    Guard guard = KESTREL_TRY(Guard::raise(disk_, batch_of(old_ones)));
    if (const Database* read = guard.reader_to_come(logged_, kQuiet)) return hold_for_reader(*read);
  }
  Guard ahead = KESTREL_TRY(Guard::raise(disk_, batch_of(new_ones)));
  if (const auto open = ahead.with(disk::Writers::some); !open.empty()) return hold(open.front());
  for (int tries = 1;; ++tries) {
    Guard behind = KESTREL_TRY(Guard::raise(disk_, batch_of(old_ones), tries == 1 ? 2 * kGrace : kQuiet));
    KESTREL_TRY(judge(behind));
    note_logs(old_ones);
    const auto path_of = [&](const Database& next) { return predecessor_of(next); };
    behind.insure(ahead, path_of, logged_, move.mend);
    KESTREL_TRY(stop_unbarred(old_ones, behind));
    const std::vector<Database> stopped = stop_readers(old_ones);
    if (move.prepare) KESTREL_TRY(move.prepare());
    if (const Database* early = behind.challenged(); early != nullptr && tries == 1) return hold(*early);
    KESTREL_TRY(move.there());
    const Database* late = behind.challenged({}, shared);
    const auto look_for_straggler = [&](Duration time) {
      if (late != nullptr || stragglers_ == kStragglersMax) return;
      late = behind.challenged(time, shared);
      if (late != nullptr) ++stragglers_;
    };
    look_for_straggler(kGrace);
    const Database* reader = late == nullptr ? behind.reader_to_come(logged_, kQuiet) : nullptr;
    if (reader != nullptr) late = reader;
    Status kept = late != nullptr ? Status{} : move.keep();
    look_for_straggler({});
    if (late == nullptr && kept) {
      if (move.finish) move.finish(!ahead.gave_way());
      for (const Database& database : stopped) {
        if (!remove_stoppers(disk_, database.path)) unbarred_.push_back(database);
      }
      if (unbarred_.empty()) return {};
      if (unbarred_.front().path == top_) std::ignore = add_stopper(disk_, top_);  // where its old logs were
      await_lifting(unbarred_, std::move(behind), ahead);
      return {};
    }
    if (kept && ahead.challenged() != nullptr) return part_programs(move, old_ones, std::move(behind), ahead);
    KESTREL_TRY(move_back(move, old_ones, behind));
    // SQLite makes a relative name absolute. So a program that stands in the old tree may be waiting with the path that
    // this tree had a moment ago, and which now leads into the other.
    for (const Database& database : old_ones) {
      if (database.path.starts_with(top_ + '/')) place_stoppers(disk_, successor_of(database));
    }
    // Where one waits, a signed log must give way too.
    for (const Database& database : behind.all_challenged()) {
      const std::string next = successor_of(database);
      if (database.path != top_ && !shared.contains(next) && meets_write_ahead_log(database) &&
          !is_stopper(disk_, next + "-wal") && !has_writer(disk_, next + "-shm"))
        std::ignore = force_stoppers(disk_, next);
    }
    if (ahead.challenged(kGrace) != nullptr) {
      Status again = move.there();
      if (again) return part_programs(move, old_ones, std::move(behind), ahead);
      for (const Database& next : ahead.all_challenged()) std::ignore = force_stoppers(disk_, predecessor_of(next));
      return again;
    }
    if (reader != nullptr) return hold_for_reader(*reader);
    // Programs have seen the new tree, so the move is made after all, once the others have finished their work.
    if (late == nullptr || tries == kTriesMax) return late != nullptr ? hold(*late) : kept;
  }
}

}  // namespace kestrel::store
