#include "store/installing/switch.hpp"

#include "bundle/names.hpp"
#include "core/disk/in_use.hpp"
#include "store/homes/door.hpp"
#include "store/inspect/companions.hpp"
#include "store/inspect/proof.hpp"
#include "store/installing/outer_logs.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

// A link, in a note about the arriving home, that is a copy of the one which a switch takes away.
constexpr std::string_view kWayBackMemoSuffix = ".back";

bool is_unsupported(const Status& status) { return !status && status.error().kind == Error::Kind::bad_input; }

Result<std::optional<disk::Kind>> kind_at(disk::FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  if (!found && !disk::means_absent(found.error())) return tl::unexpected(found.error());
  return found ? std::optional(found->kind) : std::nullopt;
}

// A program saves a file by writing a draft beside it, and renaming that.
Result<bool> may_be_saved_over(disk::FileSystem& disk, const std::string& link, const Home& linked) {
  if (KESTREL_TRY(kind_at(disk, linked.top)) == disk::Kind::folder) return false;
  const std::vector<disk::Entry> beside = KESTREL_TRY(disk.list(disk::parent_of(link)));
  return std::ranges::count(beside, disk::Kind::file, &disk::Entry::kind) > 0;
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

Status Switch::holding_hook(bool installs, const std::function<Status()>& change) {
  const auto& lock = context_.config.switch_lock;
  if (lock && !lock->try_lock(head_->name)) return held_by_hook();
  Status changed = change();
  if (lock) lock->unlock(head_, installs && changed);
  return changed;
}

Result<bool> Switch::has_links() {
  if (has_links_) return *has_links_;
  const std::string probe = paths::staged(context_.config.out, head_) + std::string(paths::kProbeSuffix);
  KESTREL_TRY(disk::remove_tree(disk_, probe));
  const Status made = disk_.make_link(probe, ".");
  if (!made && !is_unsupported(made)) return tl::unexpected(made.error());
  if (made) KESTREL_TRY(disk_.remove(probe));
  return *(has_links_ = made.has_value());
}

// A link to a file gives its programs other logs than the real file had, so that file's readers are in no danger.
Result<Leases> Switch::wait(const std::string& arriving, const std::string& way_out) {
  const std::optional<disk::Kind> kind = KESTREL_TRY(kind_at(disk_, path_));
  const bool moves_files =
      kind == disk::Kind::folder || (kind == disk::Kind::file && (arriving.empty() || !KESTREL_TRY(has_links())));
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
  if (!can_adopt_ || KESTREL_TRY(kind_at(disk_, path_)) != disk::Kind::folder || !KESTREL_TRY(has_links())) return {};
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

Status Switch::approach(const Earlier& shown, const std::string& arriving) {
  const auto& lock = context_.config.switch_lock;
  if (lock && !lock->is_free(head_->name)) return held_by_hook();
  KESTREL_TRY(adopt(shown));
  KESTREL_TRY(wait(arriving));
  return close_door_to_match(context_, head_->name, shown);  // before the new tree lies behind it
}

Status Switch::show(const Earlier& shown, const Home& home, Location& location) {
  return holding_hook(true, [&]() -> Status {
    if (location.top == path_) KESTREL_TRY(move_top(location, home.top));  // it got there, and the sync failed
    if (KESTREL_TRY(exists(disk_, path_))) {
      KESTREL_TRY(close_door_to_match(context_, head_->name, shown));
      KESTREL_TRY(replace(shown, home));
    } else {
      KESTREL_TRY(wait(home.top));
    }
    // The leases have ended, or a look at a log that has been left there would wait for the peer itself.
    if (records::shown_top(disk_, path_) != home.top) KESTREL_TRY(take_free_name(home, location));
    return disk_.sync_folder(context_.config.out);
  });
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
    const bool links = KESTREL_TRY(has_links());
    if (links) KESTREL_TRY(make_link_in(way_out, home.link()));
    // No sync may come between this and the change, since a program that comes meanwhile undoes that.
    Leases leases = KESTREL_TRY(wait(home.top, way_out.top));
    if (!KESTREL_TRY(exists(disk_, path_))) return {};
    Status copied = copy_logs(context_, path_, way_out);  // an exchange can do without, as it leaves no name free
    if (!links) return copied ? move_out(way_out, leases) : copied;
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
    if (leaving && !KESTREL_TRY(may_be_saved_over(disk_, path_, *leaving))) return disk_.rename(way_out.top, path_);
    KESTREL_TRY(disk_.remove(way_out.top));
    KESTREL_TRY(std::move(copied));
    if (!leaving) return move_out(way_out, leases);
    leases = {};
    return relink_when_quiet(way_out, *leaving, home);  // one rename would replace a saved file unseen
  };
  Status changed = change();
  // A later sync would not make up for one of this home that has failed.
  const Result<bool> tidied = tidy(way_out);
  return changed && !tidied && tidied.error().kind == Error::Kind::io ? tl::unexpected(tidied.error()) : changed;
}

// Takes the name away, and shows the new tree only once no program that came by the old link has a database open.
// Whenever the peer dies, the name is missing or leads to the tree that such a program has opened.
Status Switch::relink_when_quiet(const Home& way_out, const Home& linked, const Home& home) {
  const std::string way_back = home.memo(kWayBackMemoSuffix);
  Leases leases;
  const auto relink = [&]() -> Status {
    KESTREL_TRY(disk::remove_tree(disk_, way_back));
    KESTREL_TRY(disk_.make_link(way_back, linked.link()));
    KESTREL_TRY(disk_.sync_folder(disk::parent_of(way_back)));
    leases = KESTREL_TRY(wait(home.top, way_out.top));
    if (!KESTREL_TRY(exists(disk_, path_))) return {};
    KESTREL_TRY(leases.check_unopposed());
    KESTREL_TRY(disk_.rename(path_, way_out.top));
    // A power cut could keep the new link, and lose the move of a file that has just been saved.
    if (KESTREL_TRY(kind_at(disk_, way_out.top)) != disk::Kind::link) KESTREL_TRY(disk_.sync_folder(way_out.folder));
    KESTREL_TRY(leases.outlast_openers());
    if (leases.any()) {  // a database may have had no lease, as when it has just been made
      leases = {};
      KESTREL_TRY(wait(home.top, way_out.top));
    }
    Status made = disk_.make_link(path_, home.link());
    return made || made.error().kind == Error::Kind::exists ? Status{} : made;  // show() says who has the name
  };
  Status relinked = relink();
  KESTREL_TRY(restore_name(home));  // before the leases let a program through
  return relinked;
}

Status Switch::restore_name(const Home& home) {
  const std::string way_back = home.memo(kWayBackMemoSuffix);
  if (!KESTREL_TRY(exists(disk_, way_back))) return {};
  Status made = disk_.make_link(path_, KESTREL_TRY(disk_.read_link(way_back)));
  if (!made && made.error().kind != Error::Kind::exists) KESTREL_TRY(disk_.rename_to_free(way_back, path_));
  KESTREL_TRY(disk_.sync_folder(context_.config.out));
  return disk::remove_tree(disk_, way_back);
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

Status Switch::take_free_name(const Home& home, Location& location) {
  Status taken = disk_.make_link(path_, home.link());
  if (is_unsupported(taken)) {
    taken = clear_logs(context_, path_);
    if (taken) taken = records::note_origin(disk_, path_, home, head_);
    if (taken) taken = move_top(location, path_);
  }
  if (taken || taken.error().kind != Error::Kind::exists) return taken;
  return failure(Error::Kind::busy, "a program has just made {} anew", bundle::shown(path_));
}

Status Switch::move_top(Location& location, const std::string& to) {
  const std::scoped_lock gate(location.gate);
  KESTREL_TRY(disk_.rename_to_free(location.top, to));
  location.top = to;
  return {};
}

Status Switch::take_away(const Earlier& shown) {
  return holding_hook(false, [&]() -> Status {
    KESTREL_TRY(adopt(shown));
    KESTREL_TRY(close_door_to_match(context_, head_->name, shown));
    const bool is_link = KESTREL_TRY(records::linked_home(disk_, path_, head_->name)).has_value();
    if (!is_link) KESTREL_TRY(wait(""));  // so that a long wait writes nothing
    const Result<Home> way_out = make_way_out(shown);
    Status gone = [&]() -> Status {
      const Home home = KESTREL_TRY(way_out);
      Leases leases = is_link ? Leases{} : KESTREL_TRY(wait("", home.top));
      KESTREL_TRY(copy_logs(context_, path_, home));
      return move_out(home, leases);
    }();
    if (way_out) std::ignore = tidy(*way_out);
    if (!gone && gone.error().kind == Error::Kind::no_space && is_link) gone = disk_.remove(path_);
    KESTREL_TRY(std::move(gone));
    return disk_.sync_folder(context_.config.out);
  });
}

}  // namespace kestrel::store
