#include "app/host/address_files.hpp"

#include "app/host/socket_address.hpp"
#include "core/disk/files.hpp"

namespace kestrel::host {
namespace {

constexpr std::string_view kFirstLine = "kestrel addresses 1\n";
constexpr std::uint64_t kFileBytesMax = 64 << 10;

std::string path_of(const std::string& state, AddressFile file) {
  return disk::join(state, file == AddressFile::own ? "address" : "contacts");
}

}  // namespace

std::vector<link::Address> read_addresses(disk::FileSystem& disk, const std::string& state, AddressFile file) {
  return parse_addresses(as_text(disk::read_file(disk, path_of(state, file), kFileBytesMax).value_or(Bytes{})));
}

Status write_addresses(disk::FileSystem& disk, const std::string& state, AddressFile file,
                       const std::vector<link::Address>& addresses) {
  std::string text(kFirstLine);
  for (const link::Address& address : addresses) text += address.text() + '\n';
  return disk::replace_file(disk, path_of(state, file), as_bytes(text), disk::Access::create_private);
}

std::vector<link::Address> parse_addresses(std::string_view text) {
  std::vector<link::Address> addresses;
  if (!text.starts_with(kFirstLine)) return addresses;
  text.remove_prefix(kFirstLine.size());
  for (std::size_t end = 0; (end = text.find('\n')) != std::string_view::npos; text.remove_prefix(end + 1)) {
    const Result<HostPort> place = parse_host_port(text.substr(0, end));
    if (const auto address = place ? literal_address(*place) : std::nullopt) addresses.push_back(*address);
  }
  return addresses;
}

}  // namespace kestrel::host
