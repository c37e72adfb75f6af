// A bundle that --only has come to leave out. Nothing works on it, but its spares go when another version needs their
// room: its unfinished versions, its patches and its previous version. What is installed stays.
#pragma once

#include "store/installing/history.hpp"
#include "store/serving/server.hpp"

namespace kestrel::store {

class DroppedBundle {
 public:
  // Takes all its ledgers, of which there must be one. Does no I/O.
  DroppedBundle(const Shared& shared, Outputs& outputs, std::vector<Ledger> ledgers);

  // Does a little if a version waits for room. Returns whether there is more to do at once.
  bool step(Time now);

 private:
  void offer();
  Status discard(SavedVersion& version);

  std::string name_;
  Server server_;
  inspect::Proofs proofs_;
  const Context context_;
  History history_{context_, {}};
  std::optional<Ledger> installed_;
  std::shared_ptr<const bundle::Index> index_;  // of that
  std::vector<SavedVersion*> unfinished_;
  Room::Spare spare_unfinished_{context_.room, name_}, spare_patches_{context_.room, name_};
  bool has_offered_ = false, is_busy_ = false;
};

}  // namespace kestrel::store
