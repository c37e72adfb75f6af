#include "store/found_trees.hpp"

#include "bundle/pages.hpp"
#include "core/base/schedule.hpp"
#include "store/inspect/read_back.hpp"
#include "store/shared/account.hpp"
#include "store/staging/unrecorded.hpp"

namespace kestrel::store {
namespace {

// No process of this machine may have made those files durable, and they are about to count as saved.
Status sync_drive(const Context& context) {
  return context.disk.can_sync_all(context.config.out) ? context.whole_sync.sync(context.config.out) : Status{};
}

}  // namespace

void take_index(const Context& context, SavedVersion& version, const Description& description) {
  if (const auto index = bundle::load_index(*version.head(), description.pages))
    std::ignore = Account(context, version).save_index(*index);
}

void take_installed_tree(const Context& context, SavedVersion& version, const Home& home) {
  take_index(context, version, read_description(context.disk, context.config.out, home));
  std::ignore = sync_drive(context);  // the check reads the medium
  Bitmap all(version.ledger().held.size());
  all.set_range(0, all.size(), true);
  Account account(context, version);
  account.set_place(Place::installed, paths::installed(context.config.out, version.head()));
  account.set_arriving("");
  account.set_shown(home.name());
  account.set_held(all, version.head()->total_bytes, 0);
  account.end_copy();
}

bool take_staged_tree(const Context& context, const OtherVersions& others, SavedVersion& version) {
  const Ledger& ledger = version.ledger();
  const std::string top = paths::staged(context.config.out, ledger.head);
  const std::string path = paths::installed(context.config.out, ledger.head);
  if ((!ledger.path.empty() && ledger.path != path) || ledger.whole() || !ledger.formers.empty()) return false;
  const auto index = context.disk.stat(top) ? others.index_of(ledger) : nullptr;
  if (!index) return false;
  const std::vector<std::uint32_t> lacked = list_possibly_unrecorded(context.disk, top, *index, ledger.held);
  if (lacked.empty() || !sync_drive(context)) return false;
  Bitmap held = ledger.held;
  std::uint64_t held_bytes = ledger.decoded_bytes;
  for (const std::uint32_t segment : lacked) {
    Schedule::note_progress();
    const Result<inspect::SegmentCheck> check = inspect::read_back(context.disk, top, *index, segment);
    if (!check || !check->flaws.empty() || !check->cached.empty()) continue;
    held.set(segment);
    held_bytes += index->segments[segment].plain.bytes;
  }
  Account account(context, version);
  account.set_place(Place::staged, path);
  // Its saved packets may be of those very segments.
  account.set_held(held, held_bytes, ledger.saved_bytes - std::min(ledger.saved_bytes, held_bytes));
  return true;
}

}  // namespace kestrel::store
