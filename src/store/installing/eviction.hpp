// Takes the withdrawn versions of one bundle out of the present output folder and the former ones, whichever version is
// the target. A machine may hear of a withdrawal only through a later head's floor.
//
// It goes by the records: it removes the peer's own link, or else the tree that a ledger has in the present folder, and
// that only once. Whatever else has the name is left alone.
#pragma once

#include "store/installing/former_folder.hpp"
#include "store/installing/history.hpp"
#include "store/installing/switch.hpp"

namespace kestrel::store {

class Eviction {
 public:
  Eviction(const Context& context, History& history);

  // Does one short piece of work, and returns when to come back. A later time than `now` says that all that may go has
  // gone. After a failure the next step tries again.
  Result<Time> step(Time now, const Ledger& target);
  void look_again() { look_at_ = kLongAgo; }
  // Fails, and names what is or may be left of the withdrawn versions. It comes after a step.
  Status check_nothing_left(const Ledger& target);

 private:
  struct Visit : FormerFolder {
    Visit(const Context& home, const std::string& out, std::unique_ptr<disk::File> out_lock, History& history,
          const Ledger& target);

    Judgement judgement;
    Retention retention;
  };

  // OUT/NAME, and the same in each former output folder that may have withdrawn files and is no other peer's.
  [[nodiscard]] std::vector<std::string> places(const Ledger& target) const;
  Result<Time> clear_step(Time now, const Ledger& target);
  // Returns whether it has begun to.
  Result<bool> clear_own_folder(const Ledger& target);
  Status remove_staged(const Context& context, const Ledger& target);
  Status visit(const std::string& place, const Ledger& target);
  // Returns whether there was one.
  Result<bool> take_away_link(const Context& context, const Ledger& target);
  Status take_away(const Context& context, const Earlier& shown, const Ledger& target);
  // Returns whether there is more to do.
  bool prune_step(Time now, const Ledger& target);

  const Context& context_;
  History& history_;
  std::shared_ptr<const bundle::Index> empty_;
  std::optional<Pruner> in_place_;  // of a real OUT/NAME, on a disk that has no room even for its home
  std::optional<Visit> visit_;
  std::map<std::string, Time> visit_at_;          // by place
  bool pruning_ = true;                           // an earlier process may have left off
  std::optional<std::set<std::string>> unclear_;  // the places, as they are noted
  std::optional<std::string> told_of_leftovers_;
  Time look_at_ = kLongAgo;
};

}  // namespace kestrel::store
