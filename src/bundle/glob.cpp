#include "bundle/glob.hpp"

#include <algorithm>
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

}  // namespace

// Takes what follows a '['. False, taking nothing, if no ']' closes it.
bool Glob::take_set(std::u32string_view& rest, Step& step) {
  std::u32string_view in = rest;
  Step set{.negated = in.starts_with('!') || in.starts_with('^')};
  if (set.negated) in.remove_prefix(1);
  for (bool first = true; !in.empty() && (first || in[0] != ']'); first = false) {
    if (const std::size_t end = in.find(U":]", 2); in.starts_with(U"[:") && end != std::u32string_view::npos) {
      const std::wctype_t type = std::wctype(std::string(in.begin() + 2, in.begin() + end).c_str());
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
  return !(wild && character == '/') && std::ranges::any_of(ranges, holds) != negated;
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
