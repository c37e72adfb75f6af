#include "sim/faults/mixed.hpp"

#include "core/disk/files.hpp"
#include "fleet/verdict/sites.hpp"
#include "sim/faults/ageing.hpp"
#include "sim/faults/faults.hpp"
#include "sim/faults/outcome.hpp"
#include "sim/faults/seed.hpp"
#include "sim/faults/trust_keeping.hpp"
#include "sim/must.hpp"

namespace kestrel::sim {

namespace {

constexpr std::uint32_t kOffice = Operators::kOffice, kCamp = 1;
constexpr std::array kNames{RealContent::kName, "maps", "maps-north", "orders"};
constexpr Duration kLookEvery = 2s;
// Bundles this small are read in one call, which outlasts a short run. So of several copies only one has a turn in it.
constexpr Duration kShortRunsOutlastStorm = 3min;
constexpr Duration kAfterwards = 40s;  // for which the fleet must stay as it is

// Faults by what they need of their host. Any machine can have the first, and a relay has no others.
constexpr std::array kOutages{"kill",        "power_cut",   "pause",           "cut",
                              "partition",   "mischief",    "clock_jump",      "long_sleep",
                              "nat_forgets", "nat_rebinds", "fleet_power_cut", "lose_contacts"};
constexpr std::array kMishaps{"kill_in_call", "power_cut_in_call", "failed_writes", "full_disk", "short_runs"};
constexpr std::array kHarms{"clean_stop", "rollback", "wipe", "rot", "live_edit"};

struct Deed {
  const char* name;
  bool (Operators::*run)(std::uint32_t host, const std::string& name);
  double chance;  // that a seed has it
};
constexpr auto kDeeds = std::to_array<Deed>({{"update", &Operators::update, 0.8},
                                             {"patch", &Operators::patch, 0.6},
                                             {"hurry", &Operators::hurry, 0.3},
                                             {"trial", &Operators::try_out, 0.6},
                                             {"promote", &Operators::promote, 0.5},
                                             {"going_back", &Operators::roll_back, 0.6},
                                             {"withdraw", &Operators::withdraw, 0.25}});

class Mixed {
 public:
  Mixed(std::uint64_t seed, bool aged, std::ostream* history)
      : aged_(aged),
        dice_(Random::mix(~seed)),
        link_dice_(Random::mix(seed ^ 0x7c9)),
        setting_dice_(Random::mix(seed + 0x5e7)),
        age_dice_(Random::mix(seed + 0xa9ed)),
        trial_(draw_scenario(seed), history),
        faults_(trial_, dice_.next()) {}

  SeedOutcome run() {
    trial_.record.between_questions = 2s;  // a broadcaster's store gives notices without end
    vary_disks(trial_, dice_);
    if (aged_) slow_down_syncs(trial_, age_dice_);
    if (has("fat")) format_as_fat();
    choose_bundles();
    for (Host& host : fleet_.hosts()) host.dials_streams = has("no_udp");
    trial_.begin();
    operators_.note_first_versions();
    if (aged_) {
      keep_bounding_memory(trial_, operators_);
      live_through_a_past(trial_, operators_, age_dice_);
      plan_changing_round_trips(fleet_, storm_, age_dice_);
    }
    faults_.has_finished = [this, end = fleet_.now() + storm_ + kShortRunsOutlastStorm](const Host& host) {
      return fleet_.now() > end || outcome_.unreported(host).empty();
    };
    tighten_disks();
    if (has("broadcasts") && !has("relays") && !branch_ && !stolen_ && arises("listeners", 0.7))
      fleet_.apply({.action = Action::set, .sites = {kCamp}, .to = {{&LinkSpec::one_way, 1}}});
    plan_wider_choices();
    plan_deeds();
    plan_faults();
    if (has("no_udp")) plan_udp_cuts();
    if (link_dice_.chance(0.2)) plan_uplinks();
    if (setting_dice_.chance(0.25)) plan_settings();
    if (stolen_) plan_theft(*stolen_);
    if (!has("full_disk") && arises("deleted_folders", 0.2)) plan_deletions();
    if (pass(storm_ + (dice_.chance(0.15) ? 2min : 0s))) settle();
    result_.struck["casts"] = trial_.casts().sent > 0 ? 1 : 0;
    result_.struck["narrow_casts"] = trial_.casts().narrow > 0 ? 1 : 0;
    result_.violations = trial_.history.violations();
    return result_;
  }

