// Writes the data messages of one link::Burst. All are of one group.
#pragma once

#include "core/code/decoder.hpp"
#include "net/link/burst.hpp"
#include "swarm/wire/messages.hpp"

namespace kestrel::serve {

struct Headers {
  static constexpr std::size_t kBytes = 8;  // of each

  wire::DataHeader first;
  int place, batch;  // of the first in its batch, and the packets in that

  [[nodiscard]] wire::DataHeader operator[](std::size_t i) const;
  void write(const link::Slots& messages) const;
};

// Of a whole blob. The child works out their coefficients from the header.
struct Mixes {
  Headers headers;
  std::uint64_t salt;
  std::shared_ptr<const code::Layout> layout;
  SharedBytes blob;       // null in a simulation that leaves payloads out
  Bytes strips;           // one for each, or none if they are dense
  bool gathered = false;  // `blob` has only that group's members

  void operator()(const link::Slots& messages) const;
};

// Of an unfinished blob, with their coefficients. The first `news` are packets that it holds, as they came.
struct Recoded {
  Headers headers;
  const code::Decoder& decoder;
  Random& random;
  std::uint32_t first_new, news;

  void operator()(const link::Slots& messages) const;
};

}  // namespace kestrel::serve
