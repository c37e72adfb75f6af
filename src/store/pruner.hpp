// One pass over a tree that has been replaced. What a program added or changed there is set aside, with its companion
// files. A file is deleted only once a full hash has shown it to be as signed. One that has a writer, or may have, is
// left as it is, and so is whatever cannot be moved or removed. Neither holds up the rest.
#pragma once

#include "store/aside.hpp"
#include "store/disposal.hpp"
#include "store/earlier.hpp"
#include "store/replaced.hpp"
#include "store/survey.hpp"

namespace kestrel::store {

class Pruner : private Survey::Visitor {
 public:
  enum class Signed : std::uint8_t { keep, remove };
  // `possible` unless an earlier pass has found that no program can write the tree any more.
  enum class StrayLogs : std::uint8_t { none, possible };

  // The tree's index need only be a guess at what it holds. `newer` are the tops that may have other names for its
  // files, and of those the first is OUT/NAME. `newest` is the index of the version that belongs there.
  Pruner(const Context& context, const std::string& bundle_name, Earlier tree, std::vector<Replaced> newer,
         std::shared_ptr<const bundle::Index> newest, Signed signed_files, StrayLogs stray_logs);

  // Does a little, and returns whether the pass is over.
  Result<bool> step();

  // What it has left: some of the paths that are in use, and the first failure.
  [[nodiscard]] const std::vector<std::string>& in_use() const { return in_use_; }
  [[nodiscard]] const Status& trouble() const { return trouble_; }
  // Whether it has looked for a database's stray logs, and could see every writer.
  [[nodiscard]] bool cleared_databases() const { return has_database_ && outlasted_programs_.value_or(true); }

 private:
  enum class Stage : std::uint8_t {
    recovering,
    surveying,
    checking,
    setting_aside,
    removing_files,
    removing_folders,
    done
  };
  enum class Finding : std::uint8_t {
    absent,    // or it is to be left
    shared,    // the same file has a name in a newer tree, or in _aside
    sound,     // a file with its signed bytes, or one that stays and looks untouched; a folder; a link
    doubtful,  // its bytes must be read
    changed,
  };

  Status on_file(std::uint32_t entry, const disk::Stat& stat) override;
  Status on_folder(std::uint32_t entry, const disk::Stat& stat) override;
  Status on_missing(std::uint32_t entry) override;
  Status on_wrong(std::uint32_t entry) override;
  Status on_stranger(const std::string& relative) override;
  Status on_stopper(const std::string& relative) override;
  Status on_failure(std::uint32_t entry, const Error& error) override;

  bool has_newer_name(const std::string& relative, const disk::Stat& stat);
  bool needs_stoppers(const std::string& relative);
  // Such a file must stay where the gate and lift_stoppers can see it.
  bool has_reader_to_come(const std::string& path);
  Status check(std::uint32_t segment);
  // Whether the newest version was signed with these very bytes in the same place, as OUT/NAME can show.
  bool is_in_newest(const bundle::Slice& slice);
  Status set_aside(const std::string& path);
  Status set_copies_aside(std::vector<std::string> paths);
  // Puts a copy in the place of a file that a newer tree has too, so that its log goes on fitting it.
  Status unshare(const std::string& path);
  // Sets a copy of this file aside with each log in a newer tree that may be its own. Returns whether there was one.
  Result<bool> pair_with_stray_logs(const std::string& path);
  bool has_outlasted_programs();
  void remove_some_files();
  // Adds a file or link to `items`, if it is to go.
  Status choose(std::uint32_t entry, std::vector<Disposal::Item>& items);
  Status remove_folder(std::uint32_t entry);
  void wait_for(const std::string& path);
  void note(Status status);

  disk::FileSystem& disk_;
  Earlier tree_;
  const bundle::Index& index_;
  std::vector<Replaced> newer_;
  std::shared_ptr<const bundle::Index> newest_;
  Signed signed_files_;
  StrayLogs stray_logs_;
  Survey survey_;
  Aside aside_;
  Disposal disposal_;

  Stage stage_ = Stage::recovering;
  std::vector<Finding> findings_;       // by entry
  std::vector<std::uint64_t> digests_;  // of each file as it was surveyed
  Bitmap to_check_;                     // segments
  std::vector<std::string> to_set_aside_;
  std::optional<std::uint32_t> signed_segment_;  // the last one that is_in_newest has read
  SharedBytes signed_bytes_;                     // null unless it passed
  std::uint32_t next_ = 0;                       // in the stage's own list
  bool knows_file_system_ = false, has_database_ = false;
  std::optional<bool> outlasted_programs_;
  std::vector<std::string> in_use_;
  Status trouble_;
};

}  // namespace kestrel::store
