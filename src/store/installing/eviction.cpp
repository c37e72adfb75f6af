#include "store/installing/eviction.hpp"

#include "bundle/build.hpp"
#include "bundle/names.hpp"
#include "store/inspect/proof.hpp"
#include "store/installing/installer.hpp"
#include "store/records/former_drives.hpp"
#include "store/records/leftovers.hpp"
#include "store/records/paths.hpp"
#include "store/records/withdrawn_files.hpp"
#include "store/staging/bad_blocks.hpp"
#include "store/upgrade/upgrade.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kLookEvery = 2s;
// A look lists the folder that all bundles share, so the cost of a round grows with the square of their number.
constexpr Duration kPauseForBundle = 100ms;
constexpr Duration kVisitEvery = 1min;

}  // namespace

Eviction::Visit::Visit(const Context& home, const std::string& out, std::unique_ptr<disk::File> out_lock,
                       History& history, const Ledger& target)
    : FormerFolder(home, out, std::move(out_lock)),
      judgement(home, history, out),
      retention(context, out, target.head->name, judgement) {
  judgement.set_target(target);
}

Eviction::Eviction(const Context& context, History& history) : context_(context), history_(history) {}

std::vector<std::string> Eviction::places(const Ledger& target) const {
  std::vector<std::string> found{paths::installed(context_.config.out, target.head)};
  std::set<std::string> former = *unclear_;
  for (std::string& place : history_.former_places(target)) former.insert(std::move(place));
  former.erase(found.front());
  for (const std::string& place : former) {
    const auto lock = lock_former(context_.disk, place);
    if (lock || lock.error().kind != Error::Kind::busy) found.push_back(place);
  }
  return found;
}

Status Eviction::check_nothing_left(const Ledger& target) {
  disk::FileSystem& disk = context_.disk;
  const std::string& state = context_.config.state;
  records::WithdrawnFiles found = records::find_withdrawn_files(disk, state, target.head, target.publisher,
                                                                history_.all_ledgers(target), places(target));
  records::FormerDrives drives(disk, state);
  for (const std::string& place : found.found_now) drives.note_found(place);
  for (const std::string& place : found.empty_now) drives.note_cleared(place, found.below);
  if (found.unclear != *unclear_ && records::note_unclear_places(disk, state, target.head->name, found.unclear))
    unclear_ = std::move(found.unclear);
  return found.none;
}

// A withdrawal is itself incomplete while anything is left. A later version is not, so the Node must be told.
Result<Time> Eviction::step(Time now, const Ledger& target) {
  if (now < look_at_) return look_at_;
  Result<Time> next = clear_step(now, target);
  if (next && *next <= now) return next;
  const Status clear = target.head->withdrawn || next == kNever ? Status{} : check_nothing_left(target);
  const std::string left = clear ? "" : clear.error().message;
  if (std::exchange(told_of_leftovers_, left) == left) return next;
  context_.outputs.notify(Leftovers{target.head->name, !clear});
  if (!clear) context_.outputs.notify(Remark{left});
  return next;
}

Result<Time> Eviction::clear_step(Time now, const Ledger& target) {
  if (!unclear_) unclear_ = records::read_unclear_places(context_.disk, context_.config.state, target.head->name);
  if (!target.head->withdrawn && target.head->floor == 0 && !history_.has_withdrawn(target) && unclear_->empty()) {
    visit_.reset();
    return kNever;
  }
  if (!empty_) {
    KESTREL_TRY(close_door_for_unlinked(context_, history_, target));
    empty_ = std::make_shared<const bundle::Index>(KESTREL_TRY(bundle::build_empty()).index);
  }
  if (prune_step(now, target)) return now;
  pruning_ = KESTREL_TRY(clear_own_folder(target));
  if (pruning_) return now;
  for (const std::string& place : history_.former_places(target)) {
    Time& visit_at = visit_at_.try_emplace(place, kLongAgo).first->second;
    if (now < visit_at) continue;
    KESTREL_TRY(visit(place, target));
    visit_at = now + (visit_ ? kVisitEvery : kLookEvery);  // its drive may be mounted at any moment
    return now;
  }
  return look_at_ = now + std::max(kLookEvery, kPauseForBundle * context_.bundles.load());
}

// The target may need their room before its index is here.
bool Eviction::prune_step(Time now, const Ledger& target) {
  if (in_place_ && in_place_->step().value_or(true)) in_place_.reset();
  if (in_place_ || (visit_ && visit_->retention.step(now, empty_).value_or(kNever) <= now)) return true;
  visit_.reset();
  return pruning_ = pruning_ && history_.prune_step(now, target, empty_, false).value_or(kNever) <= now;
}

