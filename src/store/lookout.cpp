#include "store/lookout.hpp"

#include "store/records/withdrawn_files.hpp"

namespace kestrel::store {

void Lookout::watch(std::span<const bundle::SignedHead> heads) {
  const std::scoped_lock lock(mutex_);
  heads_.clear();
  for (const bundle::SignedHead& head : heads) {
    bundle::SignedHead& known = heads_.try_emplace(head->name, head).first->second;
    if (head->floor > known->floor) known = head;
  }
}

bool Lookout::is_idle() const {
  const std::scoped_lock lock(mutex_);
  return heads_.empty();
}

std::vector<Lookout::Finding> Lookout::look(disk::FileSystem& disk, const Config& config) const {
  std::vector<Finding> findings;
  std::unique_lock lock(mutex_);
  findings.reserve(heads_.size());
  for (const auto& [name, head] : heads_) findings.push_back({head});
  lock.unlock();
  for (auto& [head, any] : findings) {
    const std::array place{paths::installed(config.out, head)};
    any = !records::find_withdrawn_files(disk, config.state, head, config.publisher, {}, place).none ||
          !records::read_unclear_places(disk, config.state, head->name).empty();
  }
  return findings;
}

}  // namespace kestrel::store
