// Patterns of paths that a scan leaves out.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bundle/glob.hpp"

namespace kestrel::bundle {

// Shell wildcards, placed as in a .gitignore. A pattern without a '/' matches a name at any depth, and one with a '/'
// matches the path from the top. A '/' at its end matches only folders. Only "**" reaches across a '/'.
class Exclusions {
 public:
  void add(std::string_view pattern) { add(pattern, pattern); }
  // For a pattern that was derived from what the user typed.
  void add(std::string_view pattern, std::string_view as_typed);

  // The first pattern, as typed, that matches a path. The path is relative to the top.
  [[nodiscard]] std::optional<std::string> match(const std::string& path, bool is_folder) const;

 private:
  struct Pattern {
    std::string as_typed, text;
    Glob glob;
    bool from_top, only_folders;
    [[nodiscard]] bool matches(const std::string& path) const;
  };
  std::vector<Pattern> patterns_;
};

}  // namespace kestrel::bundle
