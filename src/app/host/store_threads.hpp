// Runs a store, with a thread for each of its lanes. A thread that is held up in one bundle's step is replaced, so that
// the other bundles carry on, and ends when that step does.
#pragma once

#include <functional>
#include <thread>

#include "core/base/time.hpp"
#include "store/store.hpp"

namespace kestrel::host {

class StoreThreads {
 public:
  // `on_notice` is called on any thread, and must not block for long. A thread that has hung keeps `disk`, and the lock
  // on the state folder, for as long as it lives.
  static Result<std::unique_ptr<StoreThreads>> start(std::shared_ptr<disk::FileSystem> disk, store::Config config,
                                                     std::function<void(store::Notice)> on_notice);
  // Without close(), it equals a kill. No notice comes afterwards.
  ~StoreThreads();

  [[nodiscard]] store::Store& store();
  // Whether a step has been under way for longer than its end would wait.
  [[nodiscard]] bool is_held_up() const;
  // Returns once what has been submitted is saved, but for bundles that have hung. The state folder stays locked.
  void close(store::Pruning pruning);

 private:
  class Crew;
  explicit StoreThreads(std::shared_ptr<Crew> crew);

  std::shared_ptr<Crew> crew_;
  std::thread watcher_;
};

}  // namespace kestrel::host
