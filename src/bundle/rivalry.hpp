// Two versions of one name that were signed apart, and the protest on behalf of the one that lost. See
// docs/formats/swarm.md.
#pragma once

#include "bundle/repeats.hpp"

namespace kestrel::bundle {

struct Rivalry {
  SignedHead winner, loser;
  bool is_on_purpose = false;  // its publisher skipped that number, though it took it for unused
};

// Those between a head and the others of its name, where the two heads prove that the winner's publisher never knew of
// the loser.
std::vector<Rivalry> rivalries(const SignedHead& head, std::span<const SignedHead> others);

// A later stage outdates an earlier one.
enum class ProtestStage : std::uint8_t {
  raised = 1,
  answered,  // a publisher who had heard it has published the winner again
  waived,    // by the loser's own publisher
  passed,    // the loser was passed on purpose. It only keeps a rollback from passing it too
};
bool is_at(const Repeat& repeat, ProtestStage stage);
// At any stage.
bool is_protest_against(const SignedHead& head, const Repeat& repeat);

// It has the next head name the protest, which shows that its publisher had heard of that.
Repeat protest_for(const VersionId& loser, const SignedHead& newest, ProtestStage stage);
// To the protests among these repeats.
std::vector<Repeat> answers_to(std::span<const Repeat> repeats);
bool is_protest_answered(const VersionId& loser, const SignedHead& head, std::span<const Repeat> repeats);

}  // namespace kestrel::bundle
