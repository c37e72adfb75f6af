// Links inside links.
#include "sim/matrix/run.hpp"

namespace kestrel::sim::matrix {
namespace {

constexpr LinkSpec kBox{.up_mbit = 100, .down_mbit = 100, .delay_ms = 1};
constexpr LinkSpec kLaptop{.up_mbit = 30, .down_mbit = 30, .delay_ms = 1.5, .loss_percent = 10};
constexpr LinkSpec kRadio{.up_mbit = 3, .down_mbit = 3, .delay_ms = 10, .loss_percent = 25};

// A source, to which sites are added. Each is numbered in that order, from 1.
struct Tree {
  Scenario scenario{.bundle = {.bytes = 8'000'000}};

  explicit Tree(const LinkSpec& source = kBox) { scenario.add_hosts(1, {.role = Role::source, .link = source}); }
  std::uint32_t add(std::uint32_t inside, const LinkSpec& link, std::initializer_list<LinkSpec> hosts) {
    const auto site = static_cast<std::uint32_t>(scenario.sites.size());
    const std::string name = "site" + std::to_string(site);
    scenario.sites.push_back({.name = name, .link = link, .region = inside});
    for (const LinkSpec& host : hosts) scenario.add_hosts(1, {.group = name, .site = site, .link = host});
    return site;
  }
};

void judge(Run& run, const Tree& tree, double over_bound, double copies) {
  const Json result = run.finish(tree.scenario);
  run.at_most("over_bound", result["last_over_bound"], over_bound);
  run.at_most("copies", result["site_copies_max"], copies);
}

void each_hop_of_a_chain_carries_one_copy(Run& run, double delay_ms, double over_bound, double copies) {
  LinkSpec radio = kRadio, box = kBox;
  radio.delay_ms = delay_ms, box.delay_ms = delay_ms / 10;
  Tree tree(box);
  for (std::uint32_t hop = 0; hop < 4; ++hop) tree.add(hop, radio, {box});
  for (SiteSpec& site : tree.scenario.sites) site.labelled = false;
  judge(run, tree, over_bound, copies);
}

void teams_fetch_from_the_box_of_their_region(Run& run) {
  Tree tree;
  const std::uint32_t region = tree.add(0, {.up_mbit = 1, .down_mbit = 3, .delay_ms = 280, .loss_percent = 25}, {kBox});
  for (int team = 0; team < 3; ++team)
    tree.add(region, {.up_mbit = 0.5, .down_mbit = 5, .delay_ms = 15, .loss_percent = 20}, {kLaptop});
  judge(run, tree, 1.35, 1.3);
}

void teams_without_a_box_swap_their_parts(Run& run) {
  Tree tree;
  const std::uint32_t region = tree.add(0, kRadio, {});
  for (int team = 0; team < 3; ++team) tree.add(region, {.up_mbit = 5, .down_mbit = 5, .delay_ms = 15}, {kBox});
  judge(run, tree, 1.25, 1.25);
}

// The teams of each region keep a queue on its link, which the source takes for its own.
void regions_spare_each_others_uplinks(Run& run) {
  Tree tree;
  for (const double mbit : {6, 4, 3}) {
    const std::uint32_t region =
        tree.add(0, {.up_mbit = 1.5, .down_mbit = mbit, .delay_ms = 40, .loss_percent = 20, .queue_ms = 200}, {});
    for (int team = 0; team < 3; ++team)
      tree.add(region, {.up_mbit = 4, .down_mbit = 8, .delay_ms = 15, .loss_percent = 20}, {kLaptop, kLaptop});
  }
  const Json result = run.finish(tree.scenario);
  run.at_most("over_bound", result["last_over_bound"], 1.55);
  run.at_most("dropped_percent", result["dropped_percent"], 7);
}

// The sources keep no queue and promise room, but can feed only a camp and a half.
void camps_serve_each_other_behind_policed_sources(Run& run) {
  Tree tree;
  tree.scenario.sites[0].link = {.up_mbit = 7.5, .policer = true};
  tree.scenario.add_hosts(2, {.role = Role::source, .link = kBox});
  for (int camp = 0; camp < 6; ++camp)
    tree.add(0, {.up_mbit = 5, .down_mbit = 5, .delay_ms = 60, .loss_percent = 25}, {kBox, kBox});
  run.at_most("over_bound", run.finish(tree.scenario)["last_over_bound"], 1.3);
}

void a_relay_that_is_thinner_than_the_way_is_passed(Run& run, double LinkSpec::*rate) {
  LinkSpec thin = kBox;
  thin.*rate = 0.5;
  Tree tree;
  tree.add(tree.add(0, {.up_mbit = 10, .down_mbit = 10, .delay_ms = 20}, {thin}), kRadio, {kBox});
  const auto fleet = run.start(tree.scenario);
  Run::wait(*fleet, 2min, [&] { return fleet->host(2).reached.completed != kNever; });
  run.at_most("over_own", fleet->seconds(fleet->now()) / (64 / kRadio.down_mbit / kRadio.survival()), 1.35);
}

// The figure is the time that it costs the last site.
void a_box_dies_in_the_middle(Run& run, bool has_mate) {
  Tree tree;
  tree.add(0, kRadio, {kBox});
  has_mate ? tree.add(1, kRadio, {kBox, kBox}) : tree.add(1, {.up_mbit = 5, .down_mbit = 5, .delay_ms = 10}, {kBox});
  tree.add(2, kRadio, {kBox});
  const double undisturbed = run.finish(tree.scenario)["last_s"];
  const auto fleet = run.start(tree.scenario);
  fleet->run_for(12s);
  const auto sent_by = [&](std::uint32_t host) { return fleet->host(host).tally().data_bytes_sent; };
  fleet->apply({.action = Action::kill, .hosts = {has_mate && sent_by(3) > sent_by(2) ? 3U : 2U}});
  Run::wait(*fleet, 2min, [&] { return fleet->host(has_mate ? 4 : 3).reached.completed != kNever; });
  run.at_most("lost_s", fleet->seconds(fleet->now()) - undisturbed, 5);
}

// A laptop as the gateway would lose a tenth of what crosses the link.
void the_wired_box_becomes_the_gateway(Run& run) {
  Tree tree;
  tree.add(0, {.up_mbit = 3, .down_mbit = 3, .delay_ms = 40, .loss_percent = 25}, {kLaptop, kLaptop, kBox, kLaptop});
  judge(run, tree, 1.18, 1.12);
}

// The links to the rooms are too short to time. Only its laptops' loss shows that the box is the better way in.
void rooms_fetch_from_the_box_on_their_switch(Run& run) {
  constexpr LinkSpec kLossy{.up_mbit = 30, .down_mbit = 30, .delay_ms = 1, .loss_percent = 25};
  Tree tree;
  const std::uint32_t school = tree.add(0, {.up_mbit = 1, .down_mbit = 3, .delay_ms = 150, .loss_percent = 25}, {kBox});
  for (int room = 0; room < 3; ++room) tree.add(school, {.up_mbit = 50, .down_mbit = 50, .delay_ms = 0.2}, {kLossy});
  run.at_most("over_own", run.finish(tree.scenario)["classes"][0]["worst_over_own"], 1.25);
}

}  // namespace

void add_hop_cases(Cases& cases) {
  const auto add = [&](const std::string& name, auto run_case, auto... arguments) {
    cases.push_back({"hops/" + name, [=](Run& run) { run_case(run, arguments...); }});
  };
  add("chain", each_hop_of_a_chain_carries_one_copy, 10, 1.4, 1.2);
  add("short_hops", each_hop_of_a_chain_carries_one_copy, 0.1, 1.5, 1.4);
  add("region", teams_fetch_from_the_box_of_their_region);
  add("no_box", teams_without_a_box_swap_their_parts);
  add("detours", regions_spare_each_others_uplinks);
  add("policed_sources", camps_serve_each_other_behind_policed_sources);
  add("thin_relay_up", a_relay_that_is_thinner_than_the_way_is_passed, &LinkSpec::up_mbit);
  add("thin_relay_down", a_relay_that_is_thinner_than_the_way_is_passed, &LinkSpec::down_mbit);
  add("box_dies", a_box_dies_in_the_middle, false);
  add("gateway_dies", a_box_dies_in_the_middle, true);
  add("rooms", rooms_fetch_from_the_box_on_their_switch);
  add("wired_box", the_wired_box_becomes_the_gateway);
}

}  // namespace kestrel::sim::matrix
