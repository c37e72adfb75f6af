// The rules of a go, and the sentences that explain each verdict.
#pragma once

#include "fleet/verdict/targets.hpp"

namespace kestrel::verdict {

// Signs that the count has missed something. A peer outside the goal may give them too.
struct Doubts {
  bool cards_dropped = false;  // some keeper may have had no room for a machine's last word
  bool all_withdrawn = false;  // so there is nothing to hold
  bool publication_ignored = false;
  std::vector<std::string> unread;     // the machines whose lists of heads may have an unknown version
  bool callers_unheard = false;        // so many machines wait that a peer may have had no room for the card of another
  std::vector<std::string> strangers;  // in an audience
  std::vector<Version> unproven;       // in use, and perhaps a thief's
  std::vector<std::string> absent_objectors;  // to an ignored publication. They cannot hear that it was made again
};
Doubts find_doubts(const std::vector<Peer>& peers, const Targets& targets, const Goal& goal);

// Fills in the verdict, the reasons and the summary from the rest.
void decide(Assessment& all, const Doubts& doubts, const Goal& goal);

}  // namespace kestrel::verdict
