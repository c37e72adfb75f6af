// A member sends any census messages to two neighbours, one of them watching.
#include <cstdlib>

#include "tests/census/fleet.hpp"

using namespace kestrel;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  census::testing::Fleet fleet({.peers = 3, .sites = 1, .dials = 6, .loss = 0, .rtt_max = 20ms});
  fleet.lists = [](std::uint32_t index) { return census::testing::list_of(index == 0 ? 1 : 60); };
  fleet[2].census.witnesses().set_role({.enquires = true});
  std::ignore = census::HeadList::parse({data, size});
  fleet.run_for(1s);
  fleet[0].census.watch(fleet.now());
  fleet[0].census.restore(fleet.now(), {data, size}, 0s);

  // The watch's id is random, so learn it as a member would, and put it into the messages that ask for it.
  fleet.run_for(3s);
  const Bytes heard = fleet[1].last_message;

  for (Reader in({data, size}); in.left() > 0;) {
    const unsigned choice = in.u8();
    const std::size_t length = in.u8();
    Bytes message = to_bytes(in.raw(std::min(length, in.left())));
    if (message.size() < 2) continue;
    message[1] = (message[0] & 15) + (message[1] == 0 ? 16 : 0);  // the kind
    message[0] = census::encode(fleet.now(), census::Seek{})[0];
    if ((choice & 1) != 0 && message.size() >= 6 && heard.size() >= 6) std::copy_n(&heard[2], 4, &message[2]);
    if (const auto decoded = census::decode(fleet.now(), message)) {
      if (!census::decode(fleet.now(), census::encode(fleet.now(), *decoded))) std::abort();
    }
    auto& sender = fleet[1];
    if (sender.connections.empty()) break;
    sender.endpoint.send(fleet.now(), sender.connections[(choice >> 1 & 1) % sender.connections.size()], message);
    fleet.run_for((choice >> 2) * 100ms);
  }
  fleet.run_for(2s);
  if (fleet[0].census.view(fleet.now()).rows.empty()) std::abort();
  return 0;
}
