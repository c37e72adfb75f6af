#include "sim/faults/model.hpp"

#include <algorithm>
#include <tuple>

namespace kestrel::sim::model {

namespace {
auto rank(const Version& version) {
  const bool has_new_files = version.content != kNoFiles && !version.is_rollback;
  return std::tuple(version.last_withdrawal, version.number, has_new_files, !version.is_rollback, version.to.empty());
}
}  // namespace

bool Machine::asks_for(const std::string& bundle) const {
  return only.empty() || std::ranges::any_of(only, [&](const std::string& pattern) {
           return pattern.ends_with('*') ? bundle.starts_with(pattern.substr(0, pattern.size() - 1))
                                         : bundle == pattern;
         });
}

void Bundle::add(Version version) {
  const bool is_promotion = !versions_.empty() && version.number == versions_.back().number &&
                            version.content == versions_.back().content && !versions_.back().to.empty();
  is_one_line_ = is_one_line_ && (is_promotion || version.number == highest_number() + 1);
  version.serial = versions_.size();
  versions_.push_back(std::move(version));
}

std::uint64_t Bundle::highest_number() const {
  return versions_.empty() ? 0 : std::ranges::max(versions_, {}, &Version::number).number;
}

std::vector<Version> Bundle::due(const std::string& machine) const {
  std::vector<Version> best;
  // Twice, since a rollback may have been signed before the trial that it ends.
  for (std::size_t at = 0; at < 2 * versions_.size(); ++at) {
    const Version& version = versions_[at % versions_.size()];
    if (std::ranges::count(best, version.serial, &Version::serial) > 0) continue;
    const bool ends_its_trial = version.is_rollback && !best.empty() && !best.front().to.empty() &&
                                std::ranges::includes(version.to, best.front().to);
    if (!version.to.empty() && !version.to.contains(machine) && version.signer != machine && !ends_its_trial) continue;
    if (!best.empty() && rank(version) > rank(best.front())) best.clear();
    if (best.empty() || rank(version) == rank(best.front())) best.push_back(version);
  }
  return best;
}

bool Bundle::may_go_back_to(Content content, std::uint64_t number) const {
  if (content == kNoFiles || std::ranges::count(versions_, content, &Version::content) == 0) return false;
  if (!is_one_line_ || number != highest_number() + 1) return true;  // only the signer knows what it had heard
  Content general = kNoFiles;
  Content before = kNoFiles;
  std::set<Content> tried;
  for (const Version& version : versions_) {
    tried.insert(version.content);
    if (!version.to.empty()) continue;
    if (version.content != general) before = general;
    general = version.content;
    tried = {general};
  }
  if (general == kNoFiles) return false;
  if (versions_.back().to.empty()) return content == before;
  return versions_.back().content == general ? tried.contains(content) : content == general;
}

}  // namespace kestrel::sim::model
