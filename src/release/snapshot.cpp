#include "release/snapshot.hpp"

#include <atomic>

#include "bundle/names.hpp"
#include "bundle/stream.hpp"
#include "store/patch_paths.hpp"

namespace kestrel::release {
namespace {

constexpr std::uint64_t kCopyBytes = 1 << 20, kTaskBytes = 16 << 20, kBatchBytes = 256 << 20;
constexpr std::size_t kEntriesPerTask = 64;
constexpr std::uint32_t kExecutableMode = 0755, kOwnerMayRun = 0100;
constexpr std::uint64_t kFileOverheadBytes = 4 << 10;
// As much as is taken is left free, within these bounds.
constexpr std::uint64_t kFreeBytesMin = 16 << 20, kFreeBytesMax = std::uint64_t{2} << 30;

class Copier {
 public:
  Copier(disk::FileSystem& disk, const SnapshotRequest& request, std::string to)
      : disk_(disk), request_(request), entries_(request.tree.entries()), to_(std::move(to)) {}

  // Gives the snapshot all that takes no room, and notes the rest.
  Status share() {
    for (std::uint32_t i = 0; i < entries_.size(); ++i) {
      if (entries_[i].kind == bundle::Entry::Kind::folder) KESTREL_TRY(disk_.make_folder(path_of(i)));
      if (entries_[i].kind == bundle::Entry::Kind::link) KESTREL_TRY(disk_.make_link(path_of(i), entries_[i].target));
    }
    shared_.resize(entries_.size());
    return bundle::for_each(request_.parallel, divide_up(entries_.size(), kEntriesPerTask), [&](std::size_t task) {
      for (std::size_t i = task * kEntriesPerTask; i < std::min(entries_.size(), (task + 1) * kEntriesPerTask); ++i)
        shared_[i] = entries_[i].kind != bundle::Entry::Kind::file || link(i) || clone(i) ? 1 : 0;
      return Status{};
    });
  }

  Status copy() {
    std::vector<std::vector<bundle::Slice>> tasks(1);
    std::uint64_t total = 0, in_task = 0;
    for (std::uint32_t i = 0; i < entries_.size(); ++i) {
      for (std::uint64_t at = 0; at < entries_[i].size && shared_[i] == 0; at += kTaskBytes) {
        if (in_task >= kTaskBytes || tasks.back().size() >= kEntriesPerTask) tasks.emplace_back(), in_task = 0;
        const std::uint64_t size = std::min(kTaskBytes, entries_[i].size - at);
        tasks.back().push_back({i, at, total, size});
        in_task += size;
        total += size;
      }
    }
    if (total == 0) return {};
    const std::uint64_t needed = total + kFileOverheadBytes * std::ranges::count(shared_, 0);
    if (!request_.earlier.empty() && !check_room(disk_, request_.state, needed))
      std::ignore = disk::remove_tree(disk_, request_.earlier);
    KESTREL_TRY(check_room(disk_, request_.state, needed));
    for (std::size_t done = 0; done < tasks.size(); done += kBatchBytes / kTaskBytes) {
      const auto batch = std::span(tasks).subspan(done, std::min(kBatchBytes / kTaskBytes, tasks.size() - done));
      KESTREL_TRY(bundle::for_each(request_.parallel, batch.size(), [&](std::size_t i) -> Status {
        return bundle::for_each({}, batch[i].size(), [&](std::size_t slice) { return copy(batch[i][slice]); });
      }));
      if (request_.progress) request_.progress(batch.back().back().range_offset + batch.back().back().size, total);
    }
    return {};
  }

 private:
  [[nodiscard]] std::string path_of(std::uint32_t entry) const { return disk::join(to_, request_.tree.path(entry)); }
  Result<std::unique_ptr<disk::File>> open_original(std::uint32_t entry) {
    return bundle::open_entry(disk_, request_.top, request_.tree, entry, disk::Access::read);
  }

  Result<std::unique_ptr<disk::File>> create(std::uint32_t entry) {
    auto file = KESTREL_TRY(disk_.open(path_of(entry), disk::Access::create));
    if (entries_[entry].executable) std::ignore = file->set_mode(kExecutableMode);
    return file;
  }

  bool link(std::uint32_t entry) {
    const std::string path = request_.tree.path(entry), earlier = disk::join(request_.earlier, path);
    if (request_.earlier.empty() || std::ranges::binary_search(request_.changed, path)) return false;
    const Result<disk::Stat> found = disk_.stat(earlier);
    return found && found->kind == disk::Kind::file && found->size == entries_[entry].size &&
           ((found->mode & kOwnerMayRun) != 0) == entries_[entry].executable &&
           disk_.make_hard_link(path_of(entry), earlier);
  }

  bool clone(std::uint32_t entry) {
    if (entries_[entry].size == 0) return create(entry).has_value();
    if (!clones_) return false;
    const auto from = open_original(entry), to = create(entry);
    if (from && to && (*to)->clone(0, **from, 0, entries_[entry].size)) return true;
    return clones_ = false;
  }

  // Zeros are left as holes.
  Status copy(const bundle::Slice& slice) {
    const auto from = KESTREL_TRY(open_original(slice.entry));
    const auto to = KESTREL_TRY(create(slice.entry));
    Bytes bytes;
    for (std::uint64_t at = slice.file_offset, end = at + slice.size; at < end; at += bytes.size()) {
      bytes.resize(std::min(kCopyBytes, end - at));
      KESTREL_TRY(disk::read_exactly(*from, at, bytes));
      const bool zeros = std::ranges::all_of(bytes, [](std::uint8_t byte) { return byte == 0; });
      if (!zeros || at + bytes.size() == end) KESTREL_TRY(to->write(at, bytes));
    }
    return {};
  }

  disk::FileSystem& disk_;
  const SnapshotRequest& request_;
  const std::vector<bundle::Entry>& entries_;
  std::string to_;
  std::vector<std::uint8_t> shared_;  // by entry
  std::atomic<bool> clones_ = true;
};

void remove_all_but(disk::FileSystem& disk, const std::string& folder, std::initializer_list<std::string> kept) {
  for (const disk::Entry& entry : disk.list(folder).value_or(std::vector<disk::Entry>{})) {
    const std::string path = disk::join(folder, entry.name);
    if (std::ranges::count(kept, path) == 0) std::ignore = disk::remove_tree(disk, path);
  }
}

}  // namespace

Status check_room(disk::FileSystem& disk, const std::string& state, std::uint64_t bytes) {
  const std::uint64_t needed = bytes + std::clamp(bytes, kFreeBytesMin, kFreeBytesMax);
  const std::uint64_t free = KESTREL_TRY(disk.free_bytes(state));
  if (free >= needed) return {};
  return failure(Error::Kind::no_space, "that needs {} bytes free in {}, which has {}", needed, bundle::shown(state),
                 free);
}

Status keep_snapshot(disk::FileSystem& disk, const SnapshotRequest& request) {
  const std::string folder = store::paths::snapshots(request.state, request.head->name);
  const std::string path = store::paths::snapshot(request.state, request.head), unfinished = path + ".new";
  remove_all_but(disk, folder, {request.earlier});
  Copier copier(disk, request, unfinished);
  Status kept = disk::make_folders(disk, folder);
  if (kept) kept = copier.share();
  if (kept) kept = copier.copy();
  if (kept) kept = disk.rename(unfinished, path);
  remove_all_but(disk, folder, {path, kept ? request.earlier : ""});
  return kept;
}

}  // namespace kestrel::release
