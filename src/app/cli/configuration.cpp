#include "app/cli/configuration.hpp"

#include "app/cli/places.hpp"
#include "app/cli/settings_file.hpp"
#include "app/cli/values.hpp"
#include "core/disk/files.hpp"

namespace kestrel::cli {
namespace {

constexpr std::string_view kFormat = "1";

Status apply(const SettingsFile& file, const Option& option) {
  const auto set = [&](std::string_view value) -> Status {
    if (!option.is_path) return option.set(value);
    const std::string path = KESTREL_TRY(parse_path(trimmed(value)));
    return option.set(path.starts_with('/') ? path : disk::join(disk::parent_of(file.path()), path));
  };
  return file.visit(option.name, option.repeats, set);
}

}  // namespace

Status apply_configuration(const std::string& path, const std::set<std::string>& known,
                           std::span<const Option* const> open) {
  const Result<SettingsFile> file = SettingsFile::read(path.empty() ? default_places().configuration : path);
  if (!file && path.empty() && file.error().kind == Error::Kind::not_found) return {};
  if (!file) return tl::unexpected(file.error());
  KESTREL_TRY(file->check(kFormat, known));
  for (const Option* option : open) KESTREL_TRY(apply(*file, *option));
  return {};
}

}  // namespace kestrel::cli
