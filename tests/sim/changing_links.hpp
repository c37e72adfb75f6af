// A laptop whose link changes at random, and a fresh one on the link that it ends with.
#pragma once

#include "sim/engine/fleets.hpp"
#include "sim/engine/simulation.hpp"

namespace kestrel::sim {

class ChangingLink {
 public:
  explicit ChangingLink(std::uint64_t seed) : seed_(seed), random_(Random::mix(seed)) {
    sources_ = random_.chance(0.5) ? 1 : 3;
    laptops_ = random_.chance(0.75) ? 1 : 4;
    source_mbit_ = random_.chance(0.5) ? 60 : 500;
    idle_ = random_.chance(0.25);
    for (const Change change : {Change::rate, Change::delay, Change::loss, Change::queue}) alter(first_, change);
    last_ = first_;
    story_ = fmt::format("{} of {} Mbit/s to {}{}: {}", sources_, source_mbit_, laptops_, idle_ ? ", idle" : "",
                         describe(first_));
    for (auto left = 1 + random_.below(4); left > 0; --left) add_change();
  }

  [[nodiscard]] const std::string& story() const { return story_; }
  // The laptop's rate from 25 to 35 s after the last change, over a fresh one's.
  [[nodiscard]] double recovery() const { return rate_after_changes() / fresh_rate(); }

  [[nodiscard]] double rate_after_changes() const {
    Simulation fleet(scenario(first_, idle_ ? 0 : most_mbit_ * seconds_ / 8));
    if (!fleet.prime() || (idle_ && !fleet.finish())) return 0;
    for (const EventSpec& event : events_) {
      fleet.run_for(from_seconds(event.at_s));
      fleet.apply(event);
      fleet.run_for(from_seconds(event.for_s.value_or(0)));
    }
    if (idle_) fleet.run_for(from_seconds(events_.front().at_s)), fleet.publish();
    return settled_rate(fleet);
  }
  [[nodiscard]] double fresh_rate() const {
    Simulation fleet(scenario(last_, 0));
    return fleet.prime() ? settled_rate(fleet) : 0;
  }

 private:
  enum class Change : std::uint8_t { rate, delay, loss, queue, route, outages, pauses };

  static std::string describe(const LinkSpec& link) {
    return fmt::format("{:.1f} Mbit/s, {:.0f}+{} ms, {}% in {}s, {} of {} ms", link.down_mbit, link.delay_ms,
                       link.jitter_ms, link.loss_percent, link.burst,
                       link.policer ? "policer" : (link.codel ? "CoDel" : "queue"), link.queue_ms);
  }

  double between(double least, double most) { return least * std::pow(most / least, random_.uniform()); }
  double one_of(const std::vector<double>& values) { return values[random_.below(values.size())]; }

  void alter(LinkSpec& link, Change change) {
    const auto is = [&](Change part) { return change == part || change == Change::route; };
    if (is(Change::rate)) link.up_mbit = link.down_mbit = between(0.5, 50);
    if (is(Change::delay)) link.delay_ms = between(3, 300), link.jitter_ms = one_of({0, 0, 0, 5});
    if (is(Change::loss)) link.loss_percent = one_of({0, 0, 10, 30, 30, 50}), link.burst = one_of({1, 1, 4});
    if (is(Change::queue)) {
      link.queue_ms = one_of({20, 100, 100, 500});
      link.policer = random_.chance(0.15), link.codel = !link.policer && random_.chance(0.15);
    }
    most_mbit_ = std::max(most_mbit_, link.down_mbit);
  }

  // Each event's at_s counts from the end of the one before.
  void add_change() {
    const auto change = static_cast<Change>(one_of({0, 1, 1, 2, 4, 4, 5, 6}));
    const bool stops = change == Change::outages || change == Change::pauses;
    for (auto left = stops ? 1 + random_.below(5) : 1; left > 0; --left) {
      EventSpec event{.at_s = between(2, 15), .action = Action::set, .hosts = {sources_}};
      seconds_ += event.at_s;
      if (stops) {
        event.action = change == Change::outages ? Action::cut : Action::pause;
        event.for_s = between(2, 50);
        story_ += fmt::format("; after {:.1f} s {} for {:.1f} s", event.at_s,
                              change == Change::outages ? "cut" : "paused", *event.for_s);
      } else {
        alter(last_, change);
        for (const auto field : {&LinkSpec::up_mbit, &LinkSpec::down_mbit, &LinkSpec::delay_ms, &LinkSpec::jitter_ms,
                                 &LinkSpec::loss_percent, &LinkSpec::burst, &LinkSpec::queue_ms})
          event.to.push_back({field, last_.*field});
        for (const auto field : {&LinkSpec::policer, &LinkSpec::codel})
          event.to.push_back({field, last_.*field ? 1.0 : 0.0});
        story_ += fmt::format("; after {:.1f} s {}", event.at_s, describe(last_));
      }
      events_.push_back(event);
    }
  }

  // The bundle lasts for the measurement, and for `mb` before it.
  [[nodiscard]] Scenario scenario(const LinkSpec& link, double mb) const {
    Scenario scenario = flat_fleet(sources_, laptops_, source_mbit_, mb + 5 * last_.down_mbit, 0);
    scenario.seed = seed_, scenario.deadline_s = 1e5;
    for (HostSpec& host : scenario.hosts) host.link.delay_ms = 5;
    for (HostSpec& host : std::span(scenario.hosts).subspan(sources_)) host.link = first_;
    scenario.hosts[sources_].link = link;
    return scenario;
  }

  [[nodiscard]] double settled_rate(Simulation& fleet) const {
    fleet.run_for(25s);
    const double before = fleet.host(sources_).share();
    fleet.run_for(10s);
    return (fleet.host(sources_).share() - before) * static_cast<double>(fleet.scenario().bundle.bytes) * 8e-7;
  }

  std::uint64_t seed_;
  Random random_;
  std::uint32_t sources_ = 1, laptops_ = 1;  // the first laptop is the one
  double source_mbit_ = 0, most_mbit_ = 0, seconds_ = 0;
  bool idle_ = false;  // the changes come between two bundles
  LinkSpec first_, last_;
  std::vector<EventSpec> events_;
  std::string story_;
};

}  // namespace kestrel::sim
