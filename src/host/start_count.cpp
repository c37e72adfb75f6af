#include "host/start_count.hpp"

#include <fmt/format.h>

#include <sstream>

#include "disk/files.hpp"
#include "host/clock.hpp"
#include "host/system.hpp"

namespace kestrel::host {
namespace {

constexpr std::uint64_t kFileBytesMax = 256;

std::string read_text(disk::FileSystem& disk, const std::string& path) {
  return std::string(as_text(disk::read_file(disk, path, kFileBytesMax).value_or(Bytes{})));
}

// No program can choose a file's time of change or of birth, and each start makes a new file. So one that was put back
// from a backup has neither seal. A new owner or mode breaks only the first.
std::string seal_by_change(disk::FileSystem& disk, const std::string& path) {
  return fmt::format("kestrel seal 1\n{}\n", disk.stat(path).value_or(disk::Stat{}).changed_ns);
}

std::string seal_by_birth(const std::string& path, std::string_view text) {
  const auto born_ns = birth_ns(path);
  return born_ns ? fmt::format("{}\n{}", *born_ns, text) : "";
}

// A backup made of hard links keeps the very files, with their times of birth. So its seal must not outlast this start.
void break_linked_seal(disk::FileSystem& disk, const std::string& path) {
  if (disk.stat(path).value_or(disk::Stat{}).names < 2) return;
  if (const auto seal = disk.open(path, disk::Access::write); seal && (*seal)->resize(1)) std::ignore = (*seal)->sync();
}

// A full disk has no room for a new file, but most take new bytes in an old one. A torn write only breaks the seal.
bool save(disk::FileSystem& disk, const std::string& path, std::string_view text) {
  if (disk::replace_file(disk, path, as_bytes(text), disk::Access::create_private)) return true;
  if (disk.stat(path).value_or(disk::Stat{}).names != 1) return false;
  const auto file = disk.open(path, disk::Access::write);
  return file && (*file)->write(0, as_bytes(text)) && (*file)->resize(text.size()) && (*file)->sync();
}

}  // namespace

link::Starts count_start(disk::FileSystem& disk, const std::string& state) {
  constexpr std::string_view kFirstLine = "kestrel starts 1\n";
  constexpr std::size_t kTokensMax = 5;
  const std::string path = disk::join(state, "starts"), seal_path = path + "-seal";
  const std::string text = read_text(disk, path);
  std::istringstream numbers(text.starts_with(kFirstLine) ? text.substr(kFirstLine.size()) : "");
  link::Starts starts{.tokens = {static_cast<std::uint32_t>(random_seed())}, .date_ms = calendar_ms()};
  numbers >> starts.count >> starts.series;
  for (std::uint32_t token = 0; starts.tokens.size() < kTokensMax && numbers >> token;) starts.tokens.push_back(token);
  const std::string seal = read_text(disk, seal_path);
  const bool from_earlier_release = seal.empty() && starts.tokens.size() == 1;
  const std::string by_birth = seal_by_birth(path, text);
  const bool is_sealed =
      seal.starts_with(seal_by_change(disk, path)) || (!by_birth.empty() && seal.ends_with(by_birth));
  const bool set_back = !from_earlier_release && !is_sealed;
  if (starts.count++ == 0 || set_back) starts.series = starts.tokens[0] | 1;
  const std::string counted =
      fmt::format("{}{}\n{}\n{}\n", kFirstLine, starts.count, starts.series, fmt::join(starts.tokens, " "));
  break_linked_seal(disk, seal_path);
  if (!save(disk, path, counted)) starts.count = 0;
  // If this fails, the next start begins a new series.
  const std::string sealed = seal_by_change(disk, path) + seal_by_birth(path, counted);
  std::ignore = save(disk, seal_path, sealed);
  return starts;
}

}  // namespace kestrel::host
