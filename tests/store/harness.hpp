// Drives a Store on a MemoryDisk as a Node would, and holds every notice against the store's promises.
#pragma once

#include <deque>
#include <set>

#include "store/records/state_folder.hpp"
#include "store/shared/context.hpp"
#include "store/store.hpp"
#include "tests/bundle/samples.hpp"
#include "tests/store/layout.hpp"

namespace kestrel::store {

using bundle::FailsWith;
using bundle::must;
using bundle::noise;

// Regular files by their paths in a bundle. The path "" makes a bundle of one file.
using Files = std::map<std::string, Bytes>;

// Of every release: 1,152, or the size that `publish` gives if KESTREL_FULL_SIZE is set.
std::uint32_t symbol_bytes();

// Whole pages under the header of an SQLite database in WAL mode.
Bytes database(std::uint64_t seed, std::size_t size = 8192);
// Matches the path of this entry of some tree of "maps" in _versions. A lone file's log is "-wal".
testing::Matcher<std::string> InAHome(const std::string& entry);  // NOLINT(readability-identifier-naming)

struct Release {
  bundle::SignedHead head;
  bundle::Index index;
  Files files;
  Listing listing;
  std::vector<SharedBytes> blobs;
  bundle::Pages pages;  // lists of chunks too
  bool bare = false;

  // A folder also gets an empty file, an empty folder and a link, and its file "run" is executable, as is a lone file.
  static Release make(const Files& files, std::uint64_t number = 1, const std::string& name = "maps",
                      bool is_private = false);
  // With nothing added, so that it needs no links.
  static Release make_bare(const Files& files, std::uint64_t number = 1);
  static Release withdrawal(std::uint64_t number);
  // The same, as published after the withdrawal that has the number `floor`.
  [[nodiscard]] Release with_floor(std::uint64_t floor) const;
  void put(sim::MemoryDisk& disk, const std::string& top) const;
  [[nodiscard]] std::uint64_t bytes() const { return head->total_bytes; }
};

constexpr crypto::Secret kKey{42};
const crypto::PublicKey& publisher();
// A folder of about 400 KB in some ten segments, and the next version of it.
const Release& folder_v1();
const Release& folder_v2();
// The same for a bundle of one file.
const Release& file_v1();
const Release& file_v2();

class Peer : private Outputs {
 public:
  explicit Peer(std::uint64_t seed = 0) : disk(seed) {}

  sim::MemoryDisk disk;
  disk::FileSystem* through = &disk;  // what the store is given
  Config config{.state = "/state", .out = "/out", .publisher = publisher(), .fresh_identity = {7}};
  std::size_t puts_left = SIZE_MAX;      // after these, segments get their packets but are not finished
  std::set<std::string> tolerated;       // paths that a user has added to a bundle
  std::set<VersionId> unheld;            // versions of which only the index comes
  std::set<VersionId> withheld_indexes;  // these come once they are taken off this list
  std::function<std::uint64_t(std::uint32_t segment)> order;  // in which segments come, if not by their numbers
  std::function<void()> between_steps;
  std::function<bool()> interrupts;  // ends `run` between two steps
  bool meddled = false;  // a user has written in the midst of this step, perhaps after the store's last look

  // What has been heard, through all restarts.
  std::vector<std::string> remarks;
  std::vector<SharedBytes> groups_read;  // in the latest answer
  std::vector<Discarded> discards;
  std::optional<Error> blocked;
  std::vector<bool> blocked_at_looks;
  std::size_t completions = 0, puts = 0, lost = 0, given_up = 0, discards_at_completion = 0;
  std::size_t modifications = 0;
  std::uint64_t recalled_packets = 0, recalled_bytes = 0, put_bytes = 0, lists_wanted = 0;
  sim::MemoryDisk::Counts counts_at_completion;

  // Kills any running store first.
  Status start();
  void stop();
  // As on a signal, where `stop` is a kill.
  void shut_down();
  Store& store() { return *store_; }
  // The swarm has this version. It must outlive the Peer.
  void offer(const Release& release);
  // As `offer`, but the store is given this request in place of an Adopt, and not again after a restart.
  void send(const Release& release, Request request);
  // The store is given none of them after its next start.
  void forget_offers() { offered_.clear(); }
  void publish(const Release& release, const std::string& top);

