#include "store/installing/switch.hpp"

#include "bundle/names.hpp"
#include "core/disk/in_use.hpp"
#include "store/homes/door.hpp"
#include "store/inspect/companions.hpp"
#include "store/inspect/proof.hpp"
#include "store/installing/outer_logs.hpp"
#include "store/installing/renewal.hpp"
#include "store/records/links_folders.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

using records::Pointer;

bool is_unsupported(const Status& status) { return !status && status.error().kind == Error::Kind::bad_input; }

Result<std::optional<disk::Kind>> kind_at(disk::FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  if (!found && !disk::means_absent(found.error())) return tl::unexpected(found.error());
  return found ? std::optional(found->kind) : std::nullopt;
}

}  // namespace

Switch::Switch(const Context& context, const bundle::SignedHead& head)
    : context_(context),
      disk_(context.disk),
      head_(head),
      path_(paths::installed(context.config.out, head)),
      wait_(context, head->name) {}

Status Switch::held_by_hook() const {
  return failure(Error::Kind::busy, "the --on-complete command is still using {}", bundle::shown(path_));
}

// Any output folder but a visitor's own is that of a peer which is stopped.
Status Switch::check_is_own() const {
  if (!context_.config.visits || context_.config.out == disk::join(context_.config.state, kVisitorsOut)) return {};
  return failure(Error::Kind::busy, "{} changes only once this machine's own peer runs", bundle::shown(path_));
}

Status Switch::holding_hook(bool installs, const std::function<Status()>& change) {
  KESTREL_TRY(check_is_own());
  const auto& lock = context_.config.switch_lock;
  if (lock && !lock->try_lock(head_->name)) return held_by_hook();
  Status changed = change();
  if (lock) lock->unlock(head_, installs && changed);
  return changed;
}

Result<Switch::Ability> Switch::ability() {
  if (ability_) return *ability_;
  const std::string staged = paths::staged(context_.config.out, head_), suffix(paths::kProbeSuffix);
  const std::array probes{staged + suffix, staged + ".2" + suffix};
  for (const std::string& probe : probes) KESTREL_TRY(disk::remove_tree(disk_, probe));
  const Status linked = disk_.make_link(probes[0], ".");
  Status exchanged = linked ? disk_.make_link(probes[1], ".") : linked;
  if (exchanged) exchanged = disk_.exchange(probes[0], probes[1]);
  for (const std::string& probe : probes) KESTREL_TRY(disk::remove_tree(disk_, probe));
  if (!exchanged && !is_unsupported(exchanged)) return tl::unexpected(exchanged.error());
  return *(ability_ = exchanged ? Ability::exchanges : linked ? Ability::links : Ability::none);
}

// A link to a file gives its programs other logs than the real file had, so that file's readers are in no danger.
Result<Leases> Switch::wait(const std::string& arriving, const std::string& way_out) {
  const std::optional<disk::Kind> kind = KESTREL_TRY(kind_at(disk_, path_));
  const bool moves_files =
      kind == disk::Kind::folder ||
      (kind == disk::Kind::file && (arriving.empty() || KESTREL_TRY(ability()) != Ability::exchanges));
  return wait_.pass(arriving, way_out, moves_files);
}

Result<Home> Switch::make_way_out(const Earlier& shown) {
  return make_adoptive_home(context_, head_->name, shown.top == path_ && shown.head ? &*shown.head : nullptr);
}

Result<bool> Switch::tidy(const Home& way_out) {
  KESTREL_TRY(settle_log_copies(context_, path_, way_out));
  return remove_if_vacant(disk_, way_out);
}

Status Switch::make_link_in(const Home& way_out, const std::string& text) {
  KESTREL_TRY(disk_.make_link(way_out.top, text));
  return disk_.sync_folder(way_out.folder);
}

Status Switch::adopt(const Earlier& shown) {
  if (!can_adopt_ || KESTREL_TRY(kind_at(disk_, path_)) != disk::Kind::folder ||
      KESTREL_TRY(ability()) != Ability::exchanges)
    return {};
  const Home home = KESTREL_TRY(make_way_out(shown));
  Status adopted = make_link_in(home, home.link());
  if (adopted) adopted = disk_.exchange(home.top, path_);
  if (adopted) {
    adopted = disk_.sync_folder(context_.config.out);
    if (!adopted) std::ignore = disk_.exchange(home.top, path_);  // only doing it again can make it durable now
  }
  if (adopted) wait_.begin_drain(home);
  if (!adopted) std::ignore = remove_if_vacant(disk_, home);
  can_adopt_ = !is_unsupported(adopted);
  return can_adopt_ ? adopted : Status{};
}

