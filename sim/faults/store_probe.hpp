// Drives a real store with no peer above it, to see what a disk holds or to put something on it.
#pragma once

#include "sim/engine/real_content.hpp"

namespace kestrel::sim {

class StoreProbe {
 public:
  // Starts the store and lets it recover. `storage` must be halted, and is halted again when the probe goes.
  StoreProbe(DiskStorage& storage, Time now, const crypto::Secret& fresh_identity = {});
  StoreProbe(const StoreProbe&) = delete;
  StoreProbe& operator=(const StoreProbe&) = delete;
  ~StoreProbe() { storage_.halt(false); }

  [[nodiscard]] bool started() const { return started_; }
  void submit(store::Request request) { storage_.submit(now_, std::move(request)); }
  // Runs until the store has said nothing for that long.
  void settle(Duration quiet = 300ms);
  // Gives the store each page of this version that it wants, until it wants no more.
  void supply_pages(const RealContent::Truth& truth);
  // Supplies them until the store has planned this version. False if it falls idle first, or takes a minute.
  bool await_plan(const RealContent::Truth& truth);

  // All that the store has said so far.
  [[nodiscard]] const std::vector<store::Notice>& notices() const { return notices_; }
  template <class Notice>
  [[nodiscard]] std::vector<Notice> all() const {
    std::vector<Notice> found;
    for (const store::Notice& notice : notices_) {
      if (const auto* typed = std::get_if<Notice>(&notice)) found.push_back(*typed);
    }
    return found;
  }

 private:
  DiskStorage& storage_;
  Time now_;
  bool started_;
  std::vector<store::Notice> notices_;
};

}  // namespace kestrel::sim
