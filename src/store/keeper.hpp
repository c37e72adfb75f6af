// Keeps one bundle: follows its newest version from head to index to files, and waits out failures.
#pragma once

#include "store/download.hpp"
#include "store/history.hpp"
#include "store/index_fetch.hpp"
#include "store/source.hpp"

namespace kestrel::store {

class Keeper {
 public:
  explicit Keeper(const Context& context) : context_(context), history_(context) {}

  // A version that is on the disk or is about to be. The newest is opened by the next step.
  void add(Ledger ledger);
  // Requires an add.
  [[nodiscard]] const bundle::SignedHead& newest() const { return version_->head(); }

  // For the newest version. Each answers its request, whatever state that version is in.
  void handle(const PutPage& request);
  void handle(const PutSegment& request);
  void handle(const SavePackets& request);
  void handle(const DiscardPackets& request);
  void handle(const Recall& request);
  void doubt(std::uint32_t segment);

  // Whether the newest version's Opened has been sent.
  [[nodiscard]] bool opened() const { return stage_ != Stage::found; }
  // Does one short piece of work, and returns when to come back.
  Time step(Time now);
  void flush();
  // Once the newest version is complete, removes a little of the earlier ones. Returns whether more is left.
  bool prune();

 private:
  enum class Stage { found, opened, indexing, holding, refused };

  Result<Time> advance(Time now);
  Status open();
  Status save_first();
  Status hold();
  std::shared_ptr<Location> offer(const std::string& top);
  [[nodiscard]] Status check_way(bool installed) const;
  Status download();
  [[nodiscard]] bool staging() const { return download_ && version_->ledger().place == Place::staged; }
  Result<Time> step_holding(Time now);
  Status recover();

  Holding* holding();

  // Blocks the version on a failure.
  void note(const Status& status);
  void unblock();

  const Context& context_;
  History history_;
  std::unique_ptr<SavedVersion> version_;
  Stage stage_ = Stage::found;
  bool saved_ = false;  // by this process
  bool pruned_ = false;
  std::optional<Account> account_;
  std::optional<IndexFetch> index_fetch_;
  std::shared_ptr<const bundle::Index> index_;
  std::optional<Download> download_;
  std::optional<Source> source_;

  std::optional<Error> problem_;
  Time retry_at_ = kNever;  // set by the first step after a failure
  Time unblocked_at_ = kLongAgo;
  Duration backoff_{};
};

}  // namespace kestrel::store
