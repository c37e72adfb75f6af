#include "bundle/exclusions.hpp"

#include <fnmatch.h>

namespace kestrel::bundle {
namespace {

// "a/**/b" matches "a/b" too.
bool glob_matches(const std::string& glob, const char* path) {
  if (::fnmatch(glob.c_str(), path, glob.find("**") == std::string::npos ? FNM_PATHNAME : 0) == 0) return true;
  const std::size_t at = glob.find("**/");
  return at != std::string::npos && glob_matches(std::string(glob).erase(at, 3), path);
}

}  // namespace

void Exclusions::add(std::string_view pattern, std::string_view as_typed) {
  const bool only_folders = pattern.ends_with('/');
  while (pattern.ends_with('/')) pattern.remove_suffix(1);
  const bool from_top = pattern.find('/') != std::string_view::npos;
  if (pattern.starts_with("./")) pattern.remove_prefix(1);
  while (pattern.starts_with('/')) pattern.remove_prefix(1);
  patterns_.push_back({std::string(as_typed), std::string(pattern), from_top, only_folders});
}

// A name such as "map [old]" also matches itself.
bool Exclusions::Pattern::matches(const std::string& path) const {
  const char* part = &path[from_top ? 0 : path.rfind('/') + 1];
  return glob == part || glob_matches(glob, part);
}

std::optional<std::string> Exclusions::match(const std::string& path, bool is_folder) const {
  for (const Pattern& pattern : patterns_) {
    if ((is_folder || !pattern.only_folders) && pattern.matches(path)) return pattern.as_typed;
  }
  return std::nullopt;
}

}  // namespace kestrel::bundle
