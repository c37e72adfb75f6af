// A snapshot (see records/snapshot.hpp) while it is written, before its version has a name. It never fails a
// publication: after any error it gives its room back and is no longer whole.
#pragma once

#include <atomic>
#include <mutex>

#include "store/records/snapshot.hpp"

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

  // Before any write: it may leave out the segments that the last snapshot's base has, or that snapshot if it has no
  // base. `salt` chooses the few of them that are compared, to find out whether that file has decayed.
  void build_on(const std::string& snapshot, const bundle::Index& index, std::uint64_t salt);
  // From any thread. Whether the base has the segment, which is then left out.
  bool share(const bundle::Segment& segment);
  // Likewise from any thread.
  void write(const bundle::Segment& segment, ByteView plain);
  // The same for a packed blob, which the peer then need not make again. It becomes the version's shelf.
  void shelve(std::uint32_t segment, ByteView blob);
  // After the last write. If the base has turned out to be of little use, this fills in what was left out, from the
  // published files.
  void finish(const std::function<Status(std::uint64_t offset, ByteSpan out)>& read_files);

  // Null unless it has all that was written in this one file.
  [[nodiscard]] disk::File* flat() const { return failed_ || !shared_.empty() ? nullptr : file_.get(); }
  // Nothing unless it has all that was written. It can be read whatever becomes of its names.
  [[nodiscard]] std::optional<records::Snapshot> whole() const;
  // After finish(). Whether it now lies durably at `path`.
  bool keep_as(const std::string& path);

 private:
  void put(std::uint64_t offset, ByteView bytes);
  [[nodiscard]] bool is_sound(std::uint64_t source, const bundle::Segment& segment) const;
  [[nodiscard]] bool base_is_useful() const;
  void note(const Status& status);

  disk::FileSystem& disk_;
  std::string path_, base_path_;
  std::uint64_t bytes_, base_bytes_ = 0, salt_ = 0;
  std::shared_ptr<disk::File> file_, base_;           // locked, which tells them from those that are left over
  std::map<bundle::BlobRef, std::uint64_t> sources_;  // the offset of each segment in the base
  std::mutex mutex_;
  std::map<std::uint64_t, bundle::BlobRef> shared_;  // the segments that are left out, by offset
  std::atomic<std::uint64_t> own_bytes_ = 0;
  std::atomic<bool> failed_ = false, decayed_ = false, shelved_ = false;
};

}  // namespace kestrel::publish
