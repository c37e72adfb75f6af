#include "app/host/mount_watch.hpp"

#include <fcntl.h>
#include <poll.h>

#include "app/host/clock.hpp"
#include "app/host/mounts.hpp"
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
      table_(read_steady_table()),
      looked_at_(now()) {}

void MountWatch::await_change() { look(kMoment); }

void MountWatch::finish() {
  look({});
  news_ = Fd();
}

bool MountWatch::has_news(Duration patience) const {
  pollfd news{.fd = news_.get(), .events = POLLPRI};
  return uninterrupted([&] { return ::poll(&news, 1, static_cast<int>(patience / 1ms)); }) > 0;
}

// Or a change that it shows already would be announced afterwards, and seem to have left no trace.
std::string MountWatch::read_steady_table() const {
  std::string table = read_mount_table();
  for (int reads = 1; reads < kReadsMax && has_news({}); ++reads) table = read_mount_table();
  return table;
}

MountWatch::Layers MountWatch::layers_in(const std::string& table) const {
  std::vector<Mount> mounts = parse_mounts(table);
  std::erase_if(mounts, [&](const Mount& mount) { return !records::paths::overlap(mount.point, tree_); });
  Layers layers;
  for (const Mount& mount : without_self_binds(mounts)) layers.emplace(mount.point, mount.device, mount.root);
  return layers;
}

void MountWatch::look(Duration patience) {
  const Time last = std::exchange(looked_at_, now());
  if (!has_news(patience)) return;
  const std::string before = std::exchange(table_, read_steady_table());
  // A mount that has gone and come back may have another number, and another place in the table.
  has_missed_any_ |=
      std::ranges::is_permutation(parse_mounts(table_), parse_mounts(before)) || now() - last > kBreakMax;
  Layers differing;
  std::ranges::set_symmetric_difference(layers_in(before), layers_in(table_),
                                        std::inserter(differing, differing.end()));
  for (const auto& [point, device, root] : differing) changed_.insert(point);
}

}  // namespace kestrel::host
