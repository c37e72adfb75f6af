// Puts the segments of one version into its files, commits them and proves them.
//
// A segment is held once it has been written, and counts as decoded after the next commit, which syncs the data, then
// the ledger, and then reports. It is proven by a read from the medium after that sync.
#pragma once

#include "store/records/packet_log.hpp"
#include "store/records/slice_hashes.hpp"
#include "store/serving/scrubber.hpp"
#include "store/shared/account.hpp"
#include "store/staging/footprint.hpp"
#include "store/staging/forerunners.hpp"
#include "store/staging/packet_heir.hpp"
#include "store/staging/salvage.hpp"
#include "store/staging/tree_writer.hpp"

namespace kestrel::store {

class Stager {
 public:
  // Carries on from the account's ledger. `copies` may have some of the bytes.
  Stager(const Context& context, Account& account, OtherVersions& other_versions, Location& location,
         Scrubber& scrubber, std::vector<bundle::LocalCopy> copies);

  // Each answers its request, even if it fails.
  Status put(const PutSegment& request);
  Status save(const SavePackets& request);
  [[nodiscard]] bool is_ripe(std::uint32_t segment) const { return packets_.has_enough(segment); }
  void discard(const DiscardPackets& request);
  void recall(const Recall& request);
  void put(const PutPage& request);
  void doubt(std::uint32_t segment);

  // The same as put, for a request that has been answered.
  Status store(const PutSegment& request);

  // Does a little towards the plan, and returns whether Planned has been sent. No segment is taken before that.
  Result<bool> plan_step();
  // Sees that there is room, and a top to write beneath.
  Status prepare();
  // Reserves room for the rest, or fails and says how much is still needed.
  Status check_space();
  // Whether that has failed.
  bool is_refused() { return reservation_.is_refused(); }
  bool would_fit_with(const Need& freed) { return reservation_.would_fit_with(freed); }
  // After a failure for lack of room: deletes what nothing counts, and the forerunners if they are called for.
  // Returns whether that was anything.
  Result<bool> make_room();
  // The next commit takes nothing from them.
  void leave_forerunners() { limited_ = true; }
  void measure_again() { forerunners_.measure_again(); }

  // Each of these does a little if it can, and returns when to come back.
  Result<Time> commit_step(Time now);
  Result<Time> copy_local(Time now);
  Result<Time> check_suspect(Time now);

  Status commit();
  // Segments that have passed may not be read again by the next process.
  void save_slices() { slices_.flush(); }
  // The next commit must save the ledger.
  void mark_unsaved() { unsaved_ = true; }
  void lose(const std::vector<std::uint32_t>& segments, const std::string& reason);
  // The staged tree is to be removed, so its open files and its room are given up.
  void give_up_staging();
  // The local files are not needed any more, and may go.
  void stop_reusing() { salvage_.reset(); }

  // Durable or not.
  [[nodiscard]] const Bitmap& held() const { return held_; }
  // Whether every segment is held and proven.
  [[nodiscard]] bool whole() const { return held_.all() && scrubber_.proof().proven().all(); }
  // Whether whole segments are still to be copied from local files.
  [[nodiscard]] bool copying() const { return salvage_ && (!planned_ || salvage_->local().count() > 0); }
  // By lost segment of an installed tree: the entries that made it fail.
  [[nodiscard]] const std::map<std::uint32_t, std::vector<std::uint32_t>>& blamed() const { return blamed_; }
  // Until the next check of the space.
  void give_up_room() { reservation_.release(), spare_forerunners_.withdraw(); }
  TreeWriter& files() { return files_; }

