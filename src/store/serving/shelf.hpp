// The packed blobs of one version that are kept on the disk, since packing one costs four times as much as sending it.
// `publish` keeps all that it makes, and a peer those that it has had to make twice. A peer whose zstd is not the
// publisher's also keeps those that it could not make again. One that is lost or damaged fails its hash.
#pragma once

#include "bundle/index.hpp"
#include "bundle/recogniser.hpp"
#include "store/shared/room.hpp"

namespace kestrel::store {

// Thread-safe. Each `index` is that of its version.
class Shelf {
 public:
  std::string folder;

  // It has passed its hash, or is null.
  SharedBytes take(disk::FileSystem& disk, const bundle::Index& index, std::uint32_t segment);
  // The signed blob has just been made. `often` is as in ReadSegment.
  void on_packed(disk::FileSystem& disk, const bundle::Index& index, std::uint32_t segment, ByteView blob, bool often);
  // Does nothing if this program can make `blob` again from `plain`. After a failure it is served as plain bytes.
  void on_fetched(disk::FileSystem& disk, const bundle::Index& index, std::uint32_t segment, const SharedBytes& plain,
                  ByteView blob) const;
  // It takes nothing more that could be made again.
  void close();
  // Whether anything was asked of it since the last call.
  bool take_use() { return used_.exchange(false); }

 private:
  bundle::Recogniser recogniser_;
  std::atomic<bool> used_ = false;
  std::mutex mutex_;  // held over a write, so that none follows close()
  std::set<std::uint32_t> packed_once_;
  bool closed_ = false;
};

// Empties the shelf of a bundle's current version once another version needs its room, or nobody needs its blobs.
class SpareShelf {
 public:
  SpareShelf(disk::FileSystem& disk, Room& room, const std::string& bundle) : disk_(disk), spare_(room, bundle) {}

  // Every few seconds. Where it was `published`, the fleet may begin at any time.
  void review(Time now, Shelf& shelf, const bundle::Index& index, bool published);
  // The version is no longer the current one.
  void retire(Shelf& shelf, const bundle::Index& index);

 private:
  disk::FileSystem& disk_;
  Room::Spare spare_;
  disk::Stat measured_;  // its folder
  Time used_at_ = kNever;
};

}  // namespace kestrel::store
