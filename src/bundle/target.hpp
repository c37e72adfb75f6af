// Which of a bundle's versions a machine works on. See docs/internals/store.md.
#pragma once

#include <span>

#include "bundle/head.hpp"

namespace kestrel::bundle {

// One of the heads that a machine knows for a name.
struct Candidate {
  const SignedHead* head;
  bool whole = false;       // the machine has installed or published it, and so never goes back behind it
  bool obtainable = false;  // there is reason to think that the rest of it can be had
  bool current = false;     // it is the target now
  bool worth_finishing = false;
};

// Why such a version prevents a go, after its name.
constexpr std::string_view kUntrustedText =
    "is untrusted, since the key that signed it has been replaced. A publisher must publish it again";

// Whether its signer had not heard of a withdrawal that `later` upholds. One that `key replace` has dropped lies above
// the floor, and counts only for the order.
inline bool has_missed_withdrawal(const Head& head, const Head& later) {
  return std::max(head.floor, head.last_withdrawal) < std::min(later.floor, later.last_withdrawal);
}

// Whether a version may still be installed by a machine that knows of a later one. An untrusted version's number tells
// nothing, so only its own floor can show that it came after a withdrawal.
inline bool may_precede(const SignedHead& head, const SignedHead& later) {
  if (!later.is_trusted()) return true;
  return !later->withdrawn && (head.is_trusted() ? head->number : head->floor) >= later->floor &&
         !has_missed_withdrawal(*head, *later);
}

// Whether knowing of `later` forbids a version.
inline bool withdraws(const SignedHead& later, const SignedHead& head) {
  return later.supersedes(head) && !may_precede(head, later);
}

// Whether users cannot tell the two apart, as with a trial and its promotion. Their progress is then one.
inline bool are_twins(const Head& a, const Head& b) {
  return a.name == b.name && a.number == b.number && a.root == b.root;
}

// Whether to finish a version before turning to a newer one. `given_up` counts the versions that the machine has left
// unfinished since it last had a whole one. Each doubles its resolve, so no pace of new versions can starve it.
// `reused_bytes` are among those saved, but came from local files, and so were no effort.
bool is_worth_finishing(const Head& head, std::uint64_t saved_bytes, unsigned given_up, std::uint64_t reused_bytes = 0);

// The machine's target: the newest version that it can get, unless the current one is worth finishing first and
// no newer one has a higher priority. It is never below a floor, a withdrawal or a whole version, and untrusted only if
// all are. Requires a candidate, and each head at most once.
const SignedHead& choose_target(std::span<const Candidate> candidates);

}  // namespace kestrel::bundle
