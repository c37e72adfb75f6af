// Recognises a secret's hex digits in the forms that editors, shells and mail programs give them.
#pragma once

#include <set>
#include <unordered_map>

#include "core/crypto/signature.hpp"

namespace kestrel::publish {

// The forms are UTF-8, UTF-16 and UTF-32 of either byte order and letter case, and base64. Each may be broken into
// lines, which may be indented or quoted in a string.
//
// A database or a disk image keeps its content in pages, which may lie in any order. So any third of a form counts.
class SecretFinder {
 public:
  static constexpr std::size_t kCopyBytesMax = 1024;  // ranges must overlap by this much

  void add(ByteView secret);
  // For a publisher's or the recovery key, whose file may have lost the comment with its mark.
  void add_key_file_of(const crypto::PublicKey& key) { keys_.insert(key); }
  [[nodiscard]] bool is_in(ByteView bytes) const;

 private:
  struct Place {
    std::size_t form, at;
  };
  [[nodiscard]] bool is_among(std::string_view letters) const;
  [[nodiscard]] bool is_key(ByteView before, std::string_view letters) const;
  [[nodiscard]] bool encodes_key(ByteView run, std::string_view letters) const;

  std::vector<std::string> forms_;                        // each with no line breaks, NULs or capitals
  std::unordered_multimap<std::uint64_t, Place> pieces_;  // every eight letters in a row of those
  std::size_t shortest_ = SIZE_MAX;                       // of the parts that count
  std::set<crypto::PublicKey> keys_;
};

}  // namespace kestrel::publish
