// Which replaced trees of one bundle stay, and when each is pruned.
//
// The previous version stays whole, and so does the last tree that a repair has replaced since, because a program or a
// container may still have either open, and going back is then cheap. Only what a user changed there is set aside, also
// later on. All others go, and these go too when room is short.
#pragma once

#include "store/glance.hpp"
#include "store/pruner.hpp"
#include "store/replaced.hpp"

namespace kestrel::store {

class Retention {
 public:
  // What a tree holds, as far as the records tell.
  using Describe = std::function<Earlier(const Replaced&)>;
  // Whether a tree is still being served.
  using Needed = std::function<bool(const Replaced&)>;

  Retention(const Context& context, std::string bundle_name, Describe describe, Needed needed);

  // Does a little, and returns when to come back. `guess` is the index to try for a tree that has no record.
  Result<Time> step(Time now, const std::shared_ptr<const bundle::Index>& guess);
  // The trees may be about to change, so the next step starts afresh.
  void stop();
  // While this is set no tree stays whole, since the bundle has been withdrawn.
  void set_ended(bool ended) { ended_ = ended; }
  // None of the present trees stays whole any longer.
  void give_up();

 private:
  struct Left {
    std::vector<std::string> in_use;
    bool whole = false;  // it is one of those that stay
    Time retry_at = kNever;
    std::optional<std::uint64_t> sum;  // of a glance before its pass, if it stays
    Time glance_at = kNever;
  };

  Result<bool> start_next(Time now, const std::shared_ptr<const bundle::Index>& guess);
  [[nodiscard]] bool stays(const std::vector<Replaced>& trees, std::size_t at) const;
  void end_glance(Time now);
  void end_pass(Time now, const Status& trouble);

  const Context& context_;
  std::string name_;
  Describe describe_;
  Needed needed_;
  std::optional<Glance> glance_;
  std::optional<Pruner> pruner_;
  std::string top_;                           // of that pruner
  std::map<std::string, Left> left_;          // by top: the trees that have had a pass
  std::map<std::string, std::string> named_;  // by top: the failure that has been told
  std::set<std::string> closed_;              // tops in which a whole pass has found no writer
  bool listed_ = false;                       // no tree is waiting for its first pass
  bool giving_up_ = false, ended_ = false;
  std::uint64_t shortages_seen_;
  Time look_at_ = kLongAgo;
};

}  // namespace kestrel::store
