#pragma once

#include "bundle/head.hpp"
#include "net/trust/settings.hpp"

namespace kestrel::bundle {

inline trust::Subject priority_subject(const Head& head) {
  return {trust::Scope::bundle, head.name, trust::Knob::priority};
}

// One that was set for the bundle wins over the version's own.
inline std::uint32_t priority_under(const trust::Settings& settings, const Head& head) {
  const auto set = settings.find(priority_subject(head));
  return set != settings.end() && set->second ? static_cast<std::uint32_t>(set->second->number) : head.priority;
}

}  // namespace kestrel::bundle
