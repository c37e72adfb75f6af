#include "app/cli/patterns.hpp"

#include <filesystem>

#include "bundle/letter_case.hpp"
#include "bundle/names.hpp"
#include "core/disk/files.hpp"

namespace kestrel::cli {
namespace {

constexpr std::size_t kNone = std::string::npos;

std::string normal(const std::string& path) { return std::filesystem::path(path).lexically_normal(); }

// As a pattern from the top that matches nothing else.
std::string exactly(const std::string& place) {
  std::string pattern = "/";
  for (const char letter : place) {
    if (std::string_view("\\*?[").find(letter) != kNone) pattern += '\\';
    pattern += letter;
  }
  return pattern;
}

// Follows as much of an absolute path as exists. Its last name may be a link that is itself to be left out.
std::vector<std::string> patterns_from_top(disk::FileSystem& disk, const std::string& top, const std::string& path) {
  std::size_t slash = path.rfind('/', path.find_last_not_of('/'));
  while (slash > 0 && !disk.resolve(path.substr(0, slash))) slash = path.rfind('/', slash - 1);
  const std::string rest = path.substr(slash);
  if (const std::optional<std::string> lead = publish::place_in(disk, top, path.substr(0, slash + 1)))
    return {normal(exactly(*lead) + rest), normal(exactly(*lead + rest))};
  if (const std::optional<std::string> linked = publish::place_in(disk, top, path)) return {exactly(*linked)};
  return {};
}

// Whether the part of a pattern that leads from `here` into the bundle is also the name of a folder in the bundle.
bool begins_with_own_folder(disk::FileSystem& disk, const std::string& top, const std::filesystem::path& here,
                            const std::string& pattern) {
  for (std::size_t end = pattern.find('/', 1); end != kNone; end = pattern.find('/', end + 1)) {
    const std::string lead = pattern.substr(0, end + 1);
    if (publish::place_in(disk, top, here / lead)) return disk.stat(fmt::format("{}/{}", top, lead)).has_value();
  }
  return false;
}

// It overlooks the slashes of Windows, and a "~" that no shell has expanded.
std::string loosened(std::string pattern) {
  std::ranges::replace(pattern, '\\', '/');
  return normal(pattern.starts_with("~/") ? "/**" + pattern.substr(1) : pattern);
}

std::optional<std::string> find_near_miss(disk::FileSystem& disk, const publish::Input& input,
                                          const std::string& typed) {
  const bool has_set = typed.find('[') != kNone;  // which may be about letter case
  const auto fold = [&](const std::string& text) { return has_set ? text : bundle::fold_case(text); };
  const std::string pattern = loosened(fold(typed));
  bundle::Exclusions from_top, from_root;
  const std::filesystem::path here = disk.resolve(".").value_or("/");
  from_top.add(pattern);
  for (const std::string& one : patterns_from_top(disk, input.top, here / typed)) from_top.add(fold(one));
  if (pattern.find('/') < pattern.find_last_not_of('/') && !pattern.starts_with('*'))
    from_root.add(normal(std::filesystem::path(exactly(fold(here.native()))) / pattern));
  const bundle::Tree& tree = input.scan.tree;
  const std::string top = fold(input.top);
  for (std::uint32_t at = 1; at < tree.entries().size(); ++at) {
    const std::string path = fold(tree.path(at));
    const bool is_folder = tree.entries()[at].kind != bundle::Entry::Kind::file;  // a shell ends a link with '/' too
    if (from_top.match(path, is_folder) || from_root.match(disk::join(top, path).substr(1), is_folder))
      return tree.path(at);
  }
  return std::nullopt;
}

}  // namespace

bundle::Exclusions exclusions_for(disk::FileSystem& disk, const std::string& top,
                                  std::span<const std::string> patterns) {
  const std::filesystem::path here = disk.resolve(".").value_or("/");
  bundle::Exclusions exclusions;
  for (const std::string& pattern : patterns) {
    const auto add_by_way_of = [&](const std::string& path) {
      for (const std::string& one : patterns_from_top(disk, top, path)) exclusions.add(one, pattern);
    };
    exclusions.add(pattern);
    add_by_way_of(fmt::format("{}/{}", top, pattern));
    const std::string first = pattern.substr(0, pattern.find('/'));
    if (first == pattern || first.starts_with('*')) continue;  // no shell has completed that
    if (first == "." || first == ".." || !begins_with_own_folder(disk, top, here, pattern))
      add_by_way_of(here / pattern);
  }
  return exclusions;
}

Result<std::vector<std::string>> find_idle_patterns(disk::FileSystem& disk, const publish::Input& input,
                                                    std::span<const std::string> patterns) {
  std::vector<std::string> idle;
  for (const std::string& pattern : patterns) {
    if (std::ranges::count(input.scan.excluded, pattern, &bundle::Scan::Excluded::pattern) > 0) continue;
    if (const std::optional<std::string> path = find_near_miss(disk, input, pattern)) {
      return failure(Error::Kind::bad_input,
                     "--exclude {} leaves nothing out, but may be meant for {}. To leave that out, give --exclude {}. "
                     "To publish it, drop the pattern",
                     bundle::shown(pattern), bundle::shown(disk::join(input.top, *path)),
                     bundle::shown(exactly(*path)));
    }
    idle.push_back(pattern);
  }
  return idle;
}

}  // namespace kestrel::cli
