// A version that is served in place, from files that the store never changes: a publisher's, or a seed's.
#pragma once

#include "store/records/slice_hashes.hpp"
#include "store/serving/scrubber.hpp"
#include "store/serving/watcher.hpp"
#include "store/shared/account.hpp"

namespace kestrel::store {

class Source final : public Holding {
 public:
  // If the account's ledger is about these files, they are offered at once, since every read is checked anyway. Those
  // of a new seed are offered as they pass, and the ledger becomes theirs once they all have.
  Source(const Context& context, Account& account, std::shared_ptr<Location> location, Place place,
         const records::Bookmark& bookmark = {});

  // How the files at `top` differ from the tree in names, kinds, sizes, modes or links. Empty if they do not.
  static std::string find_difference(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree,
                                     Place place);

  Result<Time> step(Time now) override;
  Status recover() override { return commit(); }
  Status commit() override;
  void doubt(std::uint32_t segment) override;
  [[nodiscard]] bool completed() const override { return completed_; }
  bool proves_sound() override;
  void look_again() override;
  [[nodiscard]] bool is_looking() const override;
  void withdraw_completion() override;
  records::Bookmark bookmark() override;

  // Why it cannot count as complete, however sound its files are. Empty if nothing is against that.
  void set_obstacle(const std::string& obstacle);
  // A seed that hangs is given up. One that has not been whole since this process began is only good for its parts.
  [[nodiscard]] bool disappointed() const {
    return hung_ || (place_ == Place::seed && !was_whole_ && !complaint_.empty());
  }
  // It is disappointed because the seed has stopped answering.
  [[nodiscard]] bool hung() const { return hung_; }
  // Whether the files, or any of a seed's, have been away for more than a moment. Changed files do not lapse: a program
  // may be reading them, and a copy elsewhere would hide that.
  [[nodiscard]] bool lapsed(Time now) const;

 private:
  // All that a look at the files changes. A look that hangs keeps it, and the Source then touches it no more.
  struct Lookout {
    Lookout(const Context& context, const VersionId& version, std::shared_ptr<Location> place, bool may_outlast);
    // How the files differ from what was signed, as far as can be seen without reading them.
    std::string inspect(Place place);
    [[nodiscard]] bool is_away(Place place) const;

    std::shared_ptr<disk::FileSystem> own_disk;
    disk::FileSystem& disk;
    std::shared_ptr<Location> location;
    Scrubber scrubber;
    Watcher watcher;
    records::SliceRecorder slices;  // an earlier release kept no such record
  };

  // Runs a task on the Lookout. Nothing if the seed has hung, now or before.
  template <class Task>
  auto look(const Task& task) -> std::optional<std::invoke_result_t<Task, Lookout&>>;
  void set_guard(bundle::Guard guard);
  Status check(std::uint32_t segment);
  [[nodiscard]] bool has_snapshot() const;
  // For a segment that the files have lost.
  bool can_serve_from_snapshot(std::uint32_t segment);
  Status finish();
  [[nodiscard]] bool recorded_complete() const {
    return account_.ledger().place == place_ && account_.ledger().complete;
  }
  void complain(const std::string& problem, bool is_damage = true);

  const Context& context_;
  Account& account_;
  std::shared_ptr<Location> location_;
  const bundle::Index& index_;
  Place place_;
  std::shared_ptr<Lookout> lookout_;
  Scrubber& scrubber_;
  inspect::Proof& proof_;
  const Watcher& watcher_;
  Bitmap held_, unannounced_;
  Bitmap from_snapshot_;   // not held, and yet offered
  std::string complaint_;  // the last one made
  std::string obstacle_;
  bool unsaved_ = false;
  bool in_doubt_ = false;  // something has spoken against the files since they last passed
  bool completed_ = false, was_whole_ = false, hung_ = false;
  Time finish_at_ = kLongAgo, away_since_ = kNever;
};

}  // namespace kestrel::store
