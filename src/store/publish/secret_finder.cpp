#include "store/publish/secret_finder.hpp"

#include <openssl/evp.h>

#include <charconv>
#include <cstring>

namespace kestrel::publish {
namespace {

constexpr char kForeign = 0;  // no form has this byte
constexpr char kFiller = 1;   // it may come between two letters of a form

// What each byte counts as: one of the above, or a letter in lower case.
constexpr std::array<char, 256> kMeanings = [] {
  std::array<char, 256> meanings{};
  for (const char letter : std::string_view("0123456789+/")) meanings[letter] = letter;
  for (char letter = 'a'; letter <= 'z'; ++letter) meanings[letter] = meanings[letter - 'a' + 'A'] = letter;
  meanings[0] = meanings['\r'] = meanings['\n'] = meanings[' '] = meanings['\t'] = meanings['\\'] = kFiller;
  meanings['#'] = meanings['>'] = kFiller;  // they begin the lines of a comment or a quotation
  return meanings;
}();

enum class Case : std::uint8_t { lower, kept };

std::string letters_of(ByteView bytes, Case letter_case = Case::lower) {
  std::string letters(bytes.size(), kForeign);
  char* end = letters.data();
  bool escaped = false;  // a quoted string spells its line breaks and tabs with letters
  for (const std::uint8_t byte : bytes) {
    if (byte == 0) continue;
    const bool spelt = escaped && (byte == 'n' || byte == 'r' || byte == 't');
    if (kMeanings[byte] > kFiller && !spelt)
      *end++ = letter_case == Case::kept ? static_cast<char>(byte) : kMeanings[byte];
    escaped = byte == '\\';
  }
  letters.resize(end - letters.data());
  return letters;
}

// Only whole groups of three bytes, since the letters of a partial one depend on what follows.
std::string base64_letters(ByteView bytes) {
  Bytes text(bytes.size() / 3 * 4 + 1);
  EVP_EncodeBlock(text.data(), bytes.data(), static_cast<int>(bytes.size() / 3 * 3));
  return letters_of(text);
}

// For each width of text, and each place at which it can begin.
std::vector<std::string> base64_forms(const std::string& text) {
  std::vector<std::string> forms;
  for (const std::size_t nuls : {0, 1, 3}) {
    std::string wide;
    for (const char letter : text) wide += std::string(nuls, '\0') + letter;
    // Without its first NULs, it is common to both byte orders.
    for (std::size_t skip = 0; skip < 3; ++skip) forms.push_back(base64_letters(as_bytes(wide).subspan(nuls + skip)));
  }
  return forms;
}

constexpr std::size_t kPieceLetters = sizeof(std::uint64_t), kParts = 3;

std::uint64_t piece_at(std::string_view letters, std::size_t at) {
  std::uint64_t piece = 0;
  std::memcpy(&piece, &letters[at], kPieceLetters);
  return piece;
}

}  // namespace

void SecretFinder::add(ByteView secret) {
  const std::string hex = to_hex(secret);
  const std::size_t first = forms_.size();
  forms_.push_back(hex);
  std::ranges::copy(base64_forms(hex), std::back_inserter(forms_));
  shortest_ = std::min(shortest_, hex.size() / kParts);
  for (std::size_t form = first; form < forms_.size(); ++form) {
    for (std::size_t at = 0; at + kPieceLetters <= forms_[form].size(); ++at)
      pieces_.emplace(piece_at(forms_[form], at), Place{form, at});
  }
}

// A part that counts covers one of these pieces, and is found by following the form from there in both directions.
bool SecretFinder::is_among(std::string_view letters) const {
  for (std::size_t at = 0; at + kPieceLetters <= letters.size(); at += shortest_ - kPieceLetters) {
    for (auto [piece, end] = pieces_.equal_range(piece_at(letters, at)); piece != end; ++piece) {
      const std::string_view form = forms_[piece->second.form];
      const std::size_t place = piece->second.at, part = form.size() / kParts;
      std::size_t back = 0;
      while (back < std::min(at, place) && letters[at - back - 1] == form[place - back - 1]) ++back;
      if (place - back + part <= form.size() && letters.substr(at - back, part) == form.substr(place - back, part))
        return true;
    }
  }
  return false;
}

// Only the value of a key file's setting is tried, since lists of hashes look the same and each try is slow.
bool SecretFinder::is_key(ByteView before, std::string_view letters) const {
  constexpr std::size_t kSettingBytesMax = 128;
  crypto::Secret key{};
  if (letters.size() != 2 * key.size()) return false;
  const std::string setting = letters_of(before.last(std::min(before.size(), kSettingBytesMax)));
  if (!setting.ends_with("privatekey") && !setting.ends_with("recoverykey")) return false;
  for (std::size_t at = 0; at < key.size(); ++at) std::from_chars(&letters[2 * at], &letters[2 * at] + 2, key[at], 16);
  return keys_.contains(crypto::public_key(key));
}

// A key that is known only by its public half has no forms to look for, but its setting's name has.
bool SecretFinder::encodes_key(ByteView run, std::string_view letters) const {
  static const std::vector<std::string> kSetting = [] {
    std::vector<std::string> forms = base64_forms("private-key");
    std::ranges::copy(base64_forms("recovery-key"), std::back_inserter(forms));
    return forms;
  }();
  if (std::ranges::none_of(kSetting, [&](const auto& form) { return letters.find(form) != std::string_view::npos; }))
    return false;
  const std::string text = letters_of(run, Case::kept) + "AAA";
  for (std::size_t skip = 0; skip < 4; ++skip) {
    const std::size_t groups = (text.size() - skip) / 4;
    Bytes decoded(3 * groups);
    EVP_DecodeBlock(decoded.data(), as_bytes(text).subspan(skip).data(), static_cast<int>(4 * groups));
    if (is_in(decoded)) return true;
  }
  return false;
}

bool SecretFinder::is_in(ByteView bytes) const {
  const auto foreign = [&](std::size_t at) { return kMeanings[bytes[at]] == kForeign; };
  // A copy covers one of these places, and in most data the run of letters around each is far too short.
  for (std::size_t place = shortest_ - 1; place < bytes.size(); place += shortest_) {
    std::size_t start = place + 1;
    while (start > 0 && !foreign(start - 1)) --start;
    while (place < bytes.size() && !foreign(place)) ++place;
    if (place < start + shortest_) continue;
    const ByteView run = bytes.subspan(start, place - start);
    const std::string letters = letters_of(run);
    if (is_among(letters) || is_key(bytes.first(start), letters) || encodes_key(run, letters)) return true;
  }
  return false;
}

}  // namespace kestrel::publish
