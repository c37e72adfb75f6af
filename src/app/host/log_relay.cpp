#include "app/host/log_relay.hpp"

#include <sys/stat.h>

#include <array>
#include <cstdlib>
#include <thread>

#include "app/host/clock.hpp"
#include "app/host/output.hpp"

namespace kestrel::host {
namespace {

constexpr Duration kSettleTimeMax = 50ms, kLookEvery = 5ms;
constexpr Duration kWaitInAllMax = 3s;    // for the reader, while the program waits too
constexpr Duration kLastPatience = 1min;  // with a reader that has stopped, once the program has ended

}  // namespace

LogRelays::~LogRelays() {
  for (Child& relay : relays_) relay.leave();
}

Fd LogRelays::open() {
  struct stat log {};
  if (::fstat(STDERR_FILENO, &log) < 0 || (!S_ISFIFO(log.st_mode) && !S_ISSOCK(log.st_mode))) return {};
  auto relay = Child::start({.arguments = {"/proc/self/exe", std::string(kRelayLogArgument)}, .awaits_line = true});
  return relay ? relays_.emplace_back(std::move(*relay)).take_input() : Fd();
}

void LogRelays::settle() {
  for (const Time end = now() + kSettleTimeMax; !relays_.empty() && !relays_.back().has_ended() && now() < end;)
    std::this_thread::sleep_for(kLookEvery);
  relays_.remove_if([](const Child& relay) { return relay.has_ended(); });
}

// Line by line, so that the peer's own lines do not land within them.
void relay_log() {
  BackgroundOutput log(Stream::err);
  std::array<char, 64 << 10> piece{};
  std::string line;
  Duration waited{};
  for (ssize_t size = 0;
       (size = uninterrupted([&] { return ::read(STDIN_FILENO, piece.data(), piece.size()); })) > 0;) {
    for (const char letter : std::span(piece).first(static_cast<std::size_t>(size))) {
      line += letter;
      if (letter == '\n' || line.size() == piece.size()) log.write(std::exchange(line, {}));
    }
    if (waited > kWaitInAllMax) continue;
    const Time start = now();
    log.drain();
    waited += now() - start;
  }
  if (!line.empty()) log.write(line + '\n');
  log.drain_while_read([] { return kLastPatience; });
  std::_Exit(0);
}

}  // namespace kestrel::host
