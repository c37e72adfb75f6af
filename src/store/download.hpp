// A version that this peer fetches into its own files. It leads the stager, the installer and the scrubber through the
// phases below.
#pragma once

#include "store/installer.hpp"
#include "store/stager.hpp"

namespace kestrel::store {

class Download final : public Holding {
 public:
  // Carries on from the account's ledger, whose place must be staged or installed. `copies` may have some of the bytes.
  Download(const Context& context, Account& account, std::shared_ptr<Location> location,
           std::vector<bundle::LocalCopy> copies);

  // Each answers its request, even if it fails.
  Status put(const PutSegment& request) { return follow_losses(stager_.put(request)); }
  Status save(const SavePackets& request) { return stager_.save(request); }
  void discard(const DiscardPackets& request) { stager_.discard(request); }
  void recall(const Recall& request) { stager_.recall(request); }
  void put(const PutPage& request) { stager_.put(request); }

  Result<Time> step(Time now) override { return follow_losses(advance(now)); }
  Status recover() override;
  Status commit() override { return follow_losses(stager_.commit()); }
  void doubt(std::uint32_t segment) override { stager_.doubt(segment); }
  [[nodiscard]] bool completed() const override { return phase_ == Phase::complete; }
  void withdraw_completion() override;

  // Fails, with the bytes still needed, if the rest will not fit.
  Status check_space() { return stager_.check_space(); }
  // Durable or not.
  [[nodiscard]] const Bitmap& held() const { return stager_.held(); }
  // The install's sync failed, and so did the move back. recover() needs what it replaced, to try that again.
  [[nodiscard]] bool install_unsynced() const { return phase_ == Phase::installing; }
  // Whether whole segments are still to be copied from local files.
  [[nodiscard]] bool copying() const { return stager_.copying(); }

 private:
  enum class Phase : std::uint8_t {
    planning,    // finding out what local files have
    preparing,   // waiting for room, and for a top to write beneath
    staging,     // writing and proving segments, in the workshop
    installing,  // the files are in the output folder, but not durably
    verifying,   // they are installed, and not all known to be right
    complete,
  };

  Result<Time> advance(Time now);
  Result<Time> watch(Time now);
  Status prepare();
  Status finish();
  Status last_look();
  Status install();
  Status undo_install();
  // If the installed files have been removed, the version goes back to being staged.
  Status follow_removal();

  // The stager's Lost has ended any Completed.
  template <class Outcome>
  Outcome follow_losses(Outcome outcome) {
    if (phase_ == Phase::complete && !stager_.held().all()) phase_ = Phase::verifying;
    return outcome;
  }

  const Context& context_;
  Account& account_;
  const Ledger& ledger_;
  std::shared_ptr<Location> location_;
  Scrubber scrubber_;
  Stager stager_;
  Installer installer_;
  Phase phase_ = Phase::planning;
};

}  // namespace kestrel::store
