// What members say that the site has spent, what outsiders say of the date, the saved file, and settings as typed.
#include <cstdlib>

#include "app/cli/knobs.hpp"
#include "app/node/spending.hpp"
#include "tests/node/rig.hpp"

using namespace kestrel;
using namespace kestrel::node::testing;

namespace {

class Nowhere final : public node::Ports {
  void send(const link::Address& /*to*/, ByteView /*datagram*/) override {}
  void submit(store::Request /*request*/) override {}
  void emit(node::Event /*event*/) override {}
};

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  if (const auto typed = cli::parse_assignment(as_text({data, size})); typed && typed->value)
    std::ignore = cli::value_text(typed->knob, *typed->value);

  link::testing::Network network;
  Subject subject(network, false, "camp");
  const Puppet member(subject, 1, "camp"), outsider(subject, 2, "hq");
  const Nowhere ports;
  node::Spending spending(subject.endpoint, ports, subject.swarm, 1);
  Time now = network.now;
  Reader in({data, size});
  Bytes saved = to_bytes(as_bytes("kestrel spending 1\n"));
  Writer(saved).raw(in.raw(in.u8() % 32));
  spending.restore(now, saved);
  while (in.left() > 0) {
    spending.review(now += in.u8() * 10min, true, true);
    for (const auto& neighbour : subject.swarm.neighbours()) {
      if (const ByteView message = in.raw(in.u8() % 32); !message.empty())
        spending.on_message(now, neighbour->connection(), message);
    }
  }
  node::Spending restarted(subject.endpoint, ports, subject.swarm, 2);
  restarted.restore(now, spending.save(now));
  if (restarted.bytes() < spending.bytes() || spending.minute_of_day(now) >= trust::Hours::kDay) std::abort();
  return 0;
}
