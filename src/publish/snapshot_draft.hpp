// A snapshot (see records/snapshot.hpp) while it is written, before its version has a name. It never fails a
// publication: after any error it gives its room back and is no longer whole.
#pragma once

#include <atomic>

#include "disk/file_system.hpp"

namespace kestrel::publish {

class SnapshotDraft {
 public:
  // The free room that a snapshot of this size asks for. `replaced_bytes` is the size of the one that it will replace.
  static std::uint64_t room_needed(std::uint64_t bytes, std::uint64_t replaced_bytes);
  // Removes those that killed commands have left in the publisher's folder.
  static void sweep(disk::FileSystem& disk, const std::string& folder);

  SnapshotDraft(disk::FileSystem& disk, const std::string& folder, const std::string& bundle_name, std::uint64_t bytes);
  SnapshotDraft(const SnapshotDraft&) = delete;
  SnapshotDraft& operator=(const SnapshotDraft&) = delete;
  ~SnapshotDraft();

  // From any thread.
  void write(std::uint64_t offset, ByteView bytes);
  // Null unless it has all that was written.
  [[nodiscard]] disk::File* whole() const { return failed_ ? nullptr : file_.get(); }
  void sync();
  // After sync(). Whether it now lies durably at `path`.
  bool keep_as(const std::string& path);

 private:
  void note(const Status& status);

  disk::FileSystem& disk_;
  std::string path_;
  std::unique_ptr<disk::File> file_;  // locked, which tells it from one that is left over
  std::atomic<bool> failed_ = false;
};

}  // namespace kestrel::publish
