#include "store/verify/comparison.hpp"

#include <mutex>
#include <set>

#include "bundle/names.hpp"
#include "bundle/scan.hpp"
#include "bundle/stream.hpp"
#include "store/inspect/companions.hpp"
#include "store/inspect/read_back.hpp"
#include "store/inspect/survey.hpp"
#include "store/records/paths.hpp"

namespace kestrel::verify {
namespace {

using bundle::Entry;

constexpr std::uint32_t kRunsPerBatch = 64;
constexpr Duration kPause = 100ms;
constexpr Duration kLeasePatience = 60s;  // the kernel takes a lease away after 45 s

std::string describe(const bundle::NewEntry& entry) {
  if (entry.kind == Entry::Kind::folder) return "a folder";
  if (entry.kind == Entry::Kind::link) return "a link to " + bundle::shown(entry.target);
  return fmt::format("{} file of {} bytes", entry.executable ? "an executable" : "a", entry.size);
}

// NTFS and exFAT usually show every file as executable, even the lock that a peer made beside its installed copies.
bool all_seem_executable(disk::FileSystem& disk, const std::string& top) {
  const std::string out = top.substr(0, top.rfind(fmt::format("/{}/", records::paths::kVersionsFolder)));
  const auto lock = disk.stat(records::paths::lock(records::paths::workshop(out == top ? disk::parent_of(top) : out)));
  const auto copy = disk.stat(top);
  return disk.may_lack_modes(top) && lock && copy && lock->device == copy->device && (lock->mode & 0100) != 0;
}

class Comparison final : private inspect::Survey::Visitor {
 public:
  Comparison(disk::FileSystem& disk, const std::string& top, const bundle::Index& index)
      : disk_(disk),
        top_(top),
        index_(index),
        all_seem_executable_(all_seem_executable(disk, top)),
        named_(static_cast<std::uint32_t>(index.tree.entries().size())) {}

  void check_names() { std::ignore = inspect::Survey(disk_, index_.tree, *this).run(top_); }

  // Thread-safe.
  void check_content(std::uint32_t first, std::uint32_t end, const Pause& pause) {
    auto checks = inspect::read_back(disk_, top_, index_, first, end);
    const auto leased = [&] { return !checks && checks.error().kind == Error::Kind::busy; };
    for (Duration waited{}; pause && leased() && waited < kLeasePatience; waited += kPause) {
      pause(kPause);
      checks = inspect::read_back(disk_, top_, index_, first, end);
    }
    const std::scoped_lock lock(mutex_);
    if (!checks) unchecked_.try_emplace(index_.slices(first).front().entry, checks.error().message);
    if (!checks && !leased()) flawed_.push_back(first);
    for (std::uint32_t segment = first; checks && segment < end; ++segment) note(segment, (*checks)[segment - first]);
  }

  [[nodiscard]] const std::vector<std::uint32_t>& flawed() const { return flawed_; }

  std::vector<Difference> take() {
    for (auto& [entry, reason] : unchecked_) note(entry, Difference::Kind::unchecked, std::move(reason));
    for (const std::uint32_t entry : doubtful_) note(entry, Difference::Kind::doubtful, "it may differ");
    std::ranges::sort(differences_, {}, &Difference::path);
    return std::move(differences_);
  }

 private:
  void note(std::uint32_t segment, const inspect::SegmentCheck& check) {
    if (!check.flaws.empty()) {
      flawed_.push_back(segment);
      for (const std::uint32_t entry : bundle::doubtful_entries(index_, segment)) doubtful_.insert(entry);
    }
    for (const inspect::Flaw& flaw : check.flaws) {
      note(flaw.entry, Difference::Kind::differs,
           flaw.detail.empty() ? "its content is not what was signed" : flaw.detail);
    }
    for (const std::uint32_t entry : check.cached) {
      unchecked_.try_emplace(entry, inspect::describe_cached(top_, index_.tree, entry));
    }
  }

  [[nodiscard]] std::string path_of(std::uint32_t entry) const { return disk::join(top_, index_.tree.path(entry)); }

  void note(std::uint32_t entry, Difference::Kind kind, std::string detail) {
    if (named_.set(entry)) differences_.push_back({kind, path_of(entry), std::move(detail)});
  }

