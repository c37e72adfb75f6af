// Reads a scenario file, and expands its groups into hosts and its events' targets into lists.
#include <cmath>
#include <fstream>
#include <sstream>

#include "core/base/random.hpp"
#include "sim/engine/recordings.hpp"
#include "sim/engine/scenario.hpp"
#include "sim/engine/scenario_table.hpp"
#include "sim/must.hpp"

namespace kestrel::sim {

namespace {

constexpr std::array kOverlaps{"disjoint", "head_to_toe", "annex", "expander", "grid"};
constexpr std::array kActions{"kill",   "power",     "pause", "cut",     "wipe",   "rollback", "rot",
                              "mangle", "readdress", "set",   "publish", "forget", "rebind"};
constexpr std::array kChains{"none", "hosts", "sites"};
constexpr std::array kMulticasts{"none", "site", "routed"};
constexpr std::array kNats{"none", "ordinary", "port_changing"};
constexpr double kClockPpmMax = 1e5;

enum class Owner : std::uint8_t { host, site };
struct LinkKey {
  const char* name;
  LinkChange::Field field;
  std::optional<Owner> only_for;
};
constexpr auto kLinkKeys = std::to_array<LinkKey>({
    {"up_mbit", &LinkSpec::up_mbit},
    {"down_mbit", &LinkSpec::down_mbit},
    {"delay_ms", &LinkSpec::delay_ms},
    {"jitter_ms", &LinkSpec::jitter_ms},
    {"loss_percent", &LinkSpec::loss_percent},
    {"burst", &LinkSpec::burst},
    {"queue_ms", &LinkSpec::queue_ms},
    {"mtu", &LinkSpec::mtu},
    {"policer", &LinkSpec::policer},
    {"codel", &LinkSpec::codel},
    {"slot_ms", &LinkSpec::slot_ms},
    {"stall_ms", &LinkSpec::stall_ms, Owner::host},
    {"wired", &LinkSpec::wired, Owner::host},
    {"medium_mbit", &LinkSpec::medium_mbit, Owner::site},
    {"packet_us", &LinkSpec::packet_us, Owner::site},
    {"multicast_mbit", &LinkSpec::multicast_mbit, Owner::site},
    {"multicast_loss_percent", &LinkSpec::multicast_loss_percent, Owner::site},
    {"dtim_ms", &LinkSpec::dtim_ms, Owner::site},
    {"access_point", &LinkSpec::access_point, Owner::site},
    {"multicast_to_unicast", &LinkSpec::multicast_to_unicast, Owner::site},
    {"one_way", &LinkSpec::one_way, Owner::site},
});

std::vector<LinkChange> read_link_changes(Table& table, Owner owner) {
  std::vector<LinkChange> changes;
  for (const LinkKey& key : kLinkKeys) {
    const auto read = [&]<class T>(T LinkSpec::* /*member*/) {
      if (T value{}; table.read(key.name, value)) changes.push_back({key.field, static_cast<double>(value)});
    };
    if (key.only_for.value_or(owner) == owner) std::visit(read, key.field);
  }
  return changes;
}

void read_link(Table& table, Owner owner, LinkSpec& link) {
  for (const LinkChange& change : read_link_changes(table, owner)) change.apply(link);
}

void read_nat(Table& table, NatSpec& nat) {
  table.choose("nat", kNats, NatKind::ordinary, nat.kind);
  table.read("nat_memory_s", nat.memory_s);
  table.read("hairpin", nat.hairpin);
}

class Expander {
 public:
  explicit Expander(std::filesystem::path traces) : traces_(std::move(traces)) {}

