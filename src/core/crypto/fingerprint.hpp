// Recognises bytes that this process has met before, at a fraction of SHA-256's cost.
#pragma once

#include "core/base/bytes.hpp"

namespace kestrel::crypto {

using Fingerprint = std::array<std::uint8_t, 12>;

// GMAC, or without AES instructions UMAC (RFC 4418), under a key that this process draws. Whoever chooses two different
// texts of up to 16 MiB has under one chance in 2^80 that they get the same one, as long as no fingerprint is ever
// stored, sent or shown. Thread-safe.
Fingerprint fingerprint(ByteView bytes);

}  // namespace kestrel::crypto