 private:
  bool arises(const std::string& situation, double chance) {
    const bool drawn = dice_.chance(chance);
    if (drawn) ++result_.struck[situation];
    return drawn;
  }

  [[nodiscard]] bool has(const std::string& situation) const { return result_.struck.contains(situation); }

  // ---- The fleet ----

  Scenario draw_scenario(std::uint64_t seed) {
    Scenario scenario = draw_fleet(seed, seconds_, dice_);
    if (arises("installed", 0.5)) scenario.bundle.changed_percent = dice_.log_between(2, 50);
    if (arises("relays", 0.35)) add_relays(scenario, seconds_, dice_);
    if (arises("channels", seed >= kFirstNarrowSeed ? 1 : 0.4)) {
      add_channels(scenario, dice_);
      if (arises("gateway", 0.25)) add_gateway(scenario, dice_);
      if (arises("broadcasts", 0.4)) add_broadcast(scenario, dice_);
    }
    if (arises("nats", 0.2)) add_nats(scenario, dice_);
    if (arises("fat", 0.15)) scenario.bundle.files = 1;  // a folder would have a link
    if (link_dice_.chance(0.2)) result_.struck["no_udp"] = 1;
    if (arises("caps", 0.2)) {
      for (HostSpec& host : scenario.hosts) {
        if (dice_.chance(0.3)) host.up_cap_mbit = host.link.up_mbit * dice_.log_between(0.3, 1);
        if (dice_.chance(0.3)) host.down_cap_mbit = host.link.down_mbit * dice_.log_between(0.3, 1);
      }
    }
    if (seed >= kFirstNarrowSeed) {
      for (HostSpec& host : scenario.hosts) host.link.mtu = 1200;
    }
    // Smaller symbols pass anyway. Its own dice leave each seed's other faults as they are.
    if (Dice dice(~seed); scenario.bundle.geometry.symbol_bytes > code::kNarrowSymbolBytes && dice.chance(0.6)) {
      ++result_.struck["narrow_paths"];
      add_narrow_paths(scenario, seconds_, dice);
    }
    if (aged_) add_slow_disks(scenario, age_dice_);
    return scenario;
  }

  // The first peer is left for the thief.
  std::optional<std::uint32_t> draw_branch() {
    std::vector<std::uint32_t> hosts = trial_.honest();
    std::erase_if(hosts, [&](std::uint32_t host) { return host == kOffice || host == peers_.front(); });
    return arises("second_publisher", 0.4) ? std::optional(dice_.among(hosts)) : std::nullopt;
  }

  void format_as_fat() {
    for (const std::uint32_t host : peers_) {
      if (host == branch_ || host == stolen_ || dice_.chance(0.4)) continue;
      MemoryDisk::Options& options = trial_.storage(host).disk.options();
      options.lack_links();
      options.modes = false;
      options.clock_tick = 2s;
    }
  }

  void choose_bundles() {
    const bool some_choose = arises("only", 0.4);
    for (Host& host : fleet_.hosts()) {
      std::vector<std::string>& only = host.config.only;
      if (some_choose && host.spec().role == Role::peer && host.index() != branch_ && dice_.chance(0.5)) {
        only = {dice_.chance(0.3) ? "maps*" : dice_.among(names_)};
        if (fleet_.scenario().bundle.changed_percent || dice_.chance(0.3)) only.insert(only.begin(), "b*");
      }
      store::Config& store = trial_.storage(host.index()).config;
      store.only = only;
      store.machine = host.spec().name;
      trial_.history.record(fleet_.now(), host, "machine", {{"site", host.spec().site}, {"only", only}});
    }
    trial_.history.record(fleet_.now(), fleet_.host(kOffice), "fleet", result_.struck);
  }

