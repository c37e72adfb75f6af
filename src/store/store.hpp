// A peer's disk, as an actor: requests go in, notices come out, and its owner gives it time in short steps. It starts
// no threads of its own, and reads no clock.
//
// The owner runs each lane as: `Time next = store.step(lane, now)`, then sleep until `next` or until
// Outputs::wake(lane), and again. The daemon gives each lane a thread, so serving never waits behind a sync or a copy.
// The simulator steps both from its one thread.
//
// Each bundle has a job of its own in each lane, and a step is a step of one job. If a step does not return, another
// thread may take over the lane. It steps the other bundles, and names the one that has hung.
#pragma once

#include <set>

#include "bundle/patch/range.hpp"
#include "bundle/reuse.hpp"
#include "bundle/work.hpp"
#include "core/base/time.hpp"
#include "core/disk/file_system.hpp"
#include "store/drive.hpp"
#include "store/messages.hpp"
#include "store/switch_lock.hpp"

namespace kestrel::store {

enum class Lane : std::uint8_t {
  serve,  // the reads of blobs and groups, whose answers may overtake those of earlier requests of other kinds
  work,   // all other requests, in order for each bundle, and background work
};
inline constexpr std::array kLanes{Lane::serve, Lane::work};

// Called from any thread that is inside Store::step or Store::submit, perhaps several at once. They must not block for
// long, or call back into the Store.
class Outputs {
 public:
  virtual ~Outputs() = default;
  // The Node must get notices in the order of these calls.
  virtual void notify(Notice notice) = 0;
  // Step this lane again soon, even if it is being stepped right now.
  virtual void wake(Lane lane) = 0;
};

// A whole version that a patch can start from. Its bytes are unchecked.
struct PatchBase {
  std::shared_ptr<const bundle::Index> index;
  patch::ReadAt read;
};

// A seed that is an encrypted export.
struct SealedSeed {
  std::string name;
  std::uint64_t number = 0;
  bundle::LocalCopy copy;  // how to read it
};

struct Config {
  std::string state;  // both folders are made if missing
  std::string out;
  std::string links;  // LINKS of records/pointer.hpp. By default it lies in the state folder
  crypto::PublicKey publisher{};
  std::vector<std::string> seed_from;  // files or folders that may hold a bundle, or parts of one. Never modified
  crypto::Secret fresh_identity{};     // random bytes, which become the identity if the state folder has none
  Duration publish_poll = 50ms;        // between looks for a version published here. Longer before the first
  std::string only_name;               // if set, the records and files of all other bundles are left alone
  std::set<std::string> other_names;   // but for these
  // Where `out` seems to be, if it did not answer just now. It is then claimed only when it is first used.
  std::optional<DriveRecord> hung_out;
  std::vector<std::string> hung_seeds;  // where those seem to be that did not answer just now. They join `seed_from`
  std::vector<SealedSeed> sealed_seeds;
  std::map<VersionId, PatchBase> other_bases;   // that this machine does not have, as on a stick
  bundle::Guard seed_guard;                     // without one, a seed that hangs while it is read holds up that bundle
  std::shared_ptr<disk::FileSystem> seed_disk;  // comes with the guard, for tasks that may outlast the store
  std::shared_ptr<SwitchLock> switch_lock;      // if there is an --on-complete command
  bool database_wait = true;                    // see wait.hpp. Only programs with SQLite before 3.39 need it
  std::size_t open_files_max = 1600;            // of the process
  bundle::ParallelFor parallel;                 // for the check of a whole copy
  std::string machine;                          // its name. Without one, it takes any trial
  std::vector<std::string> only;                // the patterns of --only
  bool visits = false;                          // for a `publish --push`: those two are not the machine's own
};

// Pruning reads all of the old version, so a peer that has been told to stop leaves it for its next start, with a
// bookmark for its checks. That store must not be used again.
enum class Pruning : std::uint8_t { finish, leave };

class Store {
 public:
  // Locks the state folder, or fails with `busy` and changes nothing. Quick: the first steps do the recovery, and
  // give an Opened for each bundle found. `disk` and `outputs` must outlive the Store.
  static Result<std::unique_ptr<Store>> open(disk::FileSystem& disk, Config config, Outputs& outputs);
  // Writes nothing, so it equals a kill. No step may be running.
  ~Store();

  // This peer's lasting secret key.
  [[nodiscard]] const crypto::Secret& identity() const;

  // From any thread. Never touches the disk.
  void submit(Request request);
  // Does one short piece of the lane's work, such as one request, one commit or the check of one segment. Returns when
  // to call again: `now` if more is waiting, and kNever if only a wake can bring more. From any threads at once.
  Time step(Lane lane, Time now);
  // Before an orderly exit: from now on the work lane's steps only save what has been submitted, and prune the versions
  // that an install has replaced.
  void close(Pruning pruning);
  // Whether all that is done, but for bundles that have hung.
  [[nodiscard]] bool closed(Time now) const;
  // The same for an owner with one thread.
  void flush(Time now, Pruning pruning = Pruning::finish);

 private:
  class Parts;
  explicit Store(std::unique_ptr<Parts> parts);
  std::unique_ptr<Parts> parts_;
};

}  // namespace kestrel::store
