// Names the trust records under which a head was signed. A peer takes that head only once it has them.
#pragma once

#include "core/base/bytes.hpp"

namespace kestrel::trust {

// The start of an entry's hash.
using Mark = std::array<std::uint8_t, 8>;

constexpr std::uint32_t kReplacementsMax = 1000;

struct Basis {
  std::uint32_t replacements = 0;  // how often a publisher's key had been replaced
  std::vector<Mark> policies;      // that were in force

  [[nodiscard]] Bytes encode() const {
    Bytes bytes;
    Writer(bytes).varint(replacements);
    for (const Mark& mark : policies) Writer(bytes).raw(mark);
    return bytes;
  }
  // Takes all that is left.
  static Basis read(Reader& in) {
    Basis basis{in.varint32(kReplacementsMax)};
    while (in.left() > 0) basis.policies.push_back(in.array<sizeof(Mark)>());
    return basis;
  }
  bool operator==(const Basis&) const = default;
};

// What a peer's records make of a head.
enum class Validity : std::uint8_t {
  valid,
  early,    // it rests on records that this peer lacks, or its signer is unknown
  retired,  // its signer's key has been replaced, and the operator did not keep it
};

// What they make of a machine.
enum class Standing : std::uint8_t { admitted, waiting, revoked };
constexpr std::string_view name_of(Standing standing) {
  return std::array{"admitted", "waiting", "revoked"}.at(static_cast<std::size_t>(standing));
}

class Records;
using SharedRecords = std::shared_ptr<const Records>;

}  // namespace kestrel::trust
