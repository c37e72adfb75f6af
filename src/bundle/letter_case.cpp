#include "bundle/letter_case.hpp"

#include <utf8proc.h>

#include <cctype>
#include <cstdlib>
#include <memory>

#include "core/base/bytes.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::u32string_view kLikePunctuation = U"\u00B4\u02BB\u02BC\u02BE\u02BF\u2212";  // apostrophes, and a minus

}  // namespace

std::string fold_case(std::string_view text) {
  // NOLINTNEXTLINE(clang-analyzer-optin.core.EnumCastOutOfRange): the library's options are flags
  const auto options =
      static_cast<utf8proc_option_t>(UTF8PROC_CASEFOLD | UTF8PROC_COMPOSE | UTF8PROC_COMPAT | UTF8PROC_STABLE);
  utf8proc_uint8_t* mapped = nullptr;
  const utf8proc_ssize_t size = utf8proc_map(as_bytes(text).data(), std::ssize(text), &mapped, options);
  const std::unique_ptr<utf8proc_uint8_t, decltype(&std::free)> owner(mapped, &std::free);
  if (size >= 0) return std::string(as_text(ByteView(mapped, static_cast<std::size_t>(size))));

  std::string lower(text);
  for (char& letter : lower) letter = static_cast<char>(std::tolower(static_cast<unsigned char>(letter)));
  return lower;
}

std::string blank_punctuation(std::string_view text) {
  std::string blanked;
  while (!text.empty()) {
    utf8proc_int32_t code = 0;
    const auto size = static_cast<std::size_t>(
        std::max<utf8proc_ssize_t>(1, utf8proc_iterate(as_bytes(text).data(), std::ssize(text), &code)));
    const utf8proc_category_t kind = utf8proc_category(code);
    const bool is_punctuation = kind >= UTF8PROC_CATEGORY_PC && kind <= UTF8PROC_CATEGORY_PO;
    const bool is_gap = kind >= UTF8PROC_CATEGORY_ZS && kind <= UTF8PROC_CATEGORY_CF;
    const bool looks_so = kLikePunctuation.find(static_cast<char32_t>(code)) != std::u32string_view::npos;
    blanked += size > 1 && (is_punctuation || is_gap || looks_so) ? " " : text.substr(0, size);
    text.remove_prefix(size);
  }
  return blanked;
}

}  // namespace kestrel::bundle