  void tighten_disks() {
    if (!arises("tight_disks", 0.4)) return;
    for (const std::uint32_t host : peers_) {
      if (host == branch_ || host == stolen_ || !dice_.chance(0.5)) continue;
      trial_.checker(host).note_tight_disk();
      MemoryDisk& disk = trial_.storage(host).disk;
      disk.options().leases = true;  // or else a replaced version stays until the machine is restarted
      const double bytes = outcome_.room_needed(fleet_.host(host)) * dice_.log_between(0.7, 1.5);
      tight_[host] = disk.options().capacity_bytes =
          std::max<std::uint64_t>(disk.snapshot().used_bytes(), std::llround(bytes));
    }
  }

  // Their users free what the manual asks for, and no more. Files that were harmed are kept, and take room too.
  void make_room() {
    for (auto& [host, bytes] : tight_) {
      const std::uint64_t needed = keeps_harmed_files_.contains(host) ? MemoryDisk::Options{}.capacity_bytes
                                                                      : outcome_.room_needed(fleet_.host(host));
      if (needed > bytes) trial_.history.record(fleet_.now(), fleet_.host(host), "room", {{"bytes", needed}});
      trial_.storage(host).disk.options().capacity_bytes = bytes = std::max(bytes, needed);
    }
  }

  // ---- The storm ----

  Time draw_moment() { return fleet_.now() + Duration{dice_.below(storm_.count())}; }

  void plan_wider_choices() {
    for (const std::uint32_t index : peers_) {
      if (fleet_.host(index).config.only.empty() || !arises("wider_choice", 0.3)) continue;
      fleet_.at(draw_moment(), [this, &host = fleet_.host(index)] {
        trial_.history.record(fleet_.now(), host, "machine", {{"only", "*"}});
        host.kill(fleet_.now());
        host.config.only = trial_.storage(host.index()).config.only = {};
        host.start_at(fleet_.now());
      });
    }
  }

  // The office then has only its snapshots, and no longer counts as complete.
  void plan_deletions() {
    excused_.insert(kOffice);
    trial_.checker(kOffice).excuse_discards();
    for (const Time when : {draw_moment(), fleet_.now() + storm_}) {
      fleet_.at(when, [this] {
        trial_.history.record(fleet_.now(), fleet_.host(kOffice), "harm", {{"path", "/source"}});
        disk::FileSystem& disk = trial_.storage(kOffice).disk.outside();
        must(disk::remove_tree(disk, "/source"));
        must(disk.sync_folder("/"));  // or a power cut could bring back a part, and the peer would get the blame
      });
    }
  }

  // Corrections come in runs, for one bundle and close together.
  void plan_deeds() {
    std::vector<Deed> deeds;
    std::ranges::copy_if(kDeeds, std::back_inserter(deeds),
                         [&](const Deed& deed) { return dice_.chance(deed.chance); });
    const auto plan = [&](Time when, Deed deed, const std::string& name) {
      const std::uint32_t host = branch_ && dice_.chance(0.4) ? *branch_ : kOffice;
      fleet_.at(std::min(when, fleet_.now() + storm_), [this, deed, host, name] {
        if ((operators_.*deed.run)(host, name)) ++result_.struck[deed.name];
      });
    };
    for (const std::string& name : std::span(names_).subspan(1))
      plan(dice_.chance(0.5) ? fleet_.now() : draw_moment(), kDeeds.front(), name);
    for (std::uint32_t runs = deeds.empty() ? 0 : dice_.from(1, 6); runs > 0; --runs) {
      const std::string name = dice_.among(names_);
      Time when = draw_moment();
      for (std::uint32_t left = dice_.one_of({1, 1, 2, 3, 6}); left > 0; --left) {
        plan(when, dice_.among(deeds), name);
        when += from_seconds(dice_.log_between(0.05, seconds_));
      }
    }
  }