// Programs find it by the links folder even while it cannot move.
Status Switch::point_at_real_tree() {
  if (KESTREL_TRY(ability()) != Ability::none) return {};
  const Pointer meanwhile{{.folder = context_.config.out, .top = path_}, context_.config.links, false};
  KESTREL_TRY(meanwhile.aim(disk_));
  KESTREL_TRY(records::note_links_folder(disk_, context_.config.state, meanwhile.links));
  std::ignore = meanwhile.make_fixed_link(disk_);  // point_at() says if something else has the name
  return {};
}

bool Switch::leads_to_real_tree() const {
  const std::string pointer = disk::join(disk::join(context_.config.links, records::kPointersFolder), head_->name);
  return disk_.read_link(pointer) == context_.config.out;
}

Status Switch::mend_link(bool is_kept_up, const std::function<bool()>& may_be_shown) {
  const std::optional<Pointer> noted = KESTREL_TRY(Pointer::in_use(disk_, path_));
  const std::optional<disk::Kind> kind = KESTREL_TRY(kind_at(disk_, path_));
  if (kind && kind != disk::Kind::link)
    return noted || leads_to_real_tree() || !may_be_shown() ? Status{} : point_at_real_tree();
  if (!noted) return {};
  const bool is_own = noted->links == links_folder(noted->is_in_out);
  if ((is_own && (is_kept_up || noted->is_followed(disk_))) || !may_be_shown()) return {};
  // The first way needs no room on the drive.
  return is_own && noted->has_fixed_link(disk_) ? noted->aim(disk_) : point_at({.top = noted->home.top}, noted->home);
}

// A lone database with a log is about to be repaired, and leaves then.
Status Switch::give_home(const Earlier& shown) {
  if (KESTREL_TRY(kind_at(disk_, path_)).value_or(disk::Kind::link) == disk::Kind::link) return {};
  if (KESTREL_TRY(ability()) == Ability::exchanges) return adopt(shown);
  if (shown.top != path_) return {};
  KESTREL_TRY(point_at_real_tree());
  if (KESTREL_TRY(inspect::own_log(disk_, path_))) return {};
  return holding_hook(false, [&]() -> Status {
    KESTREL_TRY(wait(""));
    const Home home = KESTREL_TRY(make_way_out(shown));
    const Pointer pointer = KESTREL_TRY(pointer_to(home));
    Status moved = pointer.set(disk_);  // first, so that a crash never leaves the tree with no name
    if (moved) moved = move_into(home, false);
    if (!moved && !KESTREL_TRY(exists(disk_, home.top))) KESTREL_TRY(pointer.forget(disk_));
    KESTREL_TRY(tidy(home));
    KESTREL_TRY(std::move(moved));
    KESTREL_TRY(disk_.sync_folder(context_.config.out));
    context_.outputs.notify(
        Remark{fmt::format("programs now find {} at {}", head_->name, bundle::shown(pointer.name()))});
    return point_at(shown, home);
  });
}

Status Switch::approach(const Earlier& shown, const std::string& arriving) {
  KESTREL_TRY(check_is_own());
  const auto& lock = context_.config.switch_lock;
  if (lock && !lock->is_free(head_->name)) return held_by_hook();
  KESTREL_TRY(adopt(shown));
  wait_.set_shown(shown.index);
  KESTREL_TRY(wait(arriving));
  return close_door_to_match(context_, head_->name, shown);  // before the new tree lies behind it
}

Status Switch::show(const Earlier& shown, const Home& home) {
  ability_.reset();  // another drive may have come
  wait_.set_shown(shown.index);
  return holding_hook(true, [&]() -> Status {
    if (KESTREL_TRY(records::has_name(disk_, path_))) KESTREL_TRY(close_door_to_match(context_, head_->name, shown));
    return KESTREL_TRY(ability()) == Ability::exchanges ? show_by_link(shown, home) : show_by_pointer(shown, home);
  });
}

