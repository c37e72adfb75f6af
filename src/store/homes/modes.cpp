#include "store/homes/modes.hpp"

#include "bundle/names.hpp"
#include "store/inspect/survey.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint32_t kAccessBits = 0777, kReadByOthers = 0044, kRunByOwner = 0100;

}  // namespace

bool mode_passes(disk::FileSystem& disk, const std::string& out, const bundle::Entry& entry, const disk::Stat& stat) {
  if (inspect::mode_agrees(entry, stat)) return true;
  if (entry.executable) return false;
  const auto own =
      disk.stat(paths::lock(paths::workshop(out)));  // which the peer keeps from being executable if it can
  return own && !inspect::mode_agrees(entry, *own);
}

std::int64_t try_modes(disk::FileSystem& disk, const std::string& out, std::int64_t tried_ns) {
  const std::string path = paths::lock(paths::workshop(out));
  const auto found = disk.stat(path);
  if (!found || (found->mode & kRunByOwner) == 0 || found->changed_ns == tried_ns) return tried_ns;
  if (const auto lock = disk.open(path, disk::Access::read)) std::ignore = (*lock)->set_mode(found->mode & 0666);
  return disk.stat(path).value_or(*found).changed_ns;
}

// A tree cannot tell, since its owner may have opened it. The peer's lock can. The peer's own group may read.
bool lets_others_in(disk::FileSystem& disk, const std::string& out) {
  if (!disk.may_lack_modes(out)) return false;
  const std::string path = paths::lock(paths::workshop(out));
  const auto is_open = [&] {
    const disk::Stat lock = disk.stat(path).value_or(disk::Stat{});
    return (lock.mode & (lock.group == disk.user().group ? 0027U : 0077U)) != 0;
  };
  if (!is_open()) return false;
  if (const auto lock = disk.open(path, disk::Access::read)) std::ignore = (*lock)->set_mode(0600);
  return is_open();
}

bool shows_modes_of_mount(disk::FileSystem& disk, const std::string& out) {
  const std::string path = paths::lock(paths::workshop(out));
  const auto mode = [&] { return disk.stat(path).value_or(disk::Stat{}).mode; };
  if ((mode() & kRunByOwner) == 0 || !disk.may_lack_modes(out)) return false;
  const auto lock = disk.open(path, disk::Access::read);
  if (!lock) return false;
  std::ignore = (*lock)->set_mode(0644);
  const std::uint32_t opened = mode();
  std::ignore = (*lock)->set_mode(0600);
  return mode() == opened;
}

Status has_no_modes(const bundle::SignedHead& head, const std::string& path) {
  return failure(Error::Kind::bad_input,
                 "{} is private, and the file system of {} has no modes to keep other users out: use an output "
                 "folder on another file system",
                 head->name, bundle::shown(path));
}

void close_workshop(const Context& context) {
  const std::string workshop = paths::workshop(context.config.out);
  const auto found = context.disk.stat(workshop);
  if (found && (found->mode & 0077) != 0) std::ignore = context.disk.set_folder_mode(workshop, found->mode & ~0077U);
}

bool is_fault(const Status& status) {
  return !status && (status.error().kind == Error::Kind::io || status.error().kind == Error::Kind::no_space);
}

Result<std::uint32_t> group_of_private(const Context& context, const std::string& bundle_name) {
  const auto door = context.disk.stat(paths::door(context.config.out, bundle_name));
  if (!door && !disk::means_absent(door.error())) return tl::unexpected(door.error());
  return door ? door->group : context.disk.user().group;
}

std::string clear_birthplace(const Context& context, const std::string& bundle_name) {
  std::string born = fmt::format("{}{}{}", paths::workshop(context.config.out), paths::kLabelMark, bundle_name);
  std::ignore = context.disk.remove(born);  // after a crash
  return born;
}

Modes::Modes(const Context& context, const bundle::SignedHead& head, const bundle::Tree& tree)
    : context_(context), disk_(context.disk), head_(head), tree_(tree) {}

Result<Modes::Wanted> Modes::wanted(std::uint32_t entry) {
  if (entry == 0 || !given_) {
    heritage_ = KESTREL_TRY(disk::Heritage::of(disk_, context_.config.out));
    std::optional<std::uint32_t> private_group;
    if (head_->is_private) private_group = KESTREL_TRY(group_of_private(context_, head_->name));
    given_ = disk::Permit::given(heritage_, private_group);
  }
  const bundle::Entry& signed_as = tree_.entries()[entry];
  Wanted wanted{*given_, head_->is_private || heritage_.is_set_group || (!heritage_.is_open() && !is_group_imposed_)};
  if (signed_as.kind != bundle::Entry::Kind::folder) wanted.permit.mode &= signed_as.executable ? 0555 : 0444;
  return without_refused_group(std::move(wanted));
}

Modes::Wanted Modes::without_refused_group(Wanted wanted) const {
  if (!wanted.needs_group || !refused_groups_.contains(wanted.permit.group)) return wanted;
  wanted.permit.level();
  wanted.needs_group = false;
  return wanted;
}