  // After a theft the office's disk may have the only copy of a decision, and the thief's is none of our business.
  void plan_faults() {
    std::vector<std::uint32_t> all = trial_.honest();
    std::ranges::copy(fleet_.scenario().hosts_with(Role::relay), std::back_inserter(all));
    std::vector<std::uint32_t> harmable = trial_.honest();
    const bool spares_publishers = dice_.chance(0.6);
    std::erase_if(harmable, [&](std::uint32_t host) {
      return host == stolen_ || (host == kOffice && stolen_) ||
             (spares_publishers && (host == kOffice || host == branch_));
    });
    std::vector<std::pair<std::string_view, const std::vector<std::uint32_t>*>> kinds;
    const double variety = dice_.log_between(0.1, 0.7);
    const auto choose = [&](std::span<const char* const> names, const std::vector<std::uint32_t>& hosts,
                            double weight) {
      for (const char* name : names) {
        if (dice_.chance(weight * variety) && !hosts.empty()) kinds.emplace_back(name, &hosts);
      }
    };
    choose(kOutages, all, 0.7);
    choose(kMishaps, trial_.honest(), 1);
    choose(kHarms, harmable, 1);
    for (std::uint32_t left = kinds.empty() ? 0 : dice_.from(2, 20); left > 0; --left) {
      const auto [name, hosts] = dice_.among(kinds);
      const std::uint32_t host = dice_.among(*hosts);
      if (name == "full_disk" && tight_.contains(host)) continue;  // which would end with a large one
      if (name == "full_disk") trial_.checker(host).note_tight_disk();
      if (hosts == &harmable) harmed_.insert(fleet_.host(host).spec().name);
      if (hosts == &harmable && name != "rollback") keeps_harmed_files_.insert(host);
      ++result_.struck[std::string(name)];
      const Faults::Kind& kind = *std::ranges::find(Faults::kinds(), name, &Faults::Kind::name);
      fleet_.at(draw_moment(), [this, &kind, host] { faults_.strike(kind, fleet_.host(host)); });
    }
  }

  // Half of the cuts are for good.
  void plan_udp_cuts() {
    const auto plan = [&](Time when, std::uint32_t host, bool cut) {
      fleet_.at(when, [this, host, cut] {
        trial_.history.record(fleet_.now(), fleet_.host(host), cut ? "no_udp" : "udp");
        fleet_.network().access(host).no_udp = cut;
      });
    };
    for (const std::uint32_t host : peers_) {
      if (link_dice_.chance(0.4)) continue;
      const Time from = fleet_.now() + (link_dice_.chance(0.5) ? 0s : Duration{link_dice_.below(storm_.count())});
      plan(from, host, true);
      if (link_dice_.chance(0.5)) plan(from + from_seconds(link_dice_.log_between(1, 60)), host, false);
    }
  }

  // A listener has the broadcast by UDP and its first uplink, or not at all. So all get UDP back with the calm, and
  // their first uplinks too if no other member can feed them. These camps have no beacons, so members know each other
  // only from an earlier delivery.
  void restore_listeners() {
    std::vector<std::uint32_t> camp = peers_;
    std::erase_if(camp, [&](std::uint32_t index) { return fleet_.host(index).spec().site != kCamp; });
    const bool is_deaf = std::ranges::all_of(camp, [&](auto it) { return fleet_.host(it).dead_uplinks.contains(1); });
    for (const std::uint32_t index : camp) {
      Host& host = fleet_.host(index);
      fleet_.network().access(index).no_udp = false;
      if ((is_deaf || !has("installed")) && !host.dead_only_outwards) host.dead_uplinks.erase(1);
    }
  }

  // Some laptops have two, of which either may be metered, and one dies.
  void plan_uplinks() {
    result_.struck["uplinks"] = 1;
    for (const std::uint32_t index : peers_) {
      if (link_dice_.chance(0.4)) continue;
      Host& host = fleet_.host(index);
      const std::vector<node::Uplink> uplinks{{1, link_dice_.chance(0.2)}, {2, link_dice_.chance(0.2)}};
      host.set_uplinks(uplinks);
      if (std::ranges::any_of(uplinks, &node::Uplink::metered)) metered_.insert(index);
      host.dead_only_outwards = setting_dice_.chance(0.4);
      // A stream goes by the first.
      const link::Way dies = has("no_udp") || link_dice_.chance(0.3) ? 2 : 1;
      fleet_.at(fleet_.now() + Duration{link_dice_.below(storm_.count())}, [this, &host, dies] {
        trial_.history.record(fleet_.now(), host, "dead_uplink", {{"way", dies}});
        host.dead_uplinks = {dies};
      });
    }
  }

