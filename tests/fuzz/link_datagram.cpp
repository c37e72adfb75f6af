// A stranger's datagram, to a connected endpoint with real ciphers and to LAN discovery. It must change nothing.
#include <cstdlib>

#include "net/link/beacon.hpp"
#include "tests/link/recorder.hpp"

using namespace kestrel;
using namespace kestrel::link::testing;

namespace {

struct Pair {
  Pair() {
    a.dial(b);
    net.run(1s);
    net.filter = [](const Datagram&) -> bool { std::abort(); };
  }
  Network net;
  Recorder a{net, 1}, b{net, 2};
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static Pair pair;
  Bytes datagram(data, data + size);
  if (link::Beacons({42}, 1).receive({}, datagram)) std::abort();
  const std::uint64_t dropped = pair.b.endpoint.counters().datagrams_dropped;
  pair.b.endpoint.receive(pair.net.now, address_of(3), datagram);
  if (pair.b.endpoint.counters().datagrams_dropped != dropped + 1 || !joined(pair.a, pair.b)) std::abort();
  return 0;
}
