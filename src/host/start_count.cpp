#include "host/start_count.hpp"

#include <charconv>

#include "disk/files.hpp"

namespace kestrel::host {

std::uint32_t count_start(disk::FileSystem& disk, const std::string& state) {
  constexpr std::string_view kFirstLine = "kestrel starts 1\n";
  constexpr std::uint64_t kFileBytesMax = 64;
  const std::string path = disk::join(state, "starts");
  const Bytes saved = disk::read_file(disk, path, kFileBytesMax).value_or(Bytes{});
  const std::string_view text = as_text(saved);
  std::uint32_t starts = 0;
  if (text.starts_with(kFirstLine)) std::from_chars(text.data() + kFirstLine.size(), text.data() + text.size(), starts);
  ++starts;
  const std::string counted = fmt::format("{}{}\n", kFirstLine, starts);
  return disk::replace_file(disk, path, as_bytes(counted), disk::Access::create_private) ? starts : 0;
}

}  // namespace kestrel::host
