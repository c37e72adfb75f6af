#include "store/records/own_trial.hpp"

#include "bundle/target.hpp"
#include "store/records/passed.hpp"
#include "store/records/versions.hpp"

namespace kestrel::records {
namespace {

// With no name, a machine takes any trial.
bool is_for_others(disk::FileSystem& disk, const std::string& state, const Ledger& ledger) {
  if (ledger.head->audience.empty()) return false;
  const std::string name = Passed::read(disk, state, ledger.publisher).machine;
  const bundle::Choice choice(name, read_own_id(disk, state).value_or(crypto::PublicKey{}), {});
  return !name.empty() && !choice.is_among(ledger.head->audience);
}

}  // namespace

bool is_published_for_others(disk::FileSystem& disk, const std::string& state, const Ledger& ledger) {
  return ledger.place == Place::published && is_for_others(disk, state, ledger);
}

const Ledger* find_stand_in(disk::FileSystem& disk, const std::string& state, const Ledger& trial,
                            std::vector<const Ledger*> ledgers) {
  std::erase_if(ledgers, [&](const Ledger* it) {
    return it->publisher != trial.publisher || it->head->name != trial.head->name || !it->head.is_trusted() ||
           !trial.head.supersedes(it->head) || it->head->withdrawn || !bundle::may_precede(it->head, trial.head);
  });
  std::ranges::sort(ledgers, [](const Ledger* a, const Ledger* b) { return a->head.supersedes(b->head); });
  const auto meant = std::ranges::find_if(ledgers, [&](const Ledger* it) { return !is_for_others(disk, state, *it); });
  if (meant == ledgers.end()) return nullptr;
  // The rollback of an earlier trial has the same files.
  const auto shown = std::ranges::find_if(ledgers.begin(), meant, &Ledger::in_out);
  return (*shown)->head->root == (*meant)->head->root ? *shown : *meant;
}

std::optional<Ledger> read_version_in_use(disk::FileSystem& disk, const std::string& state, const Ledger& target) {
  if (!is_published_for_others(disk, state, target)) return target;
  const Versions versions =
      read_versions_named(disk, state, target.head->name, target.publisher, IfDenied::leave_out).value_or(Versions{});
  std::vector<const Ledger*> all;
  std::ranges::transform(versions.ledgers, std::back_inserter(all), [](const Ledger& it) { return &it; });
  const Ledger* own = find_stand_in(disk, state, target, all);
  return own != nullptr ? std::optional(*own) : std::nullopt;
}

}  // namespace kestrel::records
