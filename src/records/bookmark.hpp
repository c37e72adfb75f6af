// What a peer that is told to stop knows about a copy, for its next start. See docs/formats/state.md.
#pragma once

#include "inspect/proof.hpp"

namespace kestrel::records {

struct Bookmark {
  // The copy counted as complete.
  struct Verdict {
    std::uint64_t marks = 0;      // of all its files
    std::int64_t changed_ns = 0;  // the latest time of change among them
    // When a process that had read every byte last stood by it, by the clock that dates files. 0 is when it is saved.
    std::int64_t given_ns = 0;
  };

  inspect::SegmentMarks read;  // by a check that is unfinished
  std::optional<Verdict> verdict;

  // Empty if it is malformed.
  static Bookmark parse(ByteView body);
};

// A failure costs only another reading.
void leave_bookmark(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version,
                    const Bookmark& bookmark);
// Durably removes it, so that it serves one start: a power cut may keep a write and lose the times that tell of it.
// Empty if there is none.
Result<Bookmark> take_bookmark(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version);

}  // namespace kestrel::records
