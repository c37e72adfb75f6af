// Decides whether a file or folder is fit to be signed: whole, durable, and the operator's own.
#pragma once

#include <set>

#include "bundle/build.hpp"
#include "core/base/bitmap.hpp"
#include "core/base/time.hpp"

namespace kestrel::publish {

struct Input {
  std::string top;  // absolute
  bundle::ScanOptions options;
  bundle::Scan scan;
  std::string first_private;            // a path that not every user may read, if there is one
  std::vector<std::uint32_t> unproven;  // files of which this process cannot find out whether they have a writer
  Bitmap always_dated;                  // files that had no writer, and whose times any later write is sure to move
};

// Lists `path`, and reads no content. Refuses it, naming the file, if it overlaps an output folder, or holds a file
// that has a writer or a database with an unfolded log. Only a file's owner and root can see its writers, so call this
// before dropping root. A later write moves the file's times, which the build then finds changed.
Result<Input> inspect_input(disk::FileSystem& disk, const std::string& path, bundle::ScanOptions options);

// Once it has been read as `index`, but for the `spared` segments. Refuses a file that has got a writer since, and
// reads again what a program can have written through a map without moving the file's times.
Status check_still_as_read(disk::FileSystem& disk, const std::string& top, const bundle::Index& index,
                           const std::set<std::uint32_t>& spared, const bundle::ParallelFor& parallel);

// Where a path leads, seen from a folder that holds it, whatever links or mounts lie on the way. Empty for that folder.
std::optional<std::string> place_in(disk::FileSystem& disk, const std::string& folder, const std::string& path);

// A copy that has stalled shows only in its file's date, so this refuses an unproven file that was written lately.
constexpr Duration kQuietTime = 5min;
Status check_unproven_are_quiet(const Input& input, std::uint64_t unix_s);

// It may also have stalled for longer. No local program outlasts the machine's start, so an unproven file is accepted
// only if it has not changed since then. If another machine can write it, it must also have been still for this long.
constexpr Duration kStallMax = 24h;
Status check_unproven_are_settled(const Input& input, std::int64_t unix_s, std::int64_t boot_unix_s,
                                  const std::function<bool(const std::string&)>& has_only_local_writers);

// For another path of the input, or of a part of it, as a bind mount gives.
Status check_outside_output(disk::FileSystem& disk, const std::string& top, const std::string& path);

// Makes all of it outlive a power cut, with the folders that lead to it.
Status sync_input(disk::FileSystem& disk, const Input& input);

}  // namespace kestrel::publish
