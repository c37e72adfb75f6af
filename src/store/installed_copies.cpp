#include "store/installed_copies.hpp"

#include "bundle/stream.hpp"
#include "store/paths.hpp"

namespace kestrel::store {

void InstalledCopies::add(const bundle::SignedHead& head, const std::shared_ptr<Location>& location) {
  const std::string path = paths::installed(config_.out, head);
  const std::scoped_lock lock(mutex_);
  for (auto [at, end] = locations_.equal_range(path); at != end;)
    at = at->second.expired() ? locations_.erase(at) : ++at;
  locations_.emplace(path, location);
}

std::vector<bundle::LocalCopy> InstalledCopies::of_other_bundles(const bundle::SignedHead& head) {
  const std::string own = paths::installed(config_.out, head);
  std::vector<bundle::LocalCopy> copies;
  const std::scoped_lock lock(mutex_);
  for (const auto& [path, known] : locations_) {
    const std::shared_ptr<Location> location = known.lock();
    if (!location || path == own) continue;
    const std::shared_lock gate(location->gate, std::try_to_lock);
    if (!gate || location->top != path) continue;
    const auto read = [&disk = disk_, location](std::uint64_t offset, ByteSpan out) {
      const std::shared_lock reading(location->gate);
      bundle::read_what_is_there(disk, location->top, location->index->tree, offset, out);
    };
    copies.push_back({path, location->index, std::nullopt, read, bundle::LocalCopy::Kind::other_bundle});
  }
  return copies;
}

}  // namespace kestrel::store
