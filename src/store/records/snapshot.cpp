#include "store/records/snapshot.hpp"

#include "store/records/paths.hpp"
#include "store/records/shelf_files.hpp"
#include "store/records/versions.hpp"

namespace kestrel::records {
namespace {

constexpr std::uint8_t kRunsFormat = 1;
constexpr std::uint64_t kRunsBytesMax = 256 << 20;

std::string runs_of(const std::string& path) { return path + "-runs"; }
std::string snapshot_in(const std::string& version_folder) { return disk::join(version_folder, "snapshot"); }

auto first_ending_after(const std::vector<Snapshot::Run>& runs, std::uint64_t offset) {
  return std::ranges::upper_bound(runs, offset, {}, [](const Snapshot::Run& run) { return run.offset + run.size; });
}

}  // namespace

Result<Snapshot> Snapshot::open(disk::FileSystem& disk, const std::string& path) {
  Snapshot snapshot{KESTREL_TRY(disk.open(path, disk::Access::read))};
  if (!KESTREL_TRY(disk::exists(disk, runs_of(path)))) return snapshot;
  snapshot.base = KESTREL_TRY(disk.open(base_of(path), disk::Access::read));
  const Bytes list = KESTREL_TRY(disk::read_file(disk, runs_of(path), kRunsBytesMax));
  snapshot.runs = KESTREL_TRY(parse_runs(list));
  return snapshot;
}

Result<std::vector<Snapshot::Run>> Snapshot::parse_runs(ByteView bytes) {
  Reader in(bytes);
  if (in.u8() != kRunsFormat) in.fail();
  std::vector<Run> runs;
  for (std::uint64_t end = 0; in.left() > 0; end = runs.back().offset + runs.back().size) {
    const std::uint64_t offset = end + in.varint(bundle::kBundleBytesMax - end);
    runs.push_back({offset, in.varint(bundle::kBundleBytesMax - offset), in.varint(bundle::kBundleBytesMax)});
  }
  if (!in.ok()) return failure(Error::Kind::damaged, "a snapshot's list of runs is damaged");
  return runs;
}

void Snapshot::add(const Run& next) {
  Run* last = runs.empty() ? nullptr : &runs.back();
  if (last != nullptr && last->offset + last->size == next.offset && last->source + last->size == next.source) {
    last->size += next.size;
  } else {
    runs.push_back(next);
  }
}

Status Snapshot::save_runs(disk::FileSystem& disk, const std::string& path) const {
  Bytes bytes{kRunsFormat};
  for (std::uint64_t end = 0; const Run& run : runs) {
    for (const std::uint64_t field : {run.offset - end, run.size, run.source}) Writer(bytes).varint(field);
    end = run.offset + run.size;
  }
  return disk::replace_file(disk, runs_of(path), bytes);
}

std::optional<std::uint64_t> Snapshot::source_of(std::uint64_t offset) const {
  const auto run = first_ending_after(runs, offset);
  return run != runs.end() && run->offset <= offset ? std::optional(run->source + offset - run->offset) : std::nullopt;
}

Status Snapshot::read(std::uint64_t offset, ByteSpan out) const {
  while (!out.empty()) {
    const auto run = first_ending_after(runs, offset);
    const std::optional<std::uint64_t> source = source_of(offset);
    const std::uint64_t end = run == runs.end() ? UINT64_MAX : run->offset + (source ? run->size : 0);
    const ByteSpan part = out.first(std::min<std::uint64_t>(out.size(), end - offset));
    KESTREL_TRY(disk::read_exactly(source ? *base : *file, source.value_or(offset), part));
    offset += part.size();
    out = out.subspan(part.size());
  }
  return {};
}

Result<SharedBytes> Snapshot::read_segment(const bundle::Segment& segment) const {
  auto plain = std::make_shared<Bytes>(segment.plain.bytes);
  KESTREL_TRY(read(segment.offset, *plain));
  if (!segment.plain.matches(*plain)) return failure(Error::Kind::damaged, "a snapshot is damaged");
  return plain;
}

std::string base_of(const std::string& path) { return path + "-base"; }

Status read_snapshot(disk::FileSystem& disk, const std::string& path, std::uint64_t offset, ByteSpan out) {
  return KESTREL_TRY(Snapshot::open(disk, path)).read(offset, out);
}

Result<SharedBytes> read_snapshot(disk::FileSystem& disk, const std::string& path, const bundle::Segment& segment) {
  return KESTREL_TRY(Snapshot::open(disk, path)).read_segment(segment);
}

Status link_snapshot(disk::FileSystem& disk, const std::string& from, const std::string& to) {
  for (const auto part : {runs_of, base_of}) {
    if (KESTREL_TRY(disk::exists(disk, part(from)))) KESTREL_TRY(disk.make_hard_link(part(to), part(from)));
  }
  return disk.make_hard_link(to, from);
}

Status remove_snapshot(disk::FileSystem& disk, const std::string& path) {
  KESTREL_TRY(disk::remove_tree(disk, path));
  return remove_base(disk, path);
}

Status remove_base(disk::FileSystem& disk, const std::string& path) {
  KESTREL_TRY(disk::remove_tree(disk, runs_of(path)));
  return disk::remove_tree(disk, base_of(path));
}

std::string snapshot_path(const std::string& state, const bundle::VersionId& version) {
  return snapshot_in(paths::version(state, version));
}

std::string find_snapshot(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head) {
  const std::string path = snapshot_path(state, head.id());
  const auto found = disk.stat(path);
  return found && found->size == head->total_bytes ? path : "";
}

bundle::LocalCopy as_published(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head,
                               bundle::LocalCopy origin) {
  const std::string path = find_snapshot(disk, state, head);
  if (path.empty()) return origin;
  bundle::Index one_file{.segments = origin.index->segments};
  if (!one_file.tree.add({.kind = bundle::Entry::Kind::file, .size = head->total_bytes})) return origin;
  bundle::LocalCopy copy{.top = path, .index = std::make_shared<const bundle::Index>(std::move(one_file))};
  if (disk.stat(runs_of(path)))
    copy.read = [&disk, path](std::uint64_t offset, ByteSpan out) {
      std::ignore = read_snapshot(disk, path, offset, out);
    };
  return copy;
}

std::string draft_path(const std::string& publisher_folder, const std::string& bundle_name) {
  return disk::join(publisher_folder, bundle_name + std::string(kDraftSuffix));
}

void drop_idle_draft(disk::FileSystem& disk, const std::string& path) {
  const auto file = disk.open(path, disk::Access::write);
  if (file && (*file)->lock() && disk::remove_tree(disk, shelf_beside(path)) && disk.remove(path))
    std::ignore = disk.sync_folder(disk::parent_of(path));
}

void drop_snapshots(disk::FileSystem& disk, const std::string& state, const std::string& bundle_name,
                    std::span<const bundle::SignedHead> kept) {
  const auto drop = [&](const std::string& path) {
    if (!disk.stat(path) && !disk.stat(base_of(path))) return;
    std::ignore = disk::remove_tree(disk, shelf_in(disk::parent_of(path)));
    if (remove_snapshot(disk, path)) std::ignore = disk.sync_folder(disk::parent_of(path));
  };
  const Versions versions =
      read_versions_named(disk, state, bundle_name, std::nullopt, IfDenied::leave_out).value_or(Versions{});
  for (const Ledger& ledger : versions.ledgers) {
    if (ledger.head->name == bundle_name && std::ranges::count(kept, ledger.head.id(), &bundle::SignedHead::id) == 0)
      drop(snapshot_path(state, ledger.head.id()));
  }
  for (const auto& [folder, error] : versions.without_ledger)
    drop(snapshot_in(disk::join(paths::versions(state), folder)));
}

}  // namespace kestrel::records
