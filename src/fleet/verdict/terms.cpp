#include "fleet/verdict/terms.hpp"

#include "fleet/verdict/sites.hpp"

namespace kestrel::verdict {

using trust::Knob;
using trust::Scope;

Terms Terms::of(const trust::Records& records, std::string_view name, const trust::Key& id,
                const std::string& own_site) {
  const trust::Settings& settings = records.settings();
  // Those in that scope whose names begin with `start`, or are just that.
  const auto range = [&](Scope scope, const std::string& start, bool is_whole) {
    const auto first = settings.lower_bound({scope, start});
    return std::ranges::subrange(first, std::find_if(first, settings.end(), [&](const auto& it) {
                                   const std::string& its = it.first.name;
                                   return it.first.scope != scope ||
                                          (is_whole ? its != start : !its.starts_with(start));
                                 }));
  };
  const auto values_for = [&](Scope scope, const std::string& key) {
    Values found;
    for (const auto& [subject, value] : range(scope, key, true)) {
      if (value) found.emplace(subject.knob, *value);
    }
    return found;
  };
  Terms terms{.site = own_site};
  const std::string hex = to_hex(id), key = key_of(name);
  std::map<Knob, std::pair<std::uint64_t, trust::Subject>> last;
  for (const auto& part :
       {range(Scope::machine, key, true), range(Scope::machine, hex.substr(0, kRosterIdDigitsMin), false)}) {
    for (const auto& [subject, value] : part) {
      const trust::Entry& entry = records.entry_for(subject);
      // A clearing of release 0.4.0 was only for the very name or id that it gave.
      if ((subject.name != key && !hex.starts_with(subject.name)) || (!value && !entry.seen)) continue;
      terms.own[subject] = false;
      last[subject.knob] = std::max(last[subject.knob], {entry.serial, subject});
    }
  }
  for (const auto& [knob, found] : last) {
    terms.own[found.second] = true;
    if (const auto& value = settings.at(found.second)) terms.values[knob] = *value;
  }

  Values of_own_site = values_for(Scope::site, site_key(own_site));
  terms.values.insert(of_own_site.extract(Knob::site));
  if (const auto label = terms.values.find(Knob::site); label != terms.values.end() && !label->second.words.empty())
    terms.site = label->second.words.front();
  terms.values.merge(values_for(Scope::site, site_key(terms.site)));
  terms.values.merge(values_for(Scope::fleet, ""));
  for (const auto& [subject, value] : range(Scope::bundle, "", false)) {
    if (value && subject.knob == Knob::priority)
      terms.priorities[subject.name] = static_cast<std::uint32_t>(value->number);
  }
  return terms;
}

std::uint64_t Terms::mark() const {
  trust::Settings all;
  for (const auto& [knob, value] : values) all[{.knob = knob}] = value;
  for (const auto& [bundle, priority] : priorities) all[{Scope::bundle, bundle}] = {priority};
  return all.empty() ? 0 : Reader(crypto::sha256(trust::encode_settings(all))).fixed<std::uint64_t>();
}

}  // namespace kestrel::verdict
