#include "store/verify/verify.hpp"

#include "bundle/audience.hpp"
#include "bundle/names.hpp"
#include "bundle/target.hpp"
#include "core/disk/files.hpp"
#include "store/records/bookmark.hpp"
#include "store/records/links_folders.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"
#include "store/records/report.hpp"
#include "store/records/versions.hpp"
#include "store/records/withdrawn_files.hpp"
#include "store/verify/select.hpp"

namespace kestrel::verify {
namespace {

using Place = records::VersionStatus::Place;

constexpr std::size_t kDoubtfulNamedMax = 8;
constexpr Duration kPause = 100ms;
constexpr int kAttemptsMax = 20;  // for a bundle that is replaced while it is read

constexpr std::string_view kStillHere = "it has been withdrawn, and its files are still here";

// Which files a bundle's records point to. If this is not the same after a comparison, an update or a repair has come
// in between, and the comparison is void.
struct Subject {
  records::VersionStatus newest;
  std::optional<records::VersionStatus> version;  // that the files should be, if there are any
  std::string path, top;                          // the second is where the first leads
  std::optional<std::uint64_t> inode;

  Subject(disk::FileSystem& disk, const VerifyRequest& request, const records::BundleStatus& status)
      : newest(status.newest), version(newest.place == Place::staged ? status.installed : newest) {
    if (!version || newest.head->withdrawn) return;
    // Programs read what has the name in the output folder, even if the peer serves the version from elsewhere.
    const std::string in_out = disk::join(request.out, version->head->name);
    const bool moved =
        !request.out.empty() && (version->place == Place::installed || records::has_name(disk, in_out) == true);
    path = moved ? in_out : version->path;
    top = records::shown_top(disk, path);
    // On a drive with no links only a note stands for the name. Its loss is a problem, but no fault of the files.
    const std::string link = disk::join(records::read_last_links(disk, request.state), version->head->name);
    if (records::has_name(disk, path) == false && disk.stat(link)) {
      const auto ledger = records::read_saved_ledger(disk, request.state, to_hex(version->head.id()));
      const std::string reached = disk.resolve(link).value_or(link);
      if (ledger && ledger->path == path && disk.resolve(ledger->top()).value_or("") == reached) top = ledger->top();
    }
    if (const auto found = disk.stat(top)) inode = found->inode;
  }

