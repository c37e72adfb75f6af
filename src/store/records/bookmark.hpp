// What a peer that is told to stop knows about a copy, for its next start. See docs/internals/formats/state.md.
#pragma once

#include "store/inspect/proof.hpp"

namespace kestrel::records {

struct Bookmark {
  inspect::SegmentMarks read;  // by a check that is unfinished
  // Names the time for which the copy's drive has been mounted without a break. 0 if the bookmark is over a day old.
  // `read` stands in for a reading only within that time: a drive that has lost power may have kept a write without its
  // times, and one that has lain idle may have decayed.
  std::uint64_t mounting = 0;

  // Empty if it is malformed.
  static Bookmark parse(ByteView body);
};

// For Bookmark::mounting. Never 0.
std::uint64_t mounting_of(disk::FileSystem& disk, const std::string& top);

// A failure costs only another reading.
void leave_bookmark(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version,
                    const Bookmark& bookmark);
// Empty if there is none.
Bookmark read_bookmark(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version);
// Durably removes it, so that it serves one start: a power cut may keep a write and lose the times that tell of it.
// Empty if there is none.
Result<Bookmark> take_bookmark(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version);

// Whether `verify` or `export` has found the copy to differ. There is then no bookmark, and the ledger reads as
// incomplete. This lasts until the ledger has been saved as incomplete, or the copy has proved sound.
bool is_found_flawed(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version);
// Returns whether the disk took it.
bool set_found_flawed(disk::FileSystem& disk, const std::string& state, const bundle::VersionId& version, bool flawed);

}  // namespace kestrel::records
