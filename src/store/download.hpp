// A version that this peer fetches into its own files: staged, then installed, and repaired there if need be.
//
// A segment is held once it has been written, and counts as decoded after the next commit, which syncs the data, then
// the ledger, and then reports. It is proven by a read from the medium after that sync or, if it holds many small
// files or is copied from local ones, by a read from the cache as it is written.
#pragma once

#include "store/account.hpp"
#include "store/packet_log.hpp"
#include "store/patrol.hpp"
#include "store/room.hpp"
#include "store/salvage.hpp"
#include "store/tree_writer.hpp"

namespace kestrel::store {

class Download final : public Holding {
 public:
  // Carries on from the account's ledger, whose place must be staged or installed. `copies` may have some of the bytes.
  Download(const Context& context, Account& account, std::shared_ptr<Location> location,
           std::vector<bundle::LocalCopy> copies);

  // Each answers its request, even if it fails.
  Status put(const PutSegment& request);
  Status save(const SavePackets& request);
  void discard(const DiscardPackets& request);
  void recall(const Recall& request);
  void put(const PutPage& request);

  Result<Time> step(Time now) override;
  Status recover() override;
  Status commit() override;
  void doubt(std::uint32_t segment) override;
  [[nodiscard]] bool completed() const override { return completed_; }
  void withdraw_completion() override;

  // Fails, with the bytes still needed, if the rest will not fit.
  Status check_space();
  // Durable or not.
  [[nodiscard]] const Bitmap& held() const { return held_; }
  // The install's sync failed, and so did the move back. recover() needs what it replaced, to try that again.
  [[nodiscard]] bool install_unsynced() const { return install_unsynced_; }
  // Whether whole segments are still to be copied from local files.
  [[nodiscard]] bool copying() const { return salvage_ && (!planned_ || salvage_->local().count() > 0); }

 private:
  Status plan();
  // Each of these does a little if it can, and returns when to come back.
  Result<Time> copy_local(Time now);
  Result<Time> watch(Time now);
  Result<Time> check_suspect(Time now);
  Result<Time> patrol(Time now);
  Status finish();
  Status last_look();
  Status install();
  Status undo_install();
  // If the installed files have been removed, the version goes back to being staged.
  Status follow_removal();

  Status write(std::uint32_t segment, ByteView plain, const Origin* origin);
  void lose(const std::vector<std::uint32_t>& segments, const std::string& reason);
  Status commit_discards();
  Status sync_data();
  [[nodiscard]] std::uint64_t bytes_of(std::uint32_t segment) const { return index_.segments[segment].plain.bytes; }

  const Context& context_;
  Account& account_;
  Ledger& ledger_;
  std::shared_ptr<Location> location_;
  const bundle::Index& index_;
  TreeWriter files_;
  PacketLog packets_;
  Patrol patrol_;
  Room room_;
  std::optional<Salvage> salvage_;

  Bitmap held_;
  std::uint64_t held_bytes_ = 0;
  std::vector<std::uint32_t> unsynced_;   // held segments
  std::vector<std::uint32_t> discarded_;  // segments whose packets were discarded since the last commit
  std::uint64_t discarded_bytes_ = 0;
  std::uint64_t unsynced_bytes_ = 0;

  bool planned_ = false;
  bool prepared_ = false;  // there is room, and a top to write beneath
  bool unsaved_ = true;    // the ledger is behind
  bool completed_ = false;
  bool install_unsynced_ = false;
  Time commit_at_ = kNever;
  bool surveyed_ = false;  // once
  Time watch_at_ = kLongAgo;
};

}  // namespace kestrel::store
