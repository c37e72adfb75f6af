// A fleet of real Nodes on a modelled network, in virtual time. A seed gives the same run on any number of threads.
//
//   Simulation fleet(scenario);
//   ASSERT_TRUE(fleet.prime());
//   fleet.run_for(2s);
//   fleet.apply({.action = Action::kill, .for_s = 1, .hosts = {4}});
//   EXPECT_TRUE(fleet.finish());
#pragma once

#include <list>
#include <map>

#include "sim/engine/bound.hpp"
#include "sim/engine/host.hpp"
#include "sim/engine/workers.hpp"

namespace kestrel::sim {

class Simulation {
 public:
  explicit Simulation(Scenario scenario, unsigned threads = 1);

  // Publishes on the first source and, with loss off, waits until all sources are complete (all peers too, if the job
  // is an update). After any idle hours it starts the clock, the peers, the flows and the events. False if the wait
  // took too long.
  bool prime();
  // Runs until all who must finish hold the newest version. False if the deadline came first.
  bool finish();
  void run_for(Duration duration) { run_until(now_ + duration); }
  // Stops early, and returns true, once `done` holds. That is asked between windows.
  bool run_until(Time limit, const std::function<bool()>& done = {});

  // Calls `action` at that time, while no host runs.
  void at(Time when, std::function<void()> action);
  // Does it now, whatever its at_s.
  void apply(const EventSpec& event);
  // Has the first source publish the next version.
  void publish();
  // Points every host at its first contacts' present addresses.
  void refresh_contacts();

  [[nodiscard]] const Scenario& scenario() const { return scenario_; }
  [[nodiscard]] Time now() const { return now_; }
  // When the clock started.
  [[nodiscard]] Time zero() const { return zero_; }
  // Since then. Infinite for kNever.
  [[nodiscard]] double seconds(Time time) const;
  [[nodiscard]] std::deque<Host>& hosts() { return hosts_; }
  [[nodiscard]] Host& host(std::uint32_t index) { return hosts_[index]; }
  [[nodiscard]] Network& network() { return network_; }
  [[nodiscard]] Content& content() { return *content_; }
  // What a host had counted when the clock started.
  [[nodiscard]] const Tally& tally_at_zero(std::uint32_t host) const { return tallies_at_zero_[host]; }
  // Bytes a second, both ways and lost ones too, that each host's link carried in the idle hours, once it had settled.
  [[nodiscard]] const std::vector<double>& idle_rates() const { return idle_rates_; }
  // What each timed publication asks of the network.
  [[nodiscard]] const std::vector<Cargo>& cargoes() const { return cargoes_; }

 private:
  void run_window(Time limit);
  [[nodiscard]] bool all_complete(const std::vector<std::uint32_t>& hosts) const;
  [[nodiscard]] std::vector<std::uint32_t> first_contacts(std::uint32_t host) const;
  [[nodiscard]] std::vector<link::Address> contacts_of(std::uint32_t host) const;
  void idle(Duration duration);
  void set_all_links(bool lossy);
  void schedule_scenario();
  void keep_watching();
  void strike(const EventSpec& event, Host& host);
  void change_link(const EventSpec& event, std::uint32_t index, bool site);
  void undo_later(const EventSpec& event, std::function<void()> undo);

  Scenario scenario_;
  std::vector<std::uint32_t> sources_;
  std::vector<std::vector<std::uint32_t>> members_;  // of each site
  Network network_;
  std::unique_ptr<Content> content_;
  std::deque<Host> hosts_;
  Workers workers_;
  Random random_;
  Time now_{}, zero_{};
  Duration lookahead_{};
  std::multimap<Time, std::function<void()>> actions_;
  // The changes in force on each site's or host's link, oldest first. They may overlap.
  std::map<std::pair<bool, std::uint32_t>, std::list<decltype(EventSpec::to)>> link_changes_;
  std::vector<Cargo> cargoes_;
  std::vector<Tally> tallies_at_zero_;
  std::vector<double> idle_rates_;
  std::vector<Time> due_;
  std::vector<Host*> active_;
};

}  // namespace kestrel::sim
