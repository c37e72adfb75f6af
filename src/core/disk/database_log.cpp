#include "core/disk/database_log.hpp"

#include <bit>

namespace kestrel::disk {

Result<Journal> journal_of(FileSystem& disk, const std::string& path) {
  return journal_of(*KESTREL_TRY(disk.open(path, Access::read)));
}

Result<Journal> journal_of(File& file) {
  constexpr std::size_t kWriteVersionAt = 18;
  std::array<std::uint8_t, kWriteVersionAt + 1> first{};
  KESTREL_TRY(file.read(0, first));
  if (!as_text(first).starts_with("SQLite format 3")) return Journal::none;
  return first[kWriteVersionAt] == 2 ? Journal::write_ahead : Journal::rollback;
}

std::optional<std::string> logged_file(std::string_view name) {
  for (const std::string_view suffix : kLogSuffixes) {
    if (name.size() > suffix.size() && name.ends_with(suffix)) {
      return std::string(name.substr(0, name.size() - suffix.size()));
    }
  }
  return std::nullopt;
}

Result<std::optional<std::string>> unfolded_log(FileSystem& disk, const std::string& path) {
  for (const std::string_view suffix : kLogSuffixes) {
    std::string log = path + std::string(suffix);
    const Result<Stat> found = disk.stat(log);
    if (found && found->kind == Kind::file && found->size > 0) return log;
    const bool absent = found || found.error().kind == Error::Kind::not_found ||
                        found.error().kind == Error::Kind::bad_input;  // the name is too long to have a log
    if (!absent) return tl::unexpected(found.error());
  }
  return std::nullopt;
}

Result<bool> may_hold_changes(FileSystem& disk, const std::string& log) {
  const Result<Stat> found = disk.stat(log);
  if (!found && found.error().kind != Error::Kind::not_found) return tl::unexpected(found.error());
  if (!found || found->kind != Kind::file || found->size == 0) return false;
  if (!log.ends_with("-journal")) return true;
  using Header = std::array<std::uint8_t, 28>;
  Header first{};
  const auto file = disk.open(log, Access::read);
  return !file || (*file)->read(0, first).value_or(0) != first.size() || first != Header{};
}

Result<bool> has_log_header(FileSystem& disk, const std::string& log) {
  using Magic = std::array<std::uint8_t, 3>;
  constexpr Magic kWal{0x37, 0x7f, 0x06}, kJournal{0xd9, 0xd5, 0x05};
  Magic first{};
  const auto file = KESTREL_TRY(disk.open(log, Access::read));
  KESTREL_TRY(file->read(0, first));
  return first == kWal || first == kJournal;
}

Result<bool> has_index_header(FileSystem& disk, const std::string& index) {
  constexpr std::uint32_t kVersion = 3007000;  // in the machine's own byte order
  std::array<std::uint8_t, sizeof kVersion> first{};
  const auto file = KESTREL_TRY(disk.open(index, Access::read));
  KESTREL_TRY(file->read(0, first));
  return std::bit_cast<std::uint32_t>(first) == kVersion;
}

}  // namespace kestrel::disk
