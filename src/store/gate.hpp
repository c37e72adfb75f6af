// Keeps OUT/NAME in its place while a program has one of its SQLite databases open for writing.
//
// SQLite finds a database's log by its path, whenever it needs one. So a program that opened the database before a move
// can begin its log beside the next file of that name, or join that file's log. Its rows then fit neither file, and
// nothing that the peer does afterwards can part them. Every move of an installed tree must therefore pass here.
#pragma once

#include <functional>
#include <set>

#include "store/guard.hpp"

namespace kestrel::store {

class Gate {
 public:
  struct Move {
    std::function<Status()> there, back;
    std::function<Status()> keep;  // makes `there` durable
    // Optional: what must follow before a program opens the new databases. It is told whether that is still so.
    std::function<void(bool barred)> finish;
    std::function<Status()> prepare;  // optional: what comes before each `there`, and need not be undone
    disk::Heir::Will mend;  // optional: what the heir does, if this process is killed at any point of the move
  };

  // `arriving` is a free name in the workshop, or that of the tree which is to take the name `top`.
  Gate(disk::FileSystem& disk, std::string top, std::string arriving, std::size_t open_files_max);

  // Fails as approach() did, if the same file still holds the tree. This is quick.
  Status recheck();
  // Finds the databases, which takes time. Fails with `busy`, and names the file, if the tree must stay for now.
  Status approach();
  // Follows a successful approach. It makes the move, or fails as that does, or with the move's own error. After a
  // failure the move has been undone, unless that failed too, or a program is already opening a new database.
  Status pass(const Move& move);
  // Whether the latest move has left a new database with stoppers, so that programs cannot use it yet.
  [[nodiscard]] bool left_stoppers() const { return left_stoppers_; }

 private:
  [[nodiscard]] std::string successor_of(const Database& database) const;
  [[nodiscard]] std::string predecessor_of(const Database& next) const;
  [[nodiscard]] std::span<const Database> batch_of(std::span<const Database> all, std::size_t first = 0) const;
  [[nodiscard]] bool meets_write_ahead_log(const Database& database) const;
  void suppose_predecessors();
  Status check_replaced_trees();
  void note_logs(std::span<const Database> databases);
  Status judge(const Guard& guard);
  Status hold(const Database& database);
  Status hold_for_reader(const Database& database);
  Status hold_in_doubt(const Database& database);
  [[nodiscard]] Status hold_for_early_program() const;
  Status clear_stale_stoppers(std::span<const Database> old_ones);
  Status stop_unbarred(std::span<const Database> old_ones, const Guard& behind);
  std::vector<Database> stop_readers(std::span<const Database> old_ones);
  std::vector<Database> left_behind(std::span<const Database> old_ones, Guard& behind) const;
  Status move_back(const Move& move, std::span<const Database> old_ones, Guard& behind);
  Status move_guarded(const Move& move);
  void await_lifting(std::span<const Database> stopped, Guard behind, Guard& ahead);
  Status part_programs(const Move& move, std::span<const Database> old_ones, Guard behind, Guard& ahead);

  disk::FileSystem& disk_;
  std::string top_, arriving_;
  Databases leaving_, coming_;
  std::size_t guarded_max_;             // open files for each tree. Any more databases are only watched on the approach
  std::set<std::string> logged_;        // the paths beneath `top` of the databases whose readers need a log
  std::set<std::string> to_be_logged_;  // and of those whose successors have a write-ahead log
  std::set<std::string> to_be_filled_;  // and the paths at which a database arrives that is not empty
  std::vector<Database> unbarred_;      // that have had stoppers for the latest move, since no program waits at them
  bool left_stoppers_ = false;
  int stragglers_ = 0;              // opens of an old database that showed only some time after a move
  std::optional<Database> holder_;  // the last one that held the tree, which spares a search while it still does
  std::unique_ptr<disk::File> holders_file_;
  std::string early_;  // the same for an empty file in a replaced tree
};

}  // namespace kestrel::store
