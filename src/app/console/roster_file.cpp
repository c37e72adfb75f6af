#include "app/console/roster_file.hpp"

#include <thread>

#include "app/host/clock.hpp"
#include "app/host/posix_file_system.hpp"
#include "bundle/names.hpp"
#include "core/disk/files.hpp"
#include "fleet/census/saved.hpp"

namespace kestrel::console {
namespace {

constexpr std::chrono::seconds kAgeMax = 24h * 3650;
constexpr Duration kAwaitTurnFor = 5s;

Status add_lists(const std::string& path, ByteView lists, const census::Saved& roster) {
  if (lists.empty()) return {};
  struct {
    census::ListArchive all;
    void restore(Time /*at*/, ByteView bytes, Duration /*age*/) { all.restore(bytes); }
  } merger;
  SavedRoster(path).restore_to(merger, {});
  merger.all.restore(lists);
  std::set<crypto::Hash> named;
  for (const census::Saved::Item& item : roster.items)
    named.insert(census::Card::parse(*item.entry.card).value_or(census::Card{}).status.digest.hash);
  return replace_roster(path, merger.all.save(named));
}

}  // namespace

std::vector<std::string> warnings_of(const verdict::RosterFile& roster) {
  std::vector<std::string> warnings;
  warnings.reserve(roster.titles.size() + 1);
  for (const std::string& title : roster.titles)
    warnings.push_back(fmt::format("{} is taken for the roster's title, and not for a machine", bundle::shown(title)));
  if (roster.has_idle_ids) {
    warnings.push_back(fmt::format("the roster's column of ids is passed over, since none has a key's first {} digits",
                                   verdict::kRosterIdDigitsMin));
  }
  return warnings;
}

Status write_roster(const std::string& path, ByteView saved) {
  host::PosixFileSystem disk;
  KESTREL_TRY(disk::make_folders(disk, disk::parent_of(path)));
  return replace_roster(path, saved);
}

Status add_to_roster(const std::string& path, ByteView saved, ByteView lists) {
  host::PosixFileSystem disk;
  KESTREL_TRY(disk::make_folders(disk, disk::parent_of(path)));
  const auto turn = KESTREL_TRY(disk.open(disk::join(disk::parent_of(path), "lock"), disk::Access::create));
  const auto is_taken = [&] {
    const Status locked = turn->lock();
    return !locked && locked.error().kind == Error::Kind::busy;
  };
  for (const Time until = host::now() + kAwaitTurnFor; is_taken() && host::now() < until;)
    std::this_thread::sleep_for(10ms);
  const Time now = host::now();
  struct {
    census::Saved all;
    void restore(Time at, ByteView bytes, Duration age) { all.add(census::Saved::parse(at, bytes, age)); }
  } merger{census::Saved::parse(now, saved, 0s)};
  SavedRoster(path).restore_to(merger, now);
  Status lists_added = add_lists(lists_beside(path), lists, merger.all);
  KESTREL_TRY(replace_roster(path, merger.all.encode(now)));
  return lists_added;
}

std::string lists_beside(const std::string& path) {
  return disk::join(disk::parent_of(path), "lists" + path.substr(path.rfind('-')));
}

Status replace_roster(const std::string& path, ByteView saved) {
  Bytes bytes;
  Writer out(bytes);
  out.fixed(host::calendar_seconds());  // if it is wrong, so is "since when" for peers that stay silent
  out.raw(saved);
  host::PosixFileSystem disk;
  return disk::replace_file(disk, path, bytes, disk::Access::create_private);
}

SavedRoster::SavedRoster(const std::string& path) {
  host::PosixFileSystem disk;
  const Bytes bytes = disk::read_file(disk, path, 2 * census::kRosterBytesMax).value_or(Bytes{});
  Reader in(bytes);
  const std::uint64_t today = host::calendar_seconds();
  const std::uint64_t written = std::min(in.fixed<std::uint64_t>(), today);
  age_ = std::chrono::seconds(std::min<std::uint64_t>(today - written, kAgeMax.count()));
  saved_ = to_bytes(in.rest());
}

}  // namespace kestrel::console
