// The addresses that a peer keeps in its state folder. See docs/internals/formats/fleet.md.
#pragma once

#include "core/disk/file_system.hpp"
#include "net/link/address.hpp"

namespace kestrel::host {

enum class AddressFile : std::uint8_t {
  own,    // where the peer listens, or last did
  peers,  // members to dial at the next start
};

// Addresses are only hints, so a missing or damaged file gives none.
std::vector<link::Address> read_addresses(disk::FileSystem& disk, const std::string& state, AddressFile file);
Status write_addresses(disk::FileSystem& disk, const std::string& state, AddressFile file,
                       const std::vector<link::Address>& addresses);
std::vector<link::Address> parse_addresses(std::string_view text);

}  // namespace kestrel::host
