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

  // Where its files are, as far as is known.
  [[nodiscard]] std::string path() const;

  // Whether requests can be handled. The newest version's Opened goes first.
  [[nodiscard]] bool ready() const { return !version_ || stage_ != Stage::found; }
  // False if the request is about another version than the newest, and so has not been answered.
  bool handle(const Request& request);
  void doubt(const Server::Doubt& doubt);

  // Does one short piece of work, and returns when to come back.
  Time step(Time now);
  void flush();
  // Removes a little of the earlier versions, and returns when to come back.
  Time prune(Time now);

 private:
  enum class Stage { found, opened, indexing, holding, refused };

  void take(const PutPage& request);
  void take(const PutSegment& request);
  void take(const SavePackets& request);
  void take(const SavePagePackets& request);
  void take(const DiscardPackets& request);
  void take(const Recall& request);

  Result<Time> advance(Time now);
  Status open();
  Status save_first();
  // Returns whether it is known yet which seeds answer.
  bool find_seeds();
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
  Time opened_at_ = kLongAgo;
  std::vector<std::string> seeds_;
  bool saved_ = false;  // by this process
  Time prune_at_ = kLongAgo;
  std::string prune_problem_;  // the last one told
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
