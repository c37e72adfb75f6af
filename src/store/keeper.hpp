// Keeps one bundle's target: follows it from head to index to files, and waits out failures.
#pragma once

#include "store/download.hpp"
#include "store/installing/history.hpp"
#include "store/installing/removal.hpp"
#include "store/origin_feed.hpp"
#include "store/serving/source.hpp"
#include "store/staging/index_fetch.hpp"

namespace kestrel::store {

class Keeper {
 public:
  struct Released {
    std::unique_ptr<SavedVersion> version;
    std::shared_ptr<Location> location;   // null unless it is being served
    std::optional<inspect::Proof> proof;  // of the tree that OUT/NAME shows, by that location's index
  };

  Keeper(const Context& context, History& history);

  // Requires that there is no target. The next step opens this one.
  void begin(std::unique_ptr<SavedVersion> version);
  // Saves what it can of the target, if there is one, and gives it up.
  Released release();
  // Null if there is no target.
  [[nodiscard]] const Ledger* ledger() const { return version_ ? &version_->ledger() : nullptr; }
  [[nodiscard]] bool completed() { return holding() != nullptr && holding()->completed(); }
  bool proves_sound() { return completed() && holding()->proves_sound(); }

  // Where its files are, as far as is known.
  [[nodiscard]] std::string path() const;

  // Whether requests can be handled. The target's Opened goes first.
  [[nodiscard]] bool ready() const { return !version_ || stage_ != Stage::found; }
  // False if the request is about another version, and so has not been answered.
  bool handle(const Request& request);
  void doubt(std::uint32_t segment);

  // Does one short piece of work, and returns when to come back.
  Time step(Time now);
  void flush();
  // The peer has been told to stop.
  void leave_bookmark();
  // Removes a little of the earlier versions, and returns when to come back.
  Time prune(Time now);
  // Leaves only a few of the unfinished versions that have saved nothing.
  Status drop_unfinished();
  // Until a retry works, it checks no segment.
  [[nodiscard]] bool is_blocked() const { return problem_.has_value(); }
  [[nodiscard]] bool is_refused() const { return problem_ && problem_->kind == Error::Kind::bad_input; }

 private:
  enum class Stage { found, opened, indexing, holding, refused };

  [[nodiscard]] const bundle::SignedHead& head() const { return version_->head(); }

  void take(const PutPage& request);
  void take(const PutSegment& request);
  void take(const SavePackets& request);
  void take(const SavePagePackets& request);
  void take(const DiscardPackets& request);
  void take(const Recall& request);
  void take(const LookAgain& request);
  void answer_looks();

  Time pursue(Time now);
  Result<Time> advance(Time now);
  Status check_upholds_withdrawals();
  Status open();
  Status save_first();
  // Returns whether it is known yet which seeds answer.
  bool find_seeds();
  Status hold();
  // For a later withdrawal, if that seed is another version of this bundle.
  void note_if_akin(const std::string& seed, std::uint64_t number);
  Result<records::Bookmark> take_bookmark();
  Status begin_removal();
  // Programs read OUT/NAME, so where that exists a version is not only served in place, but copied there.
  Status leave_place_if_out_exists();
  // While the target is no withdrawal, which would wait for it. Returns when to come back.
  Time evict(Time now);
  // Gives up a download that has got nowhere, once the files are back whose absence began it.
  void return_to_place();
  // As Source's. Nothing if `top` is a seed that hangs, which this version then does without.
  std::optional<std::string> find_difference(const std::string& top, Place place);
  // The ledger is about another output folder than the peer's.
  void move_out_folder();
  Status bring_door_along();
  void start_over();
  std::shared_ptr<Location> offer(const std::string& top, const std::string& origin = "");
  [[nodiscard]] Status check_way(bool installed) const;
  // The files that were published here, if they are still to be copied. They are served whatever holds that up.
  std::string serve_origin();
  // Returns whether the version has a tree in this output folder that is not to be written.
  Result<bool> find_own_tree();
  Status download();
  [[nodiscard]] bool staging() const { return download_ && version_->ledger().place == Place::staged; }
  Result<Time> step_holding(Time now);
  // After a failure for lack of room. Returns whether it has freed any.
  bool make_room();
  [[nodiscard]] bool is_on_record() const { return saved_ || version_->ledger().saved_bytes > 0; }
  Status recover();

  Holding* holding();

  // Blocks the version on a failure.
  void note(const Status& status);
  void unblock();

  const Context& context_;
  History& history_;
  std::unique_ptr<SavedVersion> version_;
  Stage stage_ = Stage::found;
  Time opened_at_ = kLongAgo;
  std::vector<std::string> seeds_;
  std::string lapsed_seed_;
  bool saved_ = false;  // by this process
  Time prune_at_ = kLongAgo;
  std::string prune_problem_;  // the last one told
  std::optional<Account> account_;
  std::optional<IndexFetch> index_fetch_;
  std::shared_ptr<const bundle::Index> index_;
  std::optional<SpareShelf> spare_shelf_;
  std::optional<Eviction> eviction_;
  std::optional<OriginFeed> feed_;
  std::optional<Download> download_;
  std::optional<Source> source_;
  std::optional<Removal> removal_;
  std::shared_ptr<Location> location_;
  unsigned looks_owed_ = 0;
  bool looks_for_withdrawn_ = false;
  bool out_checked_ = false;
  bool copy_owed_ = false;  // OUT/NAME has been seen
  Time look_at_places_at_ = kLongAgo, evict_at_ = kLongAgo;
  std::string eviction_problem_;  // the last one told

  std::optional<Error> problem_;
  std::set<std::uint32_t> withheld_;  // segments that could not be read during that
  Time retry_at_ = kNever;            // set by the first step after a failure
  std::uint64_t spare_bytes_ = 0;     // that the room counted on at the last try
  Time unblocked_at_ = kLongAgo;
  Duration backoff_{};
};

}  // namespace kestrel::store
