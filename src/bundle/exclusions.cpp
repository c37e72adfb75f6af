#include "bundle/exclusions.hpp"

namespace kestrel::bundle {

void Exclusions::add(std::string_view pattern, std::string_view as_typed) {
  const bool only_folders = pattern.ends_with('/');
  while (pattern.ends_with('/')) pattern.remove_suffix(1);
  const bool from_top = pattern.find('/') != std::string_view::npos;
  if (pattern.starts_with("./")) pattern.remove_prefix(1);
  while (pattern.starts_with('/')) pattern.remove_prefix(1);
  patterns_.push_back({std::string(as_typed), std::string(pattern), Glob(pattern), from_top, only_folders});
}

// A name such as "map [old]" also matches itself.
bool Exclusions::Pattern::matches(const std::string& path) const {
  const char* part = &path[from_top ? 0 : path.rfind('/') + 1];
  return text == part || glob.matches(part);
}

std::optional<std::string> Exclusions::match(const std::string& path, bool is_folder) const {
  for (const Pattern& pattern : patterns_) {
    if ((is_folder || !pattern.only_folders) && pattern.matches(path)) return pattern.as_typed;
  }
  return std::nullopt;
}

}  // namespace kestrel::bundle
