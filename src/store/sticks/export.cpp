#include "bundle/build.hpp"
#include "bundle/names.hpp"
#include "bundle/pages.hpp"
#include "bundle/stream.hpp"
#include "bundle/target.hpp"
#include "core/disk/files.hpp"
#include "store/records/bookmark.hpp"
#include "store/records/home.hpp"
#include "store/records/paths.hpp"
#include "store/records/snapshot.hpp"
#include "store/sticks/berth.hpp"
#include "store/sticks/update.hpp"
#include "store/verify/select.hpp"

namespace kestrel::sticks {
namespace {

using bundle::shown;

constexpr std::uint32_t kSegmentsPerBatch = 32;
constexpr int kTriesMax = 3;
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

// What goes into one folder: a version, an update, or one of an update's patches.
struct Load {
  std::string folder;
  Label label;
  std::string top;  // of its files on this machine
  bundle::Index index;

  [[nodiscard]] Bytes sealed_pages() const {
    return seal(label.key.value(), Label::kIndexNonce, bundle::join_pages(index.pages));
  }
};

Result<SharedBytes> read_segment(disk::FileSystem& disk, const ExportRequest& request, const Load& load,
                                 std::uint32_t at) {
  Result<SharedBytes> plain = bundle::read_segment(disk, load.top, load.index, at);
  if (plain) return plain;
  const std::string path = records::snapshot_path(request.state, load.label.head.id());
  Result<SharedBytes> kept = records::read_snapshot(disk, path, load.index.segments[at]);
  return kept ? kept : plain;
}

// A running peer reads the segment itself. Only wrong bytes are a finding, since a drive may be away.
void tell_of_flaw(disk::FileSystem& disk, const ExportRequest& request, const Load& load, std::uint32_t segment,
                  const Error& error) {
  if (error.kind == Error::Kind::damaged) records::set_found_flawed(disk, request.state, load.label.head.id(), true);
  if (request.on_flaws) request.on_flaws(load.label.head.id(), {segment});
}

Status write_load(disk::FileSystem& disk, const ExportRequest& request, const Load& load) {
  KESTREL_TRY(disk::make_folders(disk, load.folder));
  PartWriter writer(disk, load.folder, stored_bytes(load.label));
  std::vector<std::uint32_t> segments;
  for (std::uint32_t at = 0; at < load.index.segments.size(); ++at) {
    if (load.label.has(at)) segments.push_back(at);
  }
  for (std::size_t first = 0; first < segments.size(); first += kSegmentsPerBatch) {
    std::vector<Bytes> batch(std::min<std::size_t>(kSegmentsPerBatch, segments.size() - first));
    const auto read = [&](std::size_t i) -> Status {
      const std::uint32_t segment = segments[first + i];
      Result<SharedBytes> plain = read_segment(disk, request, load, segment);
      if (!plain) tell_of_flaw(disk, request, load, segment, plain.error());
      batch[i] = seal(load.label.key.value(), segment, *KESTREL_TRY(std::move(plain)));
      return {};
    };
    KESTREL_TRY(bundle::for_each(request.parallel, batch.size(), read));
    for (const Bytes& sealed : batch) KESTREL_TRY(writer.append(sealed));
    const bundle::Segment& last = load.index.segments[segments[first + batch.size() - 1]];
    if (request.writing) request.writing(last.end(), load.index.segments[segments.back()].end());
  }
  // It also syncs the parts' names.
  return disk::replace_file(disk, disk::join(load.folder, kIndexFile), load.sealed_pages());
}

// Reads it as an import would, but from the medium.
Status read_back(const ExportRequest& request, Parcel& parcel) {
  const bundle::Index index = KESTREL_TRY(parcel.read_index());
  for (std::uint32_t segment = 0; segment < index.segments.size(); ++segment) {
    if (parcel.has(segment)) KESTREL_TRY(parcel.read_segment(index, segment));
    if (request.checking) request.checking(index.segments[segment].end(), index.tree.total_bytes());
  }
  for (Parcel& patch : parcel.patches()) KESTREL_TRY(read_back(request, patch));
  return {};
}

// The newest version that is whole on this machine, with the place of its files.
Result<records::VersionStatus> choose_version(disk::FileSystem& disk, const std::string& state,
                                              const records::BundleStatus& status) {
  records::VersionStatus newest = status.newest;
  const auto in_its_tree = [&](records::VersionStatus version) {
    version.path = records::shown_top(disk, version.path);
    return version;
  };
  if (newest.origin.empty()) KESTREL_TRY(records::check_drive(disk, state, status));
  if (newest.place != records::VersionStatus::Place::staged || newest.head->withdrawn) return in_its_tree(newest);
  // From there it is being copied to the output folder.
  if (!newest.origin.empty() &&
      (disk.stat(newest.origin) || !records::find_snapshot(disk, state, newest.head).empty())) {
    newest.path = newest.origin;
    return newest;
  }
  if (status.installed && bundle::may_precede(status.installed->head, newest.head))
    return in_its_tree(*status.installed);
  return failure(Error::Kind::not_found, "no version of {} is complete on this machine: let it finish first",
                 newest.head->name);
}

// An export that was there already may tell of a revocation that this machine has not heard of.
FleetKeys with_records_of(const Label& label, FleetKeys fleet) {
  if (label.trust) fleet.trust = label.trust;
  return fleet;
}

// All but the label.
Result<std::unique_ptr<Berth>> write_parcel(disk::FileSystem& disk, const ExportRequest& request,
                                            const records::VersionStatus& version, const bundle::Index& index,
                                            const std::optional<Start>& start) {
  const bundle::SignedHead& head = version.head;
  std::optional<Label::Update> update;
  if (start) update = KESTREL_TRY(plan_update(disk, request, head, index, *start));
  std::unique_ptr<Berth> berth = KESTREL_TRY(Berth::take(disk, request, head, update));
  std::vector<Load> loads{{berth->folder(), berth->label(), version.path, index}};
  for (const bundle::SignedHead& patch : update.value_or(Label::Update{}).patches) {
    const std::string folder = records::paths::patch(request.state, patch);
    loads.push_back({patch_folder(berth->folder(), patch), berth->label().of_patch(patch),
                     records::paths::patch_data(folder),
                     KESTREL_TRY(records::read_patch_index(disk, folder, request.fleet.publisher)).index});
  }
  std::uint64_t needed = kSpareBytes;
  for (const Load& load : loads)
    needed += PartWriter(disk, load.folder, stored_bytes(load.label)).bytes_needed() + load.sealed_pages().size();
  if (const std::uint64_t free = KESTREL_TRY(disk.free_bytes(request.to)); free < needed) {
    return failure(Error::Kind::no_space, "{} needs {} bytes, and {} has {} free: free {} more, or use a larger disk",
                   head->name, needed, shown(request.to), free, needed - free);
  }
  const bool is_new = !disk.stat(berth->folder());
  for (const Load& load : loads) {
    const Status written = write_load(disk, request, load);
    if (!written && is_new) std::ignore = berth->clear_unless_labelled();  // or every import of the stick would fail
    KESTREL_TRY(written);
  }
  return berth;
}

Result<std::unique_ptr<Berth>> write_version(disk::FileSystem& disk, const ExportRequest& request,
                                             const records::VersionStatus& version) {
  const bundle::SignedHead& head = version.head;
  KESTREL_TRY(check_trusted(head, request.fleet));
  const bundle::Index index = head->withdrawn ? KESTREL_TRY(bundle::build_empty()).index
                                              : KESTREL_TRY(records::read_index(disk, request.state, head));
  if (request.update) {
    // A machine removes a version that is withdrawn, and so cannot build on it.
    const Start start = find_start(disk, request, head);
    if (start.number >= std::max<std::uint64_t>(head->floor, 1) && start.number < head->number && !head->withdrawn)
      return write_parcel(disk, request, version, index, start);
  }
  auto whole = write_parcel(disk, request, version, index, std::nullopt);
  if (whole || whole.error().kind != Error::Kind::no_space) return whole;
  // Beside an earlier export, an update serves any machine too.
  std::optional<Parcel> earlier = find_earlier_export(disk, request, head);
  if (!earlier || !read_back(request, *earlier)) return whole;
  const std::string& folder = earlier->folder();  // a machine may have been admitted since
  const Label label = KESTREL_TRY(read_label(disk, folder, request.fleet));
  KESTREL_TRY(write_label(disk, with_records_of(label, request.fleet), folder, label));
  return write_parcel(disk, request, version, index,
                      Start{earlier->head()->number, earlier->head().id(), KESTREL_TRY(earlier->read_index())});
}

// An update may replace the files while they are read. It then begins again, and `status` is that of the last try.
Result<std::unique_ptr<Berth>> write_newest(disk::FileSystem& disk, const ExportRequest& request,
                                            records::BundleStatus& status) {
  const std::string name = status.newest.head->name;
  for (int tries = 0; tries < kTriesMax; ++tries) {
    const Result<records::VersionStatus> version = choose_version(disk, request.state, status);
    auto written = version ? write_version(disk, request, *version) : tl::unexpected(version.error());
    if (written) return written;
    const auto now = verify::select(disk, request.state, request.fleet.publisher, name, request.words);
    if (!now || now->bundles.empty()) return written;
    const auto next = choose_version(disk, request.state, now->bundles.front());
    if (!next || (version && next->head.id() == version->head.id() && next->path == version->path)) return written;
    status = now->bundles.front();
    if (!version) continue;
    if (const auto berth = Berth::take(disk, request, version->head)) KESTREL_TRY((*berth)->clear_unless_labelled());
  }
  return failure(Error::Kind::busy, "{} was updated each time while it was being exported: export it again", name);
}

// While the newest version is for a few machines, the others need these.
std::vector<records::VersionStatus> find_others_standing(disk::FileSystem& disk, const ExportRequest& request,
                                                         const records::VersionStatus& newest,
                                                         const bundle::StandingHeads& standing, Outcome& outcome) {
  std::vector<records::VersionStatus> others;
  for (const bundle::SignedHead& head : standing.of(newest.head->name)) {
    if (!newest.head.supersedes(head)) continue;
    const auto ledger = records::read_ledger(disk, request.state, to_hex(head.id()));
    if (head->withdrawn) {
      others.push_back({head});
    } else if (ledger && ledger->whole()) {
      others.emplace_back(*ledger).path = ledger->origin.empty() ? ledger->top() : ledger->origin;
    } else if (head->audience.empty()) {
      outcome.failed.push_back(
          {Error::Kind::not_found,
           fmt::format(
               "{} v{} is for all machines outside the trial, but is not complete on this one, so it is not exported",
               head->name, head->number)});
    }
  }
  return others;
}

// The label vouches for the rest.
Status read_back_and_label(disk::FileSystem& disk, const ExportRequest& request, const Berth& berth) {
  Parcel parcel(disk, berth.folder(), berth.label(), Parcel::Reading::from_medium);
  KESTREL_TRY(read_back(request, parcel));
  return write_label(disk, with_records_of(berth.label(), request.fleet), berth.folder(), berth.label());
}

// Removing or writing over a file erases nothing on flash, so no change that export could make would help.
Error readable_by_anyone(const std::string& folder) {
  return {
      Error::Kind::damaged,
      fmt::format("anyone can read {}, since release 0.1.0 did not encrypt it, and deleting it does not erase it. "
                  "Import it if it is your only copy, then wipe the stick by overwriting all of it, and export again",
                  shown(folder))};
}

void report_old_exports(disk::FileSystem& disk, const ExportRequest& request, Outcome& outcome) {
  for (const disk::Entry& entry : disk.list(request.to).value_or(std::vector<disk::Entry>{})) {
    const std::string folder = disk::join(request.to, entry.name);
    if (is_in_the_clear(disk, folder)) {
      outcome.failed.push_back(readable_by_anyone(folder));
    } else if (entry.name.ends_with(kParcelSuffix) && !disk.stat(disk::join(folder, kLabelFile))) {
      outcome.outdated.push_back(
          {Error::Kind::damaged, fmt::format("{} is an unfinished export. If release 0.1.0 wrote it, anyone can read "
                                             "it, so wipe the stick",
                                             shown(folder))});
    }
  }
}

}  // namespace

Result<Outcome> export_bundles(disk::FileSystem& disk, const ExportRequest& request) {
  if (is_in_the_clear(disk, request.to)) return Outcome{.failed = {readable_by_anyone(request.to)}};
  Outcome outcome;
  const records::Report report =
      KESTREL_TRY(verify::select(disk, request.state, request.fleet.publisher, request.name, request.words));
  for (const records::DamagedRecord& record : report.damaged) {
    outcome.failed.push_back(
        {Error::Kind::damaged,
         fmt::format("{}: {}", record.name.empty() ? "the export may lack something" : record.name + " is not exported",
                     record.problem)});
  }
  std::vector<std::unique_ptr<Berth>> all;
  for (records::BundleStatus status : report.bundles) {
    for (const records::VersionStatus& version :
         find_others_standing(disk, request, status.newest, report.standing, outcome)) {
      auto written = write_version(disk, request, version);
      written ? all.push_back(std::move(*written)) : outcome.failed.push_back(written.error());
    }
    if (const bundle::SignedHead& own = status.newest.head; own.is_trusted() && !report.standing.contains(own)) {
      outcome.failed.push_back(
          {Error::Kind::not_found,
           fmt::format("{} v{} is not exported, since a later version for other machines replaces it", own->name,
                       own->number)});
      continue;
    }
    auto written = write_newest(disk, request, status);
    if (!written) {
      outcome.failed.push_back(written.error());
      continue;
    }
    const bundle::SignedHead &newest = status.newest.head, &head = all.emplace_back(std::move(*written))->label().head;
    if (head.id() == newest.id()) continue;
    outcome.failed.push_back(
        {Error::Kind::not_found,
         fmt::format("{} v{} is the newest, but is not complete on this machine, so only v{} can be exported",
                     head->name, newest->number, head->number)});
  }
  // Only now, since a stick that claims more room than it has writes the last bytes over the first.
  for (const std::unique_ptr<Berth>& berth : all) {
    const Status checked = read_back_and_label(disk, request, *berth);
    if (checked) {
      outcome.carried.push_back({berth->label().head, berth->folder()});
      if (const auto& update = berth->label().update) outcome.carried.back().since = update->since;
    } else if (checked.error().kind == Error::Kind::damaged) {
      outcome.failed.push_back(
          {Error::Kind::damaged,
           "that disk does not keep what is written to it, so use another: " + checked.error().message});
    } else {
      outcome.failed.push_back(checked.error());
    }
  }
  report_old_exports(disk, request, outcome);
  return outcome;
}

}  // namespace kestrel::sticks
