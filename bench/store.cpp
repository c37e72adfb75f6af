// Feeds a file or folder to stores on the real disk, as a swarm would, and times them.
//
//   bench-store PATH SCRATCH [PEERS [MBIT]]
//
// Each peer installs under SCRATCH, which must not exist. MBIT paces each one's segments, and 0 is no limit.
#include <sys/resource.h>

#include <condition_variable>
#include <latch>
#include <mutex>

#include "app/host/clock.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/store_threads.hpp"
#include "bundle/build.hpp"
#include "bundle/stream.hpp"
#include "core/disk/files.hpp"

namespace kestrel {
namespace {

constexpr crypto::Secret kKey{1};
constexpr std::uint64_t kUnstoredBytesMax = 16 << 20;

template <class T>
T must(Result<T> result) {
  if (!result) throw std::runtime_error(result.error().message);
  return take_value(std::move(result));
}

struct Job {
  disk::FileSystem& disk;
  std::string path;
  bundle::Index index;
  bundle::SignedHead head;
  double bytes_per_second;
};

struct Times {
  double whole_s = 0, tail_s = 0;
};

class Feeder {
 public:
  Feeder(const Job& job, const std::string& folder)
      : job_(job),
        threads_(must(host::StoreThreads::start(
            std::make_shared<host::PosixFileSystem>(),
            {.state = folder + "/state", .out = folder + "/out", .publisher = crypto::public_key(kKey)},
            [this](const store::Notice& notice) { hear(notice); }))) {}

  Times run() {
    const Time start = host::now();
    store::Store& store = threads_->store();
    store.submit(store::Adopt{job_.head});
    std::unique_lock lock(mutex_);
    while (!planned_) {
      changed_.wait(lock, [&] { return planned_ || !pages_.empty(); });
      for (const auto& page : std::exchange(pages_, {})) {
        store.submit(store::PutPage{job_.head.id(), page.blob, job_.index.pages.at(page.blob)});
      }
    }
    Time last_put = start;
    for (std::uint32_t i = 0; i < job_.index.segments.size(); ++i) {
      const bundle::Segment& segment = job_.index.segments[i];
      changed_.wait(lock, [&] { return unstored_bytes_ < kUnstoredBytesMax; });
      unstored_bytes_ += segment.plain.bytes;
      lock.unlock();
      const auto bytes = std::make_shared<Bytes>(segment.plain.bytes);
      must(bundle::read_stream(job_.disk, job_.path, job_.index.tree, segment.offset, *bytes));
      if (job_.bytes_per_second > 0) {
        std::this_thread::sleep_for(start + from_seconds(segment.end() / job_.bytes_per_second) - host::now());
      }
      last_put = host::now();
      store.submit(store::PutSegment{job_.head.id(), i, bytes});
      lock.lock();
    }
    changed_.wait(lock, [&] { return completed_at_ != kNever; });
    return {to_seconds(completed_at_ - start), to_seconds(completed_at_ - last_put)};
  }

 private:
  void hear(const store::Notice& notice) {
    const std::scoped_lock lock(mutex_);
    if (const auto* wanted = std::get_if<store::PagesWanted>(&notice)) {
      pages_.insert(pages_.end(), wanted->pages.begin(), wanted->pages.end());
    }
    if (const auto* stored = std::get_if<store::Stored>(&notice)) {
      unstored_bytes_ -= job_.index.segments[stored->segment].plain.bytes;
    }
    if (const auto* blocked = std::get_if<store::Blocked>(&notice); blocked != nullptr && blocked->reason) {
      throw std::runtime_error(blocked->reason->message);
    }
    planned_ = planned_ || std::holds_alternative<store::Planned>(notice);
    if (std::holds_alternative<store::Completed>(notice)) completed_at_ = host::now();
    changed_.notify_one();
  }

  const Job& job_;
  std::mutex mutex_;
  std::condition_variable changed_;
  std::vector<store::WantedPage> pages_;
  bool planned_ = false;
  std::uint64_t unstored_bytes_ = 0;
  Time completed_at_ = kNever;
  std::unique_ptr<host::StoreThreads> threads_;
};

void run(const std::string& path, const std::string& scratch, std::size_t peers, double mbit) {
  host::PosixFileSystem disk;
  bundle::Built built = must(bundle::build_version(disk, path, {.compress = false}));
  built.head.name = "bench";
  built.head.number = 1;
  const Job job{disk, path, std::move(built.index), must(bundle::SignedHead::sign(built.head, kKey)), mbit * 1e6 / 8};
  must(disk.make_folder(scratch));

  std::vector<Times> times(peers);
  std::latch ready(static_cast<std::ptrdiff_t>(peers));
  std::vector<std::jthread> threads(peers);
  for (std::size_t i = 0; i < peers; ++i) {
    threads[i] = std::jthread([&, i] {
      Feeder feeder(job, disk::join(scratch, std::to_string(i)));
      ready.arrive_and_wait();
      times[i] = feeder.run();
    });
  }
  threads.clear();

  std::ranges::sort(times, {}, &Times::tail_s);
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  fmt::print(
      R"({{"last_s": {:.3f}, "tail_p50_s": {:.3f}, "tail_max_s": {:.3f}, "written_over_bundle": {:.3f}, "rss_mb": {}}})"
      "\n",
      std::ranges::max(times, {}, &Times::whole_s).whole_s, times[peers / 2].tail_s, times.back().tail_s,
      512.0 * usage.ru_oublock / (job.head->total_bytes * peers), usage.ru_maxrss / 1000);
}

}  // namespace
}  // namespace kestrel

int main(int argc, char** argv) {
  if (argc < 3 || argc > 5) {
    fmt::print(stderr, "usage: bench-store PATH SCRATCH [PEERS [MBIT]]\n");
    return 2;
  }
  kestrel::run(argv[1], argv[2], argc > 3 ? std::stoul(argv[3]) : 1, argc > 4 ? std::stod(argv[4]) : 0);
}
