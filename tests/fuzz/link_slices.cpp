// A member's slices, with any counters, and then an honest message in slices.
#include <cstdlib>

#include "net/link/endpoint.hpp"
#include "net/link/slices.hpp"

using namespace kestrel;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  link::Slices slices;
  for (Reader in({data, size}); in.ok() && in.left() > 0;) {
    const std::uint8_t counter = in.u8();
    Reader slice(in.sized());
    const ByteView whole = slices.add(counter, slice);
    if (whole.size() > link::kDataBytesMax || (!whole.empty() && link::channel_of(whole[0]) == link::Channel::link))
      std::abort();
  }

  constexpr std::size_t kSliceBytes = 578, kFirstCounter = 1000;
  Bytes message = to_bytes({data, std::min(size, link::kDataBytesMax)});
  if (message.empty()) return 0;
  message[0] = link::first_byte(link::Channel::data);
  const std::size_t count = link::Slices::count(message.size(), kSliceBytes);
  ByteView whole;
  for (std::size_t index = 0; index < count; ++index) {
    Bytes bytes;
    link::Slices::write(Writer(bytes), message, index, count);
    Reader slice(bytes);
    whole = slices.add(kFirstCounter + index, slice);
  }
  if (!std::ranges::equal(whole, message)) std::abort();
  return 0;
}
