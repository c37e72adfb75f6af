// Keeps up what is known about one copy on the disk: when to look at its names and times, and which segments to read.
// It changes no file.
//
// It also has a complete copy read again from the medium, slowly, soon after it completes and then once a day. That
// finds what no file's times show: decay, and forged dates.
#pragma once

#include "store/context.hpp"
#include "store/lookout.hpp"
#include "store/proof.hpp"
#include "store/server.hpp"

namespace kestrel::store {

class Scrubber {
 public:
  Scrubber(const Context& context, Location& location);

  Proof& proof() { return proof_; }
  [[nodiscard]] const Proof& proof() const { return proof_; }
  // Gives the first segment from there on that should be read too, or the number of segments.
  using Next = std::function<std::uint32_t(std::uint32_t from)>;
  using Checks = std::vector<std::pair<std::uint32_t, SegmentCheck>>;
  // Reads back the `first` segment, and as many of the `next` as suit one step, and tells the proof. One that another
  // program's lease keeps it from is left out, and is a suspect.
  Result<Checks> check(Time now, std::uint32_t first, const Next& next);
  // A read by way of the cache has failed, so either that or the medium is wrong.
  void doubt(std::uint32_t segment);
  // Fails, and names the file, for as long as a mapping keeps one of Proof::cached from being read. After that they all
  // become suspects.
  Status retry_cached();

  // Does a little to keep watch on a `complete` copy, and returns when to come back.
  Time watch(Time now, bool complete);
  // When the next survey of names and times is due.
  [[nodiscard]] Time survey_at() const;
  [[nodiscard]] bool surveyed_once() const { return surveyed_at_ != kLongAgo; }
  // Before each step of one.
  void go_on_surveying();
  // `pause` is the least until the next.
  void end_survey(Time now, Duration pause);

  // Makes the segments that are not `held` suspects now and then, since the fault may pass. Returns when to come back.
  Time retry_failed(Time now, const Bitmap& held);
  // Call while the copy is complete. When a segment is due, this makes it a suspect. Returns when to come back.
  Time scrub(Time now);

 private:
  disk::FileSystem& disk_;
  const bundle::ParallelFor& parallel_;
  Location& location_;
  const bundle::Index& index_;
  Proof proof_;
  std::uint64_t step_bytes_;
  Time checked_at_ = kLongAgo;
  Lookout lookout_;
  Time surveyed_at_ = kLongAgo;
  Duration survey_pause_{};
  bool surveying_ = false;
  std::uint32_t next_ = 0;  // segment
  Time due_at_ = kNever;
  Time retry_at_ = kNever;
  Duration retry_delay_{};
};

}  // namespace kestrel::store
