#include "store/gate.hpp"

#include <algorithm>
#include <set>

#include "bundle/names.hpp"
#include "disk/files.hpp"
#include "store/proof.hpp"
#include "store/stoppers.hpp"
#include "store/super_journals.hpp"
#include "store/survey.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kLookEvery = 1ms;
// An open that has found the old file shows only when it reaches the barrier, and its thread may be held up between.
constexpr Duration kGrace = 50ms;
constexpr Duration kQuiet = 500ms;
// It must be over before the system lets a waiting program through.
constexpr Duration kPatience = 8s;
constexpr int kTriesMax = 4;
// An open is seldom held up. If they keep coming after the move, a program reaches the old tree by its working folder
// or a mount. It is in no danger from the move, and it would never stop.
constexpr int kStragglersMax = 2;
constexpr std::size_t kLooksAtOnce = 400;  // the pause between looks grows with each so many files

}  // namespace

// A barrier at some databases.
class Gate::Guard {
 public:
  static Result<Guard> raise(disk::FileSystem& disk, std::span<const Database> databases, Duration patience = {}) {
    Guard guard;
    std::vector<disk::File*> files;
    for (const Database& database : databases) {
      auto file = disk.open(database.path, disk::Access::read);
      if (file) {
        files.push_back(guard.files_.emplace_back(std::move(*file)).get());
        guard.barred_.push_back(database);
      } else if (file.error().kind == Error::Kind::denied) {
        guard.unreadable_.push_back(database);
      } else if (!means_absent(file.error())) {
        return tl::unexpected(file.error());
      }
    }
    if (!files.empty()) guard.barrier_ = files.front()->bar_writers(files, patience);
    return guard;
  }

  [[nodiscard]] std::vector<Database> with(disk::Writers writers) const {
    std::vector<Database> found = writers == disk::Writers::unknown ? unreadable_ : std::vector<Database>{};
    for (std::size_t at = 0; at < barred_.size(); ++at) {
      if (barrier_->found(at) == writers) found.push_back(barred_[at]);
    }
    return found;
  }

  // A database for which a program is waiting, or comes to wait within this time. Null if there is none.
  const Database* challenged(Duration time = {}, const std::set<std::string>& ignored = {}) {
    const auto matters = [&](const Database& database) { return !ignored.contains(database.path); };
    if (std::ranges::none_of(barred_, matters)) return nullptr;
    const Duration pause = kLookEvery * static_cast<int>(1 + barred_.size() / kLooksAtOnce);
    for (;; time -= pause) {
      for (std::size_t at = 0; at < barred_.size(); ++at) {
        if (matters(barred_[at]) && barrier_->challenged(at)) return &barred_[at];
      }
      if (time <= 0s) return nullptr;
      barrier_->keep_up(pause);
    }
  }

  [[nodiscard]] std::vector<Database> all_challenged() {
    std::vector<Database> found;
    for (std::size_t at = 0; at < barred_.size(); ++at) {
      if (barrier_->challenged(at)) found.push_back(barred_[at]);
    }
    return found;
  }

  // One of these that a program has open, and has not begun to read even after this time. Null if there is none.
  const Database* reader_to_come(const std::set<std::string>& paths, Duration time) {
    std::vector<std::size_t> files;
    for (std::size_t at = 0; at < barred_.size(); ++at) {
      if (paths.contains(barred_[at].path)) files.push_back(at);
    }
    for (Duration pause = kLookEvery; !files.empty(); time -= pause, pause *= 2) {
      files = barrier_->with_new_readers(files);
      if (files.empty()) break;
      if (time <= 0s) return &barred_[files.front()];
      barrier_->keep_up(pause);
    }
    return nullptr;
  }

  void keep_up(Duration time) {
    if (barrier_) barrier_->keep_up(time);
  }

  // Lets the waiting programs through.
  void drop() {
    barrier_.reset();
    barred_.clear();
    files_.clear();
  }

 private:
  std::vector<Database> barred_, unreadable_;
  std::vector<std::unique_ptr<disk::File>> files_;
  std::unique_ptr<disk::Barrier> barrier_;
};

Gate::Gate(disk::FileSystem& disk, std::string top, std::string arriving, std::size_t open_files_max)
    : disk_(disk),
      top_(std::move(top)),
      arriving_(std::move(arriving)),
      leaving_(disk),
      coming_(disk),
      guarded_max_(std::max<std::size_t>(open_files_max / 4, 1)) {}

std::span<const Database> Gate::batch_of(std::span<const Database> all, std::size_t first) const {
  return all.subspan(first, std::min(all.size() - first, guarded_max_));
}

std::string Gate::successor_of(const Database& database) const { return arriving_ + database.path.substr(top_.size()); }

std::string Gate::predecessor_of(const Database& next) const { return top_ + next.path.substr(arriving_.size()); }

Status Gate::hold(const Database& database) {
  holder_ = database;
  return failure(Error::Kind::busy,
                 "a program has the database {} open for writing, and could lose rows if it were moved now. The peer "
                 "carries on by itself once that program has closed it",
                 bundle::shown(database.path));
}