Result<bool> Eviction::clear_own_folder(const Ledger& target) {
  const std::string path = paths::installed(context_.config.out, target.head);
  KESTREL_TRY(history_.settle_unless_full(target));
  KESTREL_TRY(remove_staged(context_, target));
  if (!KESTREL_TRY(exists(context_.disk, path)))
    KESTREL_TRY(disk::remove_tree(context_.disk, records::origin_memo(path)));
  bool taken = KESTREL_TRY(take_away_link(context_, target));
  const Ledger* recorded = history_.recorded_at_name(target);
  const Ledger* returned = history_.returned_at_name(target);
  const bool has_returned = returned != nullptr && std::exchange(recorded, returned) != returned;
  if (recorded == nullptr || !history_.withdrawn(*recorded, target)) return taken;

  const bool carried_out = target.head->withdrawn && target.is_carried_out();  // perhaps by an earlier release
  const auto found = context_.disk.stat(path);
  if (!found && !disk::means_absent(found.error())) return tl::unexpected(found.error());
  if (found && found->kind != disk::Kind::link && (has_returned || (recorded->home.empty() && !carried_out)) &&
      KESTREL_TRY(records::is_listed(context_.disk, path))) {
    if (!context_.originals.check_way(recorded->head, path, false)) return false;
    const Earlier shown = history_.shown(target);
    const Status gone = take_away(context_, shown, target);
    if (!gone && gone.error().kind == Error::Kind::no_space && shown.index) {
      const std::string memo =
          paths::memos(context_.config.out, target.head->name) + std::string(paths::kBootMemoSuffix);
      in_place_.emplace(context_, shown, Pruner::Others{{""}, empty_}, Pruner::Goal::withdraw, memo);
    }
    KESTREL_TRY(Status(gone));
  }
  if (returned != nullptr) KESTREL_TRY(disk::remove_tree(context_.disk, records::origin_memo(path)));
  history_.forget_name(target);
  history_.restart_pruning();
  return true;
}

Result<bool> Eviction::take_away_link(const Context& context, const Ledger& target) {
  const std::string path = paths::installed(context.config.out, target.head);
  const std::optional<Home> linked = KESTREL_TRY(records::linked_home(context.disk, path, target.head->name));
  if (!linked) return false;
  const Ledger* record = history_.record_of(*linked, target);
  // A former folder may have a new owner.
  if (!is_withdrawn(history_, *linked, target) || (record == nullptr && &context != &context_)) return false;
  KESTREL_TRY(take_away(context, history_.describe(linked->top, record), target));
  return true;
}

Status Eviction::take_away(const Context& context, const Earlier& shown, const Ledger& target) {
  KESTREL_TRY(disk::make_folders(context.disk, paths::workshop(context.config.out)));
  Status taken = Switch(context, target.head).take_away(shown);
  history_.restart_pruning();  // the name may have gone even after a failure
  KESTREL_TRY(std::move(taken));
  const std::string version = shown.head ? fmt::format("version {} of ", (*shown.head)->number) : "";
  context_.outputs.notify(Remark{fmt::format("{}{} has been withdrawn, so {} is removed", version, target.head->name,
                                             bundle::shown(paths::installed(context.config.out, target.head)))});
  return {};
}

Status Eviction::remove_staged(const Context& context, const Ledger& target) {
  const std::vector<const Ledger*> ledgers = history_.all_ledgers(target);
  for (const MarkedTree& tree : list_never_installed(context, target.head->name)) {
    const auto record = std::ranges::find(
        ledgers, tree.top, [&](const Ledger* it) { return paths::staged(context.config.out, it->head); });
    if (record != ledgers.end() ? history_.withdrawn(**record, target) : withdraws_number(target.head, tree.number))
      KESTREL_TRY(disk::remove_tree(context.disk, tree.top));
  }
  return release_bad_blocks(context, target.head->name, std::bind_front(withdraws_number, std::cref(target.head)));
}

Status Eviction::visit(const std::string& place, const Ledger& target) {
  auto lock = lock_former(context_.disk, place);
  if (!lock && lock.error().kind != Error::Kind::busy) return tl::unexpected(lock.error());
  if (!lock || !*lock) return {};
  const Context& former = visit_.emplace(context_, disk::parent_of(place), std::move(*lock), history_, target).context;
  const auto clear = [&]() -> Status {
    KESTREL_TRY(upgrade_workshop(former, target.head->name, history_.all_ledgers(target)));
    KESTREL_TRY(take_away_link(former, target));
    return remove_staged(former, target);
  };
  Status cleared = clear();
  if (!cleared) visit_.reset();
  return cleared;
}

}  // namespace kestrel::store
