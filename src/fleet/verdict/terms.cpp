#include "fleet/verdict/terms.hpp"

#include "fleet/verdict/sites.hpp"

namespace kestrel::verdict {

using trust::Knob;
using trust::Scope;

Terms Terms::of(const trust::Settings& settings, std::string_view name, const trust::Key& id,
                const std::string& own_site) {
  // Of the names in that scope that begin with `start`.
  const auto visit = [&](Scope scope, const std::string& start, const auto& take) {
    for (auto at = settings.lower_bound({scope, start}); at != settings.end(); ++at) {
      if (at->first.scope != scope || !at->first.name.starts_with(start)) break;
      if (at->second) take(at->first, *at->second);
    }
  };
  const auto values_for = [&](Scope scope, const std::string& key) {
    Values found;
    for (auto at = settings.lower_bound({scope, key}); at != settings.end(); ++at) {
      if (at->first.scope != scope || at->first.name != key) break;
      if (at->second) found.emplace(at->first.knob, *at->second);
    }
    return found;
  };
  Terms terms{.site = own_site};
  const std::string hex = to_hex(id);
  visit(Scope::machine, hex.substr(0, kRosterIdDigitsMin), [&](const trust::Subject& it, const trust::Value& value) {
    if (hex.starts_with(it.name)) terms.values[it.knob] = value;
  });
  terms.values.merge(values_for(Scope::machine, key_of(name)));

  Values of_own_site = values_for(Scope::site, site_key(own_site));
  terms.values.insert(of_own_site.extract(Knob::site));
  if (const auto label = terms.values.find(Knob::site); label != terms.values.end() && !label->second.words.empty())
    terms.site = label->second.words.front();
  terms.values.merge(values_for(Scope::site, site_key(terms.site)));
  terms.values.merge(values_for(Scope::fleet, ""));
  visit(Scope::bundle, "", [&](const trust::Subject& it, const trust::Value& value) {
    if (it.knob == Knob::priority) terms.priorities[it.name] = static_cast<std::uint32_t>(value.number);
  });
  return terms;
}

std::uint64_t Terms::mark() const {
  trust::Settings all;
  for (const auto& [knob, value] : values) all[{.knob = knob}] = value;
  for (const auto& [bundle, priority] : priorities) all[{Scope::bundle, bundle}] = {priority};
  return all.empty() ? 0 : Reader(crypto::sha256(trust::encode_settings(all))).fixed<std::uint64_t>();
}

}  // namespace kestrel::verdict
