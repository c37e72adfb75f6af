#include "store/verify/select.hpp"

#include "bundle/audience.hpp"
#include "bundle/names.hpp"

namespace kestrel::verify {

Result<records::Report> select(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                               const std::string& name, std::span<const records::PeerWord> words) {
  records::Report report = KESTREL_TRY(records::read_report(disk, state, publisher, words));
  if (!name.empty()) {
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