bool Modes::satisfied(const Wanted& wanted, const disk::Stat& stat, const std::string& path) const {
  const auto& [mode, group, list] = wanted.permit;
  const std::uint32_t wrong = (stat.mode ^ mode) & (modes_work_ ? kAccessBits : mode & kRunByOwner);
  if (wrong != 0 || (wanted.needs_group && stat.group != group)) return false;
  const Result<disk::AccessList> found = disk_.access_list(path);
  return found && disk::same_lists(*found, list, mode);
}

bool Modes::inherits_group(const Wanted& wanted) const {
  return heritage_.is_set_group && wanted.permit.group == heritage_.group;
}

bool Modes::closed(const Wanted& wanted) const {
  return (kReadByOthers & ~disk_.creation_mask() & ~wanted.permit.mode) != 0 || !wanted.permit.list.empty() ||
         (wanted.needs_group && !inherits_group(wanted));
}

Result<std::string> Modes::birthplace(const Wanted& wanted, const std::string& path) {
  const std::string parent = disk::parent_of(path);
  const bool is_top = parent == paths::workshop(context_.config.out);
  if (!is_top && !inherits_group(wanted)) return path;
  const disk::Heritage passed_on = KESTREL_TRY(disk::Heritage::of(disk_, parent));
  if (is_top ? passed_on == heritage_ : passed_on.group == heritage_.group) return path;
  if (disk_.stat(path)) return path;  // where making it fails, and a rename would replace what is there
  return clear_birthplace(context_, head_->name);
}

Status Modes::finish(const Wanted& access, const std::string& born, const std::string& path, disk::File* file) {
  Status done = apply(access, born, file);
  if (done && born != path) done = disk_.rename(born, path);
  if (!done) std::ignore = disk_.remove(born);
  return done;
}

Status Modes::make_folder(std::uint32_t entry, const std::string& path) {
  const Wanted access = KESTREL_TRY(wanted(entry));
  const std::string born = KESTREL_TRY(birthplace(access, path));
  KESTREL_TRY(closed(access) ? disk_.make_private_folder(born) : disk_.make_folder(born));
  return finish(access, born, path, nullptr);
}

Result<std::unique_ptr<disk::File>> Modes::make_file(std::uint32_t entry, const std::string& folder,
                                                     const std::string& relative) {
  const Wanted access = KESTREL_TRY(wanted(entry));
  const std::string path = disk::join(folder, relative), born = KESTREL_TRY(birthplace(access, path));
  const disk::Access how = closed(access) ? disk::Access::create_private : disk::Access::create_new;
  auto file = KESTREL_TRY(born == path ? disk_.open_beneath(folder, relative, how) : disk_.open(born, how));
  KESTREL_TRY(finish(access, born, path, file.get()));
  return file;
}

Status Modes::refuse_group(std::uint32_t group, const std::string& path) {
  if (disk_.lacks_until_restart(group)) {
    return failure(
        Error::Kind::denied,
        "{} has been given to the group {}, which the peer's user joined after the peer had started: restart "
        "the peer",
        head_->name, group);
  }
  refused_groups_.insert(group);
  context_.outputs.notify(
      Remark{fmt::format("the peer may not give {} the group {}, so no group gets more access there than other users. "
                         "Add the peer's user to that group, restart the peer, "
                         "and give the installed files their group and modes again",
                         bundle::shown(path), group)});
  return {};
}

Status Modes::apply(Wanted access, const std::string& path, disk::File* file) {
  const auto look = [&] { return file != nullptr ? file->stat() : disk_.stat(path); };
  if (const std::uint32_t group = access.permit.group; access.needs_group && KESTREL_TRY(look()).group != group) {
    Status set = disk_.set_group(path, group);
    if (is_fault(set)) return set;
    if (KESTREL_TRY(look()).group != group) {
      is_group_imposed_ = !head_->is_private && !heritage_.is_set_group;
      if (!is_group_imposed_) KESTREL_TRY(refuse_group(group, path));
    }
    access = without_refused_group(std::move(access));
  }
  const disk::Permit& wanted = access.permit;
  if (!disk::same_lists(KESTREL_TRY(disk_.access_list(path)), wanted.list, wanted.mode)) {
    KESTREL_TRY(disk_.set_access_list(path, wanted.list));
  }
  const std::uint32_t before = KESTREL_TRY(look()).mode;
  if ((before & kAccessBits) == wanted.mode) return {};
  const std::uint32_t mode = wanted.mode | (file != nullptr ? 0 : before & ~kAccessBits);
  Status set = file != nullptr ? file->set_mode(mode) : disk_.set_folder_mode(path, mode);
  // Only a kind of file system that may have no modes is excused a wrong one.
  if (is_fault(set) || (!set && !disk_.may_lack_modes(path))) return set;
  const std::uint32_t after = KESTREL_TRY(look()).mode & kAccessBits;
  if (after == wanted.mode) return {};
  if ((wanted.mode & ~after & kRunByOwner) != 0) {
    return failure(Error::Kind::bad_input,
                   "{} is a program, and its file system will not make it executable: mount that so that it does, or "
                   "use an output folder on another",
                   bundle::shown(path));
  }
  if (head_->is_private) return has_no_modes(head_, path);
  modes_work_ = false;
  return {};
}

}  // namespace kestrel::store
