// Says which version `rollback` goes back to, and keeps what it needs of that one: its index, and the segments that the
// new one lacks. It goes by the ids of versions, since the same content can come again.
#pragma once

#include "store/publish/lineage.hpp"
#include "store/records/past.hpp"

namespace kestrel::publish {

struct Earlier {
  Lineage::Indexed version;
  bundle::Audience audience;  // the machines that go back to it
  std::string top;            // where its files were
};

// While trials are on, it is what the rest of the fleet has. After their end, it is each of them, oldest first.
// Otherwise it is what was there before the last change of files or privacy. Empty unless this machine's records prove
// that. Requires a newest().
std::vector<Earlier> find_way_back(disk::FileSystem& disk, const PublishRequest& request, const Lineage& lineage);
// What all machines had before that version's last change, if this machine has noted it.
std::optional<Earlier> find_noted(disk::FileSystem& disk, const PublishRequest& request,
                                  const bundle::SignedHead& head);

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
  Status keep_ended_trials(const Lineage& lineage, const std::string& top);
  Status copy_dropped(const Old& old);

  disk::FileSystem& disk_;
  const PublishRequest& request_;
  const bundle::SignedHead& head_;
  const bundle::Index& index_;
  records::Past past_;
  std::set<std::uint64_t> needed_;  // the numbers whose folders stay
  std::vector<Old> linked_;         // those whose whole snapshot it has kept
};

}  // namespace kestrel::publish
