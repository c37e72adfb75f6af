#include "store/verify/select.hpp"

#include "bundle/audience.hpp"
#include "bundle/names.hpp"
#include "store/records/passed.hpp"
#include "store/shown_head.hpp"

namespace kestrel::verify {
namespace {

// The state folder may have been restored, or the drive have been filled on another machine.
void add_unrecorded(disk::FileSystem& disk, store::Config config, records::Report& report) {
  const records::Passed passed = records::Passed::read(disk, config.state, config.publisher);
  config.machine = passed.machine;
  std::set<std::string> named;
  for (const records::DamagedRecord& record : report.damaged) named.insert(record.name);
  for (const records::BundleStatus& bundle : report.bundles) {
    named.insert(bundle.newest.head->name);
    if (config.out.empty()) config.out = bundle.out;
  }
  if (config.out.empty()) return;
  for (const auto& head : store::read_shown_heads(disk, config).value_or(std::vector<bundle::SignedHead>{})) {
    if (named.contains(head->name) || !bundle::Choice({}, {}, passed.only).asks_for(head->name) ||
        !store::counts_here(disk, config, head))
      continue;
    report.damaged.push_back(
        {head->name, head->number, "the output folder has it, but it is not on record as installed. Run the peer"});
  }
}

}  // namespace

Result<records::Report> select(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                               const std::string& name, std::span<const records::PeerWord> words,
                               const std::string& out) {
  records::Report report = KESTREL_TRY(records::read_report(disk, state, publisher, words));
  if (name.empty()) {
    add_unrecorded(disk, {.state = state, .out = out, .publisher = publisher}, report);
  } else {
    std::erase_if(report.bundles, [&](const auto& known) { return known.newest.head->name != name; });
    std::erase_if(report.damaged, [&](const auto& record) { return !record.name.empty() && record.name != name; });
    report.unmatched.clear();
  }
  if (!report.bundles.empty() || !report.damaged.empty()) return report;
  if (!report.unmatched.empty())
    return failure(Error::Kind::not_found, "{}", bundle::unmatched_text(report.unmatched[0]));
  const auto is_meant = [&](const bundle::SignedHead& head) { return name.empty() || head->name == name; };
  if (const auto head = std::ranges::find_if(report.for_others, is_meant); head != report.for_others.end())
    return failure(Error::Kind::not_found, "{} is only for {}", (*head)->name, bundle::text_of((*head)->audience));
  if (const auto head = std::ranges::find_if(report.left_out, is_meant); head != report.left_out.end())
    return failure(Error::Kind::not_found, "{} is left out by the peer's --only", (*head)->name);
  return failure(Error::Kind::not_found, "the state folder {} knows no bundle{} from this fleet's publisher",
                 bundle::shown(state), name.empty() ? "" : " named " + bundle::shown(name));
}

}  // namespace kestrel::verify
