// What all the parts of one store share.
#pragma once

#include "store/store.hpp"
#include "store/whole_sync.hpp"

namespace kestrel::store {

class Server;

// A version that was published on this machine.
struct Publication {
  std::string record;  // its folder in the state folder, which goes when a later version is complete
  std::string path;
};

struct Context {
  disk::FileSystem& disk;
  const Config& config;  // with its paths resolved
  Outputs& outputs;
  Server& server;
  WholeSync& whole_sync;                         // in place of disk.sync_all
  const std::vector<Publication>& publications;  // of every bundle
};

}  // namespace kestrel::store
