#include <mutex>

#include "bundle/build.hpp"
#include "bundle/names.hpp"
#include "bundle/pages.hpp"
#include "bundle/stream.hpp"
#include "bundle/target.hpp"
#include "disk/files.hpp"
#include "release/berth.hpp"
#include "release/parcel.hpp"
#include "release/select.hpp"
#include "release/stick.hpp"

namespace kestrel::release {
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

using ReadSegment = std::function<Result<SharedBytes>(std::uint32_t)>;  // thread-safe

Status copy_stream(const ExportRequest& request, const ReadSegment& read_segment, const bundle::Index& index,
                   Berth& berth, PartWriter& writer) {
  const crypto::Secret key = berth.label().key.value();
  for (std::uint32_t first = 0; first < index.segments.size(); first += kSegmentsPerBatch) {
    std::vector<Bytes> batch(std::min<std::size_t>(kSegmentsPerBatch, index.segments.size() - first));
    const auto read = [&](std::size_t i) -> Status {
      const auto segment = static_cast<std::uint32_t>(first + i);
      batch[i] = seal(key, segment, *KESTREL_TRY(read_segment(segment)));
      return {};
    };
    KESTREL_TRY(bundle::for_each(request.parallel, batch.size(), read));
    if (first == 0) KESTREL_TRY(berth.mark_as_sealed(batch.front()));
    for (const Bytes& sealed : batch) KESTREL_TRY(writer.append(sealed));
    if (request.writing) request.writing(index.segments[first + batch.size() - 1].end(), index.tree.total_bytes());
  }
  return {};
}

// The newest version that is whole on this machine, with the place of its files.
Result<store::VersionStatus> choose_version(disk::FileSystem& disk, const store::BundleStatus& status) {
  store::VersionStatus newest = status.newest;
  if (newest.place != store::VersionStatus::Place::staged || newest.head->withdrawn) return newest;
  if (!newest.origin.empty() && disk.stat(newest.origin)) {  // from where it is being copied to the output folder
    newest.path = newest.origin;
    return newest;
  }
  if (status.installed && bundle::may_precede(status.installed->head, newest.head)) return *status.installed;
  return failure(Error::Kind::not_found, "no version of {} is complete on this machine: let it finish first",
                 newest.head->name);
}

// All but the label.
Result<std::unique_ptr<Berth>> write_contents(disk::FileSystem& disk, const ExportRequest& request,
                                              const bundle::SignedHead& head, const bundle::Index& index,
                                              const ReadSegment& read_segment) {
  std::unique_ptr<Berth> berth = KESTREL_TRY(Berth::take(disk, request, head));
  const std::string& folder = berth->workplace();
  const Label& label = berth->label();
  const Bytes pages = seal(label.key.value(), Label::kIndexNonce, bundle::join_pages(index.pages));

  PartWriter writer(disk, folder, stored_bytes(label));
  const std::uint64_t needed = writer.bytes_needed() + pages.size() + kSpareBytes;
  if (const std::uint64_t free = KESTREL_TRY(disk.free_bytes(request.to)); free < needed) {
    return failure(Error::Kind::no_space, "{} needs {} bytes, and {} has {} free: free {} more, or use a larger disk",
                   head->name, needed, shown(request.to), free, needed - free);
  }
  KESTREL_TRY(disk::make_folders(disk, folder));
  KESTREL_TRY(copy_stream(request, read_segment, index, *berth, writer));
  KESTREL_TRY(disk::replace_file(disk, disk::join(folder, kIndexFile), pages));  // it also syncs the parts' names
  return berth;
}

Result<std::unique_ptr<Berth>> write_version(disk::FileSystem& disk, const ExportRequest& request,
                                             const store::VersionStatus& version) {
  const bundle::Index index = version.head->withdrawn
                                  ? KESTREL_TRY(bundle::build_empty()).index
                                  : KESTREL_TRY(store::read_index(disk, request.state, version.head));
  return write_contents(disk, request, version.head, index, [&](std::uint32_t segment) {
    Result<SharedBytes> plain = bundle::read_segment(disk, version.path, index, segment);
    if (!plain && request.on_flaws) request.on_flaws(version.head.id(), {segment});
    return plain;
  });
}

// An update may replace the files while they are read. It then begins again, and `status` is that of the last try.
Result<std::unique_ptr<Berth>> write_newest(disk::FileSystem& disk, const ExportRequest& request,
                                            store::BundleStatus& status) {
  const std::string name = status.newest.head->name;
  for (int tries = 0; tries < kTriesMax; ++tries) {
    const store::VersionStatus version = KESTREL_TRY(choose_version(disk, status));
    auto written = write_version(disk, request, version);
    if (written) return written;
    const auto now = select(disk, request.state, request.fleet.publisher, name, request.words);
    if (!now || now->bundles.empty()) return written;
    const auto next = choose_version(disk, now->bundles.front());
    if (!next || (next->head.id() == version.head.id() && next->path == version.path)) return written;
    status = now->bundles.front();
    if (const auto berth = Berth::take(disk, request, version.head)) KESTREL_TRY((*berth)->clear_unless_labelled());
  }
  return failure(Error::Kind::busy, "{} was updated each time while it was being exported: export it again", name);
}

// Reads it as an import would, but from the medium, and then writes the label that vouches for it.
Status read_back_and_label(disk::FileSystem& disk, const ExportRequest& request, const Berth& berth) {
  Parcel parcel(disk, berth.workplace(), berth.label(), Parcel::Reading::from_medium);
  const bundle::Index index = KESTREL_TRY(parcel.read_index());
  for (std::uint32_t segment = 0; segment < index.segments.size(); ++segment) {
    KESTREL_TRY(parcel.read_segment(index, segment));
    if (request.checking) request.checking(index.segments[segment].end(), index.tree.total_bytes());
  }
  const std::string path = disk::join(berth.workplace(), kLabelFile);
  const Bytes label = berth.label().encode(request.fleet.secret);
  KESTREL_TRY(disk::replace_file(disk, path, label));
  const auto file = KESTREL_TRY(disk.open(path, disk::Access::read));
  Bytes again(label.size());
  KESTREL_TRY(disk::read_back(disk, *file, 0, again));
  if (again == label) return {};
  return failure(Error::Kind::damaged, "{} is damaged", shown(path));
}

Status seal_again(disk::FileSystem& disk, const ExportRequest& request, const std::string& folder, const Label& clear) {
  std::optional<Parcel> parcel(std::in_place, disk, folder, clear);
  const bundle::Index index = KESTREL_TRY(parcel->read_index());
  std::mutex mutex;
  const auto read = [&](std::uint32_t segment) {
    const std::scoped_lock lock(mutex);
    return parcel->read_segment(index, segment);
  };
  const std::unique_ptr<Berth> berth = KESTREL_TRY(write_contents(disk, request, clear.head, index, read));
  parcel.reset();
  KESTREL_TRY(read_back_and_label(disk, request, *berth));
  KESTREL_TRY(berth->finish());
  return berth->folder() == folder ? Status{}
                                   : failure(Error::Kind::exists, "{} is its sealed copy", shown(berth->folder()));
}

// An earlier release wrote them, and they may be the only copies of their versions.
void seal_exports_in_the_clear(disk::FileSystem& disk, const ExportRequest& request, Outcome& outcome) {
  for (const disk::Entry& entry : disk.list(request.to).value_or(std::vector<disk::Entry>{})) {
    const bool is_spare = entry.name.ends_with(fmt::format("{}{}", kParcelSuffix, Berth::kSpareSuffix));
    if (!is_spare && !entry.name.ends_with(kParcelSuffix)) continue;
    const std::string folder = disk::join(request.to, entry.name);
    const Result<Label> label = read_label(disk, folder, request.fleet);
    if (!label || is_spare) {
      // Nothing tells one that was cut short from one that another program is still copying here, so it stays.
      if (entry.kind != disk::Kind::folder || !Berth::may_be_readable_scrap(disk, folder)) continue;
      outcome.failed.push_back(
          {Error::Kind::damaged,
           fmt::format(
               "anyone may be able to read {}, since release 0.1.0 sealed nothing and it "
               "cannot be sealed now: delete the data and index files in it, unless it is still being copied there",
               shown(folder))});
      continue;
    }
    if (label->key) continue;
    if (const Status sealed = seal_again(disk, request, folder, *label); !sealed) {
      outcome.failed.push_back({sealed.error().kind, fmt::format("anyone can still read {}, so erase it: {}",
                                                                 shown(folder), sealed.error().message)});
    }
  }
}

// Only the old bytes show what is a copy of them, so this comes before any sealing.
std::vector<Error> find_stray_copies(disk::FileSystem& disk, const ExportRequest& request) {
  std::vector<Error> found;
  for (const disk::Entry& entry : disk.list(request.to).value_or(std::vector<disk::Entry>{})) {
    if (!entry.name.ends_with(kParcelSuffix)) continue;
    const std::string folder = disk::join(request.to, entry.name);
    if (const Result<Label> label = read_label(disk, folder, request.fleet); !label || label->key) continue;
    for (const std::string& copy : Berth::stray_copies(disk, folder)) {
      found.push_back({Error::Kind::damaged,
                       fmt::format("{} is not sealed: delete it if it is a copy of the old export's", shown(copy))});
    }
  }
  return found;
}

}  // namespace

