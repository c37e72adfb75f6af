#include "bundle/scan.hpp"

#include "bundle/names.hpp"
#include "core/disk/files.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::uint32_t kOwnerMayRun = 0100;
constexpr std::size_t kStatsPerTask = 256;

class Scanner {
 public:
  Scanner(disk::FileSystem& disk, const std::string& top, const ScanOptions& options)
      : disk_(disk), top_(top), options_(options) {}

  Status add(const std::string& path, std::uint32_t parent, const std::string& name, const Result<disk::Stat>& found) {
    const disk::Stat stat = KESTREL_TRY(found);
    NewEntry entry = KESTREL_TRY(entry_at(disk_, path, stat));
    entry.parent = parent;
    entry.name = name;
    KESTREL_TRY(found_.tree.add(entry));
    found_.stats.push_back(stat);
    return stat.kind == disk::Kind::folder ? add_contents(path) : Status{};
  }

  Scan take() { return std::move(found_); }

 private:
  [[nodiscard]] std::string relative(const std::string& path) const {
    return path.substr(top_.size() + (top_.ends_with('/') ? 0 : 1));
  }

  [[nodiscard]] bool is_outside_link(const std::string& path) const {
    const Result<std::string> target = disk_.read_link(path);
    return target && !link_stays_inside(*target, std::ranges::count(relative(path), '/'));
  }

  // The folder is the last entry added.
  Status add_contents(const std::string& folder) {
    const auto parent = static_cast<std::uint32_t>(found_.stats.size() - 1);
    std::vector<disk::Entry> names = KESTREL_TRY(disk_.list(folder));
    std::ranges::sort(names, {}, &disk::Entry::name);
    std::erase_if(names, [&](const disk::Entry& entry) {
      std::string path = relative(disk::join(folder, entry.name));
      auto pattern = options_.exclusions.match(path, entry.kind == disk::Kind::folder);
      if (pattern) found_.excluded.push_back({std::move(path), std::move(*pattern)});
      return pattern.has_value();
    });
    std::vector<Result<disk::Stat>> stats(names.size());
    const std::size_t tasks = divide_up(names.size(), kStatsPerTask);
    KESTREL_TRY(for_each(tasks > 1 ? options_.parallel : ParallelFor{}, tasks, [&](std::size_t task) {
      for (std::size_t i = task * kStatsPerTask; i < std::min(names.size(), (task + 1) * kStatsPerTask); ++i) {
        stats[i] = disk_.stat(disk::join(folder, names[i].name));
      }
      return Status{};
    }));
    for (std::size_t i = 0; i < names.size(); ++i) {
      const std::string path = disk::join(folder, names[i].name);
      Status added = add(path, parent, names[i].name, stats[i]);
      if (added || options_.unfit == Unfit::skip) continue;
      if (options_.unfit == Unfit::refuse || !is_outside_link(path)) return added;
      found_.left_out.push_back(relative(path));
    }
    return {};
  }

  disk::FileSystem& disk_;
  const std::string& top_;
  const ScanOptions& options_;
  Scan found_;
};

}  // namespace

Result<NewEntry> entry_at(disk::FileSystem& disk, const std::string& path, const disk::Stat& stat) {
  switch (stat.kind) {
    case disk::Kind::folder:
      return NewEntry{};
    case disk::Kind::file:
      return NewEntry{.kind = Entry::Kind::file, .executable = (stat.mode & kOwnerMayRun) != 0, .size = stat.size};
    case disk::Kind::link: {
      std::string target = KESTREL_TRY(disk.read_link(path));
      return NewEntry{.kind = Entry::Kind::link, .target = std::move(target)};
    }
    case disk::Kind::other:
      break;
  }
  return failure(Error::Kind::bad_input, "{} is a device, pipe or socket, which a bundle cannot carry: remove it",
                 shown(path));
}

Result<Scan> scan(disk::FileSystem& disk, const std::string& top, const ScanOptions& options) {
  Scanner scanner(disk, top, options);
  KESTREL_TRY(scanner.add(top, 0, "", disk.stat(top)));
  return scanner.take();
}

}  // namespace kestrel::bundle
