// Writes the staged tree, and no other. It makes entries as they are needed, and keeps a Proof true across its own
// writes. A file that is a hard link to an installed one is never changed: a copy takes its place first.
//
// Each write happens under a lease, between two looks at the file, and ends by dating the file to one fixed time in the
// past. So another program's write shows in the next look however coarse the clock is, and none can hide among ours.
#pragma once

#include <set>

#include "store/homes/modes.hpp"
#include "store/inspect/proof.hpp"
#include "store/inspect/survey.hpp"
#include "store/serving/server.hpp"
#include "store/shared/account.hpp"
#include "store/shared/earlier.hpp"
#include "store/staging/sharing.hpp"

namespace kestrel::store {

class TreeWriter : private inspect::Survey::Visitor {
 public:
  // Sets the ledger's stamp_ns.
  TreeWriter(const Context& context, Location& location, Account& account, inspect::Proof& proof);

  // A tree is to be staged. `installed` is what it will replace, if anything.
  void begin(const Earlier* installed);
  // It is not to be after all.
  void end();
  // From the linker: the staged file is now a hard link, which took it from `before` to `after`.
  void note_link(std::uint32_t entry, const disk::Stat& before, const disk::Stat& after);
  // Whether a staged file that the ledger lacks part of has its whole length, and the date of another version.
  [[nodiscard]] bool may_be_inherited(std::uint32_t entry, const disk::Stat& stat) const;
  // From the linker: the file seems to be as it is under `top`, and so keeps that date for as long as it does.
  void keep_date(std::uint32_t entry, const std::string& top, std::int64_t modified_ns);
  // From the linker: it has given a copy this date.
  void note_date(std::int64_t modified_ns) { account_.inherit_stamp(modified_ns); }
  // The switch has had to wait, and programs may have written the installed files meanwhile.
  void review_dates() { redated_.clear(); }
  // Whether a file is a link that is expected to stay one, and so needs no room.
  [[nodiscard]] bool linked(std::uint32_t entry) const { return linked_.test(entry) && !to_reshape_.contains(entry); }
  Modes& modes() { return modes_; }

  // Must come before anything is made under the staged name. See staging_mark.hpp.
  Status mark();
  // Makes the top of a staged copy, if it is missing.
  Status prepare();
  // Writes a segment, which is not durable before sync().
  Status write(std::uint32_t segment, ByteView plain, const Origin* origin = nullptr);
  // Moves a file of another staged tree here, in place of any that there is.
  Status take_over(std::uint32_t entry, const std::string& path);
  // This file has failed a check, or cannot be checked, so a link will not do for it.
  void distrust(std::uint32_t entry);
  // Calls `move`, which gives the top another name, and keeps the proof true across that.
  Status follow_move(const std::function<Status()>& move);
  [[nodiscard]] bool dirty() const { return dirty_; }
  // `segments` are about to go on record. After a failure, nothing written since the last success is durable until it
  // is written again.
  Status sync(std::span<const std::uint32_t> segments = {});

  // Both make what is missing and put right what is wrong. Only `run` looks at every mode and date, takes out what a
  // user has added, and parts from linked files that have a writer.
  Result<bool> survey_step();
  Status survey_run();

  // Whether a proof can last. If not, every segment is read at the end.
  [[nodiscard]] bool dates_work() const { return dates_work_; }

 private:
  Status on_file(std::uint32_t entry, const disk::Stat& stat) override;
  Status on_folder(std::uint32_t entry, const disk::Stat& stat) override;
  Status on_missing(std::uint32_t entry) override;
  Status on_wrong(std::uint32_t entry) override;
  Status on_stranger(const std::string& relative) override;

