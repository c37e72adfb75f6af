#include "store/dropped_bundle.hpp"

#include "store/records/packet_log.hpp"
#include "store/shared/account.hpp"
#include "store/staging/thinning.hpp"

namespace kestrel::store {

DroppedBundle::DroppedBundle(const Shared& shared, Outputs& outputs, std::vector<Ledger> ledgers)
    : name_(ledgers.front().head->name), server_(shared.disk, outputs), context_{shared, outputs, server_, proofs_} {
  std::ranges::sort(ledgers, &bundle::SignedHead::supersedes, &Ledger::head);
  // After a switch that was cut short, the ledgers may not tell which tree is shown.
  const bool is_settled = std::ranges::none_of(ledgers, [](auto& it) { return it.switching || it.is_pending(); });
  for (Ledger& ledger : ledgers) {
    const bool is_here = ledger.path == paths::installed(context_.config.out, ledger.head);
    if (!installed_ && is_settled && ledger.in_out() && is_here) {
      installed_ = std::move(ledger);
      continue;
    }
    const bool is_unfinished = ledger.place == Place::staged && !ledger.in_out() && !ledger.switching && is_here;
    auto version = std::make_unique<SavedVersion>(context_.disk, context_.config.state, std::move(ledger));
    if (is_unfinished) unfinished_.push_back(version.get());
    history_.add(std::move(version));
  }
}

void DroppedBundle::offer() {
  Need taken;
  for (const SavedVersion* version : unfinished_) {
    taken += room_taken_by(context_.disk, paths::staged(context_.config.out, version->head()));
    if (context_.room.holds_records())
      taken.disk_bytes += records::PacketLog::size_in(context_.disk, version->folder());
  }
  spare_unfinished_.offer(Room::Spare::Kind::unfinished, taken);
  spare_patches_.offer(Room::Spare::Kind::patches,
                       room_taken_by(context_.disk, paths::patches(context_.config.state, name_)));
  if (installed_) index_ = history_.index_of(*installed_);
}

Status DroppedBundle::discard(SavedVersion& version) {
  const Ledger& ledger = version.ledger();
  if (ledger.saved_bytes > 0) {
    context_.outputs.notify(Discarded{ledger.head.id(), ledger.saved_bytes,
                                      "this machine no longer takes the bundle, and its room is needed for another",
                                      ledger.head});
  }
  Account(context_, version).set_held(Bitmap(ledger.held.size()), 0, 0);
  const Status saved = History::save(version);  // on a full disk, that works only afterwards
  KESTREL_TRY(records::PacketLog::remove(context_.disk, version.folder()));
  KESTREL_TRY(disk::remove_tree(context_.disk, paths::staged(context_.config.out, ledger.head)));
  return saved ? saved : History::save(version);
}

bool DroppedBundle::step(Time now) {
  if (!is_busy_ && !context_.room.is_short()) return false;
  if (!std::exchange(has_offered_, true)) offer();
  if (spare_unfinished_.called_for()) {
    std::erase_if(unfinished_, [&](SavedVersion* version) { return discard(*version).has_value(); });
    offer();
  }
  if (spare_patches_.called_for() && disk::remove_tree(context_.disk, paths::patches(context_.config.state, name_)))
    spare_patches_.withdraw();
  return is_busy_ = index_ && history_.prune_step(now, *installed_, index_, false).value_or(kNever) <= now;
}

}  // namespace kestrel::store
