// Keeps up what is known about one copy on the disk: when to look at its names and times, and which segments to read.
// It changes no file.
//
// It also has a complete copy read again from the medium, slowly, soon after it completes and then once a day. That
// finds what no file's times show: a disk that stored other bytes than it was given, decay, and forged dates.
#pragma once

#include "store/proof.hpp"
#include "store/server.hpp"

namespace kestrel::store {

class Scrubber {
 public:
  Scrubber(disk::FileSystem& disk, const Location& location);

  Proof& proof() { return proof_; }
  // Reads a segment, and returns the entries to blame, so none if it passes.
  Result<std::vector<std::uint32_t>> check(std::uint32_t segment, Reading reading = Reading::cached);

  // When the next survey of names and times is due.
  [[nodiscard]] Time survey_at() const { return survey_at_; }
  [[nodiscard]] bool surveyed_once() const { return survey_at_ != kLongAgo; }
  void end_survey(Time next_at) { survey_at_ = next_at; }

  // Call while the copy is complete. When a segment is due, this drops it from the system's cache and makes it a
  // suspect. Returns when to come back. A read past the cache would not do: it would leave sound bytes there for the
  // next check to pass.
  Time scrub(Time now);

 private:
  disk::FileSystem& disk_;
  const Location& location_;
  const bundle::Index& index_;
  Proof proof_;
  Time survey_at_ = kLongAgo;
  std::uint32_t next_ = 0;  // segment
  Time due_at_ = kNever;
};

}  // namespace kestrel::store
