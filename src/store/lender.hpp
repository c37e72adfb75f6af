// The versions of one bundle that are open beside its target. Each is named to the swarm, and whatever the disk has of
// it is served, but nothing of it is fetched or repaired.
#pragma once

#include "store/installing/history.hpp"
#include "store/serving/server.hpp"

namespace kestrel::store {

class Lender {
 public:
  Lender(const Context& context, const History& history) : context_(context), history_(history) {}

  // Opens a version of the history and serves it, unless that is done.
  void lend(const SavedVersion& version, const Ledger& target);
  // Takes over one that was the target. It is served from `location`, or if that is null, from the next `lend` on.
  void inherit(const SavedVersion& version, std::shared_ptr<Location> location);
  // Stops serving one that is about to be opened as the target.
  void hand_over(const VersionId& version);
  void close_all_but(const std::set<VersionId>& kept);

  void doubt(const Server::Doubt& doubt, const Ledger& target);
  // Tries again what has failed, in its time. Returns when to come back.
  Time step(Time now, const Ledger& target);

 private:
  struct Loan {
    std::shared_ptr<Location> location;
    bool unreadable = false;  // its index or its place, at the latest try
    std::set<std::uint32_t> lost;
    std::vector<std::uint32_t> to_retry;
  };

  // Offers all of a published version again, if it has one.
  void use_snapshot(const bundle::SignedHead& head, Location& location) const;
  // An install moves the files that it replaces.
  void follow(const VersionId& version, Location& location, const Ledger& target) const;

  const Context& context_;
  const History& history_;
  std::map<VersionId, Loan> loans_;
  Time retry_at_ = kNever;
};

}  // namespace kestrel::store
