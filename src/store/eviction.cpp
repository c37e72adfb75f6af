#include "store/eviction.hpp"

#include "bundle/build.hpp"
#include "bundle/names.hpp"
#include "store/installer.hpp"
#include "store/past.hpp"
#include "store/paths.hpp"
#include "store/proof.hpp"
#include "store/wishes.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kLookEvery = 2s;
constexpr Duration kClearedFor = 1min;  // a change deep in a tree does not show at its top

Config with_out(Config config, const std::string& out) {
  config.out = out;
  return config;
}

}  // namespace

Result<bool> is_listed(disk::FileSystem& disk, const std::string& path) {
  if (!KESTREL_TRY(exists(disk, path))) return false;
  const std::vector<disk::Entry> entries = KESTREL_TRY(disk.list(disk::parent_of(path)));
  return std::ranges::count(entries, disk::name_of(path), &disk::Entry::name) > 0;
}

Error cannot_remove(const std::string& path) {
  return {Error::Kind::bad_input,
          fmt::format("{} has been withdrawn, but cannot be removed, since a seed, published files or the state folder "
                      "lie in or around it: move them",
                      bundle::shown(path))};
}

Eviction::Visit::Visit(const Context& home, const std::string& out, std::unique_ptr<disk::File> out_lock)
    : lock(std::move(out_lock)),
      config(with_out(home.config, out)),
      context{{home.disk, config, home.whole_sync, home.originals, home.room, home.stuck}, home.outputs, home.server},
      history(context, {}) {}

Eviction::Eviction(const Context& context, History& history) : context_(context), history_(history) {}

Result<Time> Eviction::step(Time now, const Ledger& target) {
  if (now < look_at_) return look_at_;
  const std::vector<std::string> withdrawn = suspects(target);
  if (withdrawn.empty()) {
    visit_.reset();
    return kNever;
  }
  // The target may need their room before its index is here.
  History& trees = visit_ ? visit_->history : history_;
  if (!empty_) empty_ = std::make_shared<const bundle::Index>(KESTREL_TRY(bundle::build_empty()).index);
  pruning_ = pruning_ && trees.prune_step(now, target, empty_, false).value_or(kNever) <= now;
  if (pruning_) return now;
  visit_.reset();
  for (const std::string& path : withdrawn) {
    const std::optional<Ledger> found = KESTREL_TRY(find_at(now, path, target));
    pruning_ = found && KESTREL_TRY(evict(path, *found, target));
    if (pruning_) return now;
  }
  Wishes(context_, target.head->name).save_refused();  // the removal may have made room
  return look_at_ = now + kLookEvery;
}

std::vector<std::string> Eviction::suspects(const Ledger& target) const {
  std::vector<std::string> found;
  std::set<std::string> taken;
  if (target.in_out() || target.switching) taken.insert(target.path);
  for (const auto& version : history_.versions()) {
    const Ledger& ledger = version->ledger();
    if (ledger.in_out() && taken.insert(ledger.path).second && history_.withdrawn(ledger, target)) {
      found.push_back(ledger.path);
    }
  }
  std::string own = paths::installed(context_.config.out, target.head);
  const bool named = std::ranges::count(found, own) > 0;
  if (target.head->withdrawn ? !named : !found.empty() && !taken.contains(own)) found.push_back(std::move(own));
  return found;
}

Result<std::optional<Ledger>> Eviction::find_at(Time now, const std::string& path, const Ledger& target) {
  const auto top = context_.disk.stat(path);
  if (!top && means_absent(top.error())) return std::nullopt;
  if (!top) return tl::unexpected(top.error());
  Cleared& cleared = cleared_[path];
  if (cleared.digest == Proof::digest(*top) && now < cleared.until) return std::nullopt;
  // A later version is served from a seed or published files there, or else they hold up its install.
  const bool left_to_target = !target.head->withdrawn && context_.originals.in_the_way(path, false) == path;
  if (top->kind != disk::Kind::link && !left_to_target && KESTREL_TRY(is_listed(context_.disk, path))) {
    std::vector<const Ledger*> known;
    for (const auto& version : history_.versions()) known.push_back(&version->ledger());
    const bool former = path != paths::installed(context_.config.out, target.head);
    if (auto found = find_withdrawn_copy(context_.disk, context_.config.state, path, target, known, former))
      return found;
    // A go must not stand while much that is new is read. A brief look that cannot tell fails, which ends the go.
    const Look look = target.complete && cleared.digest != Proof::digest(*top) ? Look::brief : Look::thorough;
    if (target.head->withdrawn && !former)
      KESTREL_TRY(check_is_users_own(context_.disk, context_.config.state, path, target, known, look));
  }
  cleared = {Proof::digest(*top), now + kClearedFor};
  return std::nullopt;
}

Result<bool> Eviction::evict(const std::string& path, const Ledger& ledger, const Ledger& target) {
  if (!context_.originals.check_way(ledger.head, path, false)) return tl::unexpected(cannot_remove(path));
  const std::string out = disk::parent_of(path);
  if (out == context_.config.out) {
    KESTREL_TRY(history_.settle_unless_full());
    KESTREL_TRY(disk::make_folders(context_.disk, paths::workshop(out)));
    std::ignore = Wishes(context_, ledger.head->name).note(ledger.head->is_private);  // a full disk must not hold it up
    KESTREL_TRY(uninstall(context_, target.head));
    history_.restart_pruning();
  } else {
    auto lock = context_.disk.open(paths::lock(paths::workshop(out)), disk::Access::write);
    const Status locked = lock ? (*lock)->lock() : tl::unexpected(lock.error());
    // It is no output folder any more, or it is another peer's.
    if (!locked && (means_absent(locked.error()) || locked.error().kind == Error::Kind::busy)) return false;
    KESTREL_TRY(Status(locked));
    visit_.emplace(context_, out, std::move(*lock));
    for (const auto& version : history_.versions()) {
      visit_->history.add(std::make_unique<SavedVersion>(context_.disk, context_.config.state, version->ledger()));
    }
    KESTREL_TRY(uninstall(visit_->context, target.head));
  }
  context_.outputs.notify(Remark{fmt::format("version {} of {} has been withdrawn, so {} is removed",
                                             ledger.head->number, ledger.head->name, bundle::shown(path))});
  return true;
}

}  // namespace kestrel::store
