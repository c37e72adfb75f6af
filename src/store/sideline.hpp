// What this machine knows of and does not install: the heads that it only passes on, and the versions that it fetched
// before --only left their bundles out. Those are left as they are, unless they are withdrawn.
#pragma once

#include "records/passed.hpp"
#include "store/shared/context.hpp"

namespace kestrel::store {

class Sideline {
 public:
  Sideline(disk::FileSystem& disk, const Config& config);

  [[nodiscard]] const std::vector<bundle::SignedHead>& heads() const { return record_.heads; }
  [[nodiscard]] bool asks_for(const std::string& name) const { return choice_.asks_for(name); }
  void take(const Pass& pass);
  // Does nothing unless the record is out of date. After a failure, the next call tries again.
  void save();

  // Keeps back the ledgers of a bundle that is left out. `tended` says that the store works on that one already.
  // Returns those to work on, which may include some that it has kept back before.
  std::vector<Ledger> sift(const std::string& name, std::vector<Ledger> found, bool tended);
  // A head of a bundle that is left out, which must become the target all the same since it withdraws what is here.
  [[nodiscard]] bool must_adopt(const bundle::SignedHead& head, bool tended) const;

 private:
  disk::FileSystem& disk_;
  const Config& config_;
  bundle::Choice choice_;
  records::Passed record_;
  bool unsaved_;
  std::map<std::string, std::vector<Ledger>> kept_back_;
};

}  // namespace kestrel::store
