// Common sequences of file system calls.
#pragma once

#include <functional>

#include "core/disk/file_system.hpp"

namespace kestrel::disk {

// `folder`/`name`, or just `folder` if the name is empty.
std::string join(std::string_view folder, std::string_view name);
// All before the last '/': "/" for "/a", and "." for "a".
std::string parent_of(std::string_view path);
// All after the last '/'.
std::string name_of(std::string_view path);

// Whether an error from opening or finding something means that it is not there as it should be.
inline bool means_absent(const Error& error) {
  return error.kind == Error::Kind::not_found || error.kind == Error::Kind::bad_input;
}
// Whether anything has that name. Fails only if the disk cannot tell.
Result<bool> exists(FileSystem& disk, const std::string& path);

// Goes through a name and all beneath it, and follows no link. What cannot be looked at is left out.
class Walk {
 public:
  Walk(FileSystem& disk, std::string top) : disk_(disk), todo_{std::move(top)} {}
  // Moves on to the next, if there is one.
  bool next();
  [[nodiscard]] const std::string& path() const { return path_; }
  [[nodiscard]] const Stat& stat() const { return stat_; }

 private:
  FileSystem& disk_;
  std::vector<std::string> todo_;
  std::string path_;
  Stat stat_;
};

// Whether one sync_all of a trusted kind is likely to be over sooner than this many syncs of files or folders.
bool is_worth_syncing_all(FileSystem& disk, std::uint64_t syncs);

// Fails with `damaged` if the file ends first.
Status read_exactly(File& file, std::uint64_t offset, ByteSpan out);
// Reads up to kRangesMax ranges from the medium, and tries again where that fails. A range fails with `damaged` if its
// file answers and these bytes do not, as with a bad sector.
std::vector<Result<ReadBack>> read_back(FileSystem& disk, std::span<const Range> ranges);
Result<ReadBack> read_back(FileSystem& disk, File& file, std::uint64_t offset, ByteSpan out);
// As patient, but by way of the cache.
Result<std::size_t> read_patiently(File& file, std::uint64_t offset, ByteSpan out);
// Fails with `damaged` if the file is longer than `bytes_max`.
Result<Bytes> read_file(FileSystem& disk, const std::string& path, std::uint64_t bytes_max);
inline std::string draft_of(const std::string& path) { return path + ".new"; }
// Durable and atomic, by way of its draft, which a kill may leave. Only one caller at a time may replace a given path.
Status replace_file(FileSystem& disk, const std::string& path, ByteView bytes, Access access = Access::create_new);
// The same, with content that `fill` writes.
Status replace_file(FileSystem& disk, const std::string& path, const std::function<Status(File&)>& fill,
                    Access access = Access::create_new);
// Makes a folder and its missing parents, durably.
Status make_folders(FileSystem& disk, const std::string& path);
// The same, but the folder itself is for its owner alone.
Status make_private_folder(FileSystem& disk, const std::string& path);
// Makes `path` in `parent`. It also syncs folders that were there, which may be the work of a process that was killed.
Status make_own_folder(FileSystem& disk, const std::string& parent, const std::string& path, bool closed = false);
// Fails with `denied` if something is mounted there.
Status check_not_mounted(FileSystem& disk, const std::string& folder);
// Removes a name and all beneath it, never following a link or entering a mount. A missing name is no error.
Status remove_tree(FileSystem& disk, const std::string& path);

// As File::write, but long runs of zeros take no blocks where the file system allows. If several threads write one
// file, it must have its whole length beforehand.
Status write_with_holes(File& file, std::uint64_t offset, ByteView bytes);

}  // namespace kestrel::disk
