// A copy that the store may write: the staged one, or the installed one when it needs repair. It makes entries as they
// are needed, and keeps a Proof true across its own writes.
//
// Each write happens under a lease, between two looks at the file, and ends by dating the file to one fixed time in the
// past. So another program's write shows in the next look however coarse the clock is, and none can hide among ours.
#pragma once

#include <set>

#include "store/account.hpp"
#include "store/aside.hpp"
#include "store/proof.hpp"
#include "store/server.hpp"
#include "store/sharing.hpp"
#include "store/survey.hpp"

namespace kestrel::store {

class TreeWriter : private Survey::Visitor {
 public:
  // Sets the ledger's top_inode, stamp_ns and written_ns.
  TreeWriter(const Context& context, Location& location, Account& account, Proof& proof);

  // Makes the top of a staged copy, if it is missing.
  Status prepare();
  // Writes a segment, which is not durable before sync().
  Status write(std::uint32_t segment, ByteView plain, const Origin* origin = nullptr);
  // For a file of a segment that has failed its check. If another program changed it and put the store's date back,
  // this dates it to that change, so that the repair keeps a copy.
  Status expose_edit(std::uint32_t entry);
  // The top has been given another name.
  void follow_move();
  [[nodiscard]] bool dirty() const { return dirty_; }
  // After a failure, nothing written since the last success is durable until it is written again.
  Status sync();

  // Both make what is missing and put right what is wrong. Only `run` sets aside what a user has added.
  Result<bool> survey_step();
  Status survey_run();

  [[nodiscard]] const Survey& survey() const { return survey_; }
  // Whether a proof can last. If not, every segment is read at the end.
  [[nodiscard]] bool dates_work() const { return dates_work_; }

 private:
  Status on_file(std::uint32_t entry, const disk::Stat& stat) override;
  Status on_missing(std::uint32_t entry) override;
  Status on_wrong(std::uint32_t entry) override;
  Status on_stranger(const std::string& relative) override;

  Status make_file(std::uint32_t entry);
  // Gives a file its mode, and cuts off what lies past its size.
  Status shape(std::uint32_t entry, disk::File& file);
  // Valid until the next call.
  Result<disk::File*> open(std::uint32_t entry);
  disk::File& keep_open(std::uint32_t entry, std::unique_ptr<disk::File> file);
  Status write_slice(const bundle::Slice& slice, ByteView bytes, const Origin* origin);
  Status modify(std::uint32_t entry, disk::File& file, const std::function<Status()>& change);
  [[nodiscard]] bool changed_by_user(std::uint32_t entry, const disk::Stat& stat) const;
  // Closes the open files. What was written to them becomes durable now, or with the next sync of the file system.
  void close_files();
  void sync_files();
  Status sync_each();
  void mark_folder(std::uint32_t entry);

  const Context& context_;
  Location& location_;
  const bundle::Index& index_;
  Account& account_;
  const Ledger& ledger_;
  Proof& proof_;
  Survey survey_;
  Aside aside_;
  bool strict_ = false;     // within survey_run
  bool modes_work_ = true;  // false on a file system such as FAT32
  bool dates_work_ = true;  // false once a file could not be finely dated, after which only reading proves a segment
  std::map<std::uint32_t, std::uint64_t> repaired_;  // installed files as the store left them, by digest

  const bool can_sync_all_;
  bool dirty_ = false;
  bool too_many_ = false;  // more has changed than is worth syncing one by one
  Status files_synced_;    // the first failure of sync_files, which the next sync reports
  bool synced_once_ = false;
  std::uint64_t failures_seen_;  // of syncs of the whole file system
  std::map<std::uint32_t, std::unique_ptr<disk::File>> dirty_files_;
  std::set<std::uint32_t> dirty_folders_;
  std::set<std::uint32_t> replaced_;    // dirty files whose names may now lead to other files
  std::set<std::uint32_t> shaped_;      // files given a mode or a size since the last sync
  std::set<std::uint32_t> to_reshape_;  // files whose mode or size may look right and yet not be durable
};

}  // namespace kestrel::store
