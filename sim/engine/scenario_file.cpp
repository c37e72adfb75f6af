// Reads a scenario file, and expands its groups into hosts and its events' targets into lists.
#include <fmt/format.h>
#include <toml++/toml.h>

#include <cmath>
#include <nlohmann/json.hpp>
#include <set>
#include <sstream>

#include "base/random.hpp"
#include "sim/engine/scenario.hpp"

namespace kestrel::sim {

namespace {

using Json = nlohmann::json;

constexpr std::array kRoles{"source", "peer", "bystander"};
constexpr std::array kOverlaps{"disjoint", "head_to_toe", "annex", "expander", "grid"};
constexpr std::array kActions{"kill", "power",  "pause",     "cut", "wipe",   "rollback",
                              "rot",  "mangle", "readdress", "set", "publish"};
constexpr std::array<std::pair<const char*, double LinkSpec::*>, 9> kLinkKeys{{
    {"up_mbit", &LinkSpec::up_mbit},
    {"down_mbit", &LinkSpec::down_mbit},
    {"delay_ms", &LinkSpec::delay_ms},
    {"jitter_ms", &LinkSpec::jitter_ms},
    {"stall_ms", &LinkSpec::stall_ms},
    {"loss_percent", &LinkSpec::loss_percent},
    {"burst", &LinkSpec::burst},
    {"queue_ms", &LinkSpec::queue_ms},
    {"medium_mbit", &LinkSpec::medium_mbit},
}};

template <class... Args>
[[noreturn]] void refuse(fmt::format_string<Args...> format, Args&&... args) {
  throw std::invalid_argument(fmt::format(format, std::forward<Args>(args)...));
}

Json from_toml(std::string_view text) {
  std::stringstream json;
  json << toml::json_formatter(toml::parse(text));
  return Json::parse(json);
}

// Each key is taken out as it is read, so what is left at the end is unknown.
class Table {
 public:
  explicit Table(Json json) : json_(std::move(json)) {}

  template <class T>
  bool read(const std::string& key, T& value) {
    if (!json_.contains(key)) return false;
    const Json& found = json_[key];
    if (found.is_number() && (found < 0 || (key.ends_with("_percent") && found > 100))) {
      refuse("{} is out of range", key);
    }
    value = found.get<T>();
    json_.erase(key);
    return true;
  }
  template <class T>
  T get(const std::string& key, T value) {
    read(key, value);
    return value;
  }
  template <class T>
  T need(const std::string& key) {
    T value{};
    if (!read(key, value)) refuse("the key {} is missing", key);
    return value;
  }
  template <class Enum>
  bool choose(const std::string& key, const auto& names, Enum& value) {
    std::string name;
    if (!read(key, name)) return false;
    const auto found = std::ranges::find(names, name);
    if (found == names.end()) refuse("{} must be one of {}", key, fmt::join(names, ", "));
    value = static_cast<Enum>(found - names.begin());
    return true;
  }
  void read_link(LinkSpec& link) {
    for (const auto& [key, field] : kLinkKeys) read(key, link.*field);
  }
  // Reads the table, or each of the array of tables, under `key`.
  void each(const std::string& key, const auto& visit) {
    const Json found = get(key, Json::array());
    for (const Json& item : found.is_array() ? found : Json::array({found})) {
      Table table(item);
      visit(table);
      table.finish();
    }
  }
  void finish() const {
    if (!json_.empty()) refuse("unknown key {}", json_.items().begin().key());
  }

 private:
  Json json_;
};

void set_all_loss(Json& top, const Json& value) {
  for (Json& group : top["group"]) group["loss_percent"] = value;
  for (Json& site : top["site"]) {
    if (site.contains("loss_percent")) site["loss_percent"] = value;
  }
  for (Json& event : top["event"]) {
    if (event.contains("to") && event["to"].contains("loss_percent")) event["to"]["loss_percent"] = value;
  }
}

void override_with(Json& top, const std::string& setting) {
  const std::size_t equals = setting.find('=');
  if (equals == std::string::npos) refuse("--set {}: expected KEY=VALUE", setting);
  const std::string key = setting.substr(0, equals);
  Json value = Json::parse(setting.substr(equals + 1), nullptr, false);
  if (value.is_discarded()) value = setting.substr(equals + 1);
  if (key == "loss") return set_all_loss(top, value);

  const std::size_t dot = key.rfind('.');
  const std::string owner = dot == std::string::npos ? "" : key.substr(0, dot);
  const std::string field = key.substr(dot + 1);
  if (owner.empty() || owner == "bundle" || owner == "geometry") {
    (owner.empty() ? top : top[owner])[field] = value;
    return;
  }
  for (const char* kind : {"group", "site"}) {
    bool found = false;
    for (Json& table : top[kind]) {
      if (table["name"] != owner) continue;
      table[field] = value;
      found = true;
    }
    if (found) return;
  }
  refuse("--set {}: no group or site is named {}", setting, owner);
}

class Expander {
 public:
  Scenario expand(Table top) {
    top.read("name", out_.name);
    top.read("seed", out_.seed);
    top.read("deadline_s", out_.deadline_s);
    top.read("linger_s", out_.linger_s);
    top.read("datagram_cpu_us", out_.datagram_cpu_us);
    top.read("payloads", out_.payloads);
    top.read("recode", out_.recode);
    top.read("chain", out_.chain);
    top.read("labelled", labelled_);
    if (top.get("multicast", false)) refuse("multicast is not modelled");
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
      out_.payloads = true;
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
    table.read_link(site.link);
    site.labelled = table.get("labelled", labelled_);
    table.read("nat", site.nat);
    table.read("lan", site.lan);
    std::uint32_t count = 1;
    const bool numbered = table.read("count", count);
    for (std::uint32_t i = 0; i < count; ++i) {
      if (numbered) site.name = site.family + std::to_string(i);
      out_.sites.push_back(site);
    }
  }

