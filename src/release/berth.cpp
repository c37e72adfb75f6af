#include "release/berth.hpp"

#include <strings.h>

#include "bundle/names.hpp"
#include "disk/files.hpp"
#include "release/parcel.hpp"

namespace kestrel::release {

using bundle::shown;

namespace {

constexpr const char* kLockSuffix = ".lock";

bool lacks_label(disk::FileSystem& disk, const std::string& folder) {
  const auto label = disk.stat(disk::join(folder, kLabelFile));
  return !label && label.error().kind == Error::Kind::not_found;
}

// To FAT, names that differ only in letter case are one. So the later of two such gets a longer one, on any disk.
Result<std::string> choose_folder(disk::FileSystem& disk, const std::string& to, const bundle::SignedHead& head) {
  const std::string plain = parcel_name(head->name, head->number);
  bool taken = false;
  for (const disk::Entry& entry : KESTREL_TRY(disk.list(to))) {
    if (entry.name == plain) return disk::join(to, plain);
    taken |= ::strcasecmp(entry.name.c_str(), plain.c_str()) == 0;
  }
  if (!taken) return disk::join(to, plain);
  return disk::join(to, fmt::format("{}-v{}.{:.8}{}", head->name, head->number, to_hex(head.id()), kParcelSuffix));
}

}  // namespace

Result<std::unique_ptr<Berth>> Berth::take(disk::FileSystem& disk, const ExportRequest& request,
                                           const bundle::SignedHead& head) {
  KESTREL_TRY(disk::make_folders(disk, request.to));
  const std::string folder = KESTREL_TRY(choose_folder(disk, request.to, head));
  auto berth = std::make_unique<Berth>(disk, folder, Label{head, crypto::hmac(request.entropy, head.id())});
  KESTREL_TRY(berth->lock());
  KESTREL_TRY(disk::remove_tree(disk, berth->spare_));  // of an export that was cut short
  KESTREL_TRY(berth->choose_way(request.fleet));
  return berth;
}

Berth::Berth(disk::FileSystem& disk, std::string folder, Label label)
    : disk_(disk),
      folder_(std::move(folder)),
      spare_(folder_ + ".new"),
      lock_path_(folder_ + kLockSuffix),
      label_(std::move(label)) {}

Berth::~Berth() {
  if (beside_) std::ignore = disk::remove_tree(disk_, spare_);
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
// it. One in the clear has no key, and so is replaced whole.
Status Berth::choose_way(const FleetKeys& fleet) {
  const Result<Label> there = read_label(disk_, folder_, fleet);
  if (!there && there.error().kind == Error::Kind::damaged) return {};  // nothing there can be opened
  if (!there || there->head.id() != label_.head.id()) {
    return failure(Error::Kind::exists, "{} holds another export: remove it, or choose another folder{}",
                   shown(folder_), there ? "" : fmt::format(" ({})", there.error().message));
  }
  beside_ = !there->key;
  if (there->key) label_ = *there;
  return {};
}

Status Berth::clear_unless_labelled() {
  return lacks_label(disk_, folder_) ? disk::remove_tree(disk_, folder_) : Status{};
}

Status Berth::erase_cut_short(disk::FileSystem& disk, const std::string& folder, const bundle::SignedHead& later) {
  if (!lacks_label(disk, folder)) return {};
  Berth berth(disk, folder, Label{later});
  if (Status locked = berth.lock(); !locked) return locked.error().kind == Error::Kind::busy ? Status{} : locked;
  if (!lacks_label(disk, folder)) return {};
  std::vector<std::string> names{std::string(kIndexFile), fmt::format("{}.new", kIndexFile)};
  for (std::uint32_t part = 0; disk.stat(disk::join(folder, part_name(part))); ++part) names.push_back(part_name(part));
  for (; !names.empty(); names.pop_back()) KESTREL_TRY(disk::remove_tree(disk, disk::join(folder, names.back())));
  KESTREL_TRY(disk.sync_folder(folder));
  std::ignore = disk.remove(folder);  // it stays if somebody has put other files there
  return {};
}

bool Berth::may_be_readable_scrap(disk::FileSystem& disk, const std::string& folder) {
  return !disk.stat(folder + kLockSuffix) && lacks_label(disk, folder) && disk.stat(disk::join(folder, part_name(0)));
}

// FAT cannot exchange two names, so the new export first gets another name that import takes.
Status Berth::finish() {
  if (!beside_) return {};
  const std::string sealed = fmt::format("{}.sealed{}", folder_, kParcelSuffix);
  const auto move = [&](const std::string& from, const std::string& to) -> Status {
    KESTREL_TRY(disk_.rename(from, to));
    return disk_.sync_folder(disk::parent_of(to));
  };
  KESTREL_TRY(disk::remove_tree(disk_, sealed));
  KESTREL_TRY(move(spare_, sealed));
  KESTREL_TRY(move(folder_, spare_));
  KESTREL_TRY(move(sealed, folder_));
  return disk::remove_tree(disk_, spare_);
}

}  // namespace kestrel::release
