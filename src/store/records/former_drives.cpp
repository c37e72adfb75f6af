#include "store/records/former_drives.hpp"

#include <charconv>
#include <sstream>

#include "bundle/names.hpp"
#include "core/crypto/hash.hpp"
#include "core/disk/in_use.hpp"
#include "store/records/ledger.hpp"
#include "store/records/paths.hpp"
#include "store/records/withdrawn_files.hpp"

namespace kestrel::records {
namespace {

constexpr std::string_view kMountPoint = "mount-point", kVersions = "versions", kDrivePrefix = "drive-",
                           kCleared = "cleared@", kTrees = "trees";
// A marked drive's number has this bit if its low half is from the drive's serial number.
constexpr std::uint64_t kIsSerial = 1ULL << 63, kLowHalf = 0xffff'ffff;

// Names an empty file in the note, and on a drive that needs a mark.
std::string mark_name(std::uint64_t drive) { return fmt::format("{}{:016x}", kDrivePrefix, drive); }

// The drivers of FAT and its like make up the root's times.
std::uint64_t own_number(disk::FileSystem& disk, const std::string& mount_point) {
  if (disk.may_lack_modes(mount_point)) return 0;
  return disk.volume_id(mount_point) + static_cast<std::uint64_t>(disk.born_ns(mount_point));
}

// Those have a serial number, but not every user gets to see it.
std::uint64_t serial_number(disk::FileSystem& disk, const std::string& mount_point) {
  const std::uint64_t serial = disk.may_lack_modes(mount_point) ? disk.volume_id(mount_point) : 0;
  return serial == 0 ? 0 : serial | kIsSerial;
}

std::string prefix_of(const std::string& out) {
  constexpr std::size_t kDigits = 16;
  return to_hex(crypto::sha256(as_bytes(out))).substr(0, kDigits);
}

std::string note_name(const std::string& out, std::uint64_t drive) {
  return fmt::format("{}-{:x}", prefix_of(out), drive);
}

// With a bundle's name, this names an empty file while the drive that has `out` is known to have withdrawn files of it.
std::string found_prefix(const std::string& out) { return fmt::format("found-{}@", prefix_of(out)); }

std::uint64_t number_in(std::string_view text) {
  std::uint64_t number = 0;
  std::from_chars(text.begin(), text.end(), number, 16);
  return number;
}

// Of the versions that have had files in an output folder.
std::vector<Ledger> ledgers_with_trees(disk::FileSystem& disk, const std::string& state) {
  std::vector<Ledger> ledgers;
  for (const disk::Entry& entry : disk.list(paths::versions(state)).value_or(std::vector<disk::Entry>{})) {
    Result<Ledger> ledger = read_saved_ledger(disk, state, entry.name, Unreadable::skip);
    if (ledger && !ledger->served_in_place() && !ledger->head->withdrawn && !ledger->path.empty())
      ledgers.push_back(std::move(*ledger));
  }
  return ledgers;
}

// Each line is parted at its last slash.
std::vector<std::pair<std::string, std::string>> lines_of(const std::optional<std::string>& text) {
  std::vector<std::pair<std::string, std::string>> lines;
  std::istringstream in(text.value_or(""));
  for (std::string line; std::getline(in, line);) {
    if (const std::size_t slash = line.rfind('/'); slash > 0 && slash != std::string::npos)
      lines.emplace_back(line.substr(1, slash - 1), line.substr(slash + 1));
  }
  return lines;
}

// A home's name is never used again. A tree that has none is known by the dates that the peer gave its files.
bool has_any_tree(disk::FileSystem& disk, const std::string& out, const std::optional<std::string>& trees) {
  return std::ranges::any_of(lines_of(trees), [&](const auto& tree) {
    const std::string top = disk::join(out, tree.first);
    const auto has_date = [&](const std::string& /*path*/, const disk::Stat& file) {
      return tree.second.find(fmt::format(" {:x},", file.modified_ns)) != std::string::npos;
    };
    return tree.second.empty() ? disk.stat(top).has_value() : disk::any_file(disk, shown_top(disk, top), has_date);
  });
}

std::string records_in(const std::string& note, const std::string& bundle_name) {
  return disk::join(note, "records@" + bundle_name);
}

// Without them the files stay, and prevent a go.
void link_records(disk::FileSystem& disk, const std::string& from, const std::string& to) {
  std::ignore = disk::make_folders(disk, to);
  for (const auto file : {paths::pages, paths::slices, paths::ledger})
    std::ignore = disk.make_hard_link(file(to), file(from));
  std::ignore = disk.sync_folder(to);
}

}  // namespace

FormerDrives::FormerDrives(disk::FileSystem& disk, const std::string& state)
    : disk_(disk), state_(state), folder_(disk::join(state, "former-drives")) {}

std::vector<std::string> FormerDrives::notes(const std::string& prefix) const {
  std::vector<std::string> found;
  for (const disk::Entry& entry : disk_.list(folder_).value_or(std::vector<disk::Entry>{})) {
    if (entry.kind == disk::Kind::folder && entry.name.starts_with(prefix))
      found.push_back(disk::join(folder_, entry.name));
  }
  return found;
}

std::optional<std::string> FormerDrives::text_in(const std::string& note, std::string_view name) const {
  constexpr std::uint64_t kBytesMax = 16 << 20;
  const Result<Bytes> bytes = disk::read_file(disk_, disk::join(note, name), kBytesMax);
  return bytes ? std::optional(std::string(as_text(*bytes))) : std::nullopt;
}

std::vector<std::string> FormerDrives::mount_points() const {
  std::vector<std::string> points = notes("");
  for (std::string& it : points) it = text_in(it, kMountPoint).value_or("");
  std::erase(points, "");
  return points;
}

bool FormerDrives::is_drive(std::uint64_t drive, const std::string& out, const std::string& mount_point) const {
  // A copy of the folder has the mark, and a copy of a blank drive has the serial number. So neither is enough.
  const std::uint64_t serial = serial_number(disk_, mount_point);
  if ((serial & drive & kIsSerial) != 0 && ((serial ^ drive) & kLowHalf) != 0) return false;
  return drive == own_number(disk_, mount_point) || disk_.stat(disk::join(paths::workshop(out), mark_name(drive)));
}

bool FormerDrives::is_mounted(const std::string& note, const std::string& out) const {
  const std::string mount_point = text_in(note, kMountPoint).value_or("");
  if (!mount_point.empty() && !disk_.is_mount_point(mount_point)) return false;
  const auto device_of = [&](const std::string& path) { return disk_.stat(path).value_or(disk::Stat{}).device; };
  for (std::string at = out; !mount_point.empty() && at.size() > mount_point.size(); at = disk::parent_of(at)) {
    if (disk_.is_mount_point(at) && device_of(at) != device_of(mount_point)) return false;  // another covers it
  }
  for (const disk::Entry& entry : disk_.list(note).value_or(std::vector<disk::Entry>{})) {
    if (entry.name.starts_with(kDrivePrefix))
      return is_drive(number_in(entry.name.substr(kDrivePrefix.size())), out, mount_point);
  }
  return disk_.stat(paths::workshop(out)).has_value();  // an earlier release noted no number
}

std::uint64_t FormerDrives::identify(const std::string& out, const std::string& mount_point, std::uint64_t last) {
  if (const std::uint64_t own = own_number(disk_, mount_point); own != 0) return own;
  if (last != 0 && is_drive(last, out, mount_point)) return last;
  const std::int64_t started_ns = disk_.stat(paths::running(state_)).value_or(disk::Stat{}).changed_ns;
  const std::uint64_t fresh = ((last >> 32) + static_cast<std::uint64_t>(started_ns | 1)) << 32 & ~kIsSerial;
  const std::uint64_t drive = fresh | (serial_number(disk_, mount_point) & (kIsSerial | kLowHalf));
  return disk::replace_file(disk_, disk::join(paths::workshop(out), mark_name(drive)), ByteView{}) ? drive : 0;
}

Status FormerDrives::add(const std::string& out, const std::string& mount_point, std::uint64_t drive,
                         const std::optional<std::string>& versions) {
  const std::string note = disk::join(folder_, note_name(out, drive));
  KESTREL_TRY(disk::make_private_folder(disk_, note));
  if (versions) KESTREL_TRY(disk::replace_file(disk_, disk::join(note, kVersions), as_bytes(*versions)));
  for (const disk::Entry& entry : KESTREL_TRY(disk_.list(note))) {
    if (!versions || entry.name != kVersions) KESTREL_TRY(disk::remove_tree(disk_, disk::join(note, entry.name)));
  }
  if (drive != 0) KESTREL_TRY(disk_.open(disk::join(note, mark_name(drive)), disk::Access::create));
  return disk::replace_file(disk_, disk::join(note, kMountPoint), as_bytes(mount_point));
}

Status FormerDrives::add_swapped(const std::string& out, const std::string& mount_point, std::uint64_t drive) {
  const std::string note = disk::join(folder_, note_name(out, drive));
  const std::vector<Ledger> ledgers = ledgers_with_trees(disk_, state_);
  std::set<std::pair<std::uint64_t, std::string>> versions;
  for (const Ledger& it : ledgers) versions.emplace(it.head->number, it.head->name);
  // Withdrawn files that have no record may be of any version.
  for (const disk::Entry& entry : disk_.list(folder_).value_or(std::vector<disk::Entry>{})) {
    if (const std::string prefix = found_prefix(out); entry.name.starts_with(prefix))
      versions.emplace(0, entry.name.substr(prefix.size()));
  }
  // It may not have stayed long enough to lose what it had before.
  for (const auto& [name, number] : lines_of(text_in(note, kVersions))) {
    if (may_have(note, name, number_in(number) + 1)) versions.emplace(number_in(number), name);
  }
  std::string text;
  for (const auto& [number, name] : versions) text += fmt::format("/{}/{:x}\n", name, number);
  KESTREL_TRY(add(out, mount_point, drive, text));
  for (const Ledger& it : ledgers) {
    const std::string records = records_in(note, it.head->name);
    link_records(disk_, paths::version(state_, it.head.id()), paths::version(records, it.head.id()));
  }
  return {};
}

Status FormerDrives::add_unnumbered(const std::string& out, const std::string& mount_point) {
  std::string trees;
  for (const Ledger& it : ledgers_with_trees(disk_, state_)) {
    if (!it.in_out() || it.path != paths::installed(out, it.head)) continue;
    trees += fmt::format("/{}/", it.home.empty() ? it.head->name : it.home_named(it.home).link());
    for (const std::int64_t stamp : it.home.empty() ? it.stamps : inspect::Stamps{})
      trees += fmt::format(" {:x},", stamp);
    trees += '\n';
  }
  if (trees.empty() || has_any_tree(disk_, out, trees)) return {};
  const std::uint64_t drive = number_in(prefix_of(trees)) & ~kIsSerial;
  KESTREL_TRY(add_swapped(out, mount_point, drive));
  return disk::replace_file(disk_, disk::join(disk::join(folder_, note_name(out, drive)), kTrees), as_bytes(trees));
}

void FormerDrives::recognise(const std::string& out, std::uint64_t drive) {
  if (disk_.stat(disk::join(folder_, note_name(out, drive)))) return;
  for (const std::string& note : notes(prefix_of(out))) {
    if (!has_any_tree(disk_, out, text_in(note, kTrees))) continue;
    const std::string mark = mark_name(number_in(note.substr(note.rfind('-') + 1)));
    std::ignore = disk::replace_file(disk_, disk::join(paths::workshop(out), mark), ByteView{});
  }
}

std::vector<std::string> FormerDrives::records_of(const std::string& bundle_name) const {
  std::vector<std::string> folders = notes("");
  for (std::string& it : folders) it = records_in(it, bundle_name);
  return folders;
}

Status FormerDrives::add_unrecorded(const std::string& present_out) {
  const std::string done = disk::join(folder_, "complete");
  if (KESTREL_TRY(exists(disk_, done))) return {};
  const std::vector<Ledger> ledgers = ledgers_with_trees(disk_, state_);
  std::set<std::string> outs;
  for (const Ledger& ledger : ledgers) {
    outs.insert(disk::parent_of(ledger.path));
    for (const std::string& place : ledger.left) outs.insert(disk::parent_of(place));
  }
  // The last folder's drive is on record, if it had one.
  if (!ledgers.empty()) outs.erase(disk::parent_of(std::ranges::max_element(ledgers, {}, &Ledger::stamp_ns)->path));
  outs.erase(present_out);
  for (const std::string& out : outs) {
    if (notes(prefix_of(out)).empty()) KESTREL_TRY(add(out, "", 0));
  }
  KESTREL_TRY(disk::make_folders(disk_, folder_));
  return disk::replace_file(disk_, done, ByteView{});
}

bool FormerDrives::may_have(const std::string& note, const std::string& bundle_name, std::uint64_t floor) const {
  if (const std::optional<std::string> cleared = text_in(note, std::string(kCleared) + bundle_name))
    return !cleared->empty() && number_in(*cleared) < floor;
  const std::optional<std::string> versions = text_in(note, kVersions);
  if (!versions) return true;
  const std::string key = fmt::format("/{}/", bundle_name);
  const std::size_t lowest = versions->find(key);
  return lowest != std::string::npos && number_in(versions->substr(lowest + key.size())) < floor;
}

Status FormerDrives::check_in_sight(const std::string& place, std::uint64_t floor) {
  const std::string out = disk::parent_of(place), name = disk::name_of(place);
  for (const std::string& note : notes(prefix_of(out))) {
    if (!may_have(note, name, floor) || is_mounted(note, out)) continue;
    const std::string mount_point = text_in(note, kMountPoint).value_or("");
    return failure(
        Error::Kind::exists,
        "{} has been withdrawn, but the drive with its former output folder {} is not mounted{}. Mount "
        "it, and the peer removes the files. If the folder has been deleted, or the drive is gone for good, remove {}",
        name, bundle::shown(out), mount_point.empty() ? "" : " at " + bundle::shown(mount_point), bundle::shown(note));
  }
  return {};
}

std::string FormerDrives::found_path(const std::string& place) const {
  return disk::join(folder_, found_prefix(disk::parent_of(place)) + disk::name_of(place));
}

void FormerDrives::note_found(const std::string& place) {
  if (!disk_.stat(found_path(place)) && disk::make_folders(disk_, folder_))
    std::ignore = disk::replace_file(disk_, found_path(place), ByteView{});
}

void FormerDrives::note_cleared(const std::string& place, std::uint64_t floor) {
  const std::string out = disk::parent_of(place), name = disk::name_of(place);
  if (disk_.stat(found_path(place))) std::ignore = disk_.remove(found_path(place));
  for (const std::string& note : notes(prefix_of(out))) {
    if (!may_have(note, name, floor) || !is_mounted(note, out)) continue;
    std::ignore = disk::remove_tree(disk_, records_in(note, name));
    const std::string text = has_no_files(disk_, place) ? "" : fmt::format("{:x}", floor);
    std::ignore = disk::replace_file(disk_, disk::join(note, std::string(kCleared) + name), as_bytes(text));
  }
}

}  // namespace kestrel::records