Status Gate::hold_for_reader(const Database& database) {
  holder_ = database;
  return failure(Error::Kind::busy,
                 "a program has the database {} open without its log, and could read a mix of two versions if it were "
                 "moved now. The peer carries on by itself once that program has closed it",
                 bundle::shown(database.path));
}

Status Gate::judge(const Guard& guard) {
  if (const auto open = guard.with(disk::Writers::some); !open.empty()) return hold(open.front());
  // An idle connection takes no lock. With a rollback journal, SQLite refuses its writes once the file has moved.
  for (const Database& database : guard.with(disk::Writers::unknown)) {
    if (!database.write_ahead) continue;
    holder_ = database;
    return failure(Error::Kind::busy,
                   "the peer cannot tell whether a program has the database {} open for writing. Close the programs "
                   "that use it, and move it out of the output folder with its -wal and -shm files. On a local disk, a "
                   "peer that owns the file or has CAP_LEASE can tell",
                   bundle::shown(database.path));
  }
  return {};
}

Status Gate::recheck() {
  const std::optional<Database> last = std::exchange(holder_, {});
  if (!last) return {};
  Guard guard = KESTREL_TRY(Guard::raise(disk_, {&*last, 1}, kGrace));
  KESTREL_TRY(judge(guard));
  return guard.reader_to_come(logged_, kGrace) != nullptr ? hold_for_reader(*last) : Status{};
}

Status Gate::approach() {
  KESTREL_TRY(recheck());
  KESTREL_TRY(leaving_.search(top_));
  KESTREL_TRY(coming_.search(leaving_.list().empty() && !leaving_.has_closed_folders() ? "" : arriving_));
  for (const Database& next : coming_.list()) leaving_.suppose({predecessor_of(next), next.write_ahead});
  const std::vector<Database> all = leaving_.list();
  logged_.clear();
  for (const Database& database : all) {
    if (database.write_ahead) logged_.insert(database.path);
  }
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

// One program waits for an old file and another for a new one, so no meaning of the name suits both. Neither has begun
// a log yet. The move stays, and no log can be begun until the first program has given up. The second waits for that.
Status Gate::part_programs(const Move& move, std::span<const Database> old_ones, Guard behind, Guard& ahead) {
  left_stoppers_ = true;
  for (const Database& database : behind.all_challenged()) place_stoppers(disk_, database.path);
  behind.keep_up(kGrace);
  Status kept = move.keep();
  if (kept && move.finish) move.finish();
  for (const Database& database : behind.all_challenged()) std::ignore = force_stoppers(disk_, database.path);
  behind.drop();
  for (Duration left = kPatience; left_stoppers_ && left > 0s; left -= kGrace) {
    ahead.keep_up(kGrace);
    const auto stays = [&](const Database& database) {
      return !lift_stoppers(disk_, top_, database.path).value_or(false);
    };
    left_stoppers_ = std::ranges::count_if(old_ones, stays) > 0;
  }
  return kept;
}

// A program that the barrier has stopped gets the file that it found, whatever the name means by then. So the name must
// mean that file again before the program is let through.
Status Gate::pass(const Move& move) {
  left_stoppers_ = false;
  KESTREL_TRY(leaving_.refresh());
  std::vector<Database> old_ones = leaving_.list();
  std::vector<Database> new_ones = coming_.list();
  std::set<std::string> shared;  // a file that both trees have is the right one either way
  for (const Database& database : old_ones) {
    const std::string next = successor_of(database);
    if (same_file(disk_, disk_.stat(database.path).value_or(disk::Stat{}), next)) shared.insert({database.path, next});
  }
  std::erase_if(new_ones, [&](const Database& database) { return shared.contains(database.path); });

  if (!logged_.empty()) {  // apart, since it may take too long for a barrier that must go unchallenged
    Guard guard = KESTREL_TRY(Guard::raise(disk_, batch_of(old_ones)));
    if (const Database* read = guard.reader_to_come(logged_, kQuiet)) return hold_for_reader(*read);
  }
  Guard ahead = KESTREL_TRY(Guard::raise(disk_, batch_of(new_ones)));
  if (const auto open = ahead.with(disk::Writers::some); !open.empty()) return hold(open.front());
  for (int tries = 1;; ++tries) {
    Guard behind = KESTREL_TRY(Guard::raise(disk_, batch_of(old_ones), tries == 1 ? 2 * kGrace : kQuiet));
    KESTREL_TRY(judge(behind));
    for (const Database& database : old_ones) KESTREL_TRY(remove_stoppers(disk_, successor_of(database)));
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
      if (move.finish) move.finish();
      return {};
    }
    if (kept && ahead.challenged() != nullptr) return part_programs(move, old_ones, std::move(behind), ahead);
    KESTREL_TRY(move.back());
    // SQLite makes a relative name absolute. So a program that stands in the old tree may be waiting with the path that
    // this tree had a moment ago, and which now leads into the other.
    for (const Database& database : old_ones) {
      if (database.path.starts_with(top_ + '/')) place_stoppers(disk_, successor_of(database));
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
