// A file that is to be published, which the search for secrets unpacks in the process that holds the signing key.
#include "sim/memory_disk.hpp"
#include "store/publish/secret_finder.hpp"
#include "store/publish/unpack.hpp"

// A header may ask for a window of gigabytes, which takes memory only as it fills. The sanitizer would touch it all, so
// it refuses instead, as a small machine does.
// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" const char* __asan_default_options() { return "max_allocation_size_mb=80:allocator_may_return_null=1"; }

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace kestrel;
  constexpr std::size_t kShownBytesMax = 4 << 20;  // a small input may unpack to a gigabyte
  static const publish::SecretFinder finder = [] {
    publish::SecretFinder made;
    made.add(Bytes(32, 0x5a));
    return made;
  }();
  sim::MemoryDisk disk;
  disk.put("/file", ByteView(data, size));
  std::size_t shown = 0;
  const publish::Search search{
      [&](ByteView bytes) { return finder.is_in(bytes) || (shown += bytes.size()) > kShownBytesMax; },
      publish::SecretFinder::kCopyBytesMax};
  std::ignore = finder.is_in(ByteView(data, size));
  if (!publish::search_unpacked(*disk.open("/file", disk::Access::read).value(), 0, size, search)) std::abort();
  return 0;
}
