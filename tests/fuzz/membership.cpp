// Gossip from a neighbour: parsed, written back, and acted on. Each message has a length byte before it.
#include <cstdlib>

#include "app/node/news.hpp"
#include "tests/membership/fleet.hpp"

using namespace kestrel;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  membership::testing::Fleet fleet(1, {.delay = {.fixed = 1ms}});
  fleet.start(0);
  membership::testing::Member& member = fleet.start(1);
  fleet.net.run(10ms);
  for (Reader in({data, size}); in.left() > 0 && !member.neighbours.empty();) {
    const ByteView message = in.raw(in.u8());
    if (const auto gossip = membership::Gossip::parse(message)) {
      const auto again = membership::Gossip::parse(gossip->encode());
      if (again != gossip) std::abort();
    }
    std::ignore = membership::parse_advice(message);
    std::ignore = node::News().read(link::ConnectionId{1}, message);
    member.on_message(fleet.net.now, member.neighbours.begin()->first, message);
    member.attend();
    fleet.net.run(30ms);
  }
  return 0;
}
