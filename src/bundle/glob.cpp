#include "bundle/glob.hpp"

#include <utf8proc.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cwctype>

namespace kestrel::bundle {
namespace {

// Each character is its own bytes as one number, which keeps their order. A stray byte stands for itself.
std::u32string characters_of(std::string_view text) {
  std::u32string characters;
  while (!text.empty()) {
    const auto ones = [](char byte) { return static_cast<std::size_t>(std::countl_one(static_cast<uint8_t>(byte))); };
    std::size_t size = ones(text[0]);
    const auto continues = [&](char byte) { return ones(byte) == 1; };
    if (size < 2 || size > 4 || size > text.size() || !std::ranges::all_of(text.substr(1, size - 1), continues)) {
      size = 1;
    }
    char32_t character = 0;
    for (const char byte : text.substr(0, size)) character = character << 8 | static_cast<std::uint8_t>(byte);
    characters += character;
    text.remove_prefix(size);
  }
  return characters;
}

char32_t take_character(std::u32string_view& rest) {
  if (rest.size() > 1 && rest[0] == '\\') rest.remove_prefix(1);
  const char32_t character = rest[0];
  rest.remove_prefix(1);
  return character;
}

// For a character beyond ASCII. It goes by Unicode's categories, since a machine may have no locale that knows them.
bool is_in_class(char32_t character, std::string_view name) {
  // Each class, and how the names of its categories begin.
  constexpr std::array<std::pair<std::string_view, std::string_view>, 10> kClasses{{{"upper", "Lu Lt"},
                                                                                    {"lower", "Ll"},
                                                                                    {"alpha", "L M"},
                                                                                    {"alnum", "L M N"},
                                                                                    {"punct", "P S"},
                                                                                    {"space", "Z"},
                                                                                    {"blank", "Zs"},
                                                                                    {"cntrl", "Cc"},
                                                                                    {"graph", "L M N P S"},
                                                                                    {"print", "L M N P S Zs"}}};
  std::basic_string<utf8proc_uint8_t> bytes;
  for (; character != 0; character >>= 8) bytes.insert(bytes.begin(), static_cast<utf8proc_uint8_t>(character));
  utf8proc_int32_t point = 0;
  if (utf8proc_iterate(bytes.data(), std::ssize(bytes), &point) < 0 || point < 128) return false;
  const std::string_view category = utf8proc_category_string(point);
  const auto* const found = std::ranges::find(kClasses, name, [](const auto& it) { return it.first; });
  if (found == kClasses.end()) return false;
  const std::string listed = ' ' + std::string(found->second) + ' ';
  const auto lists = [&](std::string_view it) { return listed.find(' ' + std::string(it) + ' ') != std::string::npos; };
  return lists(category) || lists(category.substr(0, 1));
}

}  // namespace

// Takes what follows a '['. False, taking nothing, if no ']' closes it.
bool Glob::take_set(std::u32string_view& rest, Step& step) {
  std::u32string_view in = rest;
  Step set{.negated = in.starts_with('!') || in.starts_with('^')};
  if (set.negated) in.remove_prefix(1);
  for (bool first = true; !in.empty() && (first || in[0] != ']'); first = false) {
    if (const std::size_t end = in.find(U":]", 2); in.starts_with(U"[:") && end != std::u32string_view::npos) {
      const std::wctype_t type = std::wctype(set.classes.emplace_back(in.begin() + 2, in.begin() + end).c_str());
      for (char32_t ascii = 1; ascii < 128; ++ascii) {
        if (std::iswctype(ascii, type) != 0) set.ranges.emplace_back(ascii, ascii);
      }
      in.remove_prefix(end + 2);
      continue;
    }
    const char32_t low = take_character(in);
    const bool range = in.size() > 1 && in[0] == '-' && in[1] != ']';
    if (range) in.remove_prefix(1);
    set.ranges.emplace_back(low, range ? take_character(in) : low);
  }
  if (in.empty()) return false;
  rest = in.substr(1);
  step = std::move(set);
  return true;
}

Glob::Glob(std::string_view pattern) {
  const std::u32string characters = characters_of(pattern);
  for (std::u32string_view rest = characters; !rest.empty();) {
    Step& step = steps_.emplace_back();
    const bool starts_name = rest.size() == characters.size() || *(rest.data() - 1) == '/';
    if (const std::size_t stars = std::min(rest.find_first_not_of('*'), rest.size()); stars > 0) {
      rest.remove_prefix(stars);
      step.kind = stars == 1 ? Step::Kind::name_part : Step::Kind::anything;
      if (stars > 1 && starts_name && rest.starts_with('/')) {
        rest.remove_prefix(1);
        step.kind = Step::Kind::folders;
      }
      continue;
    }
    const char32_t lead = rest[0];
    const char32_t character = take_character(rest);
    if (lead == '?') {
      step.negated = true;
    } else if (lead != '[' || !take_set(rest, step)) {
      step = {.ranges = {{character, character}}, .wild = false};
    }
  }
}

bool Glob::Step::takes(char32_t character) const {
  const auto holds = [&](const auto& range) { return range.first <= character && character <= range.second; };
  const auto has = [&](const std::string& name) { return is_in_class(character, name); };
  const bool listed = std::ranges::any_of(ranges, holds) || std::ranges::any_of(classes, has);
  return !(wild && character == '/') && listed != negated;
}

bool Glob::matches(std::string_view path) const {
  const std::u32string text = characters_of(path);
  std::vector<bool> reached(text.size() + 1);  // whether the steps so far can match that many characters
  reached[0] = true;
  for (const Step& step : steps_) {
    std::vector<bool> next(reached.size());
    next[0] = reached[0] && step.kind != Step::Kind::one;
    bool earlier = false;
    for (std::size_t i = 0; i < text.size(); ++i) {
      earlier = earlier || reached[i];
      switch (step.kind) {
        case Step::Kind::one:
          next[i + 1] = reached[i] && step.takes(text[i]);
          break;
        case Step::Kind::name_part:
          next[i + 1] = reached[i + 1] || (next[i] && text[i] != '/');
          break;
        case Step::Kind::anything:
          next[i + 1] = reached[i + 1] || earlier;
          break;
        case Step::Kind::folders:
          next[i + 1] = reached[i + 1] || (earlier && text[i] == '/');
          break;
      }
    }
    reached = std::move(next);
  }
  return reached.back();
}

}  // namespace kestrel::bundle
