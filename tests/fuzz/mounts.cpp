// The kernel's table of mounts, in which users choose the names.
#include "app/host/mounts.hpp"

#include "core/base/bytes.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace kestrel;
  std::ignore = host::other_paths_of(host::parse_mounts(as_text(ByteView(data, size))), "/srv");
  return 0;
}