Status Switch::made_anew() const {
  return failure(Error::Kind::busy, "a program has just made {} anew", bundle::shown(path_));
}

Status Switch::show_by_link(const Earlier& shown, const Home& home) {
  if (KESTREL_TRY(exists(disk_, path_))) {
    KESTREL_TRY(replace(shown, home));
  } else {
    KESTREL_TRY(wait(home.top));
  }
  if (disk_.read_link(path_) != home.link()) {
    Status made = disk_.make_link(path_, home.link());
    if (!made) return made.error().kind == Error::Kind::exists ? made_anew() : made;
  }
  KESTREL_TRY(disk_.sync_folder(context_.config.out));
  const std::optional<Pointer> stale = KESTREL_TRY(Pointer::read(disk_, path_));  // in a copy of another drive's folder
  if (stale) KESTREL_TRY(stale->forget(disk_));
  return drop_stale_pointer();
}

Status Switch::drop_stale_pointer() {
  const std::optional<Pointer> noted = KESTREL_TRY(Pointer::read(disk_, path_));
  const std::string links = noted ? links_folder(noted->is_in_out) : "";
  if (noted && noted->links != links) KESTREL_TRY(noted->unset(disk_));
  if (links == context_.config.links || leads_to_real_tree()) return {};
  return records::drop_pointer(disk_, context_.config.links, head_->name);
}

// OUT/NAME must not lead through a folder that shuts its readers out, unless the operator has chosen that one.
std::string Switch::links_folder(bool has_links) const {
  const Config& config = context_.config;
  const bool shuts_out = has_links && config.links == records::default_links(config.state) &&
                         records::is_closed_to_readers_of(disk_, config.links, config.out);
  return shuts_out ? config.out : config.links;
}

Status Switch::show_by_pointer(const Earlier& shown, const Home& home) {
  const std::optional<Home> linked = KESTREL_TRY(records::linked_home(disk_, path_, head_->name));
  const Result<std::string> text = disk_.read_link(path_);
  if (linked && text == linked->link()) {  // as an earlier release made it
    KESTREL_TRY(point_at(shown, *linked));
  } else if (KESTREL_TRY(exists(disk_, path_)) && !Pointer::is_fixed_link(text.value_or(""), head_->name)) {
    KESTREL_TRY(move_away(shown));
  }
  if (!KESTREL_TRY(exists(disk_, path_))) KESTREL_TRY(clear_logs(context_, path_));
  const std::optional<Pointer> last = KESTREL_TRY(Pointer::read(disk_, path_));
  Leases leases = KESTREL_TRY(wait(home.top));
  Status changed = [&]() -> Status {
    if (last && leases.any() && KESTREL_TRY(kind_at(disk_, last->home.top)) == disk::Kind::folder) {
      KESTREL_TRY(leases.check_unopposed());
      KESTREL_TRY(last->unset(disk_));  // as in relink_when_quiet
      KESTREL_TRY(wait_for_quiet(leases, home.top, ""));
    }
    leases = {};
    return point_at(shown, home);
  }();
  if (!changed) KESTREL_TRY(restore_name(home));  // before the leases let a program through
  return changed;
}

Result<Pointer> Switch::pointer_to(const Home& home) {
  const bool has_links = KESTREL_TRY(ability()) == Ability::links;
  return Pointer{home, links_folder(has_links), has_links};
}

Status Switch::point_at(const Earlier& shown, const Home& home) {
  const Pointer pointer = KESTREL_TRY(pointer_to(home));
  KESTREL_TRY(pointer.set(disk_));
  if (!pointer.is_in_out) KESTREL_TRY(records::note_links_folder(disk_, context_.config.state, pointer.links));
  if (KESTREL_TRY(exists(disk_, path_)) && !(pointer.is_in_out && pointer.has_fixed_link(disk_))) {
    // No program saves a file over a folder's name, so a link to one can be renamed over, and is never missing.
    const bool is_folders_link = pointer.is_in_out && KESTREL_TRY(records::linked_home(disk_, path_, head_->name)) &&
                                 KESTREL_TRY(kind_at(disk_, shown.top)) == disk::Kind::folder;
    const std::string draft = paths::staged(context_.config.out, head_) + std::string(paths::kProbeSuffix);
    KESTREL_TRY(is_folders_link ? pointer.replace_link(disk_, draft) : move_away(shown));
  }
  KESTREL_TRY(disk::remove_tree(disk_, records::origin_memo(path_)));
  Status made = pointer.make_fixed_link(disk_);
  if (made || made.error().kind != Error::Kind::exists) return made;
  if (pointer.is_in_out) return made_anew();
  return failure(Error::Kind::bad_input,
                 "programs should find {} at {}, but something else has that name: move it away", head_->name,
                 bundle::shown(pointer.name()));
}

