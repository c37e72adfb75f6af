#include "app/host/store_threads.hpp"

#include <pthread.h>

#include <condition_variable>
#include <mutex>
#include <set>
#include <shared_mutex>

#include "app/host/clock.hpp"

#include "app/host/posix_file_system.hpp"
#include "app/host/share_guard.hpp"
#include "app/host/threads.hpp"
#include "core/base/schedule.hpp"

namespace kestrel::host {
namespace {

// A thread is replaced once its step has taken this long. While one after another is held up, as when many bundles lie
// on one share, the next gets less time.
constexpr Duration kHeldUpAfter = 200ms, kHeldUpAgainAfter = 20ms;
constexpr std::size_t kStepsAtOnceMax = 32;  // past which a thread that syncs is not replaced at once
constexpr Duration kCloseCheckEvery = 2ms;
constexpr Duration kStopPatience = 2s;  // for a step that is under way

}  // namespace

// All that the threads use. The last of them to end may outlive the StoreThreads.
class StoreThreads::Crew final : public store::Outputs, public std::enable_shared_from_this<Crew> {
 public:
  Crew(std::shared_ptr<disk::FileSystem> disk, std::function<void(store::Notice)> on_notice)
      : disk_(std::move(disk)), on_notice_(std::move(on_notice)) {}

  Status open(store::Config config) {
    config.seed_guard = while_it_answers;
    config.seed_disk = disk_;
    store_ = KESTREL_TRY(store::Store::open(*disk_, std::move(config), *this));
    return {};
  }
  [[nodiscard]] store::Store& store() { return *store_; }

  void fill_posts() {
    const std::scoped_lock lock(mutex_);
    for (const store::Lane lane : store::kLanes) hire(lane);
  }

  // Keeps a thread at work in each lane, until stop().
  void watch() {
    ::pthread_setname_np(::pthread_self(), "kestrel-watch");
    std::unique_lock lock(mutex_);
    for (Duration patience = kHeldUpAfter; !changed_.wait_for(lock, patience, [&] { return stopping_; });) {
      bool held_up = false;
      for (const store::Lane lane : store::kLanes) {
        if (post(lane).stepping_since > now() - patience) continue;
        hire(lane);
        held_up = true;
      }
      patience = held_up && steps_.size() > store::kLanes.size() && !std::exchange(recovered_, false)
                     ? kHeldUpAgainAfter
                     : kHeldUpAfter;
    }
  }

  bool is_held_up() {
    const std::scoped_lock lock(mutex_);
    return !steps_.empty() && *steps_.begin() < now() - kStopPatience;
  }

  void stop() {
    std::unique_lock lock(mutex_);
    stopping_ = true;
    changed_.notify_all();
    for (Post& one : posts_) one.changed.notify_all();
    const Time give_up_at = steps_.empty() ? kLongAgo : *steps_.rbegin() + kStopPatience;
    changed_.wait_for(lock, std::max(give_up_at - now(), Duration{}), [&] { return steps_.empty(); });
    const bool all_ended = steps_.empty();
    lock.unlock();
    if (all_ended) store_.reset();
    const std::scoped_lock no_notice(notice_gate_);
    on_notice_ = [](const store::Notice&) {};
  }

 private:
  struct Post {
    std::condition_variable changed;
    std::uint64_t holder = 0;        // counts the threads that have held it
    Time stepping_since = kLongAgo;  // so that it is filled, if the first try fails
    bool woken = false;
  };

  Post& post(store::Lane lane) { return posts_[static_cast<std::size_t>(lane)]; }

  void notify(store::Notice notice) override {
    const std::shared_lock gate(notice_gate_);
    on_notice_(std::move(notice));
  }

  void wake(store::Lane lane) override {
    std::unique_lock lock(mutex_);
    if (std::exchange(post(lane).woken, true)) return;
    lock.unlock();
    post(lane).changed.notify_one();
  }

  // If no thread can be had, the post stays as it is until the next look.
  void hire(store::Lane lane) {
    const std::uint64_t holder = post(lane).holder + 1;
    if (!try_detach([self = shared_from_this(), lane, holder] { self->run(lane, holder); })) return;
    post(lane).holder = holder;
    post(lane).stepping_since = kNever;
  }

  // Syncs that wait together share the journal's commits and the drive's flushes, so the next bundle starts meanwhile.
  void make_way(store::Lane lane, std::uint64_t holder) {
    if (!Schedule::has_others_due()) return;
    const std::scoped_lock lock(mutex_);
    if (!stopping_ && post(lane).holder == holder && steps_.size() < kStepsAtOnceMax) hire(lane);
  }

  void run(store::Lane lane, std::uint64_t holder) {
    PosixFileSystem::before_each_sync([=, this] { make_way(lane, holder); });
    ::pthread_setname_np(::pthread_self(), lane == store::Lane::serve ? "kestrel-serve" : "kestrel-disk");
    Post& own = post(lane);
    std::unique_lock lock(mutex_);
    while (!stopping_) {
      own.woken = false;
      const auto step = steps_.insert(own.stepping_since = now());
      lock.unlock();
      const Duration sleep = sleep_towards(store_->step(lane, *step));
      lock.lock();
      steps_.erase(step);
      if (own.holder != holder) {
        recovered_ = own.woken = true;  // the job may have more to do
        own.changed.notify_one();
        break;
      }
      own.stepping_since = kNever;
      if (sleep > 0us) own.changed.wait_for(lock, sleep, [&] { return own.woken || stopping_; });
    }
    if (stopping_) changed_.notify_all();
  }

  std::shared_ptr<disk::FileSystem> disk_;
  std::shared_mutex notice_gate_;
  std::function<void(store::Notice)> on_notice_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::array<Post, store::kLanes.size()> posts_;
  std::multiset<Time> steps_;  // that are under way, by when they began
  bool recovered_ = false;     // a thread that was held up has come back, so the disk is only slow
  bool stopping_ = false;
  std::unique_ptr<store::Store> store_;
};

Result<std::unique_ptr<StoreThreads>> StoreThreads::start(std::shared_ptr<disk::FileSystem> disk, store::Config config,
                                                          std::function<void(store::Notice)> on_notice) {
  auto crew = std::make_shared<Crew>(std::move(disk), std::move(on_notice));
  KESTREL_TRY(crew->open(std::move(config)));
  return std::unique_ptr<StoreThreads>(new StoreThreads(std::move(crew)));
}

StoreThreads::StoreThreads(std::shared_ptr<Crew> crew) : crew_(std::move(crew)), watcher_([this] { crew_->watch(); }) {
  crew_->fill_posts();
}

StoreThreads::~StoreThreads() {
  crew_->stop();
  watcher_.join();
}

store::Store& StoreThreads::store() { return crew_->store(); }

bool StoreThreads::is_held_up() const { return crew_->is_held_up(); }

void StoreThreads::close(store::Pruning pruning) {
  store().close(pruning);
  while (!store().closed(now())) std::this_thread::sleep_for(kCloseCheckEvery);
}

}  // namespace kestrel::host
