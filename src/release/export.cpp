#include "bundle/build.hpp"
#include "bundle/names.hpp"
#include "bundle/pages.hpp"
#include "bundle/stream.hpp"
#include "disk/files.hpp"
#include "release/parcel.hpp"
#include "release/select.hpp"
#include "release/stick.hpp"
#include "release/update.hpp"
#include "store/patch_paths.hpp"

namespace kestrel::release {
namespace {

using bundle::shown;

constexpr std::uint32_t kSegmentsPerBatch = 32;
constexpr std::uint64_t kSyncBytes = 128 << 20;   // so that a slow stick neither fills memory nor fakes the progress
constexpr std::uint64_t kSpareBytes = 512 << 10;  // for folders and part-filled clusters

// Writes the stream into its parts, in order: on FAT a write past the end would first fill the gap with zeros.
class PartWriter {
 public:
  PartWriter(disk::FileSystem& disk, std::string folder, std::uint64_t total_bytes)
      : disk_(disk), folder_(std::move(folder)), parts_(parts_of(0, total_bytes)) {}

  // What an earlier try has not taken up already.
  std::uint64_t bytes_needed() {
    std::uint64_t needed = 0;
    for (const bundle::Slice& part : parts_) {
      const auto there = disk_.stat(disk::join(folder_, part_name(part.entry)));
      needed += part.size - std::min(part.size, there.value_or(disk::Stat{}).size);
    }
    return needed;
  }

  Status append(ByteView bytes) {
    for (const bundle::Slice& slice : parts_of(std::exchange(written_, written_ + bytes.size()), bytes.size())) {
      if (slice.file_offset == 0) {
        file_ = KESTREL_TRY(disk_.open_beneath(folder_, part_name(slice.entry), disk::Access::create));
      }
      KESTREL_TRY(file_->write(slice.file_offset, bytes.subspan(slice.range_offset, slice.size)));
      file_->start_writeback(slice.file_offset, slice.size);
      const std::uint64_t end = slice.file_offset + slice.size;
      const bool last = end == parts_[slice.entry].size;
      // Only when it must: some FAT drivers cannot resize.
      if (last && KESTREL_TRY(file_->stat()).size != end) KESTREL_TRY(file_->resize(end));
      if (last || end / kSyncBytes != slice.file_offset / kSyncBytes) {
        KESTREL_TRY(file_->sync());
        file_->drop_cache(0, end);
      }
    }
    return {};
  }

 private:
  disk::FileSystem& disk_;
  std::string folder_;
  std::vector<bundle::Slice> parts_;
  std::unique_ptr<disk::File> file_;
  std::uint64_t written_ = 0;
};

// What goes into one folder: a version, an update or a patch.
struct Written {
  std::string folder;
  Label label;
  std::string top;  // of its files on this machine
  bundle::Index index;

