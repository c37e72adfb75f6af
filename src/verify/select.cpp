#include "verify/select.hpp"

#include "bundle/names.hpp"

namespace kestrel::verify {

Result<records::Report> select(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                               const std::string& name, std::span<const records::PeerWord> words) {
  records::Report report = KESTREL_TRY(records::read_report(disk, state, publisher, words));
  if (!name.empty()) {
    std::erase_if(report.bundles, [&](const auto& known) { return known.newest.head->name != name; });
    std::erase_if(report.damaged, [&](const auto& record) { return !record.name.empty() && record.name != name; });
  }
  if (!report.bundles.empty() || !report.damaged.empty()) return report;
  return failure(Error::Kind::not_found, "the state folder {} knows no bundle{} from this fleet's publisher",
                 bundle::shown(state), name.empty() ? "" : " named " + bundle::shown(name));
}

}  // namespace kestrel::verify