  // Those that hold delivery up are cleared in the calm, so each machine must still hear of that.
  void plan_settings() {
    using trust::Knob, trust::Scope;
    result_.struck["settings"] = 1;
    Dice& dice = setting_dice_;
    const std::vector<std::pair<Knob, trust::Value>> choices{
        {Knob::up, {1000}},
        {Knob::down, {1000}},
        {Knob::paused, {1}},
        {Knob::metered, {1}},
        {Knob::metered, {1}},
        {Knob::hours, {trust::Hours{600, 660}.number()}},
        {Knob::allowance, {dice.below(fleet_.scenario().bundle.bytes)}},
        {Knob::first, {0, {"maps*"}}},
        {Knob::site, {0, {"elsewhere"}}},
        {Knob::priority, {3}}};
    for (std::uint32_t left = dice.from(1, 8); left > 0; --left) {
      const auto [knob, value] = dice.among(choices);
      Host& host = fleet_.host(dice.among(peers_));
      trust::Subject subject{Scope::machine, host.spec().name, knob};
      if (knob != Knob::site && dice.chance(0.5))
        subject = {Scope::site, verdict::site_key(host.config.link.site), knob};
      if (knob != Knob::site && dice.chance(0.3)) subject = {Scope::fleet, "", knob};
      if (knob == Knob::priority) subject = {Scope::bundle, dice.among(names_), knob};
      if (knob < Knob::first) to_clear_[subject];
      host.calendar_error = dice.chance(0.3) ? -1000 * 24h : 0h;
      fleet_.at(fleet_.now() + Duration{dice.below(storm_.count())},
                [this, settings = trust::Settings{{subject, value}}] { operators_.set(settings); });
    }
    keep_placing();
  }

  void keep_placing() {
    for (Host& host : fleet_.hosts()) {
      if (!host.is_misplaced() || host.status().trust != host.config.papers.records) continue;
      host.kill(fleet_.now());
      host.start_at(fleet_.now());
    }
    fleet_.at(fleet_.now() + 1s, [this] { keep_placing(); });
  }

  void plan_theft(std::uint32_t stolen) {
    excused_.insert(stolen);
    const auto [theft, answer] = std::minmax({draw_moment(), draw_moment()});
    if (arises("stolen_key", 0.5))
      fleet_.at(theft, [this, stolen, name = dice_.among(names_)] { operators_.forge(stolen, name); });
    fleet_.at(answer, [this, stolen] { operators_.shut_out(stolen); });
  }

  // ---- The calm ----

  // False once a promise is broken.
  bool pass(Duration time) {
    return !fleet_.run_until(fleet_.now() + time, [&] { return !trial_.history.violations().empty(); });
  }

  // By host. The disks are read only once all have reported.
  std::map<std::uint32_t, std::string> differences() {
    std::map<std::uint32_t, std::string> found;
    for (const auto look : {&Outcome::unreported, &Outcome::misplaced}) {
      for (const Host& host : fleet_.hosts()) {
        if (host.spec().role == Role::bystander || excused_.contains(host.index())) continue;
        if (std::string text = (outcome_.*look)(host); !text.empty()) found[host.index()] = std::move(text);
      }
      if (!found.empty()) break;
    }
    return found;
  }

  // A decision that has not left the office would leave with it.
  bool has_heard_the_office(std::uint32_t index) {
    Host& host = fleet_.host(index);
    return host.running() && std::ranges::equal(host.status().trust->bytes(), trust_of(fleet_.host(kOffice))->bytes());
  }

