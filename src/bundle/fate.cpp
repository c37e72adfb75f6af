#include "bundle/fate.hpp"

#include "bundle/target.hpp"

namespace kestrel::bundle {

bool Outlook::is_in_doubt(const SignedHead& head) const {
  return (held == nullptr || held->id() != head.id()) &&
         std::ranges::any_of(known, [&](const SignedHead& it) { return it.casts_doubt_on(head); });
}

bool Outlook::takes(const SignedHead& head) const {
  if (is_in_doubt(head)) return false;
  if (choice.takes(head)) return true;
  if (held == nullptr || !choice.asks_for(head->name)) return false;
  const auto is_same_for_all = [&](const SignedHead& it) {
    return it->name == head->name && it->audience.empty() && it->root == head->root;
  };
  return held->id() == head.id() ||
         (!(*held)->audience.empty() && replaces(head, *held) && std::ranges::any_of(known, is_same_for_all));
}

const SignedHead* Outlook::successor_of(const SignedHead& head) const {
  const SignedHead* newest = &head;
  for (const SignedHead& it : known) {
    if (it->name == head->name && it.supersedes(*newest) && (withdraws(it, head) || replaces(it, head) || takes(it)))
      newest = &it;
  }
  return newest == &head ? nullptr : newest;
}

Fate Outlook::fate_of(const SignedHead& head) const {
  if (!head.is_trusted() || is_in_doubt(head)) return Fate::untrusted;
  if (std::ranges::any_of(known, [&](const SignedHead& it) { return it->name == head->name && withdraws(it, head); }))
    return Fate::withdrawn;
  if (!choice.asks_for(head->name)) return Fate::left_out;
  if (!takes(head)) return Fate::for_others;
  return successor_of(head) != nullptr ? Fate::outdated : Fate::current;
}

}  // namespace kestrel::bundle
