// The standing heads that a peer knows. A card has no room for many, so it signs this list's hash.
#pragma once

#include <optional>

#include "bundle/audience.hpp"
#include "core/base/codec.hpp"

namespace kestrel::census {

constexpr std::size_t kLabelBytesMax = 64;  // longer names are cut
constexpr std::size_t kListBytesMax = 16 << 20;

// The start of a version's id, which stands for it on a card. Big-endian, so that it sorts as the whole id does.
std::uint64_t short_id(const crypto::Hash& id);

struct ListedHead {
  std::string bundle;
  std::uint64_t number = 0, total_bytes = 0;
  crypto::Hash id{}, content_hash{};
  bool withdrawn = false;
  bundle::Audience audience;
  bool is_rollback = false;
  std::uint64_t last_withdrawal = 0;

  [[nodiscard]] bundle::Rank rank() const {
    return {number, total_bytes, withdrawn, is_rollback, !audience.empty(), last_withdrawal};
  }
  void lay_out(Codec& io);
  bool operator==(const ListedHead&) const = default;
};

struct ListDigest {
  crypto::Hash hash{};
  std::uint64_t height = 0;  // a sum over each name's newest head. The higher list has a head that the other lacks

  void lay_out(Codec& io) { io.raw(hash).varint(height); }
  bool operator==(const ListDigest&) const = default;
};

class HeadList {
 public:
  // In any order.
  explicit HeadList(std::vector<ListedHead> heads);
  static std::optional<HeadList> parse(ByteView bytes);
  // What read_list needs to make this list of that one.
  [[nodiscard]] Bytes difference_from(const HeadList& base) const;

  [[nodiscard]] const std::vector<ListedHead>& heads() const { return heads_; }  // by name, the newest first
  [[nodiscard]] ByteView bytes() const { return bytes_; }
  [[nodiscard]] const ListDigest& digest() const { return digest_; }

 private:
  std::vector<ListedHead> heads_;
  Bytes bytes_;
  ListDigest digest_;
};

using SharedList = std::shared_ptr<const HeadList>;

// Of a whole list, or of a difference from `base`. Null if it is neither.
SharedList read_list(ByteView bytes, const HeadList* base = nullptr);

}  // namespace kestrel::census