  Scenario expand(Table top) {
    top.read("name", out_.name);
    top.read("seed", out_.seed);
    top.read("deadline_s", out_.deadline_s);
    top.read("linger_s", out_.linger_s);
    top.read("datagram_cpu_us", out_.datagram_cpu_us);
    top.read("intake_cpu_ms_per_mb", out_.intake_cpu_ms_per_mb);
    top.read("payloads", out_.payloads);
    top.read("casts", out_.casts);
    top.read("recode", out_.recode);
    top.choose("chain", kChains, Chain::hosts, out_.chain);
    top.read("labelled", labelled_);
    top.choose("multicast", kMulticasts, Multicast::routed, out_.multicast);
    top.read("watch", out_.watch);
    top.read("idle_hours", out_.idle_hours);
    random_ = Random(out_.seed);
    out_.sites.clear();
    top.each("bundle", [&](Table& table) { read_bundle(table); });
    top.each("geometry", [&](Table& table) { read_geometry(table); });
    top.each("site", [&](Table& table) { add_sites(table); });
    top.each("group", [&](Table& table) { add_group(table); });
    top.each("event", [&](Table& table) { add_event(table); });
    top.each("flow", [&](Table& table) {
      out_.flows.push_back({host_named(table.need<std::string>("from")), host_named(table.need<std::string>("to")),
                            table.get("start_s", 0.0)});
    });
    top.finish();
    if (out_.hosts_with(Role::source).empty() || out_.finishers().empty()) {
      refuse("a scenario needs a source, and a peer that stays");
    }
    for (std::uint32_t site = 0; site < out_.sites.size(); ++site) {
      if (out_.sites[site].nat.kind == NatKind::none) continue;
      if (std::ranges::count(out_.hosts, site, &HostSpec::site) > kNatHostsMax) {
        refuse("one NAT has ports for {} hosts at most", kNatHostsMax);
      }
      if (std::ranges::count(out_.sites, site, &SiteSpec::region) > 0) refuse("a region cannot have a NAT");
    }
    if (out_.bundle.files == 0 || out_.bundle.bytes < out_.bundle.files) refuse("bundle.mb is missing or too small");
    if (const Status sound = code::check(out_.bundle.geometry); !sound) refuse("{}", sound.error().message);
    return std::move(out_);
  }

 private:
  void read_bundle(Table& table) {
    out_.bundle.bytes = std::llround(table.need<double>("mb") * 1e6);
    table.read("files", out_.bundle.files);
    table.read("compressible_percent", out_.bundle.compressible_percent);
    if (double percent = 0; table.read("changed_percent", percent)) {
      out_.bundle.changed_percent = percent;
      out_.payloads = out_.payloads || percent < 100;  // hollow versions share nothing
    } else if (out_.idle_hours > 0) {
      out_.bundle.changed_percent = 100;
    }
  }

  void read_geometry(Table& table) {
    table.read("symbol_bytes", out_.bundle.geometry.symbol_bytes);
    table.read("own", out_.bundle.geometry.own);
    table.read("borrowed", out_.bundle.geometry.borrowed);
    table.choose("overlap", kOverlaps, out_.bundle.geometry.overlap);
    table.read("segment_groups", out_.bundle.segment_groups);
  }

  void add_sites(Table& table) {
    SiteSpec site;
    site.name = site.family = table.need<std::string>("name");
    read_link(table, Owner::site, site.link);
    site.recording.trace = read_trace(table, site.link);
    site.labelled = table.get("labelled", labelled_);
    read_nat(table, site.nat);
    table.read("lan", site.lan);
    std::vector<std::optional<std::uint32_t>> regions{std::nullopt};
    if (std::string name; table.read("via", name)) {
      const std::vector<std::uint32_t> named = sites_named(name);
      if (named.empty()) refuse("via names \"{}\", which is no earlier site", name);
      regions.assign(named.begin(), named.end());
    }
    std::uint32_t count = 1;
    const bool numbered = table.read("count", count);
    for (std::uint32_t i = 0; i < count; ++i) {
      if (numbered) site.name = site.family + std::to_string(i);
      site.region = regions[i % regions.size()];
      draw_start(site.recording);
      out_.sites.push_back(site);
    }
  }

  [[nodiscard]] std::shared_ptr<const netem::Trace> read_trace(Table& table, const LinkSpec& link) const {
    const auto name = table.get<std::string>("trace", "");
    if (name.empty()) return nullptr;
    if (link.down_mbit == 0) refuse("the trace {} needs down_mbit, which is its mean", name);
    return must(find_trace(name, traces_));
  }

  void draw_start(Recording& recording) {
    if (recording.trace) recording.from = Duration{random_.below(recording.trace->length().count())};
  }

