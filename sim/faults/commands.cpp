#include "sim/faults/commands.hpp"

#include "sim/faults/history.hpp"
#include "store/records/report.hpp"
#include "store/verify/verify.hpp"

namespace kestrel::sim {

namespace {

using records::BundleStatus;
using records::Report;

const BundleStatus* find(const Report& report, const std::string& name) {
  const auto found = std::ranges::find(report.bundles, name, [](auto& it) { return it.newest.head->name; });
  return found == report.bundles.end() ? nullptr : &*found;
}

std::string check_knowledge(const Report& report, const Expected& expected) {
  for (const auto& [name, head] : expected.known) {
    const BundleStatus* shown = find(report, name);
    if (shown == nullptr || head.supersedes(shown->newest.head)) return "status hides " + version_name(head);
  }
  for (const BundleStatus& shown : report.bundles) {
    const auto saved = expected.saved.find(shown.newest.head.id());
    if (saved == expected.saved.end() || shown.newest.saved_bytes >= saved->second) continue;
    return fmt::format("status shows {} of {} reported bytes", shown.newest.saved_bytes, saved->second);
  }
  return report.damaged.empty() || expected.harmed ? "" : "status finds damage: " + report.damaged.front().problem;
}

std::string check_lasts(const Report& before, const Report& after) {
  for (const BundleStatus& bundle : before.bundles) {
    const records::VersionStatus& shown = bundle.newest;
    const BundleStatus* later = find(after, shown.head->name);
    const bool same = later != nullptr && later->newest.head.id() == shown.head.id();
    if (same && later->newest.saved_bytes >= shown.saved_bytes && later->newest.decoded_bytes >= shown.decoded_bytes &&
        (later->newest.complete || !shown.complete)) {
      continue;
    }
    const bool overtaken = later != nullptr && later->newest.head.supersedes(shown.head);
    if (overtaken || (shown.saved_bytes == 0 && !shown.complete)) continue;
    return fmt::format("a power cut takes back what status showed of {}: {} bytes, and {}", version_name(shown.head),
                       shown.saved_bytes, shown.complete ? "complete" : "incomplete");
  }
  return "";
}

// Programs read a signed file together with a log that lies beside it, so its own bytes do not make it sound.
bool has_log(MemoryDisk& medium, const std::string& path) {
  return !medium.get(medium.outside().resolve(path).value_or(path) + "-wal").value_or(Bytes{}).empty();
}

// `medium` holds all that has been written, and nothing that only a cache has.
std::string check_verdict(const verify::Verdict& verdict, const Report& report, MemoryDisk& medium,
                          const RealContent& content, const Expected& expected) {
  const BundleStatus* status = verdict.head ? find(report, verdict.head->name) : nullptr;
  if (status == nullptr) return verdict.ok() ? "verify passes damaged records" : "";
  const records::VersionStatus& newest = status->newest;
  const bool of_newest = verdict.head->number == newest.head->number && verdict.head->root == newest.head->root;
  if (verdict.ok() && !of_newest) return "verify passes an older version than " + version_name(newest.head);
  if (verdict.path.empty()) return verdict.ok() && !newest.head->withdrawn ? "verify passes no files" : "";

  const FileTree& wanted = content.truths().at((of_newest ? newest : *status->installed).head.id()).tree;
  const FileTree found = read_tree(medium, verdict.path);
  if (verdict.ok() && !first_difference(wanted, found).empty())
    return "verify passes " + verdict.path + ", which is wrong";
  for (const auto& [relative, item] : wanted) {
    if (!verdict.ok() || item.kind != disk::Kind::file || !has_log(medium, verdict.path + relative)) continue;
    return "verify passes " + verdict.path + relative + ", which has a log";
  }
  for (const verify::Difference& difference : verdict.differences) {
    if (has_log(medium, difference.path)) continue;
    const std::string relative = difference.path.substr(verdict.path.size());
    if (!wanted.contains(relative) || !found.contains(relative) || wanted.at(relative) != found.at(relative)) continue;
    // The checks that place the blame are short, and may fall on a neighbour of the file that is wrong.
    if (found == wanted || verdict.differences.size() == 1) return "verify blames the sound " + difference.path;
  }
  if (expected.harmed || !of_newest || !newest.complete || expected.forged.contains(newest.head->name) || verdict.ok())
    return "";
  return fmt::format("status calls {} complete, and verify fails it: {}", verdict.path,
                     verdict.differences.empty() ? verdict.problem : verdict.differences.front().path);
}

}  // namespace

std::string check_commands(MemoryDisk& disk, const store::Config& config, const RealContent& content,
                           const Expected& expected, Random& random) {
  MemoryDisk copy(random.next()), medium;
  copy.restore(disk.snapshot());
  medium.restore(disk.snapshot());
  medium.cut_power(1);

  const Result<Report> report = records::read_report(copy, config.state, config.publisher);
  if (!report) return expected.known.empty() ? "" : "status fails: " + report.error().message;
  std::string problem = check_knowledge(*report, expected);
  const auto verdicts = verify::verify(copy, {.state = config.state, .publisher = config.publisher});
  for (const verify::Verdict& verdict : verdicts.value_or(std::vector<verify::Verdict>{})) {
    if (problem.empty()) problem = check_verdict(verdict, *report, medium, content, expected);
  }
  if (!problem.empty() || expected.harmed) return problem;

  copy.cut_power();
  copy.restart();
  return check_lasts(*report, records::read_report(copy, config.state, config.publisher).value_or(Report{}));
}

}  // namespace kestrel::sim
