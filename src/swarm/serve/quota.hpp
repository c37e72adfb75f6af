// How many more packets of which group an upload calls for, given what is already on its way.
#pragma once

#include "core/code/decoder.hpp"
#include "swarm/serve/child.hpp"

namespace kestrel::serve {

struct Quota {
  std::uint32_t group = 0;
  int packets = 0;  // zero: nothing until something changes
};

// The next run of packets to send. `unfinished` is this peer's decoder if it has to recode, and else null.
Quota next_quota(const Upload& upload, const rate::Loss& loss, const code::Decoder* unfinished);

// The groups that an upload with an excerpt should have at hand: at most so many, and each to be sent until it is done.
std::vector<std::uint32_t> next_groups(const Upload& upload, const rate::Loss& loss, std::size_t most);

}  // namespace kestrel::serve
