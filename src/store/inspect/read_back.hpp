// Reads segments of a copy from the medium and holds them against their signed hashes. Every check of a copy's content
// is this one: before `complete`, in the daily round, and by `verify`.
#pragma once

#include <functional>
#include <map>

#include "bundle/index.hpp"
#include "bundle/recogniser.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::inspect {

// Why one file's part of a segment did not pass.
struct Flaw {
  enum class Kind : std::uint8_t {
    absent,      // there is no file of that name which this user may read
    wrong,       // it has other bytes, or too few
    unreadable,  // the medium cannot read them
  };
  std::uint32_t entry;
  Kind kind;
  std::string detail;  // the system's words, if it had any
};

struct SegmentCheck {
  std::vector<Flaw> flaws;            // none if it passes
  std::vector<std::uint32_t> cached;  // entries for which the cache had to answer. See disk::ReadBack
};

// Told of each file just before it is read.
using OnOpen = std::function<void(std::uint32_t entry, const disk::Stat& stat)>;
// Told of each segment whose bytes have passed.
using OnPass = std::function<void(std::uint32_t segment, ByteView plain)>;

// By entry: the path of a file that is not in its place.
using Moved = std::map<std::uint32_t, std::string>;

// Where the run of segments from `first` ends that is best read at one go: a slow disk takes as long to begin a read as
// to give half a megabyte. It is past `first`, and at most `limit`.
std::uint32_t end_of_run(const bundle::Index& index, std::uint32_t first, std::uint32_t limit);

// Gives one check for each segment from `first` up to `end`. Thread-safe. A failure says nothing about the copy. It is
// `busy` while another program has a lease on a file, which the kernel now asks it to give up.
Result<std::vector<SegmentCheck>> read_back(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                                            std::uint32_t first, std::uint32_t end, const OnOpen& on_open = {},
                                            const OnPass& on_pass = {}, bundle::Recogniser* recogniser = nullptr,
                                            const Moved& moved = {});
Result<SegmentCheck> read_back(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                               std::uint32_t segment, const Moved& moved = {});

// Whether a full hash shows that one file's part of the checked segment is as signed. A file can be wrong and have no
// flaw, where only the short checks placed the blame.
bool proves_right(const bundle::Index& index, std::uint32_t segment, const SegmentCheck& check, std::uint32_t entry);

// Names the files, and says what is wrong with each.
std::string describe(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree,
                     const std::vector<Flaw>& flaws);
// The same for one of SegmentCheck::cached.
std::string describe_cached(const std::string& top, const bundle::Tree& tree, std::uint32_t entry);

}  // namespace kestrel::inspect
