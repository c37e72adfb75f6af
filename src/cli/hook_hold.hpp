// Decides who has a bundle's files: its --on-complete command, or the store, to replace them. Thread-safe.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "cli/hook_records.hpp"
#include "host/clock.hpp"
#include "store/switch_lock.hpp"

namespace kestrel::cli {

class HookHold final : public store::SwitchLock {
 public:
  // Or a command that hangs would keep out the version that corrects it.
  static constexpr Duration kLongest = 10min;

  // For one bundle at a time. False while the files are being replaced, and once a later version has taken their place.
  [[nodiscard]] bool take(const bundle::SignedHead& head) {
    const std::scoped_lock lock(mutex_);
    const auto replaces = [&](const auto& it) { return it.second->name == head->name && it.second.supersedes(head); };
    if (switching_.contains(head->name) || std::ranges::any_of(installed_, replaces)) return false;
    held_ = {head->name, host::now() + kLongest};
    return true;
  }
  // For a command that has outlived its peer. Before the store opens.
  void take_over(const HookRecords& records) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [name, attempts] : records.all_attempts()) {
      if (attempts.still_runs()) held_ = {name, host::now() + kLongest};
    }
  }
  // Returns whether the store has kept away since the last `take`.
  bool release() {
    const std::scoped_lock lock(mutex_);
    return !std::exchange(held_, {}).broken;
  }

  bool try_lock(const std::string& name) override {
    const std::scoped_lock lock(mutex_);
    if (holds(name)) return false;
    held_.broken |= name == held_.name;
    switching_.insert(name);
    return true;
  }
  void unlock(const bundle::SignedHead& head, bool installed) override {
    const std::scoped_lock lock(mutex_);
    switching_.erase(head->name);
    installed ? void(installed_.emplace(head.id(), head)) : void(installed_.erase(head.id()));
  }
  bool is_free(const std::string& name) const override {
    const std::scoped_lock lock(mutex_);
    return !holds(name);
  }

 private:
  struct Held {
    std::string name;
    Time until = kLongAgo;
    bool broken = false;
  };
  [[nodiscard]] bool holds(const std::string& name) const { return name == held_.name && host::now() < held_.until; }

  mutable std::mutex mutex_;
  Held held_;
  std::set<std::string> switching_;
  std::map<crypto::Hash, bundle::SignedHead> installed_;  // by this process
};

}  // namespace kestrel::cli
