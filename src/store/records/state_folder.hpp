// What other commands do with a state folder. All of it is safe whether or not a peer is running there.
#pragma once

#include <set>

#include "bundle/index.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::records {

// One version, as of the last durable record.
struct VersionStatus {
  enum class Place : std::uint8_t {
    staged,     // being fetched
    installed,  // in the output folder
    published,  // served in place from where it was published
    seed,       // served in place from a --seed-from path
  };

  bundle::SignedHead head;
  Place place = Place::staged;
  std::string path;  // where the files are. Empty while staged
  std::uint64_t saved_bytes = 0;
  std::uint64_t decoded_bytes = 0;
  bool complete = false;  // at the last check
  std::string problem;    // why it is stuck or incomplete, if that is known
  std::string modified;   // which installed files a program has changed, if the peer leaves them so
  bool waiting = false;   // the head is known, but this is not the version that the peer fetches
  std::string origin;     // where it was published from on this machine, if it was
  // The totals of its twin, which users are shown until it has taken those bytes over. See bundle::are_twins.
  std::uint64_t borrowed_saved_bytes = 0, borrowed_decoded_bytes = 0;

  [[nodiscard]] bool was_published_here() const { return place == Place::published || !origin.empty(); }
  // Even if --only leaves its bundle out.
  [[nodiscard]] bool is_always_tended() const { return was_published_here() || head->withdrawn; }
};

struct BundleStatus {
  VersionStatus newest;
  std::optional<VersionStatus> installed;  // an older version that is still the one in the output folder
  std::optional<VersionStatus> fetching;   // an older version that is fetched while the newest is waiting
  std::optional<VersionStatus> withdrawn;  // one that was installed and is now withdrawn, if no later one is installed
  std::string out;                         // the output folder, if any version was meant for one
  std::set<std::string> former_outs;
};

// In order of name. A missing folder is not_found. With `publisher`, leaves out what others have signed.
Result<std::vector<BundleStatus>> read_bundles(disk::FileSystem& disk, const std::string& state,
                                               const std::optional<crypto::PublicKey>& publisher = std::nullopt);

// True of a machine that has moved to a new fleet. Numbers of different publishers cannot be compared.
Result<bool> has_several_publishers(disk::FileSystem& disk, const std::string& state);

// Whether a Store has the folder open.
bool peer_is_running(disk::FileSystem& disk, const std::string& state);
bool peer_has_run(disk::FileSystem& disk, const std::string& state);
// Nothing if no peer has run.
std::optional<crypto::PublicKey> read_own_id(disk::FileSystem& disk, const std::string& state);

// Fails if a later release has written to the state folder.
Status check_state_format(disk::FileSystem& disk, const std::string& state);

// They take nearly as much memory as all the rest of an index.
enum class SliceHashes : std::uint8_t { read, leave };
// Fails with `damaged` if some of its pages are not here.
Result<bundle::Index> read_index(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head,
                                 SliceHashes hashes = SliceHashes::read);

// Durably records a version whose files are at the absolute path `source`. A peer on this state folder, which is
// made if missing, serves it in place within a fraction of a second.
Status record_publication(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& publisher,
                          const bundle::SignedHead& head, const bundle::Index& index, const std::string& source);
// The same for a version that is installed, and stays so. Its copy is then mended from `source`.
Status record_origin(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head,
                     const std::string& source);

}  // namespace kestrel::records
