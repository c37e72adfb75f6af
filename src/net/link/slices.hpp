// Carries a message that is too long for its path in two or three datagrams with consecutive counters.
#pragma once

#include "core/base/bytes.hpp"

namespace kestrel::link {

class Slices {
 public:
  // Into how many a message is cut, if each may be a message of `slice_bytes_max`, its first byte included.
  static std::size_t count(std::size_t message_bytes, std::size_t slice_bytes_max);
  static void write(Writer out, ByteView message, std::size_t index, std::size_t count);

  // Takes what write() made, from the datagram with that counter. Gives the message if it is now whole, until the next
  // call.
  ByteView add(std::uint64_t counter, Reader& slice);

 private:
  static constexpr std::size_t kCountMax = 3;
  struct Partial {
    std::uint64_t first = 0;  // its first slice's counter
    std::array<Bytes, kCountMax> slices;
  };

  std::array<Partial, 31> partials_;  // by that counter. Their number is prime, so that any count spreads over them all
  Bytes whole_;
};

}  // namespace kestrel::link
