#include "fleet/census/site_key.hpp"

#include <cctype>
#include <utility>

#include "bundle/letter_case.hpp"

namespace kestrel::census {

std::string site_key(std::string_view label) {
  std::string key;
  bool after_digit = false, after_gap = false;
  for (const unsigned char letter : bundle::fold_case(bundle::blank_punctuation(label))) {
    if (std::isspace(letter) != 0 || std::ispunct(letter) != 0) {
      after_gap = true;
      continue;
    }
    const bool is_digit = std::isdigit(letter) != 0;
    if (std::exchange(after_gap, false) && after_digit && is_digit) key += ' ';  // ward 1-1 is not ward 11
    after_digit = is_digit;
    key += static_cast<char>(letter);
  }
  return key.empty() ? bundle::fold_case(label) : key;
}

}  // namespace kestrel::census
