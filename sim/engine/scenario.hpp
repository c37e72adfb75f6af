// A fleet, its links and what happens to them. docs/simulator.md describes the file format and each field.
#pragma once

#include <optional>

#include "base/result.hpp"
#include "code/geometry.hpp"

namespace kestrel::sim {

// A host's or a site's link. A rate of zero is no limit.
struct LinkSpec {
  double up_mbit = 0, down_mbit = 0;
  double delay_ms = 0, jitter_ms = 0;
  double loss_percent = 0, burst = 1;
  double queue_ms = 100;
  double medium_mbit = 0;  // sites only
  double stall_ms = 0;     // hosts only

  [[nodiscard]] double survival() const { return 1 - loss_percent / 100; }
};

struct SiteSpec {
  std::string name = "field";
  std::string family = "field";  // "camp" for camp0, camp1 and so on
  LinkSpec link{.queue_ms = 200};
  bool labelled = true;  // its hosts are told its name
  bool nat = false;      // a host hears from outside only those to whom it has lately sent
  bool lan = false;      // its hosts also have some of each other as contacts
};

// A source starts with the bundle. A bystander runs no peer, and is there for competing flows.
enum class Role : std::uint8_t { source, peer, bystander };

struct HostSpec {
  std::string name, group;
  Role role = Role::peer;
  std::uint32_t site = 0;
  LinkSpec link;
  double start_s = 0;
  double cpu_percent = 0, disk_mb_s = 0;      // zero is no limit
  double up_cap_mbit = 0, down_cap_mbit = 0;  // the peer's own --up and --down
  bool caps_exempt_site = false;
};

enum class Action : std::uint8_t { kill, power, pause, cut, wipe, rollback, rot, mangle, readdress, set, publish };

struct EventSpec {
  double at_s = 0;
  Action action = Action::kill;
  std::optional<double> for_s;
  std::vector<std::uint32_t> hosts, sites;
  std::vector<std::pair<double LinkSpec::*, double>> to;
};

// A bulk transfer that backs off on loss, as TCP does.
struct FlowSpec {
  std::uint32_t from = 0, to = 0;
  double start_s = 0;
};

struct BundleSpec {
  std::uint64_t bytes = 0;
  std::uint32_t files = 1;
  std::optional<double> changed_percent;  // if set, every host starts with the version before
  double compressible_percent = 0;
  code::Geometry geometry;
  std::uint32_t segment_groups = 0;  // zero leaves it to the product
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  double deadline_s = 300;
  double linger_s = 0;         // how long to go on once all have finished
  double datagram_cpu_us = 4;  // what a host with a CPU limit pays for each datagram, in or out
  bool payloads = false;       // true for real bytes, ciphers and stores
  bool recode = true;
  bool chain = false;  // each host reaches only the one before it and the one after it
  BundleSpec bundle;
  std::vector<SiteSpec> sites{1};
  std::vector<HostSpec> hosts;
  std::vector<EventSpec> events;
  std::vector<FlowSpec> flows;

  // Appends `count` hosts like `model`, and names them after its group.
  void add_hosts(std::uint32_t count, HostSpec model);
  [[nodiscard]] std::vector<std::uint32_t> hosts_with(Role role) const;
  // The peers that no event takes away for good.
  [[nodiscard]] std::vector<std::uint32_t> finishers() const;
};

// Each override is KEY=VALUE.
Result<Scenario> parse_scenario(std::string_view toml, const std::vector<std::string>& overrides = {});

}  // namespace kestrel::sim
