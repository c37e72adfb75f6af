#include "store/modes.hpp"

#include "bundle/names.hpp"
#include "store/paths.hpp"
#include "store/survey.hpp"

namespace kestrel::store {
namespace {

constexpr std::uint32_t kAccessBits = 0777, kOwner = 0700, kOthers = 0007, kReadByOthers = 0044;

bool is_fault(const Status& status) {
  return !status && (status.error().kind == Error::Kind::io || status.error().kind == Error::Kind::no_space);
}

}  // namespace

bool mode_passes(disk::FileSystem& disk, const std::string& out, const bundle::Entry& entry, const disk::Stat& stat) {
  if (mode_agrees(entry, stat)) return true;
  if (entry.executable) return disk.may_lack_modes(out);
  const auto own = disk.stat(paths::lock(paths::workshop(out)));  // which nobody has made executable
  return own && !mode_agrees(entry, *own);
}

Modes::Modes(const Context& context, const bundle::SignedHead& head, const bundle::Tree& tree)
    : disk_(context.disk), head_(head), tree_(tree) {}

void Modes::follow(const Earlier* installed) {
  installed_ = installed == nullptr ? "" : installed->top;
  was_private_ = installed != nullptr && installed->is_private;
  private_group_.reset();
  if (installed_.empty() || !head_->is_private) return;
  if (const auto top = disk_.stat(installed_)) private_group_ = top->group;
}

Modes::Wanted Modes::wanted(std::uint32_t entry) const {
  const bundle::Entry& signed_as = tree_.entries()[entry];
  const bool is_folder = signed_as.kind == bundle::Entry::Kind::folder;
  std::uint32_t open = ~disk_.creation_mask() & ~(head_->is_private ? kOthers : 0);
  std::optional<std::uint32_t> group = private_group_;
  const auto before =
      installed_.empty() ? failure(Error::Kind::not_found, "") : disk_.stat(disk::join(installed_, tree_.path(entry)));
  if (before && before->kind == (is_folder ? disk::Kind::folder : disk::Kind::file)) {
    std::uint32_t was_open = before->mode;
    if (!is_folder && (was_open & 0100) == 0) was_open |= (was_open & kReadByOthers) >> 2;
    if (was_private_) was_open |= was_open >> 3 & kOthers;  // the publisher closed it to others, not the owner
    open &= was_open;
    group = before->group;
  }
  const std::uint32_t file_mode = signed_as.executable ? 0555 : 0444;
  return {(is_folder ? 0755 : file_mode) & (open | kOwner), group};
}

bool Modes::satisfied(const Wanted& wanted, const disk::Stat& stat) const {
  return (!modes_work_ || (stat.mode & kAccessBits) == wanted.mode) &&
         (!groups_work_ || stat.group == wanted.group.value_or(stat.group));
}

bool Modes::closed(const Wanted& wanted) const { return (kReadByOthers & ~disk_.creation_mask() & ~wanted.mode) != 0; }

Status Modes::make_folder(std::uint32_t entry, const std::string& path) {
  const Wanted access = wanted(entry);
  KESTREL_TRY(closed(access) ? disk_.make_private_folder(path) : disk_.make_folder(path));
  Status applied = apply(access, path, nullptr);
  if (!applied) std::ignore = disk_.remove(path);
  return applied;
}

Result<std::unique_ptr<disk::File>> Modes::make_file(std::uint32_t entry, const std::string& folder,
                                                     const std::string& relative) {
  const Wanted access = wanted(entry);
  const std::string path = disk::join(folder, relative);
  auto file = KESTREL_TRY(
      disk_.open_beneath(folder, relative, closed(access) ? disk::Access::create_private : disk::Access::create_new));
  const Status applied = apply(access, path, file.get());
  if (applied) return file;
  std::ignore = disk_.remove(path);
  return tl::unexpected(applied.error());
}

Status Modes::apply(const Wanted& wanted, const std::string& path, disk::File* file) {
  const auto look = [&] { return file != nullptr ? file->stat() : disk_.stat(path); };
  const disk::Stat before = KESTREL_TRY(look());
  if (groups_work_ && before.group != wanted.group.value_or(before.group)) {
    Status set = disk_.set_group(path, *wanted.group);
    if (is_fault(set)) return set;
    groups_work_ = KESTREL_TRY(look()).group == wanted.group;  // the peer's user may not be in that group
  }
  if (!modes_work_ || (before.mode & kAccessBits) == wanted.mode) return {};
  const std::uint32_t mode = wanted.mode | (file != nullptr ? 0 : before.mode & ~kAccessBits);
  Status set = file != nullptr ? file->set_mode(mode) : disk_.set_folder_mode(path, mode);
  // Only a kind of file system that may have no modes is excused a wrong one.
  if (is_fault(set) || (!set && !disk_.may_lack_modes(path))) return set;
  if ((KESTREL_TRY(look()).mode & kAccessBits) == wanted.mode) return {};
  if (head_->is_private) {
    return failure(Error::Kind::bad_input,
                   "{} is private, and the file system of {} has no modes to keep other users out: use an output "
                   "folder on another file system",
                   head_->name, bundle::shown(path));
  }
  modes_work_ = false;
  return {};
}

}  // namespace kestrel::store
