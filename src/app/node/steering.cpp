#include "app/node/steering.hpp"

namespace kestrel::node {
namespace {

using trust::Knob;

constexpr Duration kHearSiteFor = 3s;  // before it spends any of an allowance

std::optional<trust::Value> find(const verdict::Terms::Values& values, Knob knob) {
  const auto found = values.find(knob);
  return found == values.end() ? std::nullopt : std::optional(found->second);
}

Placement placement_by(const verdict::Terms& terms, const Config& own) {
  const bool has_its_job = own.only == bundle::relay_patterns() || own.witness_role.visits;
  const auto only = has_its_job ? std::nullopt : find(terms.values, Knob::only);
  return {terms.site, only ? only->words : own.only};
}

}  // namespace

Placement Config::placement(const link::PeerId& id) const {
  if (!papers.records) return {link.site, only};
  return placement_by(verdict::Terms::of(*papers.records, name, id, link.site), *this);
}

Steering::Steering(const Config& config)
    : limits{census::Limits::cap_of(config.up_bits_per_second), census::Limits::cap_of(config.down_bits_per_second),
             config.caps_exempt_site},
      own_(config),
      id_(crypto::public_key(config.link.identity)),
      started_with_(config.placement(id_)) {
  hear(config.papers.records ? *config.papers.records : trust::Records(config.publisher));
}

bool Steering::hear(const trust::Records& records) {
  const verdict::Terms before = std::exchange(terms_, verdict::Terms::of(records, own_.name, id_, own_.link.site));
  // What was ordered on the machine stands until that very setting changes.
  const auto apply = [&](Knob knob, auto& target, auto own) {
    const auto value = find(terms_.values, knob);
    if (value != find(before.values, knob)) target = value ? static_cast<decltype(own)>(value->number) : own;
  };
  apply(Knob::up, limits.up, census::Limits::cap_of(own_.up_bits_per_second));
  apply(Knob::down, limits.down, census::Limits::cap_of(own_.down_bits_per_second));
  apply(Knob::paused, limits.paused, false);

  verdict::Terms::Values all = terms_.values;
  all.insert(own_.options.begin(), own_.options.end());
  const auto number = [&](Knob knob) { return all.contains(knob) ? std::optional(all[knob].number) : std::nullopt; };
  passage_.hours = number(Knob::hours) == 0U ? std::nullopt : number(Knob::hours);
  passage_.allowance = number(Knob::allowance) == UINT64_MAX ? std::nullopt : number(Knob::allowance);
  rules_.first = all[Knob::first].words;
  rules_.priorities = terms_.priorities;
  placement_ = placement_by(terms_, own_);
  if (placement_ == started_with_) applied_ = {terms_.mark(), terms_.values.contains(Knob::only)};
  return before.mark() != terms_.mark();
}

void Steering::review(Time now, const Spending& spending, bool metered, bool wanting) {
  using Wait = census::Passage::Wait;
  wanting_since_ = wanting ? std::min(wanting_since_, now) : kNever;
  const auto set = find(terms_.values, Knob::metered);
  rules_.all_metered = set ? std::optional(set->number != 0) : std::nullopt;
  rules_.metered = passage_.metered = rules_.all_metered.value_or(metered);
  passage_.spent = spending.bytes();
  const bool counts = rules_.metered && passage_.allowance;
  rules_.spent = allowance_left() == 0;
  rules_.has_hours = passage_.hours.has_value();
  passage_.wait = counts && rules_.spent ? Wait::allowance : Wait::none;
  const auto is_shut_in = [&](std::uint64_t minutes) {
    return passage_.hours && !trust::Hours::of(*passage_.hours).contain(spending.minute_of_day(now) + minutes);
  };
  if (is_shut_in(0)) passage_.wait = Wait::hours;
  constexpr std::uint64_t kDrainMinutes = 15;  // for a proxy's few megabytes to cross a thin link
  rules_.hours_end_soon = is_shut_in(kDrainMinutes);
  rules_.in_hours = passage_.wait != Wait::hours;
  rules_.serves_outside = passage_.wait == Wait::none;
  rules_.fetches_outside = rules_.serves_outside && !(counts && wanting_since_ > now - kHearSiteFor);
}

double Steering::allowance_left() const {
  if (!passage_.allowance) return rate::kUnlimited;
  return static_cast<double>(*passage_.allowance - std::min(passage_.spent, *passage_.allowance));
}

void Steering::describe(census::PeerStatus& status) const {
  status.name = own_.name;
  status.site = started_with_.site;
  status.limits = limits;
  status.applied = applied_;
  if (own_.link.site != status.site) status.applied.own_site = own_.link.site;
  status.passage = passage_;
}

}  // namespace kestrel::node
