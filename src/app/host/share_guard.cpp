#include "app/host/share_guard.hpp"

#include <map>
#include <mutex>

#include "app/host/patience.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/threads.hpp"
#include "store/shared/originals.hpp"

namespace kestrel::host {
namespace {

constexpr Duration kProbeEvery = 2s;
// It gives up just before the store would call the whole bundle stuck.
constexpr Duration kProbePatience = store::kDiskPatience - kProbeEvery - 1s;

// The probes that were left behind, by path. Each has its token for as long as it hangs.
class HungProbes {
 public:
  void add(const std::string& top, const std::shared_ptr<bool>& token) {
    const std::scoped_lock lock(mutex_);
    tokens_[top] = token;
  }
  bool contains(const std::string& top) {
    const std::scoped_lock lock(mutex_);
    return tokens_.contains(top) && !tokens_.at(top).expired();
  }

 private:
  std::mutex mutex_;
  std::map<std::string, std::weak_ptr<bool>> tokens_;
};

HungProbes& hung_probes() {
  static auto* const probes = new HungProbes;  // never destroyed, since nobody joins the threads that use it
  return *probes;
}

bool answers(const std::string& top) {
  const auto token = std::make_shared<bool>();
  const auto probe = [top, token] {
    PosixFileSystem disk;
    store::probe(disk, top);
    return true;
  };
  if (within(kProbePatience, probe)) return true;
  hung_probes().add(top, token);
  return false;
}

}  // namespace

bool while_it_answers(const std::string& top, std::function<void(disk::FileSystem&)> task) {
  if (hung_probes().contains(top)) return false;
  const auto done = std::make_shared<std::promise<void>>();
  const std::future<void> ended = done->get_future();
  const auto run = [done, work = std::move(task)] {
    PosixFileSystem disk;
    work(disk);
    done->set_value();
    return true;
  };
  if (!try_detach(run)) return run();
  try {
    while (ended.wait_for(kProbeEvery) != std::future_status::ready) {
      if (!answers(top)) return false;
    }
  } catch (const std::system_error&) {
    ended.wait();
  }
  return true;
}

}  // namespace kestrel::host
