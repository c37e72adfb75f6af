// What one machine has with which to be let in, and to open what is sealed for members.
#pragma once

#include <optional>

#include "core/crypto/signature.hpp"
#include "net/trust/basis.hpp"

namespace kestrel::trust {

struct Papers {
  SharedRecords records;                 // null for none
  std::optional<crypto::Secret> join;    // from the fleet file
  std::vector<crypto::Secret> vouchers;  // of a command: its machine's identity, and any key that it signs with
  std::uint32_t replacements =
      0;  // that the fleet file tells of. Until it has them, a peer could take a thief's version
  std::optional<crypto::PublicKey> machine;  // that a command runs on. It dials under another identity

  [[nodiscard]] std::vector<crypto::Secret> keys() const {
    std::vector<crypto::Secret> all = vouchers;
    if (join) all.push_back(*join);
    return all;
  }
};

}  // namespace kestrel::trust
