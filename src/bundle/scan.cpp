#include "bundle/scan.hpp"

#include "bundle/names.hpp"
#include "core/disk/files.hpp"
#include "core/disk/pass.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::uint32_t kOwnerMayRun = 0100;
constexpr std::size_t kStatsPerTask = 256, kFoldersAhead = 32;

// Of one folder, in order.
struct Contents {
  std::vector<disk::Entry> names;
  std::vector<Result<disk::Stat>> stats;
  std::vector<Scan::Excluded> excluded;
};

class Scanner {
 public:
  Scanner(disk::FileSystem& disk, const std::string& top, const ScanOptions& options)
      : disk_(disk), top_(top), options_(options) {}

  Result<Scan> run() {
    KESTREL_TRY(add(top_, 0, "", disk_.stat(top_)));
    if (found_.stats[0].kind == disk::Kind::folder) KESTREL_TRY(add_contents(top_, read(top_, options_.parallel)));
    return std::move(found_);
  }

 private:
  Status add(const std::string& path, std::uint32_t parent, const std::string& name, const Result<disk::Stat>& found) {
    const disk::Stat stat = KESTREL_TRY(found);
    NewEntry entry = KESTREL_TRY(entry_at(disk_, path, stat));
    entry.parent = parent;
    entry.name = name;
    KESTREL_TRY(found_.tree.add(entry));
    found_.stats.push_back(stat);
    return {};
  }

  [[nodiscard]] std::string relative(const std::string& path) const {
    return path.substr(top_.size() + (top_.ends_with('/') ? 0 : 1));
  }

  [[nodiscard]] bool is_outside_link(const std::string& path) const {
    const Result<std::string> target = disk_.read_link(path);
    return target && !link_stays_inside(*target, std::ranges::count(relative(path), '/'));
  }

  // Thread-safe.
  [[nodiscard]] Result<Contents> read(const std::string& folder, const ParallelFor& parallel) const {
    Contents contents{KESTREL_TRY(disk_.list(folder))};
    std::vector<disk::Entry>& names = contents.names;
    std::ranges::sort(names, {}, &disk::Entry::name);
    std::erase_if(names, [&](const disk::Entry& entry) {
      std::string path = relative(disk::join(folder, entry.name));
      auto pattern = options_.exclusions.match(path, entry.kind == disk::Kind::folder);
      if (pattern) contents.excluded.push_back({std::move(path), std::move(*pattern)});
      return pattern.has_value();
    });
    contents.stats.resize(names.size());
    const std::size_t tasks = divide_up(names.size(), kStatsPerTask);
    KESTREL_TRY(for_each(tasks > 1 ? parallel : ParallelFor{}, tasks, [&](std::size_t task) {
      const disk::Pass pass;
      for (std::size_t i = task * kStatsPerTask; i < std::min(names.size(), (task + 1) * kStatsPerTask); ++i)
        contents.stats[i] = disk_.stat(disk::join(folder, names[i].name));
      return Status{};
    }));
    return contents;
  }

  // Most folders are too small to share among threads, so the next few from `first` on are read side by side.
  [[nodiscard]] std::map<std::size_t, Result<Contents>> read_next(const std::string& folder, const Contents& contents,
                                                                  std::size_t first) const {
    std::vector<std::size_t> places;
    std::map<std::size_t, Result<Contents>> next;
    for (std::size_t i = first; i < contents.names.size() && places.size() < (options_.parallel ? kFoldersAhead : 1);
         ++i) {
      if (contents.stats[i] && contents.stats[i]->kind == disk::Kind::folder) next[places.emplace_back(i)];
    }
    const bool are_many = places.size() >= kFoldersAhead / 4;
    std::ignore = for_each(are_many ? options_.parallel : ParallelFor{}, places.size(), [&](std::size_t task) {
      const std::size_t i = places[task];
      next.at(i) = read(disk::join(folder, contents.names[i].name), are_many ? ParallelFor{} : options_.parallel);
      return Status{};
    });
    return next;
  }

  // The folder is the last entry added.
  Status add_contents(const std::string& folder, Result<Contents> read) {
    const auto parent = static_cast<std::uint32_t>(found_.stats.size() - 1);
    Contents contents = KESTREL_TRY(std::move(read));
    std::ranges::move(contents.excluded, std::back_inserter(found_.excluded));
    std::map<std::size_t, Result<Contents>> next;
    for (std::size_t i = 0; i < contents.names.size(); ++i) {
      const std::string path = disk::join(folder, contents.names[i].name);
      Status added = add(path, parent, contents.names[i].name, contents.stats[i]);
      if (added && contents.stats[i]->kind == disk::Kind::folder) {
        if (!next.contains(i)) next = read_next(folder, contents, i);
        added = add_contents(path, std::move(next.at(i)));
      }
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
  return Scanner(disk, top, options).run();
}

}  // namespace kestrel::bundle
