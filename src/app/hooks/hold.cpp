#include "app/hooks/hold.hpp"

namespace kestrel::hooks {

bool Hold::take(const bundle::SignedHead& head) {
  const std::scoped_lock lock(mutex_);
  const auto last = installed_.find(head->name);
  if (switching_.contains(head->name) || (last != installed_.end() && last->second.supersedes(head))) return false;
  name_ = head->name;
  until_ = clock_() + kLongest;
  return true;
}

void Hold::take_over(const std::string& name, Time began) {
  const std::scoped_lock lock(mutex_);
  name_ = name;
  until_ = began + kLongest;
}

void Hold::release() {
  const std::scoped_lock lock(mutex_);
  name_.clear();
  until_ = clock_() + kLongest;
  own_links_.clear();
}

void Hold::set_waiting(std::set<std::string> names, std::set<std::string> refused) {
  const std::scoped_lock lock(mutex_);
  waiting_ = std::move(names);
  refused_ = std::move(refused);
}

verify::OwnLinks Hold::own_links() const {
  const std::scoped_lock lock(mutex_);
  return own_links_;
}

bool Hold::try_lock(const std::string& name) {
  const std::scoped_lock lock(mutex_);
  if (holds(name)) return false;
  switching_.insert(name);
  return true;
}

void Hold::unlock(const bundle::SignedHead& head, bool installed) {
  const std::scoped_lock lock(mutex_);
  switching_.erase(head->name);
  if (installed) installed_.insert_or_assign(head->name, head);
  if (installed && head->name == name_) name_.clear();
}

bool Hold::is_free(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  return !holds(name);
}

bool Hold::is_read(const std::string& name) const {
  const std::scoped_lock lock(mutex_);
  return name == name_ || holds(name) || refused_.contains(name);
}

void Hold::note_link(const std::string& name, const disk::Stat& before, const disk::Stat& after) {
  const std::scoped_lock lock(mutex_);
  if (name == name_ && after.changed_ns > before.changed_ns)
    own_links_[{before.inode, before.changed_ns}] = after.changed_ns;
}

}  // namespace kestrel::hooks