  // A few more packets of that segment arrive.
  void save_packets(const Release& release, std::uint32_t segment);

  // Both return early if the disk stops.
  void run(Duration duration);
  // From between_steps: the last one took so long.
  void spend(Duration time) { now_ += time; }
  // Returns whether this store has said that it is complete.
  bool complete(const Release& release, Duration patience = 120s);

  [[nodiscard]] Progress progress(const Release& release) const;
  [[nodiscard]] bool holds(const Release& release, std::uint32_t segment) const;
  SharedBytes ask(Request read);
  // The files that `status` lists as a user's work, sorted.
  std::vector<std::string> kept();
  // The files in the output folder that are not shown, not kept, and not the lock or a note about a home.
  std::vector<std::string> scraps();
  // The trees that installs have replaced, without their kept files, unless they have no others.
  std::vector<Listing> replaced();
  // Shrinks or grows the disk.
  void leave_free(std::uint64_t bytes);
  // The disk has been set back, so the promises start afresh.
  void forget_history();

 private:
  struct Transfer {
    const Release* release = nullptr;
    Bitmap held;
    std::deque<std::uint32_t> wanted;
    std::set<std::uint32_t> to_recall, recalling;
    bool completed = false, blocked = false, lent = false;
  };
  struct Record {
    Progress progress{};
    bool excused = false;
    std::map<std::uint32_t, std::uint64_t> packets_sent;
  };

  void notify(Notice notice) override;
  void wake(Lane /*lane*/) override {}
  void settle();
  void fetch(Transfer& transfer);

  void hear(const Opened& notice);
  void hear(const Lent& notice) { transfers_.at(notice.version).lent = true; }
  void hear(const Closed& notice) { EXPECT_EQ(transfers_.erase(notice.version), 1); }
  void hear(const PagesWanted& notice);
  void hear(const Indexed& /*notice*/) {}
  void hear(const Planned& notice);
  void hear(const Deferred& /*notice*/) {}
  void hear(const Held& notice);
  void hear(const Lost& notice);
  void hear(const Modified& notice) { modifications += notice.stands ? 1 : 0; }
  void hear(const Stored& /*notice*/) {}
  void hear(const Logged& /*notice*/) {}
  void hear(const GroupsRead& notice) { groups_read = notice.groups; }
  void hear(const Recalled& notice);
  void hear(const BlobRead& notice);
  void hear(const Progress& notice);
  void hear(const Discarded& notice);
  void hear(const Completed& notice);
  void hear(const Watched& /*notice*/) {}
  void hear(const Blocked& notice);
  void hear(const Passed& /*notice*/) {}
  void hear(const Leftovers& /*notice*/) {}
  void hear(const Looked& /*notice*/) { blocked_at_looks.push_back(blocked.has_value()); }
  void hear(const Hung& /*notice*/) {}
  void hear(const Remark& notice) { remarks.push_back(notice.message); }

  std::unique_ptr<Store> store_;
  Time now_{};
  std::deque<Request> requests_;
  std::vector<PagesWanted> withheld_;
  std::map<VersionId, const Release*> releases_;
  std::vector<const Release*> offered_, sent_;
  std::map<VersionId, Transfer> transfers_;
  std::map<VersionId, Record> records_;
  std::map<std::string, std::uint64_t> reported_numbers_;
  bool falls_back_ = false;  // the next target may be an older version
  SharedBytes last_read_;
};

// Stops the peer, and leaves its installed tree at OUT/NAME itself, as the first releases did.
void make_real(Peer& peer, const Release& release);
// Whether the last saved ledger has foretold this version's switch, and has not heard that it is over.
bool is_amid_switch(Peer& peer, const Release& release);
// Each kept file is still beneath `top`, and is as `listing` has it.
void expect_kept_as(Peer& peer, const std::string& top, const Listing& listing);

}  // namespace kestrel::store
