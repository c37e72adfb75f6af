// Carries a bundle between machines with no network: export writes it to any file system, FAT32 too, and import checks
// and installs it. See docs/internals/formats/export.md.
#pragma once

#include <functional>

#include "bundle/work.hpp"
#include "core/disk/file_system.hpp"
#include "store/records/report.hpp"
#include "store/sticks/label.hpp"
#include "store/switch_lock.hpp"

namespace kestrel::sticks {

struct ExportRequest {
  std::string state;
  FleetKeys fleet;
  std::string name;          // only this bundle. Empty for all
  std::string to;            // a folder, made if missing. Each bundle becomes a folder NAME-vNUMBER.kestrel in it
  bool update = false;       // only what machines with an earlier version need. A bundle that has none is written whole
  std::uint64_t since = 0;   // that version's number, unless it is the one before
  crypto::Secret entropy{};  // random bytes, from which the keys are made
  bundle::ParallelFor parallel;
  bundle::OnProgress writing, checking;  // each starts again for each bundle
  std::vector<records::PeerWord> words;
  // Is told, on any thread, of segments of this machine's copy that could not be read as signed. May be empty.
  std::function<void(const bundle::VersionId&, std::vector<std::uint32_t>)> on_flaws;
};

struct ImportRequest {
  std::string from;  // a folder that export made, or the folder that holds some
  std::string state;
  std::string out;
  FleetKeys fleet;
  crypto::Secret fresh_identity{};    // random bytes, as for store::Config
  std::size_t open_files_max = 1024;  // likewise
  bundle::ParallelFor parallel;       // likewise
  bundle::OnProgress progress;        // starts again for each bundle
  // Told before the saved progress of a version falls, even if the import then fails.
  std::function<void(const bundle::Head& head, std::uint64_t bytes, const std::string& reason)> discarded;
  // Told what the peer would have logged, such as the names of a user's files that are set aside. May be empty.
  std::function<void(const std::string& message)> remark;
  std::vector<std::string> seeds;                  // the peer's, which are never changed
  std::shared_ptr<store::SwitchLock> switch_lock;  // as for store::Config
  // This machine's name and patterns. Where one is empty, that of the peer's record holds, or else the host's name.
  std::string machine, host_name;
  std::vector<std::string> only;
  // The patterns that those records set for the machine, if any. They win over both. May be empty.
  std::function<std::optional<std::vector<std::string>>(const trust::Records&, const std::string& machine)> set_only;
  // Called once the exports are open and before anything is written, so that the caller can drop root. May be empty.
  std::function<Status()> opened;
  std::string links;  // as for store::Config
  bool no_database_wait = false;
};

struct Carried {
  bundle::SignedHead head;
  std::string path;                    // the export's folder, or the installed bundle
  std::optional<std::uint64_t> since;  // of an update that was exported: the version that it needs
};

// One bad bundle or export stops only itself.
struct Outcome {
  std::vector<Carried> carried;
  std::vector<Error> failed;
  std::vector<Error> outdated;  // exports that are of no use, and no failure, as when a newer version replaces them
};

// Exports the newest complete version of each bundle. Those that are carried have been synced, and read back from the
// medium. One that did not read back right fails with `damaged`. If a newer version is known than the one that is
// carried, that is a failure too, as is each export in the clear that lies there, which is never changed.
Result<Outcome> export_bundles(disk::FileSystem& disk, const ExportRequest& request);

// Installs the newest sound version of each bundle in `from`, as a download would, so that a peer on this state folder
// then serves it. Fails with `busy` if a peer is running there. A damaged export fails with `damaged`, and its sound
// parts are kept.
Result<Outcome> import_bundles(disk::FileSystem& disk, const ImportRequest& given);

}  // namespace kestrel::sticks
