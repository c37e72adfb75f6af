// What the parts of one store share.
#pragma once

#include "store/originals.hpp"
#include "store/room.hpp"
#include "store/store.hpp"
#include "store/stuck_list.hpp"
#include "store/whole_sync.hpp"

namespace kestrel::store {

class Server;

// Among all bundles, which are stepped on several threads at once.
struct Shared {
  disk::FileSystem& disk;
  const Config& config;   // with its paths resolved
  WholeSync& whole_sync;  // in place of disk.sync_all
  Originals& originals;
  Room& room;
  StuckList& stuck;
};

// Among the parts of one bundle.
struct Context : Shared {
  Outputs& outputs;
  Server& server;
};

}  // namespace kestrel::store
