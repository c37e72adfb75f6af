// The demo's files: its folder, a sample to deliver, and a comparison that owes nothing to the peers' own hashes.
#pragma once

#include <set>

#include "bundle/work.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::cli {

// Removed with all that is in it, unless it is to be kept.
class ScratchFolder {
 public:
  ScratchFolder(disk::FileSystem& disk, std::string path, bool keep)
      : disk_(disk), path_(std::move(path)), keep_(keep) {}
  ScratchFolder(const ScratchFolder&) = delete;
  ScratchFolder& operator=(const ScratchFolder&) = delete;
  ~ScratchFolder();

  [[nodiscard]] std::string operator/(std::string_view name) const;

 private:
  disk::FileSystem& disk_;
  std::string path_;
  bool keep_;
};

// A new file of bytes that do not compress. The same size gives the same bytes.
Status write_sample(disk::FileSystem& disk, const std::string& path, std::uint64_t bytes,
                    const bundle::OnProgress& progress);

// Fails with the first difference between two files or trees. The copy lacks the original's paths in `left_out`.
Status compare_copy(disk::FileSystem& disk, const std::string& original, const std::string& copy,
                    const std::set<std::string>& left_out);

}  // namespace kestrel::cli
