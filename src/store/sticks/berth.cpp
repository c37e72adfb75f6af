#include "store/sticks/berth.hpp"

#include <strings.h>

#include "bundle/names.hpp"
#include "core/disk/files.hpp"
#include "store/sticks/parcel.hpp"

namespace kestrel::sticks {

using bundle::shown;

namespace {

// To FAT, names that differ only in letter case are one. So the later of two such gets a longer one, on any disk.
Result<std::string> choose_folder(disk::FileSystem& disk, const std::string& to, const Label& label) {
  const bundle::SignedHead& head = label.head;
  std::string plain = parcel_name(head->name, head->number);
  const auto extend = [&](const std::string& more) { plain.insert(plain.size() - kParcelSuffix.size(), more); };
  if (!head->audience.empty()) extend(".trial");  // its promotion will have the same number
  if (label.update) extend(fmt::format(".since-{}", label.update->since));
  bool taken = false;
  for (const disk::Entry& entry : KESTREL_TRY(disk.list(to))) {
    if (entry.name == plain) return disk::join(to, plain);
    taken |= ::strcasecmp(entry.name.c_str(), plain.c_str()) == 0;
  }
  if (taken) extend(fmt::format(".{:.8}", to_hex(head.id())));
  return disk::join(to, plain);
}

Status clear(disk::FileSystem& disk, const std::string& folder, const Label& label) {
  for (const bundle::SignedHead& patch : label.update.value_or(Label::Update{}).patches)
    KESTREL_TRY(clear(disk, patch_folder(folder, patch), label.of_patch(patch)));
  std::vector<std::string> names{std::string(kIndexFile)};
  for (const bundle::Slice& part : parts_of(0, stored_bytes(label))) names.push_back(part_name(part.entry));
  for (const std::string& name : names) {
    if (const std::string path = disk::join(folder, name); disk.stat(path)) KESTREL_TRY(disk.remove(path));
  }
  std::ignore = disk.remove(folder);  // it stays if somebody has put a file in it
  return {};
}

}  // namespace

Result<std::unique_ptr<Berth>> Berth::take(disk::FileSystem& disk, const ExportRequest& request,
                                           const bundle::SignedHead& head, std::optional<Label::Update> update) {
  KESTREL_TRY(disk::make_folders(disk, request.to));
  const Label label{head, crypto::hmac(request.entropy, head.id()), std::move(update)};
  auto berth = std::make_unique<Berth>(disk, KESTREL_TRY(choose_folder(disk, request.to, label)), label);
  KESTREL_TRY(berth->lock());
  KESTREL_TRY(berth->check_label(request.fleet));
  return berth;
}

Berth::Berth(disk::FileSystem& disk, std::string folder, Label label)
    : disk_(disk), folder_(std::move(folder)), lock_path_(folder_ + ".lock"), label_(std::move(label)) {}

Berth::~Berth() {
  if (!lock_) return;
  std::ignore = disk_.remove(lock_path_);
  lock_.reset();
  std::ignore = disk_.sync_folder(disk::parent_of(folder_));  // the stick may be pulled out at once
}

Status Berth::lock() {
  auto file = disk_.open(lock_path_, disk::Access::create);
  if (!file && file.error().kind == Error::Kind::no_space) {
    return failure(Error::Kind::no_space, "{}: free some room, or use a larger disk", file.error().message);
  }
  if (!file) return tl::unexpected(file.error());
  const Status locked = (*file)->lock();  // any other failure is that of a share that has no locks
  const auto named = disk_.stat(lock_path_);
  // An export that has just ended may have removed the file that is open here.
  if ((!locked && locked.error().kind == Error::Kind::busy) || !named ||
      named->inode != KESTREL_TRY((*file)->stat()).inode) {
    return failure(Error::Kind::busy, "another export is writing {}: let it finish", shown(folder_));
  }
  lock_ = std::move(*file);
  return {};
}

// An earlier export of the same version keeps its key, so it is written over with the same bytes, which can only mend
// it.
Status Berth::check_label(const FleetKeys& fleet) {
  const Result<Label> there = read_label(disk_, folder_, fleet);
  if (there ? !there->key : is_in_the_clear(disk_, folder_)) {
    return failure(Error::Kind::damaged, "{} is not exported, since an export of release 0.1.0 has its place",
                   label_.head->name);
  }
  if (!there && there.error().kind == Error::Kind::damaged) return {};  // nothing there can be opened
  if (!there || there->content() != label_.content()) {
    return failure(Error::Kind::exists, "{} holds another export: remove it, or choose another folder{}",
                   shown(folder_), there ? "" : fmt::format(" ({})", there.error().message));
  }
  label_ = *there;
  return {};
}

Status Berth::clear_unless_labelled() {
  const auto label = disk_.stat(disk::join(folder_, kLabelFile));
  if (label || label.error().kind != Error::Kind::not_found) return {};
  return clear(disk_, folder_, label_);
}

}  // namespace kestrel::sticks
