// Seals one key for many identities at once, where no connection can carry it: in a broadcast, and on a stick.
#pragma once

#include "net/trust/records.hpp"

namespace kestrel::trust {

constexpr std::size_t kSealBytes = 36;  // for each recipient

// The members, and the join key for machines that have been enrolled since.
Keys recipients_of(const Records& records);

// `key` must be random. The same arguments give the same bytes.
Bytes seal_for(std::span<const Key> recipients, const crypto::Secret& key);
// With the private key of any recipient.
std::optional<crypto::Secret> unseal_with(std::span<const crypto::Secret> own_keys, ByteView sealed);

}  // namespace kestrel::trust
