#include "sim/faults/seed.hpp"

#include "sim/faults/drawing.hpp"
#include "sim/faults/faults.hpp"
#include "sim/faults/mixed.hpp"
#include "sim/faults/patching.hpp"
#include "sim/faults/theft.hpp"

namespace kestrel::sim {

namespace {

void run_trial(std::uint64_t seed, const SeedOptions& options, SeedOutcome& outcome) {
  Dice dice(Random::mix(seed));
  const auto arises = [&](std::string_view situation, double chance) {
    const bool drawn = dice.chance(chance);
    return options.only.empty() ? drawn : std::ranges::count(options.only, situation) > 0;
  };
  const bool no_holder = arises("no_holder", 0.08) && !options.behind_relays;
  const bool liars = arises("liars", 0.15) && !no_holder;
  const bool idle = arises("idle_hours", 0.05) && !no_holder;
  const auto is_named = [&](std::string_view situation) { return std::ranges::count(options.only, situation) > 0; };
  const bool patches = is_named("patches") && !no_holder, going_back = is_named("going_back") && !no_holder;
  const bool update = (arises("update", 0.25) || idle || patches || going_back) && !no_holder;
  const bool nats = arises("nats", 0.3) || arises("nat_forgets", 0) || arises("nat_rebinds", 0);
  const bool onward = is_named("forged_onward_casts"), broadcast = is_named("broadcasts") || options.broadcast;
  const bool on_channel = options.on_channel || onward || broadcast || is_named("casts") || is_named("forged_casts");
  const bool forger = (is_named("forged_casts") || onward || (on_channel && liars && seed % 2 == 0)) && !no_holder;
  outcome.struck = {
      {"no_holder", no_holder}, {"liars", liars}, {"idle_hours", idle}, {"update", update}, {"nats", nats}};

  const double seconds = dice.log_between(3, 15);
  Scenario scenario = draw_fleet(seed, seconds, dice);
  if (update) scenario.bundle.changed_percent = dice.log_between(2, 50);
  if (options.behind_relays) add_relays(scenario, seconds, dice);
  if (idle) add_idle_hours(scenario, dice);
  if (on_channel) add_channels(scenario, dice);
  if (onward) add_gateway(scenario, dice);
  if (broadcast) add_broadcast(scenario, dice);
  if (nats) add_nats(scenario, dice);
  Trial trial(scenario, options.history);
  vary_disks(trial, dice);
  if (forger) trial.forge_casts(scenario.hosts_with(Role::peer).front(), dice.log_between(0.005, 0.5), onward);
  if (liars && !forger)
    trial.make_liar(scenario.hosts_with(Role::peer).front(), static_cast<Lie>(dice.below(kLieNames.size())));
  no_holder ? trial.begin_with_no_holder(dice.uniform()) : trial.begin();

  // Each seed has only some kinds of fault, so that the harsh ones do not always hide what the mild ones would show.
  std::vector<const Faults::Kind*> kinds;
  const double variety = dice.log_between(0.08, 0.7);
  for (const Faults::Kind& kind : Faults::kinds()) {
    const bool chosen = kind.only_by_name ? is_named(kind.name) : arises(kind.name, variety);
    if (chosen && !(no_holder && kind.destroys)) kinds.push_back(&kind);
  }
  Faults faults(trial, dice.next());
  const Duration storm = from_seconds(seconds * dice.log_between(0.7, 2));
  std::optional<Ambush> ambush;
  if (patches || going_back) ambush.emplace(trial, seed);
  if (patches) publish_patches(trial, dice);
  if (going_back) go_back(trial, dice, Duration{dice.below(storm.count())});
  for (std::uint32_t i = kinds.empty() ? 0 : dice.from(4, 24); i > 0; --i) {
    const Faults::Kind* kind = kinds[dice.below(kinds.size())];
    ++outcome.struck[std::string(kind->name)];
    trial.fleet.at(trial.fleet.now() + Duration{dice.below(storm.count())}, [&faults, kind] { faults.strike(*kind); });
  }
  // Now and then the faults outlast the time after which peers give each other up.
  const Time end = trial.fleet.now() + storm + (dice.chance(0.15) ? 2min : 0s);
  trial.fleet.run_until(end, [&] { return !trial.history.violations().empty(); });
  if (trial.history.violations().empty()) {
    faults.calm();
    if (ambush) ambush->rearm();
    trial.settle(kCalmTimeMax);
  }
  if (patches) outcome.struck["patches"] = ambush->cuts();
  if (going_back && trial.content.newest(RealContent::kName).head->priority > 0)
    outcome.struck["going_back"] = ambush->cuts();
  outcome.calm_s = to_seconds(trial.fleet.now() - end);
  if (trial.history.violations().empty()) faults.check_writes();
  outcome.struck["casts"] = trial.casts().sent > 0 ? 1 : 0;
  outcome.struck["forged_casts"] = trial.casts().forged > 0 ? 1 : 0;
  outcome.struck["forged_onward_casts"] = onward && trial.casts().forged > 0 ? 1 : 0;
  outcome.struck["broadcasts"] = trial.casts().announced > 0 ? 1 : 0;
  outcome.violations = trial.history.violations();
}

}  // namespace

std::vector<std::string> situations() {
  std::vector<std::string> names{"liars",      "no_holder",           "update",    "idle_hours",   "nats",
                                 "patches",    "going_back",          "casts",     "forged_casts", "revocation",
                                 "stolen_key", "forged_onward_casts", "broadcasts"};
  for (const Faults::Kind& kind : Faults::kinds()) names.emplace_back(kind.name);
  return names;
}

SeedOutcome run_seed(std::uint64_t seed, const SeedOptions& options) {
  SeedOutcome outcome;
  try {
    if (options.mixed || options.aged) return run_mixed(seed, options.aged, options.history);
    if (!run_theft(seed, options, outcome)) run_trial(seed, options, outcome);
  } catch (const std::exception& error) {
    outcome.violations.push_back(std::string("exception: ") + error.what());
  }
  return outcome;
}

}  // namespace kestrel::sim
