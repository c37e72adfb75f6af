// What must be true before the answer is go.
#pragma once

#include <map>
#include <optional>

#include "fleet/census/status.hpp"
#include "fleet/verdict/roster.hpp"
#include "store/records/publications.hpp"

namespace kestrel::verdict {

struct Version {
  std::string bundle;
  std::uint64_t number = 0, id = 0, total_bytes = 0;
  bool withdrawn = false;
  bool latest = false;                     // of those that this watcher has heard of
  std::size_t verified = 0, fetching = 0;  // machines
  bool limited = false;                    // to some machines
  bundle::Audience audience;               // empty too if it is known only from a card, which does not name them
  bool stands = false;                     // it is the latest, or may still be some machine's target
  crypto::Hash content{};                  // zeros if it is known only from a card
  bool is_rollback = false;
  std::uint64_t last_withdrawal = 0;

  [[nodiscard]] bundle::Rank rank() const {
    return {number, total_bytes, withdrawn, is_rollback, limited, last_withdrawal};
  }
  static Version of(const bundle::SignedHead& head) {
    return {.bundle = head->name,
            .number = head->number,
            .id = census::short_id(head.id()),
            .total_bytes = head->total_bytes,
            .withdrawn = head->withdrawn,
            .limited = !head->audience.empty(),
            .audience = head->audience,
            .content = head->root.hash,
            .is_rollback = head->restores != 0,
            .last_withdrawal = head->last_withdrawal};
  }
};

using Heads = std::map<std::uint64_t, bundle::SignedHead>;  // by short id

struct Goal {
  // What the operator said.
  std::size_t expected = 0;                 // names that hold a copy; zero if the number is not known
  Roster roster;                            // unless it is empty, these machines are judged and no others
  std::optional<std::string> site;          // only the machines with this label are judged
  bool live = false;                        // a machine counts only while it answers
  std::string bundle;                       // empty means every bundle
  std::uint64_t version = 0;                // the lowest that counts
  Duration forget_after = Duration::max();  // peers silent for longer are left out
  std::set<std::string> passed_over;        // as RosterFile has them

  // What this machine has recorded, or has been shown.
  std::vector<Version> known;                      // versions that exist, even if no peer has heard of them yet
  std::vector<records::Publication> publications;  // made on this machine
  Heads heads;                                     // only a head shows what it has replaced
  std::set<std::uint64_t> dropped;                 // versions that cards name, and that are untrusted and replaced

  [[nodiscard]] bool forgets(const census::Row& row) const { return row.silent() && row.unheard_for > forget_after; }
  // Without that there is no go, since nobody can list a machine that was never heard of.
  [[nodiscard]] bool says_who_must_hold() const { return expected > 0 || !roster.empty(); }
};

}  // namespace kestrel::verdict
