// What stays the same when a machine loses its state folder and gets another name, so that it still counts once.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.hpp"

namespace kestrel::host {

// A keyed hash of the built-in network card's address and of where `out` lies. Clones of one disk differ in the first,
// and peers on one machine in the second. It does not touch `out`, which may be away or hang.
std::uint64_t machine_mark(const std::string& out, ByteView key);

}  // namespace kestrel::host
