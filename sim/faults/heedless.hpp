// Stands for a program that has been changed to take no notice of trust records.
#pragma once

#include "net/link/endpoint.hpp"

namespace kestrel::sim {

// The null cipher, except that the credentials are cut out of each hello that it reads.
link::Cryptography heedless_cipher();

}  // namespace kestrel::sim
