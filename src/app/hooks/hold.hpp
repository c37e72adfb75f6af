// Decides who has a bundle's name: its --on-complete command, or the store, to switch it. Thread-safe.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "core/base/time.hpp"
#include "store/switch_lock.hpp"
#include "store/verify/steady_copy.hpp"

namespace kestrel::hooks {

class Hold : public store::SwitchLock {
 public:
  // Or a command that hangs would keep out the version that corrects it.
  static constexpr Duration kLongest = 10min;

  // The store's calls bring no time with them.
  explicit Hold(std::function<Time()> clock) : clock_(std::move(clock)) {}

  // For one bundle at a time. False during a switch, and once the name leads to a later version.
  [[nodiscard]] bool take(const bundle::SignedHead& head);
  // For a command that has outlived its peer. Before the store opens.
  void take_over(const std::string& name, Time began);
  void release();
  // Their commands have yet to have a turn, so they are held for as long as the one in the way may be. Those that
  // have `refused` their copy hold nothing, but go on counting as read, so that the store makes a better one.
  void set_waiting(std::set<std::string> names, std::set<std::string> refused);
  // Those that the store has made since the hold was taken, as it does for the next version.
  [[nodiscard]] verify::OwnLinks own_links() const;

  bool try_lock(const std::string& name) override;
  void unlock(const bundle::SignedHead& head, bool installed) override;
  [[nodiscard]] bool is_free(const std::string& name) const override;
  [[nodiscard]] bool is_read(const std::string& name) const override;
  void note_link(const std::string& name, const disk::Stat& before, const disk::Stat& after) override;

 private:
  [[nodiscard]] bool holds(const std::string& name) const {
    return (name == name_ || waiting_.contains(name)) && clock_() < until_;
  }

  std::function<Time()> clock_;
  mutable std::mutex mutex_;
  std::string name_;  // empty once its command has ended, or it leads to another version
  Time until_ = kLongAgo;
  std::set<std::string> waiting_, refused_;
  verify::OwnLinks own_links_;
  std::set<std::string> switching_;
  std::map<std::string, bundle::SignedHead> installed_;  // last, by this process
};

}  // namespace kestrel::hooks