// Leaves either the new link at the name, or nothing.
Status Switch::replace(const Earlier& shown, const Home& home) {
  const std::optional<Home> linked = KESTREL_TRY(records::linked_home(disk_, path_, head_->name));
  // Every SQLite follows a link to a file when it seeks the log, so only a folder's programs are in danger.
  const bool has_databases =
      linked && KESTREL_TRY(kind_at(disk_, linked->top)) == disk::Kind::folder && KESTREL_TRY(wait(home.top)).any();
  const Home way_out = KESTREL_TRY(make_way_out(shown));
  const auto change = [&]() -> Status {
    if (has_databases) return relink_when_quiet(way_out, *linked, home);
    KESTREL_TRY(make_link_in(way_out, home.link()));
    // No sync may come between this and the change, since a program that comes meanwhile undoes that.
    Leases leases = KESTREL_TRY(wait(home.top, way_out.top));
    if (!KESTREL_TRY(exists(disk_, path_))) return {};
    Status copied = copy_logs(context_, path_, way_out);  // an exchange can do without, as it leaves no name free
    KESTREL_TRY(leases.check_unopposed());
    const std::optional<Home> leaving = KESTREL_TRY(records::linked_home(disk_, path_, head_->name));
    if (Status exchanged = disk_.exchange(way_out.top, path_); !is_unsupported(exchanged)) {
      KESTREL_TRY(std::move(exchanged));
      Status unopposed = leaving ? Status{} : leases.outlast_openers();  // a real file's programs go by this name
      // Only moving it again could make a real file's move durable after a failed sync.
      if (unopposed && KESTREL_TRY(kind_at(disk_, way_out.top)) != disk::Kind::link)
        unopposed = disk_.sync_folder(way_out.folder);
      if (!unopposed) KESTREL_TRY(disk_.exchange(way_out.top, path_));
      // A file that is saved over the link would inherit the log. The leases keep out that log's readers too.
      if (unopposed && awaits_logs(disk_, way_out) && inspect::own_log(disk_, path_).value_or(std::nullopt))
        std::ignore = send_logs_after(disk_, path_, way_out);  // or else the pruning does
      return unopposed;
    }
    KESTREL_TRY(disk_.remove(way_out.top));  // it is this very name that cannot be exchanged
    return copied ? move_out(way_out, leases) : copied;
  };
  Status changed = change();
  // A later sync would not make up for one of this home that has failed.
  const Result<bool> tidied = tidy(way_out);
  return changed && !tidied && tidied.error().kind == Error::Kind::io ? tl::unexpected(tidied.error()) : changed;
}

// Takes the name away, and shows the new tree only once no program that came by the old link has a database open.
// Whenever the peer dies, the name is missing or leads to the tree that such a program has opened.
Status Switch::relink_when_quiet(const Home& way_out, const Home& linked, const Home& home) {
  const std::string way_back = home.memo(paths::kWayBackMemoSuffix);
  Leases leases;
  const auto relink = [&]() -> Status {
    KESTREL_TRY(disk::remove_tree(disk_, way_back));
    KESTREL_TRY(disk_.make_link(way_back, linked.link()));
    KESTREL_TRY(disk_.sync_folder(disk::parent_of(way_back)));
    leases = KESTREL_TRY(wait(home.top, way_out.top));
    if (!KESTREL_TRY(exists(disk_, path_))) return {};
    KESTREL_TRY(leases.check_unopposed());
    // Taking the name away does not stop a program that goes by the tree's own path. So after a vain try, most others
    // wait for a lull first.
    constexpr int kBlindTryEvery = 64, kSecondBlindTry = 7, kLullLooks = 10;
    const int tries = relinks_++;
    for (int look = 0; look < kLullLooks && tries % kBlindTryEvery != 0 && tries != kSecondBlindTry; ++look)
      KESTREL_TRY(leases.outlast_openers());
    KESTREL_TRY(disk_.rename(path_, way_out.top));
    // A power cut could keep the new link, and lose the move of a file that has just been saved.
    if (KESTREL_TRY(kind_at(disk_, way_out.top)) != disk::Kind::link) KESTREL_TRY(disk_.sync_folder(way_out.folder));
    KESTREL_TRY(wait_for_quiet(leases, home.top, way_out.top));
    Status made = disk_.make_link(path_, home.link());
    return made || made.error().kind == Error::Kind::exists ? Status{} : made;  // show() says who has the name
  };
  Status relinked = relink();
  if (relinked) relinks_ = 0;
  KESTREL_TRY(restore_name(home));  // before the leases let a program through
  return relinked;
}

