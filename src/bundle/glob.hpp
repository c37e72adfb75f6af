// Matches a path against shell wildcards.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace kestrel::bundle {

// '?' and '[...]' match one character of UTF-8, and '*' any number, but none of them a '/'. "**" matches anything, and
// "**/" at the start or after a '/' matches any number of folders, even none. fnmatch(3) has no "**", and counts
// characters only under a locale that a machine may lack.
class Glob {
 public:
  explicit Glob(std::string_view pattern);

  // Takes time in proportion to the two lengths multiplied, whatever the wildcards.
  [[nodiscard]] bool matches(std::string_view path) const;

 private:
  struct Step {
    enum class Kind : std::uint8_t { one, name_part, anything, folders } kind = Kind::one;
    // For `one`: the characters that it lists, or with `negated` those that it does not take.
    std::vector<std::pair<char32_t, char32_t>> ranges;
    std::vector<std::string> classes;  // such as "upper". `ranges` has their members in ASCII
    bool negated = false;
    bool wild = true;
    [[nodiscard]] bool takes(char32_t character) const;
  };
  static bool take_set(std::u32string_view& rest, Step& step);

  std::vector<Step> steps_;
};

}  // namespace kestrel::bundle
