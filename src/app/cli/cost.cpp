#include "app/cli/cost.hpp"

#include <fmt/format.h>

#include "app/cli/text.hpp"
#include "bundle/names.hpp"

namespace kestrel::cli {
namespace {

constexpr std::uint64_t kForeignBytesMin = 100'000;  // less is not worth a remark

}  // namespace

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
  if (patch.foreign_bytes > std::max(kForeignBytesMin, (patch.spared_bytes + patch.left_bytes) / 4)) {
    remarks.push_back(
        fmt::format("{} of the changed data, as in {}, comes from another deflater than zlib, such as zlib-ng, "
                    "libdeflate, Go's or the gzip command. From zlib, or unpacked, it would make a smaller patch.",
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
