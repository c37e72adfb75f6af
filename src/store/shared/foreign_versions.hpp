// The versions in the state folder that another fleet has left, so that no bundle need read all ledgers to find its
// own. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <string>
#include <vector>

namespace kestrel::store {

class ForeignVersions {
 public:
  void note(const std::string& bundle_name, const std::string& folder) {
    const std::scoped_lock lock(mutex_);
    folders_[bundle_name].push_back(folder);
  }
  [[nodiscard]] std::vector<std::string> folders_of(const std::string& bundle_name) {
    const std::scoped_lock lock(mutex_);
    return folders_[bundle_name];
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::vector<std::string>> folders_;
};

}  // namespace kestrel::store