 private:
  Status write(std::uint32_t segment, ByteView plain, const Origin* origin);
  // Has the forerunners and the log give up what is durable elsewhere, if the disk is nearly too full for that segment.
  // Returns how many bytes it still is short of.
  Result<std::uint64_t> make_way(std::uint32_t segment);
  // Frees what the forerunners have for no segment but the `held` ones, and so many of their other bytes too.
  Result<bool> drain(const Bitmap& held, Forerunners::Forfeit forfeit = {});
  // Twice as much at each call, until a segment is written.
  Forerunners::Forfeit next_forfeit();
  void hold(std::uint32_t segment);
  Result<std::vector<inspect::Flaw>> check(std::uint32_t segment);
  Status commit_discards();
  void set_totals();
  bool takes_room_first();
  void drop_unrecorded();
  void drop_idle_records();
  Status reserve(bool begun);
  // Whether it holds, durably, all that it can take whole from local files.
  [[nodiscard]] bool has_taken_all() const;
  void take_over_files();
  // Writes a segment that lies at another offset of its file. Returns whether it has.
  bool shift(std::uint32_t entry, std::uint32_t segment, std::uint64_t from);
  Time put_off_copying(Time now);
  void find_unrecorded();
  [[nodiscard]] bool lies_in_links(std::uint32_t segment) const;
  [[nodiscard]] bool may_use_forerunners() const;
  Status release_forerunners();
  // Whether the log takes more than the room that every version leaves for the records.
  [[nodiscard]] bool is_log_large() const;
  [[nodiscard]] bool log_has_holes() const;
  Status free_dead_packets();
  // Lowers `need` by what the log will give up, if only that makes it fit. Returns whether it has.
  bool count_on_log(Need& need, bool begun);
  // A staged segment has failed its check, and is lost.
  void strike(std::uint32_t segment, const std::vector<inspect::Flaw>& flaws, Time now);
  Time end_rest(Time now);
  [[nodiscard]] bool is_commit_full() const;
  Status sync_data();
  [[nodiscard]] std::uint64_t bytes_of(std::uint32_t segment) const { return index_.segments[segment].plain.bytes; }

  const Context& context_;
  Account& account_;
  OtherVersions& other_versions_;
  const Ledger& ledger_;
  Location& location_;
  const bundle::Index& index_;
  Scrubber& scrubber_;
  records::SliceRecorder slices_;
  TreeWriter files_;
  records::PacketLog packets_;
  Time copy_at_ = kLongAgo;
  std::set<std::uint32_t> left_to_swarm_;  // though they are still to be copied
  std::optional<PacketHeir> heir_;         // while planning
  Forerunners forerunners_{context_, other_versions_, ledger_, index_};
  LogRoom log_room_{context_, index_, packets_, forerunners_};
  Room::Spare spare_forerunners_{context_.room, ledger_.head->name};
  bool lost_writes_ = true;    // the staged files may have bytes that nothing counts
  bool was_begun_ = false;     // its staged tree is older than this object, and has yet to be searched
  bool asked_early_ = false;   // for room, before the plan
  bool draining_ = false;      // the reservation counts on the forerunners' room
  bool draining_log_ = false;  // or on that of the saved packets
  bool pressed_ = false;       // this or another bundle has lacked the room to leave the forerunners whole
  int forfeits_ = 0;
  bool limited_ = false;  // the surplus of unfinished versions has been dropped
  Footprint footprint_;
  Room::Reservation reservation_;
  bool takes_ahead_ = false;  // the staged files have had blocks beyond what was written, while room was short
  std::optional<Salvage> salvage_;

  Bitmap held_;
  std::uint64_t held_bytes_ = 0;
  std::map<std::uint32_t, std::vector<std::uint32_t>> blamed_;
  std::vector<std::uint32_t> unsynced_;         // held segments
  std::vector<std::uint32_t> unsynced_copies_;  // those of them that came from local files
  std::vector<std::uint32_t> discarded_;        // segments whose packets were discarded since the last commit
  std::uint64_t discarded_bytes_ = 0;
  std::uint64_t unsynced_bytes_ = 0, logged_bytes_ = 0;
  std::uint64_t sync_failures_ = context_.whole_sync.failures();  // at the last commit
  double committed_bytes_ = 0, commit_bytes_ = 0;                 // of the last commit, and the most for the next

  std::map<std::uint32_t, int> strikes_;  // by segment: failed checks in a row
  int moves_ = 0;                         // of files off bad blocks, since the last rest
  Time rest_until_ = kNever;              // set while the disk is not worth fetching for

  bool measured_ = false;  // and nothing has been reserved since, so the footprint still holds
  bool planned_ = false;
  bool unsaved_ = true;  // the ledger is behind
  Time commit_at_ = kNever;
  std::optional<Time> committed_at_;  // until the next step tells how long that took
  Duration commit_delay_{};
};

}  // namespace kestrel::store
