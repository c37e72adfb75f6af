#include "app/cli/link_options.hpp"

namespace kestrel::cli {
namespace {

Result<double> parse_burst(std::string_view text) {
  const double burst = KESTREL_TRY(parse_number(text));
  if (burst < 1) return failure(Error::Kind::bad_input, "a run of losses is at least 1 packet long");
  return burst;
}

}  // namespace

void describe_link(Options& options, const std::string& prefix, host::Impairment& link) {
  // Options are set in this order, so the two directions override the common rate.
  const auto set_both = [&link](std::string_view text) -> Status {
    link.up_bits_per_second = link.down_bits_per_second = KESTREL_TRY(parse_rate(text));
    return {};
  };
  const auto help = [](std::string_view what, double preset, std::string_view unit) {
    return fmt::format("Emulated link: {}{}", what, preset > 0 ? fmt::format(" (default: {:g}{})", preset, unit) : "");
  };
  options.add(prefix + "rate", "RATE", help("its rate each way, or none", link.down_bits_per_second / 1e6, "mbit"),
              set_both);
  options.value(prefix + "up", "RATE", link.up_bits_per_second, parse_rate, "Emulated link: its rate outwards");
  options.value(prefix + "down", "RATE", link.down_bits_per_second, parse_rate, "Emulated link: its rate inwards");
  options.value(prefix + "loss", "PERCENT", link.loss, parse_percent,
                help("the share of incoming packets that it loses", link.loss * 100, ""));
  options.value(prefix + "burst", "N", link.burst, parse_burst,
                help("the mean length of a run of losses", link.burst, ""));
  options.value(prefix + "rtt", "MS", link.round_trip, parse_milliseconds,
                help("its round trip", to_seconds(link.round_trip) * 1e3, ""));
  options.value(prefix + "queue", "MS", link.queue, parse_milliseconds,
                help("how much its queues hold", to_seconds(link.queue) * 1e3, ""));
  if (prefix.empty()) return;
  options.flag(prefix + "postdate", link.postdates,
               "Emulated link: all peers are on this machine and have this option");
}

std::vector<std::string> link_arguments(const host::Impairment& link) {
  const auto rate = [](double bits_per_second) {
    return bits_per_second > 0 ? fmt::format("{}bit", bits_per_second) : "none";
  };
  return {"--link-up=" + rate(link.up_bits_per_second),
          "--link-down=" + rate(link.down_bits_per_second),
          fmt::format("--link-loss={}", link.loss * 100),
          fmt::format("--link-burst={}", link.burst),
          fmt::format("--link-rtt={}s", to_seconds(link.round_trip)),
          fmt::format("--link-queue={}s", to_seconds(link.queue)),
          "--link-postdate"};
}

}  // namespace kestrel::cli
