// An export's label: its signed head, and the key that all of it is sealed with. See docs/internals/formats/export.md.
#pragma once

#include <optional>

#include "bundle/head.hpp"
#include "core/base/bitmap.hpp"

namespace kestrel::sticks {

struct FleetKeys {
  crypto::PublicKey publisher{};
  crypto::Secret secret{};
  trust::SharedRecords trust;            // null for none
  std::vector<crypto::Secret> own_keys;  // this machine's identity, and the fleet file's join key
  std::uint32_t replacements = 0;        // as in trust::Papers
};

// Fails unless that head is valid by the trust records.
Status check_trusted(const bundle::SignedHead& head, const FleetKeys& fleet);

struct Label {
  // What an export has in place of all the segments, if it is only for machines that have an earlier version.
  struct Update {
    bundle::VersionId base{};
    std::uint64_t since = 0;  // the base's number
    Bitmap segments;
    std::uint64_t bytes = 0;                  // of those
    std::vector<bundle::SignedHead> patches;  // a chain from the base, or none

    [[nodiscard]] bool starts_from(const bundle::VersionId& version) const;
  };

  bundle::SignedHead head;
  std::optional<crypto::Secret> key;  // format 1 has none, and is in the clear
  std::optional<Update> update;
  trust::SharedRecords trust;  // of one that was read: this machine's records, with those that it carries

  // A key belongs to one version, so each of these nonces only ever seals one text. A segment's nonce is its number.
  static constexpr std::uint64_t kIndexNonce = std::uint64_t{1} << 63, kHeadNonce = kIndexNonce + 1;

  // Fails with `denied` if it is sound, but another fleet's or sealed for others. Even then, `heard` gains its records.
  static Result<Label> parse(ByteView bytes, FleetKeys fleet, trust::SharedRecords* heard = nullptr);
  // Whether it has format 1, even if it is cut short or another fleet's.
  static bool is_in_the_clear(ByteView bytes);
  [[nodiscard]] bool has(std::uint32_t segment) const { return !update || update->segments.test(segment); }
  // All that it says besides the key.
  [[nodiscard]] Bytes content() const;
  // Both require a key.
  [[nodiscard]] Label of_patch(const bundle::SignedHead& patch) const {
    return {patch, crypto::hmac(key.value(), patch.id())};
  }
  [[nodiscard]] Bytes encode(const crypto::Secret& fleet_secret, const trust::Records* records = nullptr) const;
};

// The sealed form is crypto::kTagBytes longer.
Bytes seal(const crypto::Secret& key, std::uint64_t nonce, Bytes plain);
std::optional<Bytes> unseal(const crypto::Secret& key, std::uint64_t nonce, Bytes sealed);

}  // namespace kestrel::sticks
