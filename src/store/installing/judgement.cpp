#include "store/installing/judgement.hpp"

#include "store/installing/history.hpp"
#include "store/records/paths.hpp"
#include "store/shared/account.hpp"

namespace kestrel::store {

const Ledger* Judgement::current() const {
  return target_->in_out() ? target_ : history_.installed_before(target_->head);
}

bool Judgement::is_named_by_link(const Home& home) const {
  const auto leads_there = [&](const disk::Entry& entry) {
    return entry.kind == disk::Kind::link &&
           context_.disk.read_link(disk::join(out_, entry.name)).value_or("").find(home.name()) != std::string::npos;
  };
  return std::ranges::any_of(context_.disk.list(out_).value_or(std::vector<disk::Entry>{}), leads_there);
}

// It was overtaken just before its switch, or has been taken from programs as untrusted. The target may reuse its
// bytes.
bool Judgement::is_hidden(const Home& home, const Ledger& record) const {
  if (history_.is_only_noted(record) || record.home != home.name() || &record == target_) return false;
  const bool is_unseen = record.unshown || (&record == current() && !record.head.is_trusted());
  return is_unseen && target_->place == Place::staged && !is_named_by_link(home) &&
         !context_.originals.in_the_way(home.folder, false);
}

bool Judgement::is_spare(const Home& home, const Ledger& record, std::span<const Home> all) {
  if (history_.is_only_noted(record)) return false;
  if (record.home == home.name() && history_.is_kept(record.head.id())) return true;
  if (record.unshown) return target_->place == Place::staged;  // which may reuse its bytes
  // A withdrawal may lie between them. After a key's replacement, only a thief's head may have told of it.
  const bundle::Head& next = *target_->head;
  const bool is_parent = record.head->number + 1 + next.trials == next.number && next.ancestry.has(record.head.id());
  if (!is_parent && (!record.head.is_trusted() || record.head->basis.replacements < next.basis.replacements))
    return false;
  if (record.head->number <= next.unseen_up_to && !next.ancestry.has(record.head.id())) return false;
  const Ledger* now = current();
  const auto rank = [&](const Home& it, const Ledger& of) {
    return std::tuple(of.publisher == target_->publisher, of.head.is_trusted(), of.head->number, of.home == it.name(),
                      it.serial);
  };
  const bool is_damaged_copy = &record == now;
  if (is_damaged_copy && context_.disk.stat(home.top).value_or(disk::Stat{}).kind != disk::Kind::folder) return false;
  return std::ranges::none_of(all, [&](const Home& other) {
    const Ledger* of = history_.record_of(other, *target_);
    if (of == nullptr || of->unshown || (of == now) != is_damaged_copy) return false;
    return (of != now || of->home != other.name()) && rank(other, *of) > rank(home, record);
  });
}

bool withdraws_number(const bundle::SignedHead& head, std::uint64_t number) {
  return head.is_trusted() && number < (head->withdrawn ? head->number : head->floor);
}

// A tree that has no record may be of a later version, if the state folder has been set back.
bool is_withdrawn(History& history, const Home& home, const Ledger& target) {
  if (const Ledger* record = history.record_of(home, target)) return history.withdrawn(*record, target);
  return (target.head->withdrawn || !home.adopted) && withdraws_number(target.head, home.number);
}

Fate Judgement::fate_of(const Home& home, std::span<const Home> all) {
  const bool is_former = out_ != context_.config.out;
  if (records::shown_top(context_.disk, paths::installed(out_, target_->head)) == home.top) return Fate::in_service;
  const Ledger* record = history_.record_of(home, *target_);
  if (is_withdrawn(history_, home, *target_)) return Fate::withdrawn;
  if (is_former || target_->head->withdrawn) return Fate::in_service;

  if (record != nullptr && record->home == home.name() && record->publisher == target_->publisher &&
      record->head.supersedes(target_->head))
    return Fate::in_service;
  // It is this fleet's, by a key that a restored state folder has yet to hear of.
  if (record == nullptr && home.number > target_->head->number &&
      bundle::SignedHead::parse_any_signer(read_description(context_.disk, out_, home).head, target_->publisher))
    return Fate::in_service;
  if (record != nullptr && is_hidden(home, *record)) return Fate::hidden;
  for (const Ledger* ledger : {target_, current()}) {
    if (ledger != nullptr && (ledger->home == home.name() || ledger->arriving == home.name())) return Fate::in_service;
  }
  if (is_named_by_link(home) || context_.originals.in_the_way(home.folder, false)) return Fate::named;
  return record != nullptr && is_spare(home, *record, all) ? Fate::spare : Fate::replaced;
}

Earlier Judgement::describe(const Home& home) {
  Earlier tree = history_.describe(home.top, history_.record_of(home, *target_));
  if (tree.index || !tree.head) return tree;
  // A restored ledger may be from before its index came.
  if (auto index = read_described_index(context_.disk, home, *tree.head))
    tree.index = std::make_shared<const bundle::Index>(std::move(*index));
  return tree;
}

// The peer may yet fall back on a version that was never shown, and its progress must not then have fallen unannounced.
void Judgement::forfeit(const Home& home) {
  SavedVersion* version = history_.find(history_.record_of(home, *target_)->head.id());
  if (version == nullptr || !version->ledger().unshown) return;
  history_.announce_loss(*version, version->ledger().saved_bytes, "its room is needed for another version");
  Account account(context_, *version);
  account.start_copy();
  account.set_held(version->ledger().held, 0, 0);
  std::ignore = History::save(*version);  // or else a restart finds its segments lost
}

std::string Judgement::newest_top() {
  if (target_->place == Place::installed) return target_->top();
  return records::shown_top(context_.disk, paths::installed(out_, target_->head));
}

}  // namespace kestrel::store
