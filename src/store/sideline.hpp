// What this machine knows of and does not install: the heads that it only passes on, and the versions that it fetched
// before its name or its --only changed. Those are left as they are, unless they are withdrawn or untrusted.
#pragma once

#include "store/records/passed.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

// The bundles of which a peer has left files in that output folder, whether or not they are on record.
std::set<std::string> bundles_in(disk::FileSystem& disk, const std::string& out);

// For the StuckList that the Sideline is given. Nothing for an import or a push, which keep the peer's choice.
std::optional<Bytes> unsaved_choice(disk::FileSystem& disk, const Config& config);

class Sideline {
 public:
  Sideline(disk::FileSystem& disk, const Config& config, const crypto::PublicKey& id, Outputs& outputs,
           records::StuckList& stuck);

  [[nodiscard]] const std::vector<bundle::SignedHead>& heads() const { return record_.heads; }
  [[nodiscard]] const bundle::Choice& choice() const { return choice_; }
  void take(const Pass& pass);
  // Does nothing unless the record is out of date. After a failure, the next call tries again.
  void save();

  // Takes new ledgers of one bundle, and returns those to work on, which may include some that it has kept back before.
  // `tended` says that the store works on that bundle already.
  std::vector<Ledger> sift(const std::string& name, std::vector<Ledger> found, bool tended);
  // Those to work on, now that the store has been given this head.
  std::vector<Ledger> release(const bundle::SignedHead& head);
  // Those of each bundle that is left out, and whose installed version programs must no longer be shown.
  std::vector<std::vector<Ledger>> release_untrusted(const trust::Records& trust);
  // A head of a bundle that is left out, which must become the target all the same since it withdraws a ledger.
  [[nodiscard]] bool must_adopt(const bundle::SignedHead& head) const;

 private:
  void keep_back_trials_for_others(const std::string& name, std::vector<Ledger>& found);

  disk::FileSystem& disk_;
  const Config& config_;
  Outputs& outputs_;
  records::StuckList& stuck_;
  bundle::Choice choice_;
  records::Passed record_;
  bool unsaved_;
  std::map<std::string, std::vector<Ledger>> left_out_;
  std::map<VersionId, Ledger> for_others_;
  std::multimap<std::string, bundle::SignedHead> here_;  // of the bundles that are left out, tended or not
};

}  // namespace kestrel::store
