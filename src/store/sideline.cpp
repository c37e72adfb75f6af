#include "store/sideline.hpp"

#include "bundle/target.hpp"

namespace kestrel::store {

Sideline::Sideline(disk::FileSystem& disk, const Config& config)
    : disk_(disk),
      config_(config),
      choice_(config.machine, {}, config.only),
      record_(config.only_name.empty() ? records::Passed::read(disk, config.state, config.publisher)
                                       : records::Passed{}),
      unsaved_(record_.only != config.only || (!record_.machine.empty() && record_.machine != config.machine)) {
  record_.machine = config.machine;
  record_.only = config.only;
  save();
}

void Sideline::take(const Pass& pass) {
  std::vector<bundle::SignedHead>& heads = record_.heads;
  const auto old = std::ranges::equal_range(heads, pass.name, {}, [](const auto& head) { return head->name; });
  if (std::ranges::equal(old, pass.heads, {}, &bundle::SignedHead::id, &bundle::SignedHead::id)) return;
  heads.insert(heads.erase(old.begin(), old.end()), pass.heads.begin(), pass.heads.end());
  unsaved_ = true;
}

void Sideline::save() { unsaved_ = unsaved_ && !record_.save(disk_, config_.state); }

std::vector<Ledger> Sideline::sift(const std::string& name, std::vector<Ledger> found, bool tended) {
  if (choice_.asks_for(name)) return found;
  std::vector<Ledger>& all = kept_back_[name];
  std::ranges::move(found, std::back_inserter(all));
  return tended || std::ranges::any_of(all, &Ledger::is_always_tended) ? std::exchange(all, {}) : std::vector<Ledger>{};
}

bool Sideline::must_adopt(const bundle::SignedHead& head, bool tended) const {
  const auto here = kept_back_.find(head->name);
  if (here == kept_back_.end()) return false;
  return (tended && head->withdrawn) ||
         std::ranges::any_of(here->second, [&](const Ledger& it) { return bundle::withdraws(head, it.head); });
}

}  // namespace kestrel::store