  void add_group(Table& table) {
    HostSpec host{.group = table.need<std::string>("name")};
    table.choose("role", kRoles, host.role);
    read_link(table, Owner::host, host.link);
    if (host.link.up_mbit == 0 || host.link.down_mbit == 0) refuse("group {} needs both its rates", host.group);
    host.recording.trace = read_trace(table, host.link);
    read_nat(table, host.nat);
    table.read("relay_mb", host.relay_mb);
    out_.payloads = out_.payloads || host.role == Role::relay;  // it reads the index
    table.read("cpu_percent", host.cpu_percent);
    table.read("disk_mb_s", host.disk_mb_s);
    table.read("broadcast_mbit", host.broadcast_mbit);
    table.read("up_cap_mbit", host.up_cap_mbit);
    table.read("down_cap_mbit", host.down_cap_mbit);
    table.read("caps_exempt_site", host.caps_exempt_site);
    table.get("memory_mb", 0.0);  // only real processes can be held to it
    const auto home = table.get<std::string>("site", "field");
    if (sites_named(home).empty()) out_.sites.push_back({.name = home, .family = home, .labelled = labelled_});
    const Value count = table.get<Value>("count", 1);
    const Value start = table.get<Value>("start_s", 0);
    const Value ppm = table.get<Value>("clock_ppm", 0);
    const std::size_t first = out_.hosts.size();
    for (const std::uint32_t site : sites_named(home)) {
      if (host.nat.kind != NatKind::none && out_.sites[site].nat.kind != NatKind::none) {
        refuse("group {} and its site both have a NAT, and only one can", host.group);
      }
      host.site = site;
      out_.add_hosts(std::lround(draw(count)), host);
    }
    for (HostSpec& added : std::span(out_.hosts).subspan(first)) {
      added.start_s = draw(start);
      added.clock_ppm = draw(ppm, -kClockPpmMax);
      draw_start(added.recording);
    }
  }

  void add_event(Table& table) {
    EventSpec& event = out_.events.emplace_back(EventSpec{.at_s = table.need<double>("at_s")});
    if (!table.choose("do", kActions, event.action)) refuse("an event needs the key do");
    if (double seconds = 0; table.read("for_s", seconds)) event.for_s = seconds;
    const auto target = table.get<std::string>("target", "");
    const double share = table.get("share", 1.0);
    if (event.action == Action::publish) return;

    const bool group = std::ranges::count(out_.hosts, target, &HostSpec::group) > 0;
    const std::vector<std::uint32_t> sites = group ? std::vector<std::uint32_t>{} : sites_named(target);
    if (!group && sites.empty()) refuse("no group or site is named \"{}\"", target);
    if (event.action == Action::set) {
      table.each("to", [&](Table& to) { event.to = read_link_changes(to, group ? Owner::host : Owner::site); });
      if (event.to.empty()) refuse("a set event needs the key to");
    }
    if (!group && event.action == Action::set) {
      event.sites = sample(sites, share);
      return;
    }
    for (std::uint32_t i = 0; i < out_.hosts.size(); ++i) {
      const auto has_it = [&](std::uint32_t site) { return out_.encloses(site, out_.hosts[i].site); };
      if (out_.hosts[i].group == target || std::ranges::any_of(sites, has_it)) event.hosts.push_back(i);
    }
    event.hosts = sample(event.hosts, share);
  }

  // A number, or a uniform draw from [from, to].
  double draw(const Value& range, double least = 0) {
    const double low = range.is_array() ? range.at(0).get<double>() : range.get<double>();
    const double high = range.is_array() ? range.at(1).get<double>() : low;
    if (low < least || high < low) refuse("{} is not a range", range.dump());
    return low == high ? low : low + random_.uniform() * (high - low);
  }

  std::vector<std::uint32_t> sample(std::vector<std::uint32_t> items, double share) {
    const auto wanted = std::max<std::size_t>(std::lround(share * items.size()), share > 0 ? 1 : 0);
    while (items.size() > wanted) items.erase(items.begin() + random_.below(items.size()));
    return items;
  }

  [[nodiscard]] std::vector<std::uint32_t> sites_named(const std::string& name) const {
    std::vector<std::uint32_t> found;
    for (std::uint32_t i = 0; i < out_.sites.size(); ++i) {
      if (out_.sites[i].name == name || out_.sites[i].family == name) found.push_back(i);
    }
    return found;
  }

  [[nodiscard]] std::uint32_t host_named(const std::string& name) const {
    const auto found = std::ranges::find(out_.hosts, name, &HostSpec::name);
    if (found == out_.hosts.end()) refuse("no host is named {}", name);
    return found - out_.hosts.begin();
  }

  std::filesystem::path traces_;
  Scenario out_;
  Random random_{0};
  bool labelled_ = true;
};

}  // namespace

Result<Scenario> parse_scenario(std::string_view toml, const std::vector<std::string>& overrides,
                                const std::filesystem::path& traces) {
  try {
    return Expander(traces).expand(parse_tables(toml, overrides));
  } catch (const std::exception& error) {
    return failure(Error::Kind::bad_input, "{}", error.what());
  }
}

Result<Scenario> read_scenario(const std::filesystem::path& file, const std::vector<std::string>& overrides) {
  const std::ifstream in(file);
  if (!in) return failure(Error::Kind::not_found, "cannot read {}", file.string());
  std::stringstream text;
  text << in.rdbuf();
  return parse_scenario(text.str(), overrides, (file.parent_path() / ".." / "traces").lexically_normal());
}

}  // namespace kestrel::sim
