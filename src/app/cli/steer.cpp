// pause, resume and limit.
#include <fmt/format.h>

#include "app/cli/commands.hpp"
#include "app/cli/screen.hpp"
#include "app/host/control_socket.hpp"
#include "fleet/verdict/causes.hpp"

namespace kestrel::cli {
namespace {

constexpr Duration kPatience = 40s;  // longer than the peer waits for its own loop

Result<std::uint64_t> parse_cap(std::string_view text) { return census::Limits::cap_of(KESTREL_TRY(parse_rate(text))); }

JsonValue bits_or_null(std::uint64_t cap) { return cap > 0 ? JsonValue{cap * 8} : JsonValue{}; }

class Steer final : public Command {
 public:
  // Without `paused`, it takes caps.
  Steer(const char* word, const char* help, std::optional<bool> paused)
      : Command(word, help), order_{.paused = paused} {}

  void describe(Options& options) override {
    if (!order_.paused) {
      options.value("up", "RATE", order_.up, parse_cap, "The cap on sending, such as 20mbit, or none");
      options.value("down", "RATE", order_.down, parse_cap, "The cap on receiving");
    }
    options.state(state_);
    options.json(json_);
  }

  Result<Exit> run() override {
    const auto answer = host::control::ask(state_, order_, kPatience);
    if (!answer && answer.error().kind == Error::Kind::not_found) {
      return failure(Error::Kind::not_found,
                     "no peer answers on {}. Start it, give its --state, or use sudo for the service's", state_);
    }
    if (!answer) return tl::unexpected(answer.error());
    const auto* limits = std::get_if<census::Limits>(&*answer);
    if (limits == nullptr) return failure(Error::Kind::damaged, "the peer's answer makes no sense: restart the peer");

    const std::string caps = verdict::caps_text(*limits);
    Screen(json_).result(
        {{"event", "limits"},
         {"paused", limits->paused},
         {"up_cap_bits_per_second", bits_or_null(limits->up)},
         {"down_cap_bits_per_second", bits_or_null(limits->down)}},
        fmt::format(
            "{} Caps: {}{}.",
            limits->paused ? "The peer is paused, until kestrel resume or its next start." : "The peer is running.",
            caps.empty() ? "none" : caps, order_.up || order_.down ? ", until its next start" : ""));
    return Exit::done;
  }

 private:
  host::control::Steer order_;
  std::string state_;
  bool json_ = false;
};

}  // namespace

std::unique_ptr<Command> pause_command() {
  return std::make_unique<Steer>("pause", "Have the running peer stop fetching and serving", true);
}
std::unique_ptr<Command> resume_command() {
  return std::make_unique<Steer>("resume", "Have a paused peer carry on", false);
}
std::unique_ptr<Command> limit_command() {
  return std::make_unique<Steer>("limit", "Change or show the caps of the running peer", std::nullopt);
}

}  // namespace kestrel::cli
