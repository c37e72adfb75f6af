// What a version is to one machine. The peer and every command ask here. See docs/internals/store.md.
#pragma once

#include "bundle/audience.hpp"

namespace kestrel::bundle {

// The first of these that applies.
enum class Fate : std::uint8_t {
  untrusted,   // or in doubt
  withdrawn,   // by any known head, even one that the machine does not take
  left_out,    // by --only
  for_others,  // by --to
  outdated,    // a known head replaces it, or is a later one that the machine takes
  current,
};

// What one machine knows. It must not outlive its parts.
struct Outlook {
  std::span<const SignedHead> known;  // weighed, of any names, and in any order
  const Choice& choice;
  const SignedHead* held = nullptr;  // the newest version that it has installed or published, of the name in question

  // See SignedHead::casts_doubt_on.
  [[nodiscard]] bool is_in_doubt(const SignedHead& head) const;
  // A machine takes what it asks for and is named for. One that holds a trial for others, as its publisher does, also
  // takes the rollback that ends that trial, though no further trial.
  [[nodiscard]] bool takes(const SignedHead& head) const;
  [[nodiscard]] Fate fate_of(const SignedHead& head) const;
  // The newest head that makes it withdrawn or outdated. Null if there is none.
  [[nodiscard]] const SignedHead* successor_of(const SignedHead& head) const;
};

}  // namespace kestrel::bundle
