// The content of a signed index. Whatever is accepted must be safe to create on a disk, and must survive a round trip.
#include <cstdlib>
#include <filesystem>
#include <set>

#include "bundle/listing.hpp"

using namespace kestrel;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  Reader in({data, size});
  const bundle::Head head{.total_bytes = in.varint(), .segment_count = in.varint32()};
  const auto index = bundle::parse_listing(head, in.rest());
  if (!index) return 0;

  std::set<std::string> paths;
  for (std::uint32_t i = 1; i < index->tree.entries().size(); ++i) {
    const std::string path = index->tree.path(i);
    const std::filesystem::path parsed(path);
    const std::string led_to = (parsed.parent_path() / index->tree.target(i)).lexically_normal();
    if (!paths.insert(path).second || index->tree.find(path) != i || parsed.lexically_normal() != parsed ||
        led_to == ".." || led_to.starts_with("../") || led_to.starts_with('/')) {
      std::abort();
    }
  }
  const auto again = bundle::parse_listing(head, bundle::write_listing(*index));
  if (!again || again->tree != index->tree || again->segments != index->segments) std::abort();
  return 0;
}
