// What the times of a file can tell about who wrote it.
#pragma once

#include <set>

#include "bundle/index.hpp"
#include "core/disk/files.hpp"

namespace kestrel::inspect {

constexpr std::int64_t kStampGrainNs = 2'000'000'000;  // the tick of the coarsest clock

// The time of modification for the files that a version writes. It lies just before `now_ns`, unless it must be later
// to differ from that of the version before. Never 0.
inline std::int64_t next_stamp(std::int64_t now_ns, std::int64_t earlier_stamp_ns) {
  std::int64_t stamp = (now_ns / kStampGrainNs - 1) * kStampGrainNs;
  if (earlier_stamp_ns != 0) stamp = std::max(stamp, earlier_stamp_ns + kStampGrainNs);
  return stamp == 0 ? kStampGrainNs : stamp;
}

// The first date that the store may give a file which is to be newer than one of `modified_ns`.
inline std::int64_t stamp_after(std::int64_t modified_ns) {
  return (std::min(modified_ns, INT64_MAX - kStampGrainNs) / kStampGrainNs + 1) * kStampGrainNs;
}

// Whether a file bears a date that the store may have given it.
inline bool is_stamped(const disk::Stat& file) { return file.modified_ns % kStampGrainNs == 0; }

// The dates that the files of one version were given: by that version, or by earlier ones that it shares files with.
using Stamps = std::set<std::int64_t>;

// Whether some file of a sample at `top` has one of these dates.
inline bool bears_stamps(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree,
                         const Stamps& stamps) {
  constexpr std::size_t kFilesTriedMax = 1000;
  const std::vector<bundle::Entry>& entries = tree.entries();
  for (std::uint32_t at = 0; at < entries.size(); at += entries.size() / kFilesTriedMax + 1) {
    if (entries[at].kind != bundle::Entry::Kind::file) continue;
    const auto found = disk.stat(disk::join(top, tree.path(at)));
    if (found && found->kind == disk::Kind::file && stamps.contains(found->modified_ns)) return true;
  }
  return false;
}

// Whether a file's times show that it is the store's own, and that no program has touched it since `proven_ns`, when
// it had its signed bytes. Decay moves neither time, and no program can put back the time of change. A new name moves
// it too, so false proves nothing. A power cut can keep a program's write and lose its times, so true is never a reason
// to delete a file.
inline bool untouched(const disk::Stat& file, const Stamps& stamps, std::int64_t proven_ns) {
  const bool finely_dated = file.changed_ns % 1'000'000'000 != 0;
  return proven_ns != 0 && stamps.contains(file.modified_ns) && finely_dated && file.changed_ns <= proven_ns;
}

}  // namespace kestrel::inspect