  Status take_out(const std::string& relative);
  Status close_top();
  Status make_names_that_may_clash();
  Status choose_stamp();
  // Whether the file needs a later date than the one that it replaces, which is then what date_of gives.
  bool outdate(std::uint32_t entry, const disk::Stat& stat);
  [[nodiscard]] std::int64_t date_of(std::uint32_t entry) const;
  Status make_file(std::uint32_t entry);
  // Gives a file its mode, and cuts off what lies past its size.
  Status shape(std::uint32_t entry, disk::File& file);
  // Valid until the next call.
  Result<disk::File*> open(std::uint32_t entry);
  Result<std::unique_ptr<disk::File>> open_to_write(std::uint32_t entry, disk::File& reading);
  // Puts a copy in the place of a file that has other names.
  Status unshare(std::uint32_t entry, disk::File& shared);
  [[nodiscard]] bool has_bytes(const std::string& top, const bundle::Slice& slice, ByteView bytes) const;
  [[nodiscard]] std::string path_of(std::uint32_t entry) const;
  disk::File& keep_open(std::uint32_t entry, std::unique_ptr<disk::File> file);
  Status write_slice(const bundle::Slice& slice, ByteView bytes, const Origin* origin);
  Status modify(std::uint32_t entry, disk::File& file, const std::function<Status()>& change);
  // Closes the open files. What was written to them becomes durable now, or with the next sync of the file system.
  void close_files();
  bool turns_to_whole_sync();
  void sync_files();
  Status sync_each();
  Status renew_names();
  Status renew_names_of(std::span<const std::uint32_t> segments);
  Status renew_name(std::uint32_t entry);
  void note_new_name(std::uint32_t entry);
  void note_touch(std::uint32_t entry, const disk::Stat& before, const disk::Stat& after);
  void mark_folder(std::uint32_t entry);

  const Context& context_;
  Location& location_;
  const bundle::Index& index_;
  Account& account_;
  const Ledger& ledger_;
  inspect::Proof& proof_;
  inspect::Survey survey_;
  Modes modes_;
  bool strict_ = false;     // within survey_run
  bool dates_work_ = true;  // false once a file could not be finely dated, after which only reading proves a segment
  std::int64_t earlier_stamp_ns_ = 0;
  Bitmap linked_;  // by entry
  struct Twin {
    const std::string* top = nullptr;  // in twin_tops_. Null if the entry has none
    std::int64_t modified_ns = 0;
  };
  std::set<std::string> twin_tops_;
  [[nodiscard]] const Twin* twin_of(std::uint32_t entry) const {
    return !twins_.empty() && twins_[entry].top != nullptr ? &twins_[entry] : nullptr;
  }
  std::vector<Twin> twins_;                            // by entry, or empty
  std::map<std::uint32_t, std::int64_t> later_dates_;  // by entry
  std::set<std::uint32_t> redated_;  // each only once, or a file that keeps being written would hold up the switch
  std::string shown_top_;            // at the last survey_run
  bool replaces_ = false;            // something was there
  std::optional<bool> hides_mapped_writes_;
  std::optional<std::uint32_t> folder_in_hand_;  // in which the segment that is being written has just made a file
  disk::Stat top_file_;                          // of a bundle of one file, at the last look

  const bool can_sync_all_;
  bool marked_ = false;
  bool dirty_ = false;
  bool too_many_ = false;  // more has changed than is worth syncing one by one
  Status files_synced_;    // the first failure of sync_files, which the next sync reports
  bool synced_once_ = false;
  std::uint64_t failures_seen_;  // of syncs of the whole file system
  std::map<std::uint32_t, std::unique_ptr<disk::File>> dirty_files_;
  std::set<std::uint32_t> dirty_folders_;
  Bitmap unrecorded_names_;             // by entry: an earlier process may have made them, and its sync may have failed
  Bitmap new_names_;                    // since the last sync that worked
  bool names_in_doubt_ = false;         // one has failed since
  std::set<std::uint32_t> replaced_;    // dirty files whose names may now lead to other files
  std::set<std::uint32_t> shaped_;      // files whose mode or size the next sync may have to keep
  std::set<std::uint32_t> to_reshape_;  // files whose mode or size may look right and yet not be durable
};

}  // namespace kestrel::store
