// A fleet, its links and what happens to them. sim/README.md describes the file format and each field.
#pragma once

#include <filesystem>
#include <optional>
#include <variant>

#include "core/base/result.hpp"
#include "core/code/geometry.hpp"
#include "sim/netem/trace.hpp"

namespace kestrel::sim {

// A host's or a site's link. A rate of zero is no limit.
struct LinkSpec {
  double up_mbit = 0, down_mbit = 0;
  double delay_ms = 0, jitter_ms = 0;
  double loss_percent = 0, burst = 1;
  double queue_ms = 100;
  double mtu = 1500;       // longer packets vanish, and no ICMP tells of it
  double medium_mbit = 0;  // sites only
  double stall_ms = 0;     // hosts only
  bool policer = false, codel = false;
  double slot_ms = 0;
  bool wired = false;  // hosts only
  // The rest are for sites only.
  double packet_us = 0;
  double multicast_mbit = 0, multicast_loss_percent = 0, dtim_ms = 0;
  bool access_point = false, multicast_to_unicast = false, one_way = false;

  [[nodiscard]] double survival() const { return 1 - loss_percent / 100; }
};

// A new value for one field of a link. A switch is turned on by any value but zero.
struct LinkChange {
  using Field = std::variant<double LinkSpec::*, bool LinkSpec::*>;
  Field field;
  double value = 0;

  void apply(LinkSpec& link) const;
};

// What a downlink follows, if anything.
struct Recording {
  std::shared_ptr<const netem::Trace> trace;
  Duration from{};  // where in it the link is when the clock starts
};

// An ordinary NAT shows a host at one outside port. A port-changing one picks a new port for each destination.
enum class NatKind : std::uint8_t { none, ordinary, port_changing };

constexpr std::uint32_t kNatHostsMax = 16'000;  // so that each has a few ports

struct NatSpec {
  NatKind kind = NatKind::none;
  double memory_s = 30;  // it lets in only those to whom the host has sent within this time
  bool hairpin = true;   // its hosts can reach each other by their outside addresses
};

// A region is a site that has others inside it.
struct SiteSpec {
  std::string name = "field";
  std::string family = "field";  // "camp" for camp0, camp1 and so on
  LinkSpec link{.queue_ms = 200};
  bool labelled = true;  // its hosts are told its name
  NatSpec nat;
  bool lan = false;                     // its hosts also have some of each other as contacts
  std::optional<std::uint32_t> region;  // an earlier site
  Recording recording;
};

// A source starts with the bundle. A bystander runs no peer, and is there for competing flows. A relay
// installs nothing.
enum class Role : std::uint8_t { source, peer, bystander, relay };
inline constexpr std::array kRoles{"source", "peer", "bystander", "relay"};

struct HostSpec {
  std::string name, group;
  Role role = Role::peer;
  std::uint32_t site = 0;
  LinkSpec link;
  double start_s = 0;
  double cpu_percent = 0, disk_mb_s = 0;      // zero is no limit
  double disk_read_mb_s = 0;                  // likewise. Only without payloads
  double up_cap_mbit = 0, down_cap_mbit = 0;  // the peer's own --up and --down
  bool caps_exempt_site = false;
  double broadcast_mbit = 0;  // its --broadcast
  double relay_mb = 67;       // the memory for segments, if it is a relay
  double clock_ppm = 0;       // by how much its clock is fast
  NatSpec nat;                // of its own, in a site that has none
  Recording recording;
  std::vector<std::string> only;  // its --only
};

enum class Action : std::uint8_t {
  kill,
  power,
  pause,
  cut,
  wipe,
  rollback,
  rot,
  mangle,
  readdress,
  set,
  publish,
  forget,
  rebind
};

struct EventSpec {
  double at_s = 0;
  Action action = Action::kill;
  std::optional<double> for_s;
  std::vector<std::uint32_t> hosts, sites;
  std::vector<LinkChange> to;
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

// How far a multicast datagram goes: nowhere, through its sender's site, or to every site if its hop limit allows.
enum class Multicast : std::uint8_t { none, site, routed };

// In a chain each host, or each site in the order of its first host, reaches only the one before it and the one after.
enum class Chain : std::uint8_t { none, hosts, sites };

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  double deadline_s = 300;
  double linger_s = 0;  // how long to go on once all have finished
  // What a host with a CPU limit pays for each datagram, in or out, and to decode, hash and store what it receives.
  // These are the daemon's costs at 100 Mbit/s (journal/design/testing/simulated-links.md), and must follow it as it
  // gets cheaper.
  double datagram_cpu_us = 6, intake_cpu_ms_per_mb = 11;
  bool payloads = false;  // true for real bytes, ciphers and stores
  bool recode = true;
  bool casts = true;  // false is --no-multicast
  Chain chain = Chain::none;
  Multicast multicast = Multicast::none;
  bool watch = false;     // the first source has the fleet's view open
  double idle_hours = 0;  // between the version before and the timed one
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
  // Whether an event has taken the host away at that time.
  [[nodiscard]] bool is_away(std::uint32_t host, double at_s) const;
  // Whether `site` is `outer`, or lies inside it.
  [[nodiscard]] bool encloses(std::uint32_t outer, std::uint32_t site) const;
  // Each host's place in the chain. All are zero if there is none.
  [[nodiscard]] std::vector<std::uint32_t> chain_places() const;
};

// Each override is KEY=VALUE. Recordings are looked for in `traces`.
Result<Scenario> parse_scenario(std::string_view toml, const std::vector<std::string>& overrides = {},
                                const std::filesystem::path& traces = {});
// Recordings are looked for in the folder `traces` beside the file's folder.
Result<Scenario> read_scenario(const std::filesystem::path& file, const std::vector<std::string>& overrides = {});

}  // namespace kestrel::sim
