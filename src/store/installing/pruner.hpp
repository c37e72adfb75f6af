// One pass over a tree that has been replaced. It deletes a file only once a full hash has shown it to be as signed,
// and only if it has no writer and no log with content. All else stays where it is, and holds up nothing.
#pragma once

#include "bundle/segment_index.hpp"
#include "store/inspect/survey.hpp"
#include "store/installing/disposal.hpp"
#include "store/records/bookmark.hpp"
#include "store/records/slice_hashes.hpp"
#include "store/shared/earlier.hpp"

namespace kestrel::store {

class Pruner : private inspect::Survey::Visitor {
 public:
  enum class Goal : std::uint8_t {
    list,      // only find somebody's work
    prune,     // a database that is being read stays too, where the wait can see it
    withdraw,  // all that may go
  };
  // What else is on the disk.
  struct Others {
    std::vector<std::string> tops;  // that may have other names for its files, and are pruned later or never
    std::shared_ptr<const bundle::Index> newest;  // of the version that the first of those should hold
  };

  // The tree's index need only be a guess at what it holds. `boot_memo` is for has_outlasted_programs.
  // `slices_memo` takes the hashes of the files' parts, if the state folder has no record of those.
  Pruner(const Context& context, Earlier tree, Others others, Goal goal, std::string boot_memo,
         std::string slices_memo = "");

  // Does a little, and returns whether the pass is over.
  Result<bool> step();

  // What it has left: the paths that were added or changed, some of those that are in use, and the first failure.
  [[nodiscard]] const std::set<std::string>& work() const { return work_; }
  [[nodiscard]] const std::vector<std::string>& in_use() const { return in_use_; }
  [[nodiscard]] const Status& trouble() const { return trouble_; }
  // Whether that path is among the work only because the disk did not give its bytes.
  [[nodiscard]] bool is_unread(const std::string& path) const { return unread_.contains(path); }

 private:
  enum class Stage : std::uint8_t {
    recovering,
    surveying,
    checking,
    removing_files,
    removing_scraps,
    removing_folders,
    done
  };
  enum class Finding : std::uint8_t {
    absent,    // or it is to be left
    shared,    // the same file has a name in another tree
    sound,     // a file with its signed bytes, or one that stays and looks untouched; a folder; a link
    doubtful,  // its bytes must be read
  };

  Status on_file(std::uint32_t entry, const disk::Stat& stat) override;
  Status on_folder(std::uint32_t entry, const disk::Stat& stat) override;
  Status on_missing(std::uint32_t entry) override;
  Status on_wrong(std::uint32_t entry) override;
  Status on_stranger(const std::string& relative) override;
  Status on_failure(std::uint32_t entry, const Error& error) override;

  [[nodiscard]] std::string path_of(std::uint32_t entry) const;
  std::optional<std::string> other_name(std::uint32_t entry, const disk::Stat& stat);
  bool is_read_database(std::uint32_t entry, const disk::Stat& stat);
  void sort_stranger(const std::string& path);
  const bundle::Index& with_slice_hashes();
  Status check(std::uint32_t segment);
  // Whether the newest version was signed with these very bytes in the same place, as its tree can show.
  bool is_in_newest(const bundle::Slice& slice);
  void keep_companions_of_work();
  void begin(Stage stage);
  void note_checked(std::uint32_t segment);
  void note_changed(std::uint32_t entry);
  void resume();
  std::uint64_t mark_after_move(std::uint32_t entry, const std::string& path);
  void hide(std::uint32_t entry);
  void hide_before_reading(std::uint32_t segment);
  bool stays_hidden(std::uint32_t entry);
  void bring_back(std::uint32_t entry);
  [[nodiscard]] std::uint64_t mark_at(std::uint32_t entry, const std::string& path) const;
  void remove_early();
  void remove_some_files();
  // Adds a file or link to `items`, if it is to go. A name of a shared file goes at once.
  Status choose(std::uint32_t entry, std::vector<Disposal::Item>& items);
  Status check_writers_show(const std::string& path);
  void remove_scrap(const std::string& path);
  void dispose_of(std::span<const Disposal::Item> items);
  Status remove_folder(std::uint32_t entry);
  void wait_for(const std::string& path);
  void note(Status status);

  disk::FileSystem& disk_;
  inspect::Proofs& proofs_;
  Earlier tree_;
  const std::string& state_;
  const bundle::Index& index_;
  std::optional<Result<bundle::Index>> with_slice_hashes_;  // read when first needed
  Others others_;
  Goal goal_;
  std::string boot_memo_, slices_memo_;
  std::optional<records::SliceRecorder> slices_;  // so that a file can be proven once its neighbours have gone
  inspect::Survey survey_;
  Disposal disposal_;

  Stage stage_ = Stage::recovering;
  std::vector<Finding> findings_;     // by entry
  std::vector<std::uint64_t> marks_;  // of each file as it was surveyed, or 0 if it had a writer
  Bitmap to_check_;                   // segments
  std::set<std::string> work_, unread_;
  std::vector<std::uint32_t> changed_;         // the entries among those that only a reading has shown to be
  std::vector<std::string> scraps_;            // what SQLite's readers leave: an empty log, and its index
  std::optional<bundle::PlainStream> newest_;  // as its tree has it
  std::uint32_t next_ = 0;                     // in the stage's own list
  std::uint32_t early_ = 0, passed_ = 0;  // the entries between these two have passed, and may go ahead of the rest
  std::uint64_t unsaved_bytes_ = 0;       // checked since passed_ was set
  records::Bookmark earlier_;             // of the runs before this one that ended in the pass
  inspect::Moved hidden_;
  std::map<std::uint32_t, std::uint64_t> hidden_as_;  // the marks of those that were hidden before their reading
  bool knows_file_system_ = false, times_show_writes_ = false;
  std::optional<bool> outlasted_programs_;
  std::vector<std::string> in_use_;
  Status trouble_;
};

}  // namespace kestrel::store
