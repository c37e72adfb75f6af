// All the operator's decisions that one machine knows, and what follows from them: who may publish, who is admitted,
// and which heads count. That depends only on the set of entries, never on the order in which they came. But
// a machine may uphold a revocation whose entry has gone.
#pragma once

#include <set>

#include "core/base/result.hpp"
#include "net/trust/book.hpp"

namespace kestrel::trust {

// It never changes, so threads may share it.
class Records {
 public:
  // A fleet's id is its first publisher's key. Without a `recovery` key, the first that signs an entry becomes that.
  explicit Records(const Key& fleet, const std::optional<Key>& recovery = std::nullopt);
  static SharedRecords none(const Key& fleet, const std::optional<Key>& recovery = std::nullopt) {
    return std::make_shared<const Records>(fleet, recovery);
  }

  // With the entries in what some bytes() gave. Those whose signers have no say are left out. Fails if any is damaged.
  [[nodiscard]] Result<SharedRecords> merged(ByteView bytes) const;
  // With one more decision, whose epoch and earlier policies are filled in, and whose serial is raised if need be.
  [[nodiscard]] Result<SharedRecords> after(Decision decision, const crypto::Secret& key) const;

  // A replacement drops the old key's entries, and repeats only the revocations that it has heard of. With this,
  // machines that were once known to be revoked stay so here, until an entry rules on them. It is for the others
  // to shut `own` out.
  [[nodiscard]] SharedRecords upholding(const Keys& revoked, const Key& own) const;

  [[nodiscard]] ByteView bytes() const { return bytes_; }
  [[nodiscard]] const Summary& summary() const { return summary_; }
  [[nodiscard]] const Book& book(Part part) const { return books_.at(static_cast<std::size_t>(part)); }

  [[nodiscard]] const Key& fleet() const { return fleet_; }
  [[nodiscard]] const std::optional<Key>& recovery() const { return recovery_; }
  // Another with a charter, whose entries were offered and left out. The machines that go by it take none of this
  // one's.
  [[nodiscard]] const std::optional<Key>& rival_recovery() const { return rival_recovery_; }
  [[nodiscard]] const std::set<Key>& publishers() const { return publishers_; }
  [[nodiscard]] const std::set<Key>& retired() const { return retired_; }
  // The heads of those keys that stay valid.
  [[nodiscard]] const std::set<crypto::Hash>& kept() const { return kept_; }
  // By those keys, as far as their replacements say. Those of earlier releases say nothing.
  [[nodiscard]] Used used(std::string_view bundle) const;
  [[nodiscard]] bool tells_all_used() const;

  [[nodiscard]] const Settings& settings() const { return settings_; }
  // Requires a subject among those.
  [[nodiscard]] const Entry& entry_for(const Subject& subject) const { return *rulings_.at(subject); }
  // As they will be once that key has been replaced.
  [[nodiscard]] Settings settings_without(const Key& signer) const;
  // Only to judge by: as if the settings of these entries had been the last.
  [[nodiscard]] SharedRecords insisting_on(const std::vector<Entry>& entries) const;

  // Until the first policy, the fleet's secret alone admits a machine.
  [[nodiscard]] bool is_open() const { return policies_.empty(); }
  // The key whose tickets admit a new machine. There is none while policies that know nothing of each other are in
  // force.
  [[nodiscard]] std::optional<Key> join() const;
  [[nodiscard]] Standing standing(const Key& machine, const std::optional<Ticket>& ticket = std::nullopt) const;
  // The machines that need no ticket.
  [[nodiscard]] bool lists(const Key& machine) const { return !is_open() && standing(machine) == Standing::admitted; }
  [[nodiscard]] Keys members() const;
  // Those that no other signer has listed.
  [[nodiscard]] Keys members_only_by(const Key& signer) const;
  // Those that some entry lists and none revokes, even if another policy leaves them out.
  [[nodiscard]] Keys ever_listed() const;
  [[nodiscard]] Keys revoked() const;
  // False if only a key that has since been replaced revoked it. A thief may have done that.
  [[nodiscard]] bool is_revoked_for_good(const Key& machine) const { return revoked_.contains(machine); }
  // The revoked machines, less those that `own` can tell a thief has revoked. It is among them if it is revoked itself.
  [[nodiscard]] Keys worth_upholding(const Key& own) const;
  // Those that only upholding() keeps from being listed.
  [[nodiscard]] Keys upheld() const;
  // Whether an entry revokes or admits that very machine, as opposed to listing it among all that were known.
  [[nodiscard]] bool has_ruled_on(const Key& machine) const {
    return revoked_.contains(machine) || let_in_.contains(machine) ||
           (revoked_by_retired_.contains(machine) && !passes(machine));
  }

  [[nodiscard]] Basis basis() const;
  [[nodiscard]] bool covers(const Basis& basis) const;
  [[nodiscard]] Validity validity(const Key& signer, const crypto::Hash& head, const Basis& basis) const;

 private:
  // One of this epoch, all of whose earlier ones are here.
  struct Policy {
    const Entry* entry;
    std::vector<std::size_t> earlier;  // places before its own
    bool in_force = true;              // no other names it as earlier
  };

  [[nodiscard]] Result<SharedRecords> with(std::vector<SharedEntry> entries) const;
  [[nodiscard]] std::vector<std::uint64_t> serials_for(const Decision& decision) const;
  void settle_keys();
  void settle_settings();
  void settle_machines();
  void add_policy(const Entry& entry);
  [[nodiscard]] std::size_t place_of(const Mark& policy) const;
  // Whether each policy in force lists it, or has that join key.
  [[nodiscard]] bool passes(const Key& machine, const std::optional<Key>& join = std::nullopt) const;

  Key fleet_;
  std::optional<Key> recovery_, rival_recovery_;
  std::vector<SharedEntry> entries_;  // the rules and then the settings, each by serial and then by id
  std::array<Book, 2> books_;
  Bytes bytes_;
  Summary summary_;

  std::set<Key> publishers_, retired_;
  std::set<crypto::Hash> kept_;
  std::uint32_t epoch_ = 0;
  std::uint32_t replacements_ = 0;  // entries. Two may retire one key, and either may void a policy
  Settings settings_;
  std::map<Subject, SharedEntry> rulings_;
  std::vector<Policy> policies_;
  std::set<Key> let_in_, revoked_, revoked_by_retired_, upheld_;
};

}  // namespace kestrel::trust
