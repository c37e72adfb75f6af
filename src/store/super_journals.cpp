#include "store/super_journals.hpp"

#include "bundle/names.hpp"
#include "disk/files.hpp"
#include "store/installer.hpp"
#include "store/paths.hpp"

namespace kestrel::store {
namespace {

// The journal ends with the path, its length, a checksum, and these bytes.
constexpr std::array<std::uint8_t, 8> kMagic{0xd9, 0xd5, 0x05, 0xf9, 0x20, 0xa1, 0x63, 0xd7};
constexpr std::size_t kTrailerBytes = 16, kPathBytesMax = 4096, kListBytesMax = 1 << 20;

// Empty if it names none.
Result<std::string> super_journal_of(disk::File& journal, std::uint64_t size) {
  Bytes end(std::min<std::uint64_t>(size, kPathBytesMax + kTrailerBytes));
  KESTREL_TRY(disk::read_exactly(journal, size - end.size(), end));
  if (end.size() < kTrailerBytes || !std::ranges::equal(ByteView(end).last(kMagic.size()), kMagic)) return "";
  const std::size_t before = end.size() - kTrailerBytes;
  std::size_t length = 0;
  for (const std::uint8_t byte : ByteView(end).subspan(before, 4)) length = length << 8 | byte;
  return length > before ? "" : std::string(as_text(ByteView(end).subspan(before - length, length)));
}

// Whether a journal that stays where it is depends on this super-journal, which lists them all.
Result<bool> is_needed_outside(disk::FileSystem& disk, const std::string& top, const std::string& super) {
  const Bytes list = KESTREL_TRY(disk::read_file(disk, super, kListBytesMax));
  for (std::string_view rest = as_text(list); !rest.empty();) {
    const std::string journal(rest.substr(0, rest.find('\0')));
    rest.remove_prefix(std::min(rest.size(), journal.size() + 1));
    if (!paths::within(journal, top) && exists(disk, journal).value_or(true)) return true;
  }
  return false;
}

// Returns whether the database can move.
Result<bool> detach(disk::FileSystem& disk, const std::string& top, const std::string& path, const disk::Stat& stat) {
  const auto journal = KESTREL_TRY(disk.open(path, disk::Access::read));
  std::string super = KESTREL_TRY(super_journal_of(*journal, stat.size));
  if (super.empty()) return true;
  // A program in a container knows the folder by another path.
  if (!disk.stat(super)) super = disk::join(disk::parent_of(path), disk::name_of(super));
  if (!KESTREL_TRY(exists(disk, super))) return true;  // the commit was finished
  if (paths::within(super, top) && is_needed_outside(disk, top, super).value_or(true)) return false;
  std::ignore = journal->set_mode(stat.mode | 0200);  // it has the mode of its database
  const auto writable = disk.open(path, disk::Access::write);
  if (!writable && writable.error().kind == Error::Kind::denied) return false;
  if (!writable) return tl::unexpected(writable.error());
  KESTREL_TRY((*writable)->write(stat.size - kMagic.size(), Bytes(kMagic.size())));
  KESTREL_TRY((*writable)->sync());
  return true;
}

}  // namespace

Status free_from_super_journal(disk::FileSystem& disk, const std::string& top, const std::string& database) {
  const std::string journal = database + "-journal";
  const auto stat = disk.stat(journal);
  if (!stat || stat->kind != disk::Kind::file) return {};
  const Result<bool> free = detach(disk, top, journal, *stat);
  if (!free && free.error().kind != Error::Kind::denied) return tl::unexpected(free.error());
  if (free.value_or(true)) return {};
  return failure(
      Error::Kind::busy,
      "a commit to the database {} and others was cut short, and can be undone only where they lie now. Open "
      "each with its program and close it again, and the peer carries on by itself",
      bundle::shown(database));
}

}  // namespace kestrel::store
