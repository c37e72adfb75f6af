#include "cli/cost.hpp"

#include <fmt/format.h>

#include "bundle/names.hpp"
#include "cli/text.hpp"
#include "rate/filters.hpp"

namespace kestrel::cli {
namespace {

constexpr std::size_t kArchivesShownMax = 3;
constexpr std::uint64_t kArchiveShareMin = 10;  // one that is under one part in this many of the cost is not named

}  // namespace

void describe_cost(const release::Published& published, JsonFields& fields, std::vector<std::string>& sentences) {
  const auto with_headers = [&](std::uint64_t bytes) {
    return bytes * static_cast<std::uint64_t>(rate::kPacketBytes) / published.head.geometry.symbol_bytes;
  };
  const std::uint64_t update = with_headers(published.update_bytes), first = with_headers(published.wire_bytes);
  if (!published.unchanged && published.compared_number) {
    sentences.push_back(fmt::format("A machine that has v{} will fetch about {}, and one that has nothing about {}.",
                                    *published.compared_number, size_text(update), size_text(first)));
  } else if (!published.unchanged) {
    sentences.push_back(fmt::format("A machine that has nothing will fetch about {}.", size_text(first)));
  }

  std::vector<std::string> archives;
  for (const release::Archive& archive : published.archives) {
    if (archive.new_bytes < published.update_bytes / kArchiveShareMin) break;
    archives.push_back(archive.path);
    if (archives.size() > kArchivesShownMax) continue;
    sentences.push_back(fmt::format(
        "{} is a compressed archive, so little of the earlier one can be reused, and it costs about {}. If its "
        "contents have changed less than that, publish them unpacked.",
        bundle::shown(archive.path == "." ? published.head.name : archive.path),
        size_text(with_headers(archive.new_bytes))));
  }
  fields.insert(fields.end(), {{"fetch_bytes", update}, {"first_fetch_bytes", first}, {"archives", archives}});
}

}  // namespace kestrel::cli
