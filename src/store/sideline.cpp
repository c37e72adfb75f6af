#include "store/sideline.hpp"

#include "bundle/fate.hpp"
#include "bundle/target.hpp"
#include "store/records/withdrawn_files.hpp"

namespace kestrel::store {

std::set<std::string> bundles_in(disk::FileSystem& disk, const std::string& out) {
  const auto list = [&](const std::string& folder) { return disk.list(folder).value_or(std::vector<disk::Entry>{}); };
  std::set<std::string> names;
  for (const disk::Entry& door : list(disk::join(out, paths::kVersionsFolder))) names.insert(door.name);
  for (const auto& [folder, end] : {std::pair(paths::workshop(out), paths::kLabelMark), {paths::aside(out), '-'}}) {
    for (const disk::Entry& entry : list(folder)) {
      if (const std::size_t size = entry.name.rfind(end); size != std::string::npos)
        names.insert(entry.name.substr(0, size));
    }
  }
  std::erase_if(names, [&](const std::string& name) {
    return !bundle::check_bundle_name(name) || records::has_no_files(disk, disk::join(out, name));
  });
  return names;
}

std::optional<Bytes> unsaved_choice(disk::FileSystem& disk, const Config& config) {
  if (!config.only_name.empty() || config.visits) return std::nullopt;
  return records::Passed{config.publisher, config.machine, config.only}.unsaved_choice(disk, config.state);
}

Sideline::Sideline(disk::FileSystem& disk, const Config& config, const crypto::PublicKey& id, Outputs& outputs,
                   records::StuckList& stuck)
    : disk_(disk),
      config_(config),
      outputs_(outputs),
      stuck_(stuck),
      choice_(config.machine, id, config.only),
      record_(config.only_name.empty() ? records::Passed::read_saved(disk, config.state, config.publisher)
                                       : records::Passed{}),
      unsaved_(config.only_name.empty() && stuck.has_choice()) {
  record_ = {record_.publisher, config.machine, config.only, record_.all()};
  save();
}

void Sideline::take(const Pass& pass) {
  std::vector<bundle::SignedHead>& heads = record_.heads;
  const auto old = std::ranges::equal_range(heads, pass.name, {}, [](const auto& head) { return head->name; });
  if (std::ranges::equal(old, pass.heads, {}, &bundle::SignedHead::id, &bundle::SignedHead::id)) return;
  heads.insert(heads.erase(old.begin(), old.end()), pass.heads.begin(), pass.heads.end());
  unsaved_ = true;
}

void Sideline::save() {
  if (!unsaved_ || config_.visits) return;
  unsaved_ = !record_.save(disk_, config_.state);
  if (!unsaved_) stuck_.end_choice();
}

// One that a whole version has overtaken can never be the target, and is left for the pruning.
void Sideline::keep_back_trials_for_others(const std::string& name, std::vector<Ledger>& found) {
  const bundle::Outlook outlook{record_.heads, choice_, records::newest_whole(found, name)};
  for (const Ledger& it : found) {
    const bool may_be_shown = it.whole() || it.switching || it.is_pending();
    if (may_be_shown || outlook.takes(it.head) || (outlook.held != nullptr && outlook.held->supersedes(it.head)))
      continue;
    for_others_.emplace(it.head.id(), it);
    outputs_.notify(Passed{{it.head}});
  }
  std::erase_if(found, [&](const Ledger& it) { return for_others_.contains(it.head.id()); });
}

std::vector<Ledger> Sideline::sift(const std::string& name, std::vector<Ledger> found, bool tended) {
  if (choice_.asks_for(name)) {
    if (!config_.machine.empty()) keep_back_trials_for_others(name, found);
    return found;
  }
  for (const Ledger& ledger : found) here_.emplace(name, ledger.head);
  std::vector<Ledger>& all = left_out_[name];
  std::ranges::move(found, std::back_inserter(all));
  const auto needs_work = [](const Ledger& it) {
    return it.is_always_tended() || (it.in_out() && !it.head.is_trusted());
  };
  return tended || std::ranges::any_of(all, needs_work) ? std::exchange(all, {}) : std::vector<Ledger>{};
}

std::vector<Ledger> Sideline::release(const bundle::SignedHead& head) {
  std::vector<Ledger> ledgers = sift(head->name, {}, true);
  if (auto own = for_others_.extract(head.id())) ledgers.push_back(std::move(own.mapped()));
  return ledgers;
}

std::vector<std::vector<Ledger>> Sideline::release_untrusted(const trust::Records& trust) {
  std::vector<std::vector<Ledger>> bundles;
  for (auto& [name, ledgers] : left_out_) {
    for (Ledger& ledger : ledgers) ledger.weigh(trust);
    bundles.push_back(sift(name, {}, false));
  }
  return bundles;
}

bool Sideline::must_adopt(const bundle::SignedHead& head) const {
  const auto [first, last] = here_.equal_range(head->name);
  return std::any_of(first, last, [&](const auto& it) { return bundle::withdraws(head, it.second); });
}

}  // namespace kestrel::store
