#include "release/berth.hpp"

#include <strings.h>

#include <regex>

#include "bundle/names.hpp"
#include "disk/files.hpp"
#include "release/parcel.hpp"

namespace kestrel::release {

using bundle::shown;

namespace {

constexpr std::string_view kMarkPrefix = "sealed-";
constexpr std::size_t kMarkedBytes = 16;
constexpr std::size_t kComparedBytes = 64 << 10;  // any two databases begin alike

std::string mark_for(ByteView data) {
  return fmt::format("{}{}", kMarkPrefix, to_hex(data.first(std::min(data.size(), kMarkedBytes))));
}

std::vector<disk::Entry> entries_of(disk::FileSystem& disk, const std::string& folder) {
  return disk.list(folder).value_or(std::vector<disk::Entry>{});
}

Result<Bytes> first_bytes_of(disk::FileSystem& disk, const std::string& path, std::size_t count = kMarkedBytes) {
  Bytes first(count);
  const auto file = KESTREL_TRY(disk.open(path, disk::Access::read));
  first.resize(KESTREL_TRY(disk::read_patiently(*file, 0, first)));
  return first;
}

// A name like data2026 is a part's only after a thousand others.
bool is_written_by_export(disk::FileSystem& disk, const std::string& folder, const std::string& name) {
  static const std::regex own(R"(data0\d{3}|(head|index)(\.new)?|sealed-[0-9a-f]{32})"), late(R"(data\d{4,})");
  return std::regex_match(name, own) || (std::regex_match(name, late) && disk.stat(disk::join(folder, "data0999")));
}

// Even a damaged label mostly still shows its format.
bool has_sealed_label(disk::FileSystem& disk, const std::string& folder) {
  return Label::shows_sealing(first_bytes_of(disk, disk::join(folder, kLabelFile)).value_or(Bytes{}));
}

// Release 0.1.0 writes from the first byte on, so a mark no longer fits data that it has written over.
bool is_marked(disk::FileSystem& disk, const std::string& folder) {
  const Result<Bytes> first = first_bytes_of(disk, disk::join(folder, part_name(0)));
  if (!first) return false;
  const std::string mark = mark_for(*first);
  return std::ranges::any_of(entries_of(disk, folder), [&](const auto& it) { return it.name.starts_with(mark); });
}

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
  KESTREL_TRY(berth->clear(berth->spare_));  // of an export that was cut short
  KESTREL_TRY(berth->choose_way(request.fleet));
  return berth;
}

Berth::Berth(disk::FileSystem& disk, std::string folder, Label label)
    : disk_(disk),
      folder_(std::move(folder)),
      spare_(folder_ + std::string(kSpareSuffix)),
      lock_path_(folder_ + ".lock"),
      label_(std::move(label)) {}

Berth::~Berth() {
  if (beside_) std::ignore = clear(spare_);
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

Status Berth::clear_unless_labelled() { return lacks_label(disk_, folder_) ? clear(folder_) : Status{}; }

// The first part goes last, since it is the sign of bytes that may be readable.
Status Berth::clear(const std::string& folder) {
  if (const auto found = disk_.stat(folder); found && found->kind == disk::Kind::link) return disk_.remove(folder);
  Result<std::vector<disk::Entry>> entries = disk_.list(folder);
  if (!entries) return entries.error().kind == Error::Kind::not_found ? Status{} : tl::unexpected(entries.error());
  std::ranges::sort(*entries, std::greater{}, &disk::Entry::name);
  for (const disk::Entry& entry : *entries) {
    if (entry.kind != disk::Kind::folder && is_written_by_export(disk_, folder, entry.name))
      KESTREL_TRY(disk_.remove(disk::join(folder, entry.name)));
  }
  for (const disk::Entry& entry : KESTREL_TRY(disk_.list(folder))) {
    if (folder == folder_) return {};
    KESTREL_TRY(disk::make_folders(disk_, folder_));
    std::string to = disk::join(folder_, entry.name);
    while (disk_.stat(to)) to += '~';
    KESTREL_TRY(disk_.rename_to_free(disk::join(folder, entry.name), to));
    KESTREL_TRY(disk_.sync_folder(folder_));
  }
  return disk_.remove(folder);
}

// The label is looked for last, since an export that ends meanwhile writes it before it removes its mark.
bool Berth::may_be_readable_scrap(disk::FileSystem& disk, const std::string& folder) {
  return disk.stat(disk::join(folder, part_name(0))) && !is_marked(disk, folder) && !has_sealed_label(disk, folder);
}

std::vector<std::string> Berth::stray_copies(disk::FileSystem& disk, const std::string& folder) {
  std::vector<Bytes> own;
  std::vector<std::string> found;
  for (const disk::Entry& entry : entries_of(disk, folder)) {
    const std::string path = disk::join(folder, entry.name);
    if (entry.kind != disk::Kind::file || entry.name.starts_with(kLabelFile)) continue;
    if (is_written_by_export(disk, folder, entry.name)) {
      own.push_back(first_bytes_of(disk, path, kComparedBytes).value_or(Bytes{}));
    } else {
      found.push_back(path);
    }
  }
  std::erase_if(found, [&](const std::string& path) {
    const Result<Bytes> first = first_bytes_of(disk, path, kComparedBytes);
    const auto begins_so = [&](const Bytes& it) { return std::ranges::mismatch(*first, it).in1 == first->end(); };
    return first && (first->size() < kMarkedBytes || std::ranges::none_of(own, begins_so));
  });
  return found;
}

Status Berth::mark_as_sealed(ByteView first_bytes) {
  if (has_sealed_label(disk_, workplace())) return {};
  if (may_be_readable_scrap(disk_, workplace())) return {};  // its tail may stay readable
  KESTREL_TRY(disk_.open(disk::join(workplace(), mark_for(first_bytes)), disk::Access::create));
  return disk_.sync_folder(workplace());
}

void Berth::remove_marks() {
  for (const disk::Entry& entry : entries_of(disk_, workplace())) {
    if (!entry.name.starts_with(kMarkPrefix) || entry.name.size() != kMarkPrefix.size() + 2 * kMarkedBytes) continue;
    if (disk_.remove(disk::join(workplace(), entry.name))) std::ignore = disk_.sync_folder(workplace());
  }
}

// FAT cannot exchange two names, so the new export first gets another name that import takes.
Status Berth::finish() {
  remove_marks();
  if (!beside_) return {};
  const std::string sealed = fmt::format("{}.sealed{}", folder_, kParcelSuffix);
  const auto move = [&](const std::string& from, const std::string& to) -> Status {
    KESTREL_TRY(disk_.rename(from, to));
    return disk_.sync_folder(disk::parent_of(to));
  };
  KESTREL_TRY(clear(sealed));
  KESTREL_TRY(move(spare_, sealed));
  KESTREL_TRY(move(folder_, spare_));
  KESTREL_TRY(move(sealed, folder_));
  return clear(spare_);
}

}  // namespace kestrel::release
