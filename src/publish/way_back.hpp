// Keeps what `rollback` needs of the version that a publication replaces: its index, and the segments that the new one
// lacks. It never fails a publication. A version that only some machines got is passed over, since the rest must not
// "go back" to it.
#pragma once

#include "publish/lineage.hpp"
#include "records/past.hpp"

namespace kestrel::publish {

class WayBack {
 public:
  // All must outlive it.
  WayBack(disk::FileSystem& disk, const PublishRequest& request, const Lineage& lineage,
          const std::optional<Lineage::Indexed>& old, const bundle::Built& next);

  // Before the new version is on record, when the old one's snapshot may go. Mostly it only gives that a second name.
  // Fails with the reason why there will be no way back.
  Status keep();
  // Afterwards, with the new version's number: gives back the room of all that is not needed.
  void trim(std::uint64_t number);

 private:
  Status copy_dropped();

  disk::FileSystem& disk_;
  const PublishRequest& request_;
  const bundle::Built& next_;
  records::Past past_;
  std::optional<Lineage::Indexed> before_trials_;
  const Lineage::Indexed* old_ = nullptr;             // unless there is none, or it has the same content
  std::map<bundle::BlobRef, std::uint64_t> dropped_;  // its segments that the new version lacks, and their offsets
  std::uint64_t dropped_bytes_ = 0;
  bool is_linked_ = false;
};

}  // namespace kestrel::publish