Result<Outcome> export_bundles(disk::FileSystem& disk, const ExportRequest& request) {
  Outcome outcome;
  const store::Report report =
      KESTREL_TRY(select(disk, request.state, request.fleet.publisher, request.name, request.words));
  for (const store::DamagedRecord& record : report.damaged) {
    outcome.failed.push_back(
        {Error::Kind::damaged,
         fmt::format("{} is not exported: {}", record.name.empty() ? "A bundle" : record.name, record.problem)});
  }
  const std::vector<Error> strays = find_stray_copies(disk, request);
  std::vector<std::unique_ptr<Berth>> all;
  for (store::BundleStatus status : report.bundles) {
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
    Status checked = read_back_and_label(disk, request, *berth);
    if (checked) checked = berth->finish();
    if (checked) {
      outcome.carried.push_back({berth->label().head, berth->folder()});
    } else if (checked.error().kind == Error::Kind::damaged) {
      outcome.failed.push_back(
          {Error::Kind::damaged,
           "that disk does not keep what is written to it, so use another: " + checked.error().message});
    } else {
      outcome.failed.push_back(checked.error());
    }
  }
  all.clear();
  if (outcome.failed.empty()) seal_exports_in_the_clear(disk, request, outcome);
  outcome.failed.insert(outcome.failed.end(), strays.begin(), strays.end());
  return outcome;
}

}  // namespace kestrel::release
