#include "release/verify.hpp"

#include <mutex>

#include "base/bitmap.hpp"
#include "bundle/names.hpp"
#include "bundle/scan.hpp"
#include "bundle/stream.hpp"
#include "disk/files.hpp"
#include "release/select.hpp"
#include "store/paths.hpp"

namespace kestrel::release {
namespace {

using bundle::Entry;

constexpr std::uint32_t kSegmentsPerBatch = 256;

std::string describe(const Entry& entry) {
  if (entry.kind == Entry::Kind::folder) return "a folder";
  if (entry.kind == Entry::Kind::link) return "a link to " + bundle::shown(entry.target);
  return fmt::format("{} file of {} bytes", entry.executable ? "an executable" : "a", entry.size);
}

// NTFS and exFAT usually show every file as executable, even the lock that a peer made beside its installed copies.
bool all_seem_executable(disk::FileSystem& disk, const std::string& top) {
  const auto lock = disk.stat(store::paths::lock(store::paths::workshop(disk::parent_of(top))));
  const auto copy = disk.stat(top);
  return disk.may_lack_modes(top) && lock && copy && lock->device == copy->device && (lock->mode & 0100) != 0;
}

class Comparison {
 public:
  Comparison(disk::FileSystem& disk, const std::string& top, const bundle::Index& index)
      : disk_(disk),
        top_(top),
        index_(index),
        all_seem_executable_(all_seem_executable(disk, top)),
        named_(static_cast<std::uint32_t>(index.tree.entries().size())) {}

  // In order of the entries, so that nothing is looked at through a folder that has become a link.
  void check_names() {
    const std::vector<Entry>& entries = index_.tree.entries();
    for (std::uint32_t i = 0; i < entries.size(); ++i) {
      if (named_.test(entries[i].parent)) {
        named_.set(i);
      } else if (const Status checked = check_entry(i); !checked) {
        const bool missing = checked.error().kind == Error::Kind::not_found;
        note(i, missing ? Difference::Kind::missing : Difference::Kind::differs,
             missing ? "" : checked.error().message);
      }
    }
  }

  // Thread-safe.
  void check_content(std::uint32_t segment) {
    const bundle::Segment& wanted = index_.segments[segment];
    Bytes plain(wanted.plain.bytes);
    const Status read = bundle::read_stream(disk_, top_, index_.tree, wanted.offset, plain);
    if (read && wanted.plain.matches(plain)) return;
    if (!read) bundle::read_what_is_there(disk_, top_, index_.tree, wanted.offset, plain);
    const bool unreadable = !read && (read.error().kind == Error::Kind::io || read.error().kind == Error::Kind::denied);
    const std::scoped_lock lock(mutex_);
    // The bytes that could not be read are zeros. If they match, the fault is in a file that is named already.
    if (!unreadable && wanted.plain.matches(plain)) return;
    for (const std::uint32_t entry : bundle::damaged_entries(index_, segment, plain)) {
      note(entry, Difference::Kind::differs, unreadable ? read.error().message : "its content is not what was signed");
    }
  }

  std::vector<Difference> take() {
    std::ranges::sort(differences_, {}, &Difference::path);
    return std::move(differences_);
  }

 private:
  [[nodiscard]] std::string path_of(std::uint32_t entry) const { return disk::join(top_, index_.tree.path(entry)); }

  void note(std::uint32_t entry, Difference::Kind kind, std::string detail) {
    if (named_.set(entry)) differences_.push_back({kind, path_of(entry), std::move(detail)});
  }

