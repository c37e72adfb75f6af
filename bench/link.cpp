// What the link costs in CPU time: for each datagram, each handshake and each stranger's attempt.
#include <benchmark/benchmark.h>

#include "net/link/handshaker.hpp"
#include "net/link/session.hpp"
#include "tests/link/recorder.hpp"

namespace kestrel::link::testing {
namespace {

void seal_and_open(benchmark::State& state, crypto::Cipher cipher) {
  const auto suite = noise_suite({});
  Session sender(*suite, cipher, {}, 0);
  Session receiver(*suite, cipher, {}, 0);
  const Bytes message = message_of(static_cast<std::size_t>(state.range(0)));
  Bytes datagram(message.size() + kOverheadBytes);
  for ([[maybe_unused]] const auto turn : state) {
    sender.seal(message, datagram);
    if (!receiver.open(datagram)) state.SkipWithError("it did not open");
  }
}
BENCHMARK_CAPTURE(seal_and_open, aes, crypto::Cipher::aes256_ocb)->Arg(40)->Arg(kDataBytesMax);
BENCHMARK_CAPTURE(seal_and_open, chacha, crypto::Cipher::chacha20_poly1305)->Arg(40)->Arg(kDataBytesMax);

void handshake_at_both_ends(benchmark::State& state) {
  Network net({.delay = {.fixed = 1ms}});
  Recorder a(net, 1);
  Recorder b(net, 2);
  for ([[maybe_unused]] const auto turn : state) {
    a.dial(b);
    net.run(10ms);
    a.endpoint.close(net.now, *a.open.begin());
    a.attend();
    net.run(2s);
  }
}
BENCHMARK(handshake_at_both_ends);

void strangers_initiation(benchmark::State& state) {
  Network net;
  Recorder a(net, 1);
  Bytes datagram(kInitiationBytes, static_cast<std::uint8_t>(Kind::initiation));
  for ([[maybe_unused]] const auto turn : state) a.endpoint.receive(net.now, address_of(2), datagram);
}
BENCHMARK(strangers_initiation);

}  // namespace
}  // namespace kestrel::link::testing

BENCHMARK_MAIN();
