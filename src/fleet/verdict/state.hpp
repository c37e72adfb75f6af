// What one machine is doing, or waiting for.
#pragma once

#include "fleet/census/phase.hpp"
#include "fleet/census/status.hpp"

namespace kestrel::verdict {

// The most urgent first. Those before `indexing` make a peer a straggler.
enum class State : std::uint8_t {
  cloned,
  silent,
  paused,
  disk_full,
  disk_error,
  blocked,
  publication_ignored,
  untrusted,
  modified,
  in_use,
  hook_failed,
  bad_data,
  old_settings,
  unmatched_pattern,
  old_version,
  no_bundle,
  unlisted,
  no_source,
  slow_disk,
  slow_link,
  indexing,
  receiving,
  checking,
  hook_running,
  removed,
  verified,
};
constexpr std::size_t kStateCount = static_cast<std::size_t>(State::verified) + 1;
constexpr bool straggles(State state) { return state < State::indexing; }
State state_of(census::Phase phase, census::Obstacle obstacle);
State state_of(const census::Holding& holding);
// In snake case, as JSON and metrics have them.
std::string_view name_of(State state);
// For people.
std::string words_for(State state);

}  // namespace kestrel::verdict
