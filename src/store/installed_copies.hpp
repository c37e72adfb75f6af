// The installed files of every bundle, in which a download may find some of its bytes. Thread-safe.
#pragma once

#include "bundle/local_copy.hpp"
#include "store/server.hpp"

namespace kestrel::store {

class InstalledCopies {
 public:
  InstalledCopies(disk::FileSystem& disk, const Config& config) : disk_(disk), config_(config) {}

  // It counts for as long as it lives, and whenever it lies at OUT/NAME. Other places may be on a share that hangs.
  void add(const bundle::SignedHead& head, const std::shared_ptr<Location>& location);
  [[nodiscard]] std::vector<bundle::LocalCopy> of_other_bundles(const bundle::SignedHead& head);

 private:
  disk::FileSystem& disk_;
  const Config& config_;
  std::mutex mutex_;
  std::multimap<std::string, std::weak_ptr<Location>> locations_;  // by the path of the install
};

}  // namespace kestrel::store
