// What stays the same when a machine loses its state folder and gets another name, so that it still counts once.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.hpp"
#include "link/address.hpp"

namespace kestrel::host {

// Keyed hashes of the network card's address, in which clones of one disk differ, each with one thing in which the
// peers of one machine differ:
//
// - The disk and path of `out`, which outlast the folder.
// - That folder itself, wherever it is moved. Left out if it is away or hangs.
// - The port, if the peer takes it on all addresses of a machine that has a built-in card. No other peer can then.
//
// A built-in card also gives a mark by itself, with the machine's boot: a fresh system takes a restart, and peers that
// run side by side do not.
std::vector<std::uint64_t> machine_marks(const std::string& out, const link::Address& listen, ByteView key);

}  // namespace kestrel::host
