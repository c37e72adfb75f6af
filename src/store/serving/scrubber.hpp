// Keeps up what is known about one copy on the disk: when to look at its names and times, and which segments to read.
// It changes no file.
//
// It also has a complete copy read again from the medium, slowly, soon after it completes and then once a day. That
// finds what no file's times show: decay, and forged dates. No copy is installed on the word of a read that is
// older than one such round takes, or that came before a wait in which all could have been read again.
#pragma once

#include "store/records/bookmark.hpp"
#include "store/serving/server.hpp"

namespace kestrel::store {

class Scrubber {
 public:
  Scrubber(disk::FileSystem& disk, const Location& location);
  // Carries on from a proof of the same files.
  Scrubber(disk::FileSystem& disk, const Location& location, inspect::Proof proof);

  // Before the first look. `proven_ns` is as for Proof::carry_on_from.
  void resume(const records::Bookmark& bookmark, std::int64_t proven_ns);
  // A check that has `completed` is not resumed, so the next start begins another.
  [[nodiscard]] records::Bookmark bookmark(bool completed) const;
  // For Completed.
  [[nodiscard]] std::optional<std::uint64_t> marks() const;

  inspect::Proof& proof() { return proof_; }
  [[nodiscard]] const inspect::Proof& proof() const { return proof_; }
  // Reads back a segment. While another program's lease keeps it from a file, it finds nothing, and the segment stays
  // a suspect.
  Result<inspect::SegmentCheck> check(std::uint32_t segment, const inspect::OnPass& on_pass = {});
  // Before a check that somebody waits for. It may then read the next suspects too, on other threads, for as long as
  // the disk proves quicker than any that must seek.
  void hurry(Time now, const Config& config);
  // A read by way of the cache has failed, so either that or the medium is wrong.
  void doubt(std::uint32_t segment);
  // Fails, and names the file, for as long as a mapping keeps one of Proof::cached from being read. After that they all
  // become suspects.
  Status retry_cached();

  // When the next survey of names and times is due.
  [[nodiscard]] Time survey_at() const { return survey_at_; }
  [[nodiscard]] bool surveyed_once() const { return survey_at_ != kLongAgo; }
  // Whether suspects go before the next survey, whose findings would only put their checks off. A copy that
  // `is_shown` cannot wait long for one.
  [[nodiscard]] bool reads_first(Time now, bool is_shown) const;
  void end_survey(Time next_at) { survey_at_ = next_at; }
  // The next survey goes before all else.
  void hasten_survey() { survey_at_ = kAtOnce; }
  [[nodiscard]] bool is_survey_hastened() const { return survey_at_ == kAtOnce; }

  // Makes the segments that are not `held` suspects now and then, since the fault may pass. Returns when to come back.
  Time retry_failed(Time now, const Bitmap& held);
  // Call while the copy is complete. When a segment is due, this makes it a suspect. Returns when to come back.
  Time scrub(Time now);
  // Before each step of the work, so that its reads are dated.
  void set_time(Time now) { now_ = now; }
  // Call when a staged copy is whole. Makes suspects of the segments that were read too long ago, and returns whether
  // there were any. A slow disk must still finish, so it does that only once until the copy is next `held_up`.
  bool review_old_reads();
  void held_up() { reviewed_ = false; }

 private:
  static constexpr Time kAtOnce = kLongAgo + 1s;

  [[nodiscard]] std::uint64_t mounting() const;
  Result<inspect::SegmentCheck> read_from(std::uint32_t first, const inspect::OnPass& on_pass);

  disk::FileSystem& disk_;
  const Location& location_;
  const bundle::Index& index_;
  inspect::Proof proof_;
  Time now_{};
  std::vector<Time> read_at_ = std::vector<Time>(index_.segments.size());
  bool reviewed_ = false;
  Time survey_at_ = kLongAgo;
  std::uint32_t next_ = 0;  // segment
  Time due_at_ = kNever;
  Time retry_at_ = kNever;
  Duration retry_delay_{};
  bundle::ParallelFor parallel_;  // for the next check
  std::size_t runs_ = 1;          // that it then reads at once
  Time hurried_at_{};
  std::optional<Duration> quick_within_;  // for what has been read since. 0 if not all of that has passed
};

}  // namespace kestrel::store
