#include "app/cli/restart_watch.hpp"

#include "app/host/clock.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/threads.hpp"
#include "store/shared/originals.hpp"

namespace kestrel::cli {

bool RestartWatch::is_safe(Time now, const store::Config& folders, bool store_is_held_up, std::function<void()> wake) {
  constexpr Duration kAnswerLasts = 2s;
  asked_at_ = std::min(asked_at_, now);
  if (store_is_held_up || (answered_at_ && answered_at_->load() == kNever)) return false;
  if (answered_at_ && answered_at_->load() > now - kAnswerLasts) return true;
  std::vector<std::string> paths = folders.seed_from;
  paths.insert(paths.end(), {folders.state, folders.out});
  answered_at_ = std::make_shared<std::atomic<Time>>(kNever);
  const auto ask = [paths, answered_at = answered_at_, wake = std::move(wake)] {
    host::PosixFileSystem disk;
    for (const std::string& path : paths) store::probe(disk, path);
    *answered_at = host::now();
    wake();
  };
  if (!host::try_detach(ask)) answered_at_.reset();
  return false;
}

}  // namespace kestrel::cli
