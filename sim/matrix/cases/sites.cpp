// Sites behind a shared link.
#include <ranges>

#include "sim/matrix/run.hpp"

namespace kestrel::sim::matrix {
namespace {

constexpr std::uint32_t kSources = 2;
constexpr LinkSpec kLaptop{.up_mbit = 50, .down_mbit = 50, .delay_ms = 1};

// Two sources, and one camp behind a thin, lossy link.
Scenario camp_fleet(std::uint32_t members, double mb, const LinkSpec& member = kLaptop) {
  Scenario scenario = flat_fleet(kSources, 0, 50, mb, 0);
  scenario.sites.push_back({.name = "camp", .link = {.up_mbit = 2, .down_mbit = 4, .loss_percent = 25}});
  scenario.add_hosts(members, {.group = "laptop", .site = 1, .link = member});
  return scenario;
}

void add_camps(Scenario& scenario, std::uint32_t camps, const LinkSpec& link, std::uint32_t members,
               const LinkSpec& member = kLaptop) {
  for (std::uint32_t site = 1; site <= camps; ++site) {
    scenario.sites.push_back({.name = "camp" + std::to_string(site), .link = link});
    scenario.add_hosts(members, {.group = "laptop", .site = site, .link = member});
  }
}

// The member that has lately had most from whole holders, which only the sources are while the link is the limit.
std::uint32_t gateway_of(Simulation& fleet) {
  const auto unmixed = [&](std::uint32_t host) {
    const node::PacketCounts packets = fleet.host(host).tally().packets;
    return packets.received - packets.recoded;
  };
  const std::vector<std::uint32_t> members = fleet.scenario().hosts_with(Role::peer);
  std::map<std::uint32_t, std::uint64_t> before;
  for (const std::uint32_t host : members) before[host] = unmixed(host);
  fleet.run_for(3s);
  return std::ranges::max(members, {}, [&](std::uint32_t host) { return unmixed(host) - before[host]; });
}

void one_copy_crosses(Run& run, std::uint32_t members, double mb, bool labelled) {
  Scenario scenario = camp_fleet(members, mb);
  for (SiteSpec& site : scenario.sites) site.labelled = labelled;
  const Json result = run.finish(scenario);
  run.record(result);
  run.at_most("copies", result["site_copies_max"], 1.15);
}

void another_member_takes_over_each_time_the_gateway_dies(Run& run) {
  const auto fleet = run.start(camp_fleet(8, 20));
  for (int death = 0; death < 3; ++death) {
    fleet->run_for(6s);
    fleet->apply({.action = Action::kill, .hosts = {gateway_of(*fleet)}});
  }
  const auto is_done = [](const Host& host) { return host.gone() || host.reached.completed != kNever; };
  Run::wait(*fleet, 2min, [&] { return std::ranges::all_of(fleet->hosts() | std::views::drop(kSources), is_done); });
  const Json result = summarise(*fleet);
  run.at_most("copies", result["site_copies_max"], 1.15);
  run.at_most("over_bound", fleet->seconds(fleet->now()) / result["bound_s"].get<double>(), 1.35);
}

// The gateway's cap gives it a lower score than any newcomer has. This one is gone before it can take over.
void the_gateway_goes_on_if_a_better_member_stands_only_for_a_moment(Run& run) {
  Scenario scenario = camp_fleet(3, 10);
  scenario.sites[1].link.loss_percent = 0;
  const std::uint32_t gateway = kSources, mate = kSources + 1, rival = kSources + 2;
  scenario.hosts[gateway].up_cap_mbit = 0.2;
  scenario.hosts[mate].down_cap_mbit = 0.1;  // so that it can neither lead nor take much of the link
  scenario.hosts[rival].start_s = 5;
  double least = 1;
  for (Duration life = 100ms; life <= 200ms; life += 20ms) {
    const auto fleet = run.start(scenario);
    fleet->run_for(5s + life);
    fleet->apply({.action = Action::kill, .hosts = {rival}});
    const double before = fleet->host(gateway).share();
    fleet->run_for(3s);
    least = std::min(least, fleet->host(gateway).share() - before);
  }
  run.at_least("gain", least, 0.13);  // the link carries 0.15
}

void a_site_that_is_cut_off_shares_what_it_has_and_later_finishes(Run& run) {
  Scenario scenario = camp_fleet(6, 6);
  scenario.hosts.back().start_s = 12;
  const auto fleet = run.start(scenario);
  fleet->run_for(8s);
  fleet->network().reaches = [](std::uint32_t from, std::uint32_t to) { return (from < kSources) == (to < kSources); };
  Host& latecomer = fleet->hosts().back();
  latecomer.set_contacts({fleet->network().address(kSources)});
  fleet->run_for(20s);
  run.at_least("held", fleet->host(kSources).share(), 0.3);
  run.at_least("latecomers_share", latecomer.share() / fleet->host(kSources).share(), 0.98);
  fleet->network().reaches = {};
  Run::finish(*fleet);
}

void a_member_that_can_reach_the_sources_stands_in(Run& run) {
  double slowest = 0;
  for (std::uint32_t open = kSources; open < kSources + 3; ++open) {
    const auto fleet = run.start(camp_fleet(3, 3));
    fleet->run_for(2s);
    fleet->network().reaches = [open](std::uint32_t from, std::uint32_t to) {
      return (from < kSources) == (to < kSources) || from == open || to == open;
    };
    Run::wait_for_share(*fleet, kSources, 0.99);
    slowest = std::max(slowest, fleet->seconds(fleet->now()) - 2);
  }
  run.at_most("seconds", slowest, 50);
}

// One copy through a laptop would take six times the bound.
void a_relay_box_feeds_laptops_with_thin_uplinks(Run& run) {
  Scenario scenario = camp_fleet(8, 10, {.up_mbit = 0.5, .down_mbit = 10, .delay_ms = 1});
  scenario.hosts[kSources + 3].link = {.up_mbit = 100, .down_mbit = 100, .delay_ms = 1};
  run.at_most("last_over_bound", run.finish(scenario)["last_over_bound"], 1.35);
}

// The first laptop is switched on before the rest, and sends better than they do. The link needs 27 s.
void a_gateway_that_is_a_poor_way_in_gives_way(Run& run, const std::function<void(HostSpec&)>& weaken) {
  Scenario scenario = camp_fleet(5, 10);
  for (HostSpec& host : std::span(scenario.hosts).last(4)) host.start_s = 3;
  scenario.hosts[kSources].link.up_mbit = 100;
  weaken(scenario.hosts[kSources]);
  const auto fleet = run.start(scenario);
  for (std::uint32_t host = kSources + 1; host < kSources + 5; ++host) Run::wait_for_share(*fleet, host, 0.999);
  run.at_most("seconds", fleet->seconds(fleet->now()) - 3, 40);
}

void a_gateway_that_goes_bad_gives_way(Run& run, double mbit) {
  const auto fleet = run.start(camp_fleet(5, 20));
  fleet->run_for(20s);
  const std::uint32_t gateway = gateway_of(*fleet);
  fleet->apply({.action = Action::set, .hosts = {gateway}, .to = {{&LinkSpec::down_mbit, mbit}}});
  Run::wait_for_share(*fleet, gateway == kSources ? kSources + 1 : kSources, 0.999);
  run.at_most("seconds", fleet->seconds(fleet->now()), 72);  // the link needs 53
}

// Each host hears only the one before it and the one after, so each camp has one way in and another way out.
void data_flows_through_camps_whose_gateways_cannot_be_reached(Run& run) {
  Scenario scenario = flat_fleet(1, 0, 10, 20);
  scenario.chain = Chain::hosts;
  add_camps(scenario, 3, {.up_mbit = 10, .down_mbit = 10, .delay_ms = 25, .loss_percent = 30}, 2);
  run.at_most("last_over_bound", run.finish(scenario)["last_over_bound"], 1.3);
}

void data_flows_through_ten_camps_as_it_arrives(Run& run) {
  Scenario scenario = flat_fleet(3, 0, 300, 20, 0);
  scenario.chain = Chain::sites;
  add_camps(scenario, 10, {.up_mbit = 10, .down_mbit = 10, .delay_ms = 24, .loss_percent = 30}, 4);
  const Json result = run.finish(scenario);
  run.record(result);
  run.at_most("over_bound", result["last_over_bound"], 1.3, Seeds::half);
}

// They look like a site, but share no link, and could feed each other at only a tenth of their downlinks.
void close_peers_with_thin_uplinks_fetch_from_outside_after_all(Run& run) {
  Scenario scenario = camp_fleet(4, 30, {.up_mbit = 0.5, .down_mbit = 5, .delay_ms = 1});
  scenario.sites[1].link = {};
  run.at_most("last_over_bound", run.finish(scenario)["last_over_bound"], 1.35, Seeds::nineteen_in_twenty);
}

// The members are as far from each other as from the sources, but one has met only a much more distant outsider.
void one_members_mistake_does_not_make_a_site_of_all_with_its_label(Run& run) {
  Scenario scenario = flat_fleet(3, 1, 10, 16);
  constexpr std::uint32_t kDistant = 3, kMistaken = 4;
  scenario.sites.push_back({.name = "district"});
  scenario.add_hosts(12, {.group = "laptop", .site = 1, .link = scenario.hosts[0].link});
  scenario.hosts[kDistant].link.delay_ms = 200;
  const auto median_s = [&](bool labelled) {
    scenario.sites[1].labelled = labelled;
    const auto fleet = run.start(scenario);
    fleet->network().reaches = [](std::uint32_t from, std::uint32_t to) {
      return std::max(from, to) != kMistaken || std::min(from, to) >= kDistant;
    };
    fleet->host(kMistaken).set_contacts({fleet->network().address(kDistant), fleet->network().address(kMistaken + 1)});
    return Run::finish(*fleet)["p50_s"].get<double>();
  };
  run.at_most("over_no_label", median_s(true) / median_s(false), 1.05);
}

void sites_serve_each_other_when_the_source_can_feed_only_one(Run& run) {
  Scenario scenario = flat_fleet(1, 0, 5, 10, 0);
  add_camps(scenario, 5, {.up_mbit = 4, .down_mbit = 4, .delay_ms = 25, .loss_percent = 25}, 4);
  const Json result = run.finish(scenario);
  run.record(result);
  run.at_most("over_bound", result["last_over_bound"], 1.35);
  run.at_most("copies", result["site_copies_max"], 1.15);
}

// Each team's own link is no limit, and the source can feed only one.
void several_gateways_share_the_work_where_each_laptops_radio_is_the_limit(Run& run) {
  constexpr LinkSpec kRadio{.up_mbit = 3, .down_mbit = 3, .delay_ms = 3, .loss_percent = 30};
  Scenario scenario{.bundle = {.bytes = 8'000'000}};
  scenario.add_hosts(1, {.role = Role::source, .link = {.up_mbit = 5, .down_mbit = 5, .delay_ms = 15}});
  for (std::uint32_t team = 1; team <= 4; ++team) {
    scenario.sites.push_back({.name = "team" + std::to_string(team), .link = {.delay_ms = 15}});
    scenario.add_hosts(4, {.group = scenario.sites.back().name, .site = team, .link = kRadio});
  }
  run.at_most("over_bound", run.finish(scenario)["last_over_bound"], 1.45);
}

// The camp's members have filled the sources' places, so the newcomer is referred to them. Its own link needs 5 s, and
// a copy through the camp's uplink 24.
void a_peer_on_its_own_finds_the_sources_among_a_camps_members(Run& run) {
  Scenario scenario = camp_fleet(60, 6);
  scenario.sites[1].link.loss_percent = 0;
  scenario.sites.push_back({.name = "elsewhere"});
  scenario.add_hosts(
      1, {.group = "loner", .site = 2, .link = {.up_mbit = 10, .down_mbit = 10, .delay_ms = 150}, .start_s = 1});
  const auto fleet = run.start(scenario);
  Run::wait_for_share(*fleet, kSources + 60, 0.99);
  run.at_most("seconds", fleet->seconds(fleet->now()), 16, Seeds::all);
}

void only_the_gateway_serves_an_outsider_that_has_just_connected(Run& run) {
  Scenario scenario = camp_fleet(8, 10);
  scenario.add_hosts(1, {.group = "latecomer", .link = {.up_mbit = 10, .down_mbit = 10, .delay_ms = 50}, .start_s = 6});
  const auto fleet = run.start(scenario);
  constexpr std::uint32_t kOutsider = kSources + 8;
  fleet->network().reaches = [](std::uint32_t from, std::uint32_t to) {
    return std::max(from, to) != kOutsider || std::min(from, to) >= kSources;
  };
  fleet->host(kOutsider).set_contacts({fleet->network().address(kSources)});
  fleet->run_for(7s);
  std::uint32_t parents = 0;
  fleet->run_until(fleet->now() + 5s, [&] {
    parents = std::max(parents, fleet->host(kOutsider).status().parents);
    return false;
  });
  run.at_most("most_parents", parents, 1);
  run.at_least("least_parents", parents, 1);
}

void a_site_behind_a_nat_finishes_as_fast_as_an_open_one(Run& run) {
  Scenario scenario = flat_fleet(2, 6, 20, 6, 0);
  scenario.sites.push_back({.name = "camp", .link = {.up_mbit = 2, .down_mbit = 5, .loss_percent = 25}});
  for (HostSpec& host : std::span(scenario.hosts).last(6)) host.site = 1, host.link.delay_ms = 1;
  const double open = run.finish(scenario)["last_s"];
  scenario.sites[1].nat.kind = NatKind::ordinary;
  run.at_most("over_open", run.finish(scenario)["last_s"].get<double>() / open, 1.2);
}

// Each gateway gets some segments slowly, through another camp's thin uplink, while the rest come fast.
void members_keep_up_with_a_gateway_that_has_slow_parents_too(Run& run) {
  Scenario scenario = flat_fleet(3, 0, 200, 80, 0);
  add_camps(scenario, 5, {.up_mbit = 4, .down_mbit = 40, .delay_ms = 12, .loss_percent = 25}, 2,
            {.up_mbit = 200, .down_mbit = 200, .delay_ms = 1});
  const Json result = run.finish(scenario);
  run.record(result);
  run.at_most("copies", result["site_copies_max"], 1.15);
}

// A second member that fetched would have a cap of its own, and seem a better way in.
void members_that_are_capped_and_lossy_alike_leave_the_link_to_one(Run& run) {
  Scenario scenario = camp_fleet(4, 12, {.up_mbit = 30, .down_mbit = 30, .delay_ms = 1, .loss_percent = 30});
  scenario.sites[1].link = {};
  for (HostSpec& host : std::span(scenario.hosts).last(4)) host.down_cap_mbit = 4, host.caps_exempt_site = true;
  const auto fleet = run.start(scenario);
  fleet->run_for(2s);
  run.at_most("mbit", mbit_over(*fleet, fleet->network().site(1).down, 20s), 4.2);
}

// Its members cannot reach each other at the NAT's outside, and know of no other member.
void a_site_forms_behind_a_nat_without_broadcasts(Run& run, bool labelled) {
  Scenario scenario = camp_fleet(6, 6);
  scenario.sites[1].labelled = labelled;
  scenario.sites[1].nat = {.kind = NatKind::port_changing, .hairpin = false};
  run.at_most("copies", run.finish(scenario)["site_copies_max"], 1.25);
}

}  // namespace

void add_site_cases(Cases& cases) {
  cases.push_back({"sites/hundred_members", [](Run& run) { one_copy_crosses(run, 100, 8, true); }});
  cases.push_back({"sites/no_label", [](Run& run) { one_copy_crosses(run, 10, 6, false); }});
  cases.push_back({"sites/gateway_dies", another_member_takes_over_each_time_the_gateway_dies});
  cases.push_back({"sites/brief_rival", the_gateway_goes_on_if_a_better_member_stands_only_for_a_moment});
  cases.push_back({"sites/cut_off", a_site_that_is_cut_off_shares_what_it_has_and_later_finishes});
  cases.push_back({"sites/stand_in", a_member_that_can_reach_the_sources_stands_in});
  cases.push_back({"sites/relay_box", a_relay_box_feeds_laptops_with_thin_uplinks});
  const auto add_weak = [&](const std::string& name, void (*weaken)(HostSpec&)) {
    cases.push_back({"sites/" + name, [=](Run& run) { a_gateway_that_is_a_poor_way_in_gives_way(run, weaken); }});
  };
  add_weak("deaf_gateway", [](HostSpec& host) { host.link.loss_percent = 70; });
  add_weak("lossy_gateway", [](HostSpec& host) { host.link.loss_percent = 45; });
  add_weak("slow_gateway", [](HostSpec& host) { host.link.down_mbit = 0.5; });
  add_weak("trickling_gateway", [](HostSpec& host) { host.link.down_mbit = 0.05; });
  cases.push_back({"sites/gateway_goes_bad", [](Run& run) { a_gateway_that_goes_bad_gives_way(run, 0.5); }});
  cases.push_back({"sites/gateway_fades", [](Run& run) { a_gateway_that_goes_bad_gives_way(run, 0.05); }});
  cases.push_back({"sites/two_radios", data_flows_through_camps_whose_gateways_cannot_be_reached});
  cases.push_back({"sites/ten_camps", data_flows_through_ten_camps_as_it_arrives});
  cases.push_back({"sites/thin_uplinks", close_peers_with_thin_uplinks_fetch_from_outside_after_all});
  cases.push_back({"sites/mistaken_member", one_members_mistake_does_not_make_a_site_of_all_with_its_label});
  cases.push_back({"sites/serve_each_other", sites_serve_each_other_when_the_source_can_feed_only_one});
  cases.push_back({"sites/slow_parents", members_keep_up_with_a_gateway_that_has_slow_parents_too});
  cases.push_back({"sites/capped", members_that_are_capped_and_lossy_alike_leave_the_link_to_one});
  cases.push_back({"sites/loner", a_peer_on_its_own_finds_the_sources_among_a_camps_members});
  cases.push_back({"sites/wide", several_gateways_share_the_work_where_each_laptops_radio_is_the_limit});
  cases.push_back({"sites/outsider", only_the_gateway_serves_an_outsider_that_has_just_connected});
  cases.push_back({"sites/no_broadcasts", [](Run& run) { a_site_forms_behind_a_nat_without_broadcasts(run, true); }});
  cases.push_back({"sites/nor_label", [](Run& run) { a_site_forms_behind_a_nat_without_broadcasts(run, false); }});
  cases.push_back({"sites/nat", a_site_behind_a_nat_finishes_as_fast_as_an_open_one});
}

}  // namespace kestrel::sim::matrix
