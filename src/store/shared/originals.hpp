// The user's own files that bundles are served from, and that the store never changes: seeds and published paths.
// They may lie on a share that stops answering. Thread-safe.
#pragma once

#include <atomic>

#include "core/base/schedule.hpp"
#include "store/store.hpp"

namespace kestrel::store {

// A call to the disk that takes this long has hung. One sync of a slow disk, or its spinning up, can take seconds.
constexpr Duration kDiskPatience = 15s;

// Opens a path, which asks a share's server, where a look at its name may be answered from a cache.
void probe(disk::FileSystem& disk, const std::string& path);

Remark hung_seed_remark(const std::string& path);

class Originals {
 public:
  Originals(disk::FileSystem& disk, const Config& config, Outputs& outputs, Schedule& work);

  // It counts until the version's record goes, which is when a later version is complete.
  void add_publication(const bundle::SignedHead& head, std::string path);
  // The seed or published path that a change at `target` would touch, if there is one.
  [[nodiscard]] std::optional<std::string> in_the_way(const std::string& target, bool installed) const;
  // Fails if an install or a removal at `target` would move or change a seed, published files or the state folder.
  // Files that were published from an `installed` copy do not stop its upkeep.
  [[nodiscard]] Status check_way(const bundle::SignedHead& head, const std::string& target, bool installed) const;

  // The seeds that have answered since `asked_at`, or nothing while some may yet. Any seed may hold any bundle, so a
  // bundle looks only at these, and one that hangs holds up only its probe.
  std::optional<std::vector<std::string>> answering_seeds(Time asked_at);

 private:
  struct Publication {
    bundle::SignedHead head;
    std::string path;
  };
  struct Seed {
    std::string path;
    Schedule::JobId probe = 0;
    std::atomic<Time> answered_at = kLongAgo;
    std::atomic<bool> hung = false;
  };

  // Whether the publication has `folder` beneath it, but not among what was signed.
  [[nodiscard]] bool leaves_out(const Publication& publication, const std::string& folder) const;

  disk::FileSystem& disk_;
  std::string state_;
  Schedule& work_;
  std::deque<Seed> seeds_;
  mutable std::mutex mutex_;
  std::vector<Publication> publications_;
  mutable std::map<std::pair<VersionId, std::string>, bool> left_out_;  // by version and relative path
};

}  // namespace kestrel::store
