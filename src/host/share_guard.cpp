#include "host/share_guard.hpp"

#include "host/patience.hpp"
#include "host/posix_file_system.hpp"
#include "host/threads.hpp"
#include "store/originals.hpp"

namespace kestrel::host {
namespace {

constexpr Duration kProbeEvery = 2s;
// It gives up just before the store would call the whole bundle stuck.
constexpr Duration kProbePatience = store::kDiskPatience - kProbeEvery - 1s;

}  // namespace

bool while_it_answers(const std::string& top, std::function<void(disk::FileSystem&)> task) {
  const auto done = std::make_shared<std::promise<void>>();
  const std::future<void> ended = done->get_future();
  const auto run = [done, work = std::move(task)] {
    PosixFileSystem disk;
    work(disk);
    done->set_value();
    return true;
  };
  const auto probe = [top] {
    PosixFileSystem disk;
    store::probe(disk, top);
    return true;
  };
  if (!try_detach(run)) return run();
  try {
    while (ended.wait_for(kProbeEvery) != std::future_status::ready) {
      if (!within(kProbePatience, probe)) return false;
    }
  } catch (const std::system_error&) {
    ended.wait();
  }
  return true;
}

}  // namespace kestrel::host