  Status check_entry(std::uint32_t i) {
    const Entry& wanted = index_.tree.entries()[i];
    const std::string path = path_of(i);
    const disk::Stat stat = KESTREL_TRY(disk_.stat(path));
    Entry found = KESTREL_TRY(bundle::entry_at(disk_, path, stat));
    if (all_seem_executable_ && found.executable) found.executable = wanted.executable;
    if (std::tie(found.kind, found.executable, found.size, found.target) !=
        std::tie(wanted.kind, wanted.executable, wanted.size, wanted.target)) {
      return failure(Error::Kind::damaged, "it is {}, and should be {}", describe(found), describe(wanted));
    }
    if (wanted.kind == Entry::Kind::file) {
      // The system's cache may hold right bytes that the medium has lost.
      const auto file = bundle::open_entry(disk_, top_, index_.tree, i, disk::Access::read);
      if (file) (*file)->drop_cache(0, wanted.size);
    }
    if (wanted.kind != Entry::Kind::folder) return {};
    const std::string relative = i == 0 ? "" : index_.tree.path(i) + '/';
    for (const disk::Entry& child : KESTREL_TRY(disk_.list(path))) {
      if (!index_.tree.find(relative + child.name)) {
        differences_.push_back({Difference::Kind::extra, disk::join(path, child.name)});
      }
    }
    return {};
  }

  disk::FileSystem& disk_;
  const std::string& top_;
  const bundle::Index& index_;
  const bool all_seem_executable_;
  std::mutex mutex_;
  Bitmap named_;  // entries that a difference names, and all beneath them
  std::vector<Difference> differences_;
};

Verdict verify_bundle(disk::FileSystem& disk, const VerifyRequest& request, const store::BundleStatus& status) {
  using Place = store::VersionStatus::Place;
  const bool staged = status.newest.place == Place::staged;
  const store::VersionStatus& version = staged && status.installed ? *status.installed : status.newest;
  Verdict verdict{.head = version.head, .path = version.path};
  if (staged) {
    verdict.problem = fmt::format("version {} is incomplete: {} of {} bytes are here", status.newest.head->number,
                                  status.newest.decoded_bytes, status.newest.head->total_bytes);
    if (!status.installed) return verdict;
  }
  if (version.place == Place::installed && !request.out.empty()) {
    verdict.path = disk::join(request.out, version.head->name);
  }
  if (const Result<bundle::Index> index = store::read_index(disk, request.state, version.head)) {
    verdict.differences = compare(disk, verdict.path, *index, request.parallel, request.progress);
    std::erase_if(verdict.differences, [&](const Difference& found) {  // publish may have left these out
      return version.place == Place::published && found.kind == Difference::Kind::extra &&
             bundle::is_outside_link(disk, verdict.path, found.path);
    });
  } else {
    verdict.problem = index.error().message + ": run the peer, which fetches the index again";
  }
  return verdict;
}

}  // namespace

std::string_view to_string(Difference::Kind kind) {
  constexpr std::array<std::string_view, 3> kNames{"missing", "extra", "differs"};
  return kNames[static_cast<std::size_t>(kind)];
}

std::vector<Difference> compare(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                                const bundle::ParallelFor& parallel, const bundle::OnProgress& progress) {
  Comparison comparison(disk, top, index);
  comparison.check_names();
  const auto segments = static_cast<std::uint32_t>(index.segments.size());
  for (std::uint32_t first = 0; first < segments; first += kSegmentsPerBatch) {
    const std::uint32_t count = std::min(kSegmentsPerBatch, segments - first);
    std::ignore = bundle::for_each(parallel, count, [&](std::size_t i) {
      comparison.check_content(first + static_cast<std::uint32_t>(i));
      return Status{};
    });
    if (progress) progress(index.segments[first + count - 1].end(), index.tree.total_bytes());
  }
  return comparison.take();
}

Result<std::vector<Verdict>> verify(disk::FileSystem& disk, const VerifyRequest& request) {
  std::vector<Verdict> verdicts;
  for (const store::BundleStatus& status : KESTREL_TRY(select(disk, request.state, request.publisher, request.name))) {
    verdicts.push_back(verify_bundle(disk, request, status));
  }
  return verdicts;
}

}  // namespace kestrel::release
