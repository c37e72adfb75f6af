// Two versions of one name that were signed apart, and the protest on behalf of the one that lost. See
// docs/internals/formats/swarm.md.
#pragma once

#include "bundle/repeats.hpp"

namespace kestrel::bundle {

struct Rivalry {
  SignedHead winner, loser;

  // The winner's publisher took it for unused.
  [[nodiscard]] bool is_over_a_skipped_number() const;
};

// Those between a head and the others of its name, where the two heads prove that the winner's publisher never knew of
// the loser.
std::vector<Rivalry> rivalries(const SignedHead& head, std::span<const SignedHead> others);

// Whether the two heads prove that `later` wins, and that its publisher never knew of `head`.
bool was_signed_without(const SignedHead& later, const SignedHead& head);

// A later stage outdates an earlier one.
enum class ProtestStage : std::uint8_t {
  raised = 1,
  answered,    // a publisher who had heard it has published the winner again
  waived,      // by the loser's own publisher
  asked = 5,   // no protest: its publisher cannot tell from the newest head whether it was ignored
  groundless,  // some machine has seen a version for all that named it
};
bool is_at(const Repeat& repeat, ProtestStage stage);
// No head need name one.
bool is_enquiry(const Repeat& repeat);
// What stands for a publication in a protest. Not its own mark, since a head that names that would end its signer's
// objection too.
Ancestry::Mark protest_mark(const Ancestry::Mark& loser);
// Whether or not it has been answered or waived.
bool is_protest_against(const SignedHead& head, const Repeat& repeat);

// It has the next head name the protest, which shows that its publisher had heard of that.
Repeat protest_for(const VersionId& loser, const SignedHead& newest, ProtestStage stage);
// To the protests among these repeats.
std::vector<Repeat> answers_to(std::span<const Repeat> repeats);
// By the word of some machine. `id` is that of a version or a repeat.
bool was_replaced_knowingly(const crypto::Hash& id, std::span<const Repeat> repeats);
bool is_protest_answered(const VersionId& loser, const SignedHead& head, std::span<const Repeat> repeats);

}  // namespace kestrel::bundle
