#include "host/start_count.hpp"

#include <fmt/format.h>

#include <sstream>

#include "disk/files.hpp"
#include "host/clock.hpp"
#include "host/system.hpp"

namespace kestrel::host {

link::Starts count_start(disk::FileSystem& disk, const std::string& state) {
  constexpr std::string_view kFirstLine = "kestrel starts 1\n";
  constexpr std::uint64_t kFileBytesMax = 256;
  constexpr std::size_t kTokensMax = 5;
  const std::string path = disk::join(state, "starts");
  const Bytes saved = disk::read_file(disk, path, kFileBytesMax).value_or(Bytes{});
  const std::string_view text = as_text(saved);
  std::istringstream numbers(std::string(text.starts_with(kFirstLine) ? text.substr(kFirstLine.size()) : ""));
  link::Starts starts{.tokens = {static_cast<std::uint32_t>(random_seed())}, .date_ms = calendar_ms()};
  numbers >> starts.count >> starts.series;
  if (starts.count++ == 0) starts.series = starts.tokens[0] | 1;
  for (std::uint32_t token = 0; starts.tokens.size() < kTokensMax && numbers >> token;) starts.tokens.push_back(token);
  const std::string counted =
      fmt::format("{}{}\n{}\n{}\n", kFirstLine, starts.count, starts.series, fmt::join(starts.tokens, " "));
  if (!disk::replace_file(disk, path, as_bytes(counted), disk::Access::create_private)) starts.count = 0;
  return starts;
}

}  // namespace kestrel::host
