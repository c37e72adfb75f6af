// What the parts of one store share.
#pragma once

#include "core/disk/whole_sync.hpp"
#include "store/inspect/proof.hpp"
#include "store/records/ledger.hpp"
#include "store/records/paths.hpp"
#include "store/records/stuck_list.hpp"
#include "store/shared/foreign_versions.hpp"
#include "store/shared/installed_trees.hpp"
#include "store/shared/originals.hpp"
#include "store/shared/room.hpp"
#include "store/store.hpp"

namespace kestrel::store {

namespace paths = records::paths;
using records::Home;
using records::Ledger;
using records::Place;
using records::Repair;
using records::SavedVersion;

class Server;

// Among all bundles, which are stepped on several threads at once.
struct Shared {
  disk::FileSystem& disk;
  const Config& config;         // with its paths resolved
  disk::WholeSync& whole_sync;  // in place of disk.sync_all
  Originals& originals;
  Room& room;
  records::StuckList& stuck;
  InstalledTrees& installed;
  ForeignVersions& foreign;
  const std::atomic<int>& bundles;  // that the store works on
};

// Among the parts of one bundle.
struct Context : Shared {
  Outputs& outputs;
  Server& server;
  inspect::Proofs& proofs;
};

}  // namespace kestrel::store
