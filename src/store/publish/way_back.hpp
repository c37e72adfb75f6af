// Keeps what `rollback` needs of each version that a new one replaces: its index, and the segments that the new one
// lacks. It goes by the ids of versions, since the same content can come again.
#pragma once

#include "store/publish/lineage.hpp"
#include "store/records/past.hpp"

namespace kestrel::publish {

struct Earlier {
  Lineage::Indexed version;
  bundle::Audience audience;  // the machines that go back to it
  std::string top;            // where its files were
};

// The versions whose files this machine has kept, published or installed, lowest number first. One may come twice.
std::vector<Earlier> find_stored(disk::FileSystem& disk, const PublishRequest& request);
// What the last change replaced. While trials are on, that is what the rest of the fleet has. Nothing unless the signed
// history and this machine's records prove it. Requires a newest().
std::optional<Earlier> find_previous(disk::FileSystem& disk, const PublishRequest& request, const Lineage& lineage);

// It never fails a publication.
class WayBack {
 public:
  // All must outlive it.
  WayBack(disk::FileSystem& disk, const PublishRequest& request, const bundle::SignedHead& head,
          const bundle::Index& index);

  // Before the new version, whose files are at `top`, is on record, when the old one's snapshot may go. Mostly it only
  // gives that a second name. Fails with the reason why there will be no way back.
  Status keep(const Lineage& lineage, const std::string& top);
  // Afterwards: gives back the room of all that is not needed.
  void trim();

 private:
  // A version that the new one changes.
  struct Old : Lineage::Indexed {
    std::map<bundle::BlobRef, std::uint64_t> dropped;  // its segments that the new version lacks, and their offsets
    std::uint64_t dropped_bytes = 0;
  };

  // A `former` successor stays one, since the new version may never come on record.
  Status note(records::Replaced replaced, const bundle::SignedHead* former);
  Status keep_replaced(Lineage::Indexed version, const bundle::SignedHead* former);
  void keep_ended_trials(const Lineage& lineage, const std::string& top);
  Status copy_dropped(const Old& old);

  disk::FileSystem& disk_;
  const PublishRequest& request_;
  const bundle::SignedHead& head_;
  const bundle::Index& index_;
  records::Past past_;
  bool may_skip_one_ = false;       // the fleet may have had a version in between, so the new one is no successor
  std::set<std::uint64_t> needed_;  // the numbers whose folders stay
  std::vector<Old> linked_;         // those whose whole snapshot it has kept
};

}  // namespace kestrel::publish