  [[nodiscard]] std::vector<std::uint32_t> segments() const {
    std::vector<std::uint32_t> all;
    for (std::uint32_t at = 0; at < index.segments.size(); ++at) {
      if (!label.update || label.update->segments.test(at)) all.push_back(at);
    }
    return all;
  }
};
// The first is the version's own, and its patches follow.
using Export = std::vector<Written>;

Status copy_stream(disk::FileSystem& disk, const ExportRequest& request, const Written& written) {
  PartWriter writer(disk, written.folder, stored_bytes(written.label));
  const std::vector<std::uint32_t> segments = written.segments();
  for (std::size_t first = 0; first < segments.size(); first += kSegmentsPerBatch) {
    std::vector<Bytes> batch(std::min<std::size_t>(kSegmentsPerBatch, segments.size() - first));
    const auto read = [&](std::size_t i) -> Status {
      const std::uint32_t segment = segments[first + i];
      batch[i] = seal(written.label.key.value(), segment,
                      *KESTREL_TRY(bundle::read_segment(disk, written.top, written.index, segment)));
      return {};
    };
    KESTREL_TRY(bundle::for_each(request.parallel, batch.size(), read));
    for (const Bytes& sealed : batch) KESTREL_TRY(writer.append(sealed));
    if (request.writing)
      request.writing(written.index.segments[segments[first + batch.size() - 1]].end(),
                      written.index.tree.total_bytes());
  }
  return {};
}

// An earlier export of the same version keeps its key, so it is written over with the same bytes, which can only mend
// it.
Result<Label> choose_label(disk::FileSystem& disk, const ExportRequest& request, const std::string& folder,
                           const bundle::SignedHead& head, const std::optional<Label::Update>& update = {}) {
  Result<Label> there = read_label(disk, folder, request.fleet);
  if (there ? there->head.id() != head.id() : there.error().kind == Error::Kind::denied) {
    return failure(Error::Kind::exists, "{} holds another export: remove it, or choose another folder", shown(folder));
  }
  if (there && there->key && there->update == update) return there;
  return Label{head, crypto::hmac(request.entropy, head.id()), update};
}

// Release 0.1.0 named the folder for its version, and sealed nothing. Exporting that version again mends both.
Status take_over_named_export(disk::FileSystem& disk, const ExportRequest& request, const bundle::SignedHead& head,
                              const std::string& folder) {
  const std::string named = disk::join(request.to, fmt::format("{}-v{}{}", head->name, head->number, kParcelSuffix));
  const Result<Label> there = read_label(disk, named, request.fleet);
  if (!there || there->head.id() != head.id() || disk.stat(folder)) return {};
  KESTREL_TRY(disk.rename(named, folder));
  return disk.sync_folder(request.to);
}

Result<Export> lay_out_update(disk::FileSystem& disk, const ExportRequest& request, const Written& whole) {
  const bundle::SignedHead& head = whole.label.head;
  PlannedUpdate planned =
      KESTREL_TRY(plan_update(disk, request.state, request.fleet.publisher, head, whole.index, request.since));
  const std::string name = fmt::format("{} since {}", head->name, planned.update.since);
  const std::string folder = disk::join(request.to, parcel_name(request.fleet.secret, name, head->number));
  Export all{{folder, KESTREL_TRY(choose_label(disk, request, folder, head, planned.update)), whole.top, whole.index}};
  for (store::PatchIndex& patch : planned.patches) {
    const std::string inner = disk::join(folder, patch_name(all.size() - 1));
    all.push_back({inner, KESTREL_TRY(choose_label(disk, request, inner, patch.head)),
                   store::paths::patch_data(store::paths::patch(request.state, patch.head)), std::move(patch.index)});
  }
  return all;
}

// The exports that `head` replaces, oldest first.
std::vector<Written> find_older_exports(disk::FileSystem& disk, const ExportRequest& request,
                                        const bundle::SignedHead& head) {
  std::vector<Written> older;
  for (const disk::Entry& entry : disk.list(request.to).value_or(std::vector<disk::Entry>{})) {
    if (entry.kind != disk::Kind::folder || !entry.name.ends_with(kParcelSuffix)) continue;
    const std::string folder = disk::join(request.to, entry.name);
    const Result<Label> label = read_label(disk, folder, request.fleet);
    if (label && !label->update && label->head->name == head->name && label->head->number < head->number)
      older.push_back({folder, *label});
  }
  std::ranges::sort(older, {}, [](const Written& one) { return one.label.head->number; });
  return older;
}

// Its label goes first. Whatever else somebody has put in its folder stays.
Status remove_export(disk::FileSystem& disk, const Written& old) {
  KESTREL_TRY(disk.remove(disk::join(old.folder, kLabelFile)));
  KESTREL_TRY(disk::remove_tree(disk, disk::join(old.folder, kIndexFile)));
  for (const bundle::Slice& part : parts_of(0, stored_bytes(old.label))) {
    KESTREL_TRY(disk::remove_tree(disk, disk::join(old.folder, part_name(part.entry))));
  }
  std::ignore = disk.remove(old.folder);
  return disk.sync_folder(disk::parent_of(old.folder));
}

// Older exports of the bundle give way to a whole one, but only if that is enough, and this machine's copy is sound.
Status make_room(disk::FileSystem& disk, const ExportRequest& request, const Export& all, Outcome& outcome) {
  const Written& version = all.front();
  const bundle::SignedHead& head = version.label.head;
  std::uint64_t needed = kSpareBytes;
  for (const Written& written : all) {
    needed += PartWriter(disk, written.folder, stored_bytes(written.label)).bytes_needed();
    for (const auto& [page, bytes] : written.index.pages) needed += page.bytes;
  }
  const std::uint64_t free = KESTREL_TRY(disk.free_bytes(request.to));
  if (free >= needed) return {};
  const std::vector<Written> older =
      version.label.update ? std::vector<Written>{} : find_older_exports(disk, request, head);
  std::uint64_t room = free;
  std::size_t count = 0;
  while (room < needed && count < older.size()) room += stored_bytes(older[count++].label);
  if (room < needed) {
    return failure(Error::Kind::no_space, "{} needs {} bytes, and {} has {} free: free {} more, or use a larger disk",
                   head->name, needed, shown(request.to), free, needed - room);
  }
  const auto check = [&](std::size_t segment) -> Status {
    KESTREL_TRY(bundle::read_segment(disk, version.top, version.index, static_cast<std::uint32_t>(segment)));
    return {};
  };
  KESTREL_TRY(bundle::for_each(request.parallel, version.index.segments.size(), check));
  for (const Written& old : std::span(older).first(count)) {
    KESTREL_TRY(remove_export(disk, old));
    outcome.outdated.push_back(
        {Error::Kind::no_space, fmt::format("removed the export of {} version {}, to make room for version {}",
                                            head->name, old.label.head->number, head->number)});
  }
  return {};
}

// All but the labels.
Result<Export> write_contents(disk::FileSystem& disk, const ExportRequest& request, const store::BundleStatus& status,
                              Outcome& outcome) {
  const bool staged = status.newest.place == store::VersionStatus::Place::staged && !status.newest.head->withdrawn;
  if (staged && !status.installed) {
    return failure(Error::Kind::not_found, "no version of {} is complete on this machine: let it finish first",
                   status.newest.head->name);
  }
  const store::VersionStatus& version = staged ? *status.installed : status.newest;
  const bundle::SignedHead& head = version.head;
  const std::string folder = disk::join(request.to, parcel_name(request.fleet.secret, head->name, head->number));
  const bool alone = (request.update || request.since) && !head->withdrawn;
  if (!alone) KESTREL_TRY(take_over_named_export(disk, request, head, folder));
  const Written whole{folder, KESTREL_TRY(choose_label(disk, request, folder, head)), version.path,
                      head->withdrawn ? KESTREL_TRY(bundle::build_empty()).index
                                      : KESTREL_TRY(store::read_index(disk, request.state, head))};

  KESTREL_TRY(disk::make_folders(disk, request.to));
  Export all = alone ? KESTREL_TRY(lay_out_update(disk, request, whole)) : Export{whole};
  KESTREL_TRY(make_room(disk, request, all, outcome));
  for (const Written& written : all) {
    KESTREL_TRY(disk::make_folders(disk, written.folder));
    KESTREL_TRY(copy_stream(disk, request, written));
    const Bytes pages = seal(written.label.key.value(), Label::kIndexNonce, bundle::join_pages(written.index.pages));
    KESTREL_TRY(
        disk::replace_file(disk, disk::join(written.folder, kIndexFile), pages));  // it also syncs the parts' names
  }
  return all;
}

// Reads it as an import would, but from the medium, and then writes the label that vouches for it.
Status read_back_and_label(disk::FileSystem& disk, const ExportRequest& request, const Written& written) {
  Parcel parcel(disk, written.folder, written.label, Parcel::Reading::from_medium);
  const bundle::Index index = KESTREL_TRY(parcel.read_index());
  for (const std::uint32_t segment : written.segments()) {
    KESTREL_TRY(parcel.read_segment(index, segment));
    if (request.checking) request.checking(index.segments[segment].end(), index.tree.total_bytes());
  }
  const std::string path = disk::join(written.folder, kLabelFile);
  const Bytes label = written.label.encode(request.fleet.secret);
  KESTREL_TRY(disk::replace_file(disk, path, label));
  const auto file = KESTREL_TRY(disk.open(path, disk::Access::read));
  Bytes again(label.size());
  KESTREL_TRY(disk::read_back(disk, *file, 0, again));
  if (again == label) return {};
  return failure(Error::Kind::damaged, "{} is damaged", shown(path));
}

}  // namespace

Result<Outcome> export_bundles(disk::FileSystem& disk, const ExportRequest& request) {
  Outcome outcome;
  std::vector<Export> all;
  for (const auto& status : KESTREL_TRY(select(disk, request.state, request.fleet.publisher, request.name))) {
    Result<Export> written = write_contents(disk, request, status, outcome);
    if (written) all.push_back(std::move(*written));
    if (!written) outcome.failed.push_back(written.error());
  }
  // Only now, since a stick that claims more room than it has writes the last bytes over the first.
  for (const Export& one : all) {
    Status checked;
    for (auto next = one.rbegin(); next != one.rend() && checked; ++next)
      checked = read_back_and_label(disk, request, *next);
    if (checked) {
      const Label& label = one.front().label;
      outcome.carried.push_back(
          {label.head, one.front().folder, label.update ? std::optional(label.update->since) : std::nullopt});
    } else if (checked.error().kind == Error::Kind::damaged) {
      outcome.failed.push_back(
          {Error::Kind::damaged,
           "that disk does not keep what is written to it, so use another: " + checked.error().message});
    } else {
      outcome.failed.push_back(checked.error());
    }
  }
  return outcome;
}

}  // namespace kestrel::release
