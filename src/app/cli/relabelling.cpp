#include "app/cli/relabelling.hpp"

#include "app/cli/knobs.hpp"
#include "fleet/verdict/sites.hpp"

namespace kestrel::cli {
namespace {

using trust::Knob;
using trust::Scope;
using trust::Settings;

// Empty unless it gives a label.
std::string label_in(const Settings::value_type& setting) {
  const auto& [subject, value] = setting;
  return subject.knob == Knob::site && value && !value->words.empty() ? value->words.front() : "";
}

std::string label_for(const Settings& settings, const std::string& site) {
  const auto found = settings.find({Scope::site, site, Knob::site});
  return found == settings.end() ? "" : label_in(*found);
}

bool leads_to(const Settings::value_type& setting, const std::string& site) {
  const std::string label = label_in(setting);
  return !label.empty() && verdict::site_key(label) == site;
}

struct Relabelling {
  Settings all;     // as they will be
  Settings change;  // what is signed
  const std::set<std::string>& in_use;

  void put(const trust::Subject& subject, const std::optional<trust::Value>& value) {
    all[subject] = change[subject] = value;
  }

  // With no label, the site's machines go back to their own.
  Status move(const std::string& site, const std::optional<trust::Value>& label, const Settings& given) {
    const Settings before = all;
    const std::string had = label_for(before, site);
    const bool is_given = std::ranges::any_of(before, [&](const auto& it) { return leads_to(it, site); });
    const bool by_present_label = label && (had.empty() || is_given);
    const std::string from = by_present_label || had.empty() ? site : verdict::site_key(had);
    const std::string to = label ? verdict::site_key(label->words.front()) : site;
    if (!label && had.empty() && is_given)
      return failure(Error::Kind::bad_input, "{} is a label that was set. To go back, set the earlier label", site);
    // Those whose own label it is may be at another site by now.
    if (!by_present_label || had.empty() || verdict::site_key(had) == site) put({Scope::site, site, Knob::site}, label);
    const bool is_vacated = successor_of(before, to).has_value();
    for (const auto& setting : before) {
      const auto& [subject, value] = setting;
      if (by_present_label && leads_to(setting, site) && !given.contains(subject)) put(subject, label);
      if (from == to || subject.scope != Scope::site || subject.name != from || subject.knob == Knob::site || !value)
        continue;
      const trust::Subject moved{Scope::site, to, subject.knob};
      const std::optional<trust::Value>& there = all[moved];
      const bool clashes = !is_vacated && there != value && (there || in_use.contains(to));
      if (clashes && !given.contains({Scope::site, site, subject.knob}) && !given.contains(moved)) {
        return failure(Error::Kind::bad_input,
                       "{0} has {1}={2}, and {3} is in use and does not. Add {1}=VALUE or {1}= to this command, to say "
                       "what holds for both",
                       from, name_of(subject.knob), value_text(subject.knob, *value), to);
      }
      if (!given.contains(moved)) put(moved, value);
      if (by_present_label) put(subject, std::nullopt);
    }
    for (const auto& [subject, value] : given) {
      if (subject.scope == Scope::site && subject.name == site && subject.knob != Knob::site)
        put({Scope::site, to, subject.knob}, value);
    }
    return {};
  }
};

}  // namespace

std::optional<std::string> successor_of(const Settings& settings, const std::string& site) {
  std::string label = label_for(settings, site);
  if (label.empty() || std::ranges::any_of(settings, [&](const auto& it) { return leads_to(it, site); })) return {};
  return label;
}

Result<Settings> with_relabellings(const Settings& known, Settings wanted, const std::set<std::string>& in_use) {
  Relabelling plan{known, {}, in_use};
  const auto is_moved = [&](const trust::Subject& it) {
    return it.scope == Scope::site && wanted.contains({Scope::site, it.name, Knob::site});
  };
  for (const auto& [subject, value] : wanted) {
    if (is_moved(subject) && subject.knob == Knob::site) KESTREL_TRY(plan.move(subject.name, value, wanted));
  }
  for (const auto& [subject, value] : wanted) {
    if (is_moved(subject)) continue;
    if (const auto label = subject.scope == Scope::site ? successor_of(plan.all, subject.name) : std::nullopt;
        label && (value || !known.contains(subject) || !known.at(subject)))
      return failure(Error::Kind::bad_input, "the site {} is now called {}. Give --site that label", subject.name,
                     *label);
    plan.put(subject, value);
  }
  return plan.change;
}

Status check_revives_nothing(const trust::Records& records, const Settings& known, const Settings& change) {
  for (const auto& [subject, value] : known) {
    if (subject.scope != Scope::site || subject.knob == Knob::site || !value || change.contains(subject)) continue;
    const auto leads_there = [&, &site = subject.name](const auto& it) { return leads_to(it, site); };
    if (std::ranges::none_of(change, leads_there) || std::ranges::any_of(known, leads_there) ||
        std::ranges::none_of(records.entry_for(subject).settings, leads_there))
      continue;
    return failure(Error::Kind::bad_input,
                   "{0} still has {1}={2}, from a site that once had that label. First run kestrel set --site {0} {1}= "
                   "to clear it, or set it again to keep it",
                   subject.name, name_of(subject.knob), value_text(subject.knob, *value));
  }
  return {};
}

}  // namespace kestrel::cli