Status Switch::wait_for_quiet(Leases& leases, const std::string& arriving, const std::string& way_out) {
  KESTREL_TRY(leases.outlast_openers());
  if (!leases.any()) return {};
  leases = {};
  KESTREL_TRY(wait(arriving, way_out));  // a database may have had no lease, as when it has just been made
  return {};
}

Status Switch::restore_name(const Home& home) {
  const std::optional<Pointer> last = KESTREL_TRY(Pointer::in_use(disk_, path_));
  if (last && last->home.top != home.top && last->links == links_folder(last->is_in_out) && !last->is_followed(disk_))
    KESTREL_TRY(last->aim(disk_));
  return restore_link(disk_, home.memo(paths::kWayBackMemoSuffix), path_);
}

// The name is missing from here on, and never a mix of both trees.
Status Switch::move_out(const Home& way_out, Leases& leases) {
  if (Status moved = disk_.rename(path_, way_out.top); !moved) {
    if (!is_unsupported(moved)) return moved;
    return failure(Error::Kind::bad_input,
                   "{} cannot be renamed, as when it lies in the lower layer of an overlay: remove it, or use another "
                   "output folder",
                   bundle::shown(path_));
  }
  const bool is_file = KESTREL_TRY(kind_at(disk_, way_out.top)) == disk::Kind::file;
  Status left = is_file ? send_logs_after(disk_, path_, way_out) : disk_.sync_folder(way_out.folder);
  if (left) left = leases.outlast_openers();
  if (left || KESTREL_TRY(exists(disk_, path_))) return left;
  if (is_file) KESTREL_TRY(call_logs_back(disk_, path_, way_out));
  KESTREL_TRY(disk_.rename_to_free(way_out.top, path_));
  return left;
}

Status Switch::move_into(const Home& way_out, bool is_link) {
  Leases leases = is_link ? Leases{} : KESTREL_TRY(wait("", way_out.top));
  KESTREL_TRY(copy_logs(context_, path_, way_out));
  return move_out(way_out, leases);
}

Status Switch::move_away(const Earlier& shown) {
  const bool is_link = KESTREL_TRY(kind_at(disk_, path_)) == disk::Kind::link &&
                       KESTREL_TRY(records::linked_home(disk_, path_, head_->name));
  if (!is_link) KESTREL_TRY(wait(""));  // so that a long wait writes nothing
  const Result<Home> way_out = make_way_out(shown);
  Status gone = way_out ? move_into(*way_out, is_link) : tl::unexpected(way_out.error());
  if (way_out) std::ignore = tidy(*way_out);
  if (!gone && gone.error().kind == Error::Kind::no_space && is_link) gone = disk_.remove(path_);
  KESTREL_TRY(std::move(gone));
  return disk_.sync_folder(context_.config.out);
}

Status Switch::take_away(const Earlier& shown) {
  return holding_hook(false, [&]() -> Status {
    KESTREL_TRY(adopt(shown));
    KESTREL_TRY(close_door_to_match(context_, head_->name, shown));
    const std::optional<Pointer> pointer = KESTREL_TRY(Pointer::read(disk_, path_));
    if (!pointer) return move_away(shown);
    KESTREL_TRY(pointer->unset(disk_));
    if (KESTREL_TRY(exists(disk_, path_))) KESTREL_TRY(move_away(shown));
    return pointer->forget(disk_);
  });
}

}  // namespace kestrel::store
