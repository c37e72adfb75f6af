#include "app/host/address_files.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  kestrel::host::parse_addresses(kestrel::as_text({data, size}));
  return 0;
}
