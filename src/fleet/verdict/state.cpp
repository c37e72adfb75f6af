#include "fleet/verdict/state.hpp"

#include <algorithm>
#include <array>

namespace kestrel::verdict {
namespace {

State state_of(census::Obstacle obstacle) {
  switch (obstacle) {
    case census::Obstacle::none:
      return State::verified;
    case census::Obstacle::hook_running:
      return State::hook_running;
    case census::Obstacle::hook_failed:
      return State::hook_failed;
    case census::Obstacle::publication_ignored:
      return State::publication_ignored;
    case census::Obstacle::untrusted:
      return State::untrusted;
    default:  // a later release's
      return State::checking;
  }
}

}  // namespace

State state_of(census::Phase phase, census::Obstacle obstacle) {
  switch (phase) {
    case census::Phase::indexing:
      return State::indexing;
    case census::Phase::complete:
      return state_of(obstacle);
    case census::Phase::checking:
      return State::checking;
    case census::Phase::no_peers:
    case census::Phase::no_holder:
      return State::no_source;
    case census::Phase::disk_slow:
      return State::slow_disk;
    case census::Phase::disk_full:
      return State::disk_full;
    case census::Phase::disk_error:
      return State::disk_error;
    case census::Phase::blocked:
      return State::blocked;
    case census::Phase::modified:
      return State::modified;
    case census::Phase::in_use:
      return State::in_use;
    case census::Phase::paused:
      return State::paused;
    case census::Phase::bad_data:
      return State::bad_data;
    default:
      return State::receiving;
  }
}

// A phase is not signed, so it cannot stand for "verified".
State state_of(const census::Holding& holding) {
  if (holding.verified) return state_of(holding.obstacle);
  const census::Phase phase = holding.on_cast ? census::Phase::receiving : static_cast<census::Phase>(holding.phase);
  return std::min(state_of(phase, census::Obstacle::none), State::checking);
}

std::string_view name_of(State state) {
  constexpr std::array<std::string_view, kStateCount> kNames{
      "cloned",      "silent",    "paused",       "disk_full",   "disk_error", "blocked",      "publication_ignored",
      "untrusted",   "modified",  "in_use",       "hook_failed", "bad_data",   "old_settings", "unmatched_pattern",
      "old_version", "no_bundle", "unlisted",     "no_source",   "slow_disk",  "slow_link",    "indexing",
      "receiving",   "checking",  "hook_running", "removed",     "verified"};
  return kNames.at(static_cast<std::size_t>(state));
}

std::string words_for(State state) {
  std::string words(name_of(state));
  std::ranges::replace(words, '_', ' ');
  return words;
}

}  // namespace kestrel::verdict
