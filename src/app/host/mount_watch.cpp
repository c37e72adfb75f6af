#include "app/host/mount_watch.hpp"

#include <fcntl.h>
#include <poll.h>

#include "app/host/clock.hpp"
#include "store/records/paths.hpp"

namespace kestrel::host {
namespace {

constexpr Duration kMoment = 10ms;
// After a longer break, one change that shows may hide others that do not.
constexpr Duration kBreakMax = 250ms;
constexpr int kReadsMax = 10;

}  // namespace

MountWatch::MountWatch(std::string tree)
    : tree_(std::move(tree)),
      news_(::open("/proc/self/mountinfo", O_RDONLY | O_CLOEXEC)),
      table_(parse_mounts(read_mount_table())),
      looked_at_(now()) {
  // The table may show a change already that is yet to be announced.
  look({});
  has_missed_any_ = false;
}

void MountWatch::await_change() { look(kMoment); }

void MountWatch::finish() {
  look({});
  news_ = Fd();
}

bool MountWatch::has_news(Duration patience) const {
  pollfd news{.fd = news_.get(), .events = POLLPRI};
  return uninterrupted([&] { return ::poll(&news, 1, static_cast<int>(patience / 1ms)); }) > 0;
}

MountWatch::Layers MountWatch::layers_in(std::vector<Mount> mounts) const {
  std::erase_if(mounts, [&](const Mount& mount) { return !records::paths::overlap(mount.point, tree_); });
  Layers layers;
  for (const Mount& mount : without_self_binds(mounts)) layers.emplace(mount.point, mount.device, mount.root);
  return layers;
}

bool MountWatch::read_table() {
  const std::vector<Mount> before = std::exchange(table_, parse_mounts(read_mount_table()));
  Layers differing;
  std::ranges::set_symmetric_difference(layers_in(before), layers_in(table_),
                                        std::inserter(differing, differing.end()));
  for (const auto& [point, device, root] : differing) changed_.insert(point);
  // A mount that has gone and come back may have another number, and another place in the table.
  return !std::ranges::is_permutation(table_, before);
}

// Each announcement needs a change that shows. One that came during the last read has shown there already.
void MountWatch::look(Duration patience) {
  bool has_shown = false;
  for (int reads = 0;; ++reads) {
    const Time last = std::exchange(looked_at_, now());
    if (!has_news(reads == 0 ? patience : Duration{})) return;
    const bool had_shown = std::exchange(has_shown, read_table());
    has_missed_any_ |= !(has_shown || had_shown) || now() - last > kBreakMax;
    if (reads == kReadsMax) return;
  }
}

}  // namespace kestrel::host
