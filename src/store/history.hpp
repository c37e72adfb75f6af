// The earlier versions of one bundle: what they can give to the newest, and when they are removed.
//
// Until the newest is complete, the installed version stays, and so does the fullest unfinished one. After that the
// replaced files are pruned, and only the record of what is in the output folder remains.
#pragma once

#include "bundle/reuse.hpp"
#include "store/ledger.hpp"
#include "store/pruner.hpp"

namespace kestrel::store {

class History {
 public:
  explicit History(const Context& context) : context_(context) {}

  void add(std::unique_ptr<SavedVersion> version);
  // Newest first.
  [[nodiscard]] std::vector<VersionId> ids() const;
  // All local files that may have bytes of `newest`, the likeliest first.
  [[nodiscard]] std::vector<bundle::LocalCopy> copies(const Ledger& newest,
                                                      const std::vector<std::string>& seeds) const;

  // Ends the switches that a crash may have cut short.
  Status settle();
  // Removes unfinished versions, but for the fullest if `keep_one`. The newest version's ledger must be durable.
  Status drop_unfinished(bool keep_one);
  // Prunes a little of what installs have replaced, and returns whether none is left. `index` is the newest version's.
  Result<bool> prune_replaced_step(const Ledger& newest, const std::shared_ptr<const bundle::Index>& index);
  // Once the newest version is complete, and its ledger durable: does a little, and returns whether all is done.
  Result<bool> prune_step(const Ledger& newest, const std::shared_ptr<const bundle::Index>& index);
  // The output folder may be about to change, so prune_step must start afresh.
  void stop_pruning() { pruner_.reset(); }

 private:
  [[nodiscard]] const SavedVersion* installed_before(const bundle::SignedHead& head) const;
  [[nodiscard]] std::shared_ptr<const bundle::Index> index_of(const SavedVersion& version) const;
  // This bundle's staged and replaced files.
  Result<std::vector<std::string>> tops_in_workshop(const std::string& name) const;
  Status drop(std::size_t at);

  const Context& context_;
  std::vector<std::unique_ptr<SavedVersion>> versions_;  // newest first
  std::optional<Pruner> pruner_;
};

}  // namespace kestrel::store