  Status on_file(std::uint32_t entry, const disk::Stat& stat) override {
    const Entry& wanted = index_.tree.entries()[entry];
    if (stat.size != wanted.size ||
        !(inspect::mode_agrees(wanted, stat) || (all_seem_executable_ && !wanted.executable)))
      return on_wrong(entry);
    if (const auto log = entry == 0 ? KESTREL_TRY(inspect::own_log(disk_, top_)) : std::nullopt) note_log(entry, *log);
    return {};
  }

  Status on_missing(std::uint32_t entry) override {
    if (entry != 0 && named_.test(index_.tree.entries()[entry].parent)) named_.set(entry);
    note(entry, Difference::Kind::missing, "");
    return {};
  }

  Status on_wrong(std::uint32_t entry) override {
    const Entry& listed = index_.tree.entries()[entry];
    const bundle::NewEntry wanted{
        .kind = listed.kind, .executable = listed.executable, .size = listed.size, .target = index_.tree.target(entry)};
    const std::string path = path_of(entry);
    const disk::Stat stat = KESTREL_TRY(disk_.stat(path));
    bundle::NewEntry found = KESTREL_TRY(bundle::entry_at(disk_, path, stat));
    if (all_seem_executable_ && found.executable) found.executable = wanted.executable;
    return failure(Error::Kind::damaged, "it is {}, and should be {}", describe(found), describe(wanted));
  }

  Status on_stranger(const std::string& relative) override {
    const std::string path = disk::join(top_, relative);
    differences_.push_back({Difference::Kind::extra, path});
    if (const auto entry = KESTREL_TRY(inspect::file_changed_by(disk_, top_, index_.tree, relative)))
      note_log(*entry, path);
    return {};
  }

  Status on_failure(std::uint32_t entry, const Error& error) override {
    if (error.kind == Error::Kind::not_found) return on_missing(entry);
    note(entry, Difference::Kind::differs, error.message);
    return {};
  }

  void note_log(std::uint32_t entry, const std::string& log) {
    note(entry, Difference::Kind::differs, fmt::format("programs read it with the changes in {}", bundle::shown(log)));
  }

  disk::FileSystem& disk_;
  const std::string& top_;
  const bundle::Index& index_;
  const bool all_seem_executable_;
  std::mutex mutex_;
  Bitmap named_;  // entries that a difference names, and all beneath them
  std::vector<Difference> differences_;
  std::map<std::uint32_t, std::string> unchecked_;  // by entry
  std::set<std::uint32_t> doubtful_;
  std::vector<std::uint32_t> flawed_;  // segments
};

}  // namespace

std::string_view to_string(Difference::Kind kind) {
  constexpr std::array<std::string_view, 5> kNames{"missing", "extra", "differs", "unchecked", "doubtful"};
  return kNames[static_cast<std::size_t>(kind)];
}

std::vector<Difference> compare(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                                const bundle::ParallelFor& parallel, const bundle::OnProgress& progress,
                                const Pause& pause, const OnFlaws& on_flaws) {
  Comparison comparison(disk, top, index);
  comparison.check_names();
  const auto segments = static_cast<std::uint32_t>(index.segments.size());
  for (std::vector<std::uint32_t> bounds{0}; bounds.back() < segments; bounds = {bounds.back()}) {
    while (bounds.size() <= kRunsPerBatch && bounds.back() < segments) {
      bounds.push_back(inspect::end_of_run(index, bounds.back(), segments));
    }
    std::ignore = bundle::for_each(parallel, bounds.size() - 1, [&](std::size_t i) {
      comparison.check_content(bounds[i], bounds[i + 1], pause);
      return Status{};
    });
    if (progress) progress(index.segments[bounds.back() - 1].end(), index.tree.total_bytes());
  }
  if (on_flaws && !comparison.flawed().empty()) on_flaws(comparison.flawed());
  return comparison.take();
}

std::vector<Difference> compare_names(disk::FileSystem& disk, const std::string& top, const bundle::Index& index) {
  Comparison comparison(disk, top, index);
  comparison.check_names();
  return comparison.take();
}

}  // namespace kestrel::verify