  // A metered link carries nothing for other sites. If only such laptops have a version, their marks are taken off.
  void unmeter_last_holders(const std::vector<std::uint32_t>& hosts) {
    std::vector<std::uint32_t> unmetered = hosts;
    std::erase_if(unmetered, [&](std::uint32_t host) { return metered_.contains(host); });
    if (metered_.empty() || outcome_.have_all_for(unmetered, hosts)) return;
    result_.struck["unmetered"] = 1;
    for (const std::uint32_t host : metered_) fleet_.host(host).set_uplinks({{1, false}, {2, false}});
  }

  void leave_once_others_hold_all() {
    std::vector<std::uint32_t> others = trial_.honest();
    std::erase_if(others, [&](std::uint32_t host) { return host == kOffice || host == stolen_; });
    if (fleet_.host(kOffice).gone() || !outcome_.have_all_for(others, others)) return;
    if (!to_clear_.empty() && std::ranges::none_of(others, std::bind_front(&Mixed::has_heard_the_office, this))) return;
    unmeter_last_holders(others);
    trial_.history.record(fleet_.now(), fleet_.host(kOffice), "left");
    result_.struck["office_leaves"] = 1;
    excused_.insert(kOffice);
    fleet_.host(kOffice).kill(fleet_.now());
  }

  void settle() {
    const Time calm_at = fleet_.now();
    faults_.end_all();
    if (has("listeners")) restore_listeners();
    if (!to_clear_.empty()) operators_.set(to_clear_);
    operators_.follow_manual(harmed_);
    trial_.keep_deleting_withdrawn_seeds();
    // Some NATs cannot reach each other, and the fleet needs a first contact.
    const bool office_leaves =
        !has("nats") && !has("listeners") && fleet_.scenario().hosts_with(Role::source).size() > 1 && dice_.chance(0.6);
    const auto await_model = [&] {
      while (fleet_.now() < calm_at + kCalmTimeMax && !differences().empty()) {
        make_room();
        if (office_leaves) leave_once_others_hold_all();
        if (!pass(kLookEvery)) return false;
      }
      return true;
    };
    if (!await_model()) return;
    result_.calm_s = to_seconds(fleet_.now() - calm_at);
    if (!pass(kAfterwards) || !await_model()) return;
    for (const auto& [host, text] : differences()) {
      MemoryDisk& disk = trial_.storage(host).disk;
      for (const std::string& path : disk.files())
        trial_.history.record(fleet_.now(), fleet_.host(host), "file",
                              {{"path", path}, {"bytes", disk.outside().stat(path)->size}});
      trial_.history.violation(fleet_.now(), fleet_.host(host), "{}", text);
    }
    trial_.check_end();
    for (const std::uint32_t host : trial_.honest()) {
      if (aged_ && !excused_.contains(host) && trial_.history.violations().empty()) check_memory_at_rest(trial_, host);
    }
  }

  SeedOutcome result_;
  bool aged_;
  Dice dice_, link_dice_, setting_dice_, age_dice_;
  double seconds_ = dice_.log_between(3, 15);  // about what the first bundle would take without faults
  Duration storm_ = from_seconds(seconds_ * dice_.log_between(1, 8));
  Trial trial_;
  Faults faults_;
  Simulation& fleet_ = trial_.fleet;
  std::vector<std::uint32_t> peers_ = fleet_.scenario().hosts_with(Role::peer);
  std::vector<std::string> names_{kNames.begin(), kNames.begin() + dice_.from(1, kNames.size())};
  std::optional<std::uint32_t> branch_ = draw_branch();
  std::optional<std::uint32_t> stolen_ = arises("theft", 0.3) ? std::optional(peers_.front()) : std::nullopt;
  Operators operators_{trial_, dice_.next(), branch_};
  Outcome outcome_{trial_, operators_};
  std::map<std::uint32_t, std::uint64_t> tight_;  // the size of each such host's disk
  std::set<std::uint32_t> keeps_harmed_files_, excused_;
  std::set<std::uint32_t> metered_;
  std::set<std::string> harmed_;
  trust::Settings to_clear_;
};

}  // namespace

SeedOutcome run_mixed(std::uint64_t seed, bool aged, std::ostream* history) { return Mixed(seed, aged, history).run(); }

}  // namespace kestrel::sim
