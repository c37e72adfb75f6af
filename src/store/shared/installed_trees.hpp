// The installed tree of every bundle, in which another bundle may find some of its bytes. Thread-safe.
#pragma once

#include <mutex>
#include <set>

#include "bundle/local_copy.hpp"
#include "store/records/ledger.hpp"

namespace kestrel::store {

class InstalledTrees {
 public:
  // So that the work for each bundle does not grow with the number of bundles.
  static constexpr std::size_t kSearchedMax = 32;

  InstalledTrees(disk::FileSystem& disk, std::string state) : disk_(disk), state_(std::move(state)) {}

  // Takes the place of that bundle's earlier versions. While `index` lives, it need not be read from the disk.
  void note(const records::Ledger& installed, const std::shared_ptr<const bundle::Index>& index = nullptr);
  // Those of the largest other bundles.
  [[nodiscard]] std::vector<bundle::LocalCopy> besides(const std::string& bundle_name);

 private:
  struct Tree {
    bundle::SignedHead head;
    std::string top;
    std::weak_ptr<const bundle::Index> index;
  };

  disk::FileSystem& disk_;
  const std::string state_;
  std::mutex mutex_;
  std::map<std::string, Tree> trees_;                                        // by name
  std::set<std::pair<std::uint64_t, std::string>, std::greater<>> by_size_;  // their names
};

}  // namespace kestrel::store