  [[nodiscard]] bool same_as(const Subject& other) const {
    const auto key = [](const Subject& it) {
      return std::tuple(it.newest.head.id(), it.version ? it.version->head.id() : bundle::VersionId{}, it.top,
                        it.inode);
    };
    return key(*this) == key(other);
  }
  // The bundle's name may be missing for a moment in a switch.
  [[nodiscard]] bool between_names() const {
    return version && !inode && newest.place == Place::staged && newest.origin.empty() &&
           newest.decoded_bytes == newest.head->total_bytes;
  }
};

void add_problem(Verdict& verdict, const std::string& problem) {
  verdict.problem += (verdict.problem.empty() || problem.empty() ? "" : "; ") + problem;
}

std::string describe_doubtful(const std::vector<std::string>& paths) {
  std::string named;
  for (const std::string& path : std::span(paths).first(std::min(paths.size(), kDoubtfulNamedMax))) {
    named += (named.empty() ? "" : ", ") + bundle::shown(path);
  }
  if (paths.size() > kDoubtfulNamedMax) named += fmt::format(" and {} more", paths.size() - kDoubtfulNamedMax);
  return fmt::format("{} may differ too, since this machine has no hash of each file of this version", named);
}

Verdict judge(disk::FileSystem& disk, const VerifyRequest& request, const Subject& subject) {
  const records::VersionStatus& newest = subject.newest;
  const bundle::SignedHead& head = subject.path.empty() ? newest.head : subject.version->head;
  Verdict verdict{.head = *head, .path = subject.path.empty() ? "" : records::name_for_programs(disk, subject.path)};
  if (head->withdrawn) {
    if (!newest.complete) verdict.problem = kStillHere;
  } else if (newest.place == Place::staged && !newest.origin.empty() &&
             newest.decoded_bytes == newest.head->total_bytes) {
    verdict.problem =
        fmt::format("version {} is incomplete: it is still to be copied to the output folder", newest.head->number);
  } else if (newest.place == Place::staged) {
    verdict.problem = fmt::format("version {} is incomplete: {} of {} bytes are here", newest.head->number,
                                  newest.decoded_bytes, newest.head->total_bytes);
  }
  // A stopped peer's complaint about files that are served in place may be out of date, and they are read below.
  const bool refused =
      newest.place != Place::installed && !newest.complete && records::peer_is_running(disk, request.state);
  if (refused || !verdict.problem.empty() || (!subject.path.empty() && !subject.inode))
    add_problem(verdict, newest.problem);
  if (!newest.head.is_trusted()) add_problem(verdict, fmt::format("it {}", bundle::kUntrustedText));
  if (subject.path.empty()) return verdict;
  const bool in_place = subject.version->place >= Place::published && subject.top == subject.version->path;
  if (const Status own = records::check_shows(disk, request.state, subject.path, head); !own && !in_place) {
    add_problem(verdict, own.error().message);
    // Those files may well be sound, as their own version's.
    if (subject.top != subject.path && subject.version->place == Place::installed) return verdict;
  }
  if (subject.top != subject.path && records::is_in_reach(disk, subject.path) != true)
    add_problem(verdict, fmt::format("{} does not lead to its files until the peer runs", bundle::shown(verdict.path)));

  const Result<bundle::Index> index = records::read_index(disk, request.state, head);
  if (!index) {
    add_problem(verdict, index.error().message + ": run the peer, which fetches the index again");
    return verdict;
  }
  bool unchecked = false;
  std::vector<std::string> doubtful;
  const OnFlaws on_flaws = [&](std::vector<std::uint32_t> segments) { verdict.flawed = std::move(segments); };
  for (Difference& found :
       compare(disk, subject.top, *index, request.parallel, request.progress, request.pause, on_flaws)) {
    found.path.replace(0, subject.top.size(), verdict.path);
    if (found.kind == Difference::Kind::unchecked) {
      if (!std::exchange(unchecked, true)) add_problem(verdict, "not every byte could be checked: " + found.detail);
    } else if (found.kind == Difference::Kind::doubtful) {
      doubtful.push_back(std::move(found.path));
    } else if (found.kind != Difference::Kind::extra || subject.version->place != Place::published) {
      verdict.differences.push_back(std::move(found));  // a publisher's folder may hold what publish left out
    }
  }
  if (!doubtful.empty()) add_problem(verdict, describe_doubtful(doubtful));
  return verdict;
}

std::optional<Subject> look_again(disk::FileSystem& disk, const VerifyRequest& request, const std::string& name) {
  const records::Report report =
      records::read_report(disk, request.state, request.publisher, request.words).value_or(records::Report{});
  for (const records::BundleStatus& status : report.bundles) {
    if (status.newest.head->name == name) return Subject(disk, request, status);
  }
  return std::nullopt;
}

// The record comes first, since a peer that is told may be stopped before it has looked.
void record_finding(disk::FileSystem& disk, const VerifyRequest& request, const Subject& subject, Verdict& verdict) {
  if (!request.on_flaws || subject.path.empty()) return;
  const bundle::VersionId& id = subject.version->head.id();
  const auto folder_of = [&](const std::string& path) { return disk.resolve(disk::parent_of(path)).value_or(path); };
  const bool is_own_copy = folder_of(subject.path) == folder_of(subject.version->path);
  if (is_own_copy && verdict.ok()) records::set_found_flawed(disk, request.state, id, false);
  if (is_own_copy && verdict.faults() > 0 && !records::set_found_flawed(disk, request.state, id, true))
    add_problem(verdict, "the state folder did not take this finding, so status may not show it");
  if (verdict.faults() > 0 || !verdict.flawed.empty()) request.on_flaws(id, verdict.flawed);
}

Verdict verify_bundle(disk::FileSystem& disk, const VerifyRequest& request, Subject subject) {
  for (int attempt = 1;; ++attempt) {
    Verdict verdict = judge(disk, request, subject);
    // A tree that has been replaced meanwhile is still sound, but no longer what programs find.
    const bool stands =
        verdict.ok() && verdict.differences.empty() && records::shown_top(disk, subject.path) == subject.top;
    const std::optional<Subject> now = stands ? std::nullopt : look_again(disk, request, verdict.head->name);
    if (!now || (now->same_as(subject) && !(now->between_names() && records::peer_is_running(disk, request.state)))) {
      record_finding(disk, request, subject, verdict);
      return verdict;
    }
    if (attempt == kAttemptsMax) {
      verdict.differences.clear();
      verdict.problem = "it was replaced each time that it was being read: verify it again";
      return verdict;
    }
    if (request.pause && now->between_names()) request.pause(kPause);
    subject = *now;
  }
}

// A bundle that is left out gets a verdict only if something is left of it.
void add_withdrawn_files(disk::FileSystem& disk, const VerifyRequest& request, const records::WithdrawnName& name,
                         std::vector<Verdict>& verdicts) {
  if (!request.name.empty() && request.name != name.head->name) return;
  const Status none = name.check(disk, request.state);
  if (none) return;
  const std::string& left = none.error().message;
  const auto own = std::ranges::find(verdicts, name.head->name, [](const Verdict& it) { return it.head->name; });
  if (own == verdicts.end()) {
    verdicts.push_back({.head = *name.head, .problem = left});
  } else if (own->problem.find(left) == std::string::npos) {
    (own->head->withdrawn ? own->problem : own->obstacle) = left;
  }
}

}  // namespace

Result<std::vector<Verdict>> verify(disk::FileSystem& disk, const VerifyRequest& request) {
  const records::Report report =
      KESTREL_TRY(select(disk, request.state, request.publisher, request.name, request.words, request.out));
  std::vector<Verdict> verdicts;
  verdicts.reserve(report.bundles.size() + report.damaged.size());
  for (const records::BundleStatus& status : report.bundles)
    verdicts.push_back(verify_bundle(disk, request, {disk, request, status}));
  for (const records::WithdrawnName& name : records::list_withdrawn_names(disk, request.state, report, request.out))
    add_withdrawn_files(disk, request, name, verdicts);
  for (const auto& [name, number, problem] : report.damaged) {
    verdicts.push_back(
        {name.empty() ? std::nullopt : std::optional(bundle::Head{.name = name, .number = number}), "", problem});
  }
  for (const std::string& pattern : report.unmatched) verdicts.push_back({.problem = bundle::unmatched_text(pattern)});
  return verdicts;
}

}  // namespace kestrel::verify
