// Watches the version that programs read in OUT/NAME while a newer one is the target. It changes no file: only a
// target is repaired, so the Node makes it that again if the newer version cannot be had.
#pragma once

#include "store/serving/scrubber.hpp"
#include "store/serving/watcher.hpp"
#include "store/shared/account.hpp"

namespace kestrel::store {

class Sentry {
 public:
  // `proof` is what this process knew of the files while they were the target.
  Sentry(const Context& context, const Ledger& ledger, std::shared_ptr<const bundle::Index> index,
         std::optional<inspect::Proof> proof = std::nullopt);

  // Does one short piece of work, and returns when to come back.
  Time step(Time now);
  // A read of this segment has failed.
  void doubt(std::uint32_t segment);
  bool proves_sound() { return problem_ == "" && watcher_.proves_sound(); }
  // The segment that the last step found wrong, if it did.
  [[nodiscard]] std::optional<std::uint32_t> failed() const { return failed_; }
  // Whether the ledger says something else than has been found.
  [[nodiscard]] bool contradicts(const Ledger& ledger) const;
  Status record(SavedVersion& version) const;
  // The peer has been told to stop.
  void leave_bookmark() const;

 private:
  // Whether the copy lies in a former output folder, and would fit in the present one. Mending copies it there.
  [[nodiscard]] bool is_left_behind() const;
  Status follow_name();
  Result<Time> look(Time now);
  Result<Time> look_once_more(Time now);
  [[nodiscard]] bool is_checked() const;
  [[nodiscard]] bool complete(const Ledger& ledger) const;
  [[nodiscard]] std::string find_problem() const;
  [[nodiscard]] std::string not_whole(const std::string& reason) const;
  void tell(std::string problem, bool blemished);

  const Context& context_;
  bundle::SignedHead head_;
  std::string path_, own_top_;
  Location location_;
  Scrubber scrubber_;
  inspect::Proofs::Member member_{context_.proofs, location_.index->tree, scrubber_.proof()};
  Watcher watcher_;
  Bitmap right_;
  std::map<std::uint32_t, std::string> wrong_;  // by segment
  std::optional<std::string> problem_;          // empty once every byte has passed
  bool blemished_ = false;
  std::optional<std::uint32_t> failed_;
  Time paused_until_ = kNever, read_at_ = kLongAgo;
};

}  // namespace kestrel::store
