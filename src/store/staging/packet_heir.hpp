// Gives a version the packets that unfinished ones have logged of the very same blobs. A packet is a mix of one blob,
// and says nothing of any version.
//
// They are copied if the copy fits, since the peer may fall back on the other version. Otherwise they are
// moved, from the end of its log, which shrinks as this one grows. To do either twice does no harm.
#pragma once

#include "store/shared/other_versions.hpp"
#include "store/staging/log_room.hpp"

namespace kestrel::store {

class PacketHeir {
 public:
  // `log` has been loaded. It takes no packets for the segments that are `finished`.
  PacketHeir(const Context& context, OtherVersions& other_versions, const SavedVersion& version,
             const bundle::Index& index, const Bitmap& finished, records::PacketLog& log, const LogRoom& room);

  // Does a little, and returns whether all is done. What fails is left for the next start.
  bool step();

 private:
  struct Giver {
    std::shared_ptr<const bundle::Index> index;
    records::PacketLog log;
    std::vector<records::PacketLog::Entry> entries;  // that are still to come, with this version's segments
    bool moves = false;
    records::PacketLog::Digests had;
  };

  Status open(SavedVersion& other);
  Status take_some(SavedVersion& other);

  const Context& context_;
  OtherVersions& other_versions_;
  const SavedVersion& version_;
  records::PacketLog& log_;
  const LogRoom& room_;
  std::map<std::pair<BlobRef, BlobRef>, std::uint32_t> wanted_;  // segments, by their blobs and their plain bytes
  std::vector<VersionId> others_;                                // the next is last
  std::optional<Giver> giver_;
};

}  // namespace kestrel::store
