// A version that this peer fetches into its own files. It leads the linker, the stager, the installer and the watcher
// through the phases below.
//
// An installed tree is never written. A repair is an update to the same version: it stages a new tree, and shows
// that. It begins only when it can get somewhere, so a file that was just busy or away needs none.
#pragma once

#include <deque>

#include "store/installing/installer.hpp"
#include "store/serving/watcher.hpp"
#include "store/staging/linker.hpp"
#include "store/staging/put_back.hpp"
#include "store/staging/stager.hpp"

namespace kestrel::store {

class Download final : public Holding {
 public:
  // Carries on from the account's ledger, whose place must be staged or installed. `copies` may have some of the bytes.
  // `earlier` is OUT/NAME if that exists, and may have whole files.
  Download(const Context& context, Account& account, History& history, std::shared_ptr<Location> location,
           std::vector<bundle::LocalCopy> copies, std::optional<Earlier> earlier, const records::Bookmark& bookmark);

  // Each answers its request, even if it fails.
  Status put(const PutSegment& request);
  Status save(const SavePackets& request) { return stager_.save(request); }
  [[nodiscard]] bool is_ripe(std::uint32_t segment) const { return stager_.is_ripe(segment); }
  void discard(const DiscardPackets& request) { stager_.discard(request); }
  void recall(const Recall& request) { stager_.recall(request); }
  void put(const PutPage& request) { stager_.put(request); }

  Result<Time> step(Time now) override;
  Status recover() override;
  Status commit() override { return stager_.commit(); }
  void doubt(std::uint32_t segment) override { stager_.doubt(segment); }
  [[nodiscard]] bool completed() const override { return phase_ == Phase::complete; }
  bool proves_sound() override { return watcher_.proves_sound(); }
  void look_again() override { watcher_.rewind(), scrubber_.hasten_survey(); }
  [[nodiscard]] bool is_looking() const override { return completed() && scrubber_.is_survey_hastened(); }
  void withdraw_completion() override;
  records::Bookmark bookmark() override;
  // For whoever watches its installed tree from now on, if nothing speaks against that. This must be the last call.
  std::optional<inspect::Proof> hand_over_proof();

  // Fails, with the bytes still needed, if the rest will not fit.
  Status check_space() { return linker_ ? Status{} : stager_.check_space(); }
  // Whether it lacks room by the peer's own reckoning, and not only by the disk's word.
  bool is_refused() { return linker_ ? linker_->is_refused() : stager_.is_refused(); }
  Result<bool> make_room() { return stager_.make_room(); }
  // Takes its files out of a tree that is about to be pruned, if it lacks room and will then have enough.
  void inherit(const Earlier& tree, const std::string& boot_memo);
  void leave_forerunners() { stager_.leave_forerunners(); }
  // Other trees have gone.
  void measure_again() { stager_.measure_again(); }
  void give_up_room() { stager_.give_up_room(); }
  // Whether the Node has been told which segments are held.
  [[nodiscard]] bool planned() const { return phase_ > Phase::planning; }
  // Durable or not.
  [[nodiscard]] const Bitmap& held() const { return stager_.held(); }
  // A power cut may still take back the install, so nothing that it replaced may go.
  [[nodiscard]] bool install_unsynced() const { return installer_.is_unsynced(); }

 private:
  enum class Phase : std::uint8_t {
    linking,    // giving the staged tree the files that an earlier one has
    planning,   // finding out what else local files have
    preparing,  // waiting for room, and for a top to write beneath
    staging,    // writing and proving segments, in the workshop
    verifying,  // they are placed, and not all known to be right or not yet shown
    complete,
    modified,   // a program has changed them, and they are left so
    relinking,  // a repair's first part, during which the installed tree still counts
  };

  // Whether the files that are not linked would fit as copies.
  bool has_room_for_copies();
  Result<Time> take_turns(Time now);
  Result<Time> survey(Time now);
  Result<Time> check(Time now);
  Status prepare();
  Status finish_staged();
  Status finish_installed();
  Result<bool> looks_sound();
  Status complete_if_sound();
  Status place();
  Status show();
  void watch();

  // What is wrong with the installed tree.
  struct Damage {
    std::set<std::uint32_t> entries;
    std::vector<std::uint32_t> changed;  // those that count towards the limit of restores
    std::string left;                    // why they are to be left so, if they are
  };
  [[nodiscard]] bool must_show() const { return installer_.is_pending() || watcher_.lacks_name(); }
  [[nodiscard]] bool damaged() const { return !held().all() || !watcher_.faults().empty() || unread(); }
  // A mapping keeps it from being proven, so a copy must take that file's place.
  [[nodiscard]] bool unread() const { return !completed() && !scrubber_.proof().cached().empty(); }
  [[nodiscard]] Damage assess() const;
  Result<Time> tend(Time now);
  // While a repair is staged: copies what the installed tree has again.
  Result<Time> take_back(Time now);
  void leave_modified(const std::string& why);
  void resume_repairs();
  Status begin_repair(Damage damage);
  Status relink_step();
  Status abandon_repair();
  Status give_way(Status ready);
  bool installed_seems_whole();
  // Gives up a repair that is being staged.
  Status go_back_to_installed();
  void move_top(const std::string& top);
  [[nodiscard]] std::vector<std::uint32_t> missing() const;
  [[nodiscard]] bool installed() const { return ledger_.place == Place::installed; }

  const Context& context_;
  Account& account_;
  const Ledger& ledger_;
  const OtherVersions& other_versions_;
  std::shared_ptr<Location> location_;
  Scrubber scrubber_;
  inspect::Proofs::Member member_{context_.proofs, location_->index->tree, scrubber_.proof()};
  Stager stager_;
  Installer installer_;
  Watcher watcher_;
  PutBack put_back_;
  std::optional<Linker> linker_;
  std::optional<Earlier> previous_;  // until it has had its turn with the linker
  Phase phase_ = Phase::planning;
  Time survey_staged_at_ = kLongAgo;
  bool just_surveyed_ = false;

  std::deque<PutSegment> waiting_;  // for a repair to have somewhere to write them
  std::uint64_t waiting_bytes_ = 0;
  std::vector<std::uint32_t> restoring_;  // entries, while relinking
  bool gave_way_ = false;                 // a repair that waited has been given up since the copy was last complete
  Time tend_at_ = kLongAgo;
  Time check_at_ = kLongAgo;
};

}  // namespace kestrel::store
