#include "cli/cost.hpp"

#include <fmt/format.h>

#include "bundle/names.hpp"
#include "cli/text.hpp"

namespace kestrel::cli {

std::string cost_text(const publish::Published& published) {
  const std::optional<std::uint64_t> update = published.update_bytes();
  if (!update) return fmt::format("{} to send", size_text(published.wire_bytes));
  return fmt::format("{} to send to a machine that has v{}, and {} to an empty one", size_text(*update),
                     published.compared_number.value_or(0), size_text(published.wire_bytes));
}

std::vector<std::string> remarks_on_patch(const publish::Published& published) {
  const publish::PatchCost& patch = published.patch;
  if (!patch.problem.empty())
    return {fmt::format("There is no patch, which might have made this update smaller: {}.", patch.problem)};
  std::vector<std::string> remarks;
  if (patch.pays()) {
    remarks.push_back(
        fmt::format("A patch of {} takes the place of {}.", size_text(patch.bytes), size_text(patch.spared_bytes)));
  }
  if (patch.foreign_bytes > (patch.spared_bytes + patch.left_bytes) / 4) {
    remarks.push_back(
        fmt::format("This update would be smaller if zlib had compressed {} of it, as in {}. Another deflater did, "
                    "such as zlib-ng, libdeflate, Go's or the gzip command.",
                    size_text(patch.foreign_bytes),
                    bundle::shown(patch.foreign_file.empty() ? published.head.name : patch.foreign_file)));
  }
  return remarks;
}

JsonFields cost_fields(const publish::Published& published) {
  const std::optional<std::uint64_t> update = published.update_bytes();
  return {{"update_bytes", update ? JsonValue(*update) : JsonValue()},
          {"patch_bytes", published.patch.pays() ? JsonValue(published.patch.bytes) : JsonValue()}};
}

}  // namespace kestrel::cli
