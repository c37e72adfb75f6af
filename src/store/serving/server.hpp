// The serve lane: answers reads, each from bytes that have just passed their hash or its fingerprint. Thread-safe.
#pragma once

#include <atomic>
#include <mutex>
#include <shared_mutex>

#include "bundle/index.hpp"
#include "bundle/recogniser.hpp"
#include "store/serving/shelf.hpp"
#include "store/store.hpp"

namespace kestrel::store {

// Where one version's files are. Only the work lane changes it.
struct Location {
  std::shared_ptr<const bundle::Index> index;
  std::string top;
  std::string origin;    // the published files, while they are being copied to `top`
  std::string snapshot;  // see snapshot.hpp. Only once the version is replaced or edited
  Shelf shelf;
  std::optional<Bitmap> novel;  // the segments that no local copy holds, if that is plain before the plan is made
  std::atomic<bool> told_of_packer = false;  // that some segment can be served only as plain bytes
  bundle::Guard guard;                       // while `top` is a seed that would be given up if it hung
  mutable bundle::Recogniser recogniser;     // both lanes teach it and ask it
  // So many more bytes may stay in the system's cache once they are written and checked. Serving adds to it.
  std::atomic<std::int64_t> cache_credit = 32 << 20;
  // The serve lane holds this shared while it has a file open. The work lane holds it to change `top` or `guard`, and
  // for the length of a lease, which no other open handle may overlap.
  std::shared_mutex gate;
};

// The plan of a version that has nothing to fetch.
Planned only_served(const VersionId& version, const bundle::Index& index, const Bitmap& held);

class Server {
 public:
  struct Doubt {
    VersionId version;
    std::uint32_t segment;
  };

  Server(disk::FileSystem& disk, Outputs& outputs) : disk_(disk), outputs_(outputs) {}

  // Takes the place of all that was offered for this version, and sends its Indexed. `folder` has its records.
  std::shared_ptr<Location> offer(const VersionId& version, std::shared_ptr<const bundle::Index> index, std::string top,
                                  const std::string& folder, std::string origin = "");
  // A list of chunks that was fetched, and so can be served before its segment is here.
  void offer_list(const VersionId& version, const BlobRef& page, SharedBytes bytes);
  void withdraw(const VersionId& version);
  // Null unless it is offered.
  std::shared_ptr<Location> find(const VersionId& version);

  void answer(const ReadSegment& request);
  void answer(const ReadGroups& request);
  void answer(const ReadPage& request);
  // A segment's plain bytes, which have passed their hash, or null.
  SharedBytes read(Location& location, std::uint32_t segment);
  void doubt(const ReadAgain& request);
  // The segments that failed a read since the last call, for the work lane to look into.
  std::vector<Doubt> take_doubts();
  // Whether the disk fails or forbids the opening of that segment's files, and of a sample of all others. For the work
  // lane.
  bool is_out_of_reach(const Doubt& doubt);

 private:
  SharedBytes find_list(const VersionId& version, const BlobRef& page);
  // A failure becomes a doubt.
  SharedBytes read(const VersionId& version, Location& location, std::uint32_t segment);
  // Null if it does not give the signed blob.
  SharedBytes pack(Location& location, std::uint32_t segment, const SharedBytes& plain, bool often);
  BlobRead read(const ReadSegment& request);
  // Reads only their symbols. Gives none unless all match their fingerprints.
  std::vector<SharedBytes> read_in_place(const ReadGroups& request);

  disk::FileSystem& disk_;
  Outputs& outputs_;
  std::mutex mutex_;
  std::map<VersionId, std::shared_ptr<Location>> locations_;
  std::map<VersionId, bundle::Pages> lists_;
  std::vector<Doubt> doubts_;
};

}  // namespace kestrel::store
