// The signed statement that names one version of one bundle.
#pragma once

#include <tuple>

#include "base/result.hpp"
#include "code/geometry.hpp"
#include "crypto/hash.hpp"
#include "crypto/signature.hpp"

namespace kestrel::bundle {

// The hash of a signed head. Every packet and saved record is bound to one.
using VersionId = crypto::Hash;

constexpr std::uint64_t kBundleBytesMax = std::uint64_t{4} << 40;
constexpr std::uint32_t kSegmentsMax = 8'000'000;
constexpr std::uint32_t kPageBytesMax = 64 << 10;  // of an index page or a list of chunks
constexpr std::size_t kBundleNameBytesMax = 64;
constexpr std::size_t kHeadBytesMax = 512;
constexpr std::size_t kShortHashBytes = 12;

// Names a segment or an index page: bytes that travel as one coded unit and are checked alone.
struct BlobRef {
  crypto::Hash hash{};  // SHA-256 of the bytes. For a list of chunks, its first kShortHashBytes and then zeros
  std::uint32_t bytes = 0;

  static BlobRef of(ByteView blob);
  static BlobRef short_of(ByteView blob);
  // The one way to check a blob.
  [[nodiscard]] bool matches(ByteView blob) const;
  auto operator<=>(const BlobRef&) const = default;
};

struct Head {
  std::string name;
  std::uint64_t number = 0;
  std::uint64_t total_bytes = 0;
  std::uint32_t segment_count = 0;
  code::Geometry geometry;
  BlobRef root;  // the index's top page. Its hash is the content hash

  std::uint64_t floor = 0;  // no version of this name with a lower number may be installed any more
  bool withdrawn = false;   // the bundle ends here. Its content is an empty folder
  bool is_private = false;  // only one group of a machine's users may read it
};

// A bundle's name is also a file name on every peer: letters, digits, '.', '_' and '-', from a letter or digit.
Status check_bundle_name(std::string_view name);

// A head whose signature and limits have been checked.
class SignedHead {
 public:
  static Result<SignedHead> sign(const Head& head, const crypto::Secret& publisher_key);
  static Result<SignedHead> parse(ByteView bytes, const crypto::PublicKey& publisher);
  // Whether these bytes claim to be a head that only a later release can read.
  static bool has_later_format(ByteView bytes);

  const Head* operator->() const { return &head_; }
  const Head& operator*() const { return head_; }
  [[nodiscard]] const VersionId& id() const { return id_; }
  [[nodiscard]] ByteView bytes() const { return bytes_; }
  // For two heads of one name: the higher number wins, then the higher id, so the whole fleet picks the same one.
  [[nodiscard]] bool supersedes(const SignedHead& other) const {
    return std::tie(head_.number, id_) > std::tie(other.head_.number, other.id_);
  }

 private:
  SignedHead() = default;
  Head head_;
  VersionId id_{};
  Bytes bytes_;
};

}  // namespace kestrel::bundle
