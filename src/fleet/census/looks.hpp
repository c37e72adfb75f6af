// When a peer looks over its files for a watcher. Its own passes over a large bundle are minutes apart, so each new
// watch starts one, and the peer's card says so until that has ended.
#pragma once

#include <functional>
#include <set>

#include "core/base/time.hpp"

namespace kestrel::census {

class Looks {
 public:
  // Of every copy that is complete. Whatever a pass finds must be in the peer's status by its end.
  struct Passes {
    std::function<void()> begin = [] {};
    std::function<bool()> is_under_way = [] { return false; };
  };

  void set_passes(Passes passes) { passes_ = std::move(passes); }
  // A pass that is under way may have gone by a file that has changed since, so this watcher needs the next.
  void ask(std::uint32_t watcher) { asked_.insert(watcher); }
  // Returns the watchers that still wait. While `is_pressed`, as by a live question, passes follow each other closely.
  std::set<std::uint32_t> review(Time now, bool is_pressed);

 private:
  Passes passes_;
  std::set<std::uint32_t> asked_, served_;  // by the next pass, and by this one
  Time began_at_ = kNever, due_at_ = kLongAgo;
};

}  // namespace kestrel::census
