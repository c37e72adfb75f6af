// Cryptography that costs next to nothing, for simulations and tests of large fleets. Every datagram keeps its size,
// and accidents and the wrong fleet are noticed. Nothing is secret, and anyone can sign.
#pragma once

#include "net/link/endpoint.hpp"

namespace kestrel::sim {

extern const link::Cryptography kNullCipher;

}  // namespace kestrel::sim
