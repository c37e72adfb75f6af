// What a holder of the fleet's secret can say: any hello, and any sealed message, among restarts, moves and waits.
#include <cstdlib>

#include "net/link/datagram.hpp"
#include "net/link/exchange.hpp"
#include "net/link/handshaker.hpp"
#include "tests/link/recorder.hpp"

using namespace kestrel;
using namespace kestrel::link::testing;

namespace {

Bytes initiation_with(ByteView hello) {
  const auto suite = sim::kNullCipher.suite(config_of(9));
  Bytes payload(link::kInitiationBytes - 1 - link::kExchangeOverheadBytes);
  std::ranges::copy(hello, payload.begin());
  Bytes datagram{static_cast<std::uint8_t>(link::Kind::initiation)};
  if (!suite->begin(true)->write(suite->fresh(), payload, datagram)) std::abort();
  return datagram;
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  std::ignore = link::Hello::parse({data, size});
  Network net({.delay = {.fixed = 5ms, .jitter = 30ms}});
  Recorder a(net, address_of(1), config_of(1, 0, false));
  std::optional<Recorder> b(std::in_place, net, address_of(2), config_of(2, 0, false));
  std::uint8_t run = 0;
  Reader in({data, size});
  for (int step = 0; step < 64 && in.left() > 0; ++step) {
    const std::uint8_t action = in.u8();
    Recorder& one = action < 128 ? a : *b;
    if (action % 8 == 0) one.dial(action < 128 ? *b : a);
    if (action % 8 == 1) net.run(1ms * (1 << (in.u8() % 17)));
    if (action % 8 == 2) b.emplace(net, address_of(2 + in.u8() % 2), config_of(2, ++run, false));
    if (action % 8 == 3) b->move_to(address_of(2 + in.u8() % 2));
    if (action % 8 == 4 && !one.open.empty()) one.endpoint.close(net.now, *one.open.begin());
    if (action % 8 == 5) net.deliver_at(net.now, {b->address(), a.address(), initiation_with(in.raw(in.u8()))});
    if (action % 8 == 6) {
      if (const ByteView message = in.raw(in.u8()); !message.empty()) one.say(to_bytes(message));
    }
    a.attend();
    b->attend();
  }
  net.run(3min);
  if (!joined(a, *b) && !(a.open.empty() && b->open.empty())) std::abort();  // the two ends come to agree
  return 0;
}
