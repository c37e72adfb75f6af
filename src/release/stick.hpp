// Carries a bundle between machines with no network: export writes it to any file system, FAT32 too, and import checks
// and installs it. See docs/formats/export.md.
#pragma once

#include <functional>

#include "bundle/head.hpp"
#include "bundle/work.hpp"
#include "disk/file_system.hpp"

namespace kestrel::release {

struct ExportRequest {
  std::string state;
  crypto::PublicKey publisher{};
  std::string name;  // only this bundle. Empty for all
  std::string to;    // a folder, made if missing. Each bundle becomes a folder NAME-vNUMBER.kestrel in it
  bundle::ParallelFor parallel;
  bundle::OnProgress progress;  // starts again for each bundle
};

struct ImportRequest {
  std::string from;  // a folder that export made, or the folder that holds some
  std::string state;
  std::string out;
  crypto::PublicKey publisher{};
  crypto::Secret fresh_identity{};  // random bytes, as for store::Config
  bundle::OnProgress progress;      // starts again for each bundle
  // Told before the saved progress of a version falls, even if the import then fails.
  std::function<void(const bundle::Head& head, std::uint64_t bytes, const std::string& reason)> discarded;
};

struct Carried {
  bundle::SignedHead head;
  std::string path;  // the export's folder, or the installed bundle
};

// Exports the newest complete version of each bundle. Every byte has passed its hash and is synced before success.
Result<std::vector<Carried>> export_bundles(disk::FileSystem& disk, const ExportRequest& request);

// Installs the newest version of each bundle in `from`, as a download would, so that a peer on this state folder then
// serves it. Fails with `busy` if a peer is running there, and with `damaged` if the copy is; its sound parts are kept.
Result<std::vector<Carried>> import_bundles(disk::FileSystem& disk, const ImportRequest& request);

}  // namespace kestrel::release
