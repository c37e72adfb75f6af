// Follows base64 text across the lines of a mail, a comment or a quoted string.
#pragma once

#include <bitset>
#include <utility>

#include "core/base/bytes.hpp"

namespace kestrel::publish {

class Base64Letters {
 public:
  static constexpr int kFiller = -1, kEnd = -2;

  // The next byte's six bits, or one of the above.
  int take(std::uint8_t byte) {
    constexpr std::string_view kLetters = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
    const auto letter = static_cast<char>(byte);
    const bool spelt = std::exchange(escaped_, letter == '\\') && letter != '/';
    if (spelt || std::string_view(" \t\r\n\\#>").find(letter) != std::string_view::npos) return kFiller;
    const std::size_t value = kLetters.find(letter);
    return value == std::string_view::npos ? kEnd : static_cast<int>(value);
  }

 private:
  bool escaped_ = false;
};

// Starts in one run of letters that lie a multiple of four apart give the same bytes, so only the first is decoded.
class Base64Run {
 public:
  // Takes the bytes up to the next start, in any number of pieces.
  void pass(ByteView bytes) {
    for (; !bytes.empty() && decoded_.any(); bytes = bytes.subspan(1)) {
      const int value = letters_.take(bytes.front());
      if (value == Base64Letters::kEnd) end();
      if (value >= 0) place_ = (place_ + 1) % decoded_.size();
    }
  }
  // For bytes that are skipped unseen.
  void end() { decoded_.reset(); }

  // Whether the start that has been reached is yet to be decoded.
  bool take_start() {
    // A backslash before it would make a filler of its first letter.
    if (decoded_.none() || Base64Letters(letters_).take('A') < 0) *this = {};
    const bool is_new = !decoded_[place_];
    decoded_.set(place_);
    return is_new;
  }

 private:
  Base64Letters letters_;
  std::bitset<4> decoded_;
  std::size_t place_ = 0;
};

}  // namespace kestrel::publish