  void add_group(Table& table) {
    HostSpec host{.group = table.need<std::string>("name")};
    table.choose("role", kRoles, host.role);
    table.read_link(host.link);
    if (host.link.up_mbit == 0 || host.link.down_mbit == 0) refuse("group {} needs both its rates", host.group);
    table.read("cpu_percent", host.cpu_percent);
    table.read("disk_mb_s", host.disk_mb_s);
    table.read("up_cap_mbit", host.up_cap_mbit);
    table.read("down_cap_mbit", host.down_cap_mbit);
    table.read("caps_exempt_site", host.caps_exempt_site);
    table.get("memory_mb", 0.0);  // only real processes can be held to it
    const auto home = table.get<std::string>("site", "field");
    if (sites_named(home).empty()) out_.sites.push_back({.name = home, .family = home, .labelled = labelled_});
    const Json count = table.get<Json>("count", 1);
    const Json start = table.get<Json>("start_s", 0);
    const std::size_t first = out_.hosts.size();
    for (const std::uint32_t site : sites_named(home)) {
      host.site = site;
      out_.add_hosts(std::lround(draw(count)), host);
    }
    for (HostSpec& added : std::span(out_.hosts).subspan(first)) added.start_s = draw(start);
  }

  void add_event(Table& table) {
    EventSpec& event = out_.events.emplace_back(EventSpec{.at_s = table.need<double>("at_s")});
    if (!table.choose("do", kActions, event.action)) refuse("an event needs the key do");
    if (double seconds = 0; table.read("for_s", seconds)) event.for_s = seconds;
    table.each("to", [&](Table& to) {
      for (const auto& [key, field] : kLinkKeys) {
        if (double value = 0; to.read(key, value)) event.to.emplace_back(field, value);
      }
    });
    const auto target = table.get<std::string>("target", "");
    const double share = table.get("share", 1.0);
    if (event.action == Action::publish) return;

    const bool group = std::ranges::count(out_.hosts, target, &HostSpec::group) > 0;
    const std::vector<std::uint32_t> sites = group ? std::vector<std::uint32_t>{} : sites_named(target);
    if (!group && sites.empty()) refuse("no group or site is named \"{}\"", target);
    if (!group && event.action == Action::set) {
      event.sites = sample(sites, share);
      return;
    }
    for (std::uint32_t i = 0; i < out_.hosts.size(); ++i) {
      if (out_.hosts[i].group == target || std::ranges::count(sites, out_.hosts[i].site) > 0) event.hosts.push_back(i);
    }
    event.hosts = sample(event.hosts, share);
  }

  // A number, or a uniform draw from [from, to].
  double draw(const Json& range) {
    const double low = range.is_array() ? range.at(0).get<double>() : range.get<double>();
    const double high = range.is_array() ? range.at(1).get<double>() : low;
    if (low < 0 || high < low) refuse("{} is not a range", range.dump());
    return low + random_.uniform() * (high - low);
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

  Scenario out_;
  Random random_{0};
  bool labelled_ = true;
};

}  // namespace

Result<Scenario> parse_scenario(std::string_view toml, const std::vector<std::string>& overrides) {
  try {
    Json top = from_toml(toml);
    for (const char* list : {"group", "site", "event"}) top.emplace(list, Json::array());
    for (const std::string& setting : overrides) override_with(top, setting);
    return Expander().expand(Table(std::move(top)));
  } catch (const std::exception& error) {
    return failure(Error::Kind::bad_input, "{}", error.what());
  }
}

}  // namespace kestrel::sim
