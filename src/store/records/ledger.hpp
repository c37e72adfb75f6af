// The durable record of one version: its head, where its files are and how much of it is there.
#pragma once

#include "core/base/bitmap.hpp"
#include "store/inspect/dates.hpp"
#include "store/records/home.hpp"
#include "store/records/records.hpp"
#include "store/records/state_folder.hpp"

namespace kestrel::records {

using Place = VersionStatus::Place;

// A repair is an update to the same version.
enum class Repair : std::uint8_t {
  none,
  linking,  // the sound files are being linked into a staged tree, which counts for nothing yet
  staging,  // that tree is being filled, or has been placed and is yet to be shown
};

// What a version had in another output folder.
struct Former {
  std::string top;
  Bitmap held;
};
constexpr std::size_t kFormersMax = 8;

// Unless the version is served in place, `path` is OUT/NAME, where it is or will be installed.
struct Ledger : VersionStatus {
  crypto::PublicKey publisher{};
  Bitmap held;                 // segments whose bytes are durable in the files
  bool indexed = false;        // all its pages have been durable
  std::int64_t stamp_ns = 0;   // the time of modification that the store gives the files that it writes, or 0
  std::int64_t proven_ns = 0;  // the latest time of change of any installed file, when they all had their signed bytes
  inspect::Stamps stamps;      // stamp_ns is one of them
  bool switching = false;      // the staged tree may have gone to its home, or has and that is not durable
  std::string arriving;        // while switching: the name of the home that the staged tree goes to
  std::string home;            // the name of its tree's home. Empty if OUT/NAME itself is the tree
  bool unshown = false;        // it has been placed, but OUT/NAME does not have it
  std::set<std::string> left;  // each OUT/NAME that it has been copied from, for the sake of a withdrawal
  Repair repair = Repair::none;
  std::map<std::uint32_t, std::uint32_t> restored;  // by entry: how often a repair has undone a program's change
  std::vector<Former> formers;                      // still to be copied from. Their segments count meanwhile

  static Ledger empty(const crypto::PublicKey& publisher, const bundle::SignedHead& head);
  static Ledger published(const crypto::PublicKey& publisher, const bundle::SignedHead& head, const std::string& top);
  static Result<Ledger> parse(ByteView body);
  [[nodiscard]] Bytes encode() const;

  void hold_all();
  // Does nothing unless that is an earlier twin, and this is yet to take its bytes.
  void borrow_from(const Ledger& other);
  // One that was proven in a former output folder still counts as held.
  bool weigh(const trust::Records& trust) { return head.weigh(trust, whole() || (proven_ns != 0 && !left.empty())); }
  // Whether this machine has had all of it, and so must never go back to an earlier version.
  [[nodiscard]] bool whole() const { return served_in_place() || in_out() || complete || !origin.empty(); }
  [[nodiscard]] bool served_in_place() const { return place == Place::published || place == Place::seed; }
  // Whether OUT/NAME holds this version, sound or not.
  [[nodiscard]] bool in_out() const { return !unshown && (place == Place::installed || repair != Repair::none); }
  // Whether its tree has been placed, and is yet to be shown.
  [[nodiscard]] bool is_pending() const { return place == Place::installed && (unshown || repair == Repair::staging); }
  // Of a withdrawal. Any problem ends `complete`, but the path stays. An earlier release left that empty.
  [[nodiscard]] bool is_carried_out() const { return place == Place::staged && (complete || !path.empty()); }
  // Where its installed tree is. During a repair that is the damaged one.
  [[nodiscard]] std::string top() const { return home.empty() ? path : home_named(home).top; }
  // `name` must be `home` or `arriving`, and not empty.
  [[nodiscard]] Home home_named(const std::string& name) const;
};

// For bundle::Outlook::held.
const bundle::SignedHead* newest_whole(std::span<const Ledger> ledgers, const std::string& name);

// Reads the ledger in one of the folders under paths::versions.
Result<Ledger> read_saved_ledger(disk::FileSystem& disk, const std::string& state, const std::string& folder_name,
                                 Unreadable unreadable = Unreadable::fail);
// The ledger hears of each step of an install only later, so this looks at its output folder.
Status learn_switch(disk::FileSystem& disk, const std::string& state, Ledger& ledger);
// Does both.
Result<Ledger> read_ledger(disk::FileSystem& disk, const std::string& state, const std::string& folder_name);

// One version's folder in the state folder.
class SavedVersion {
 public:
  SavedVersion(disk::FileSystem& disk, const std::string& state, Ledger ledger);

  [[nodiscard]] const Ledger& ledger() const { return ledger_; }
  // Only for the store's Account.
  Ledger& edit() { return ledger_; }
  [[nodiscard]] const bundle::SignedHead& head() const { return ledger_.head; }
  [[nodiscard]] const std::string& folder() const { return folder_; }

  // Whether all the pages in the folder are known to be durable.
  void set_indexed(bool indexed) { ledger_.indexed = indexed; }
  // Makes the folder if it is missing, and its name durable.
  Status make_folder();
  // Makes the ledger durable as it stands.
  Status save();
  // Closes the ledger's file until the next save.
  void close() { log_.reset(); }

 private:
  Status append(ByteView records);
  Status rewrite(ByteView records);

  disk::FileSystem& disk_;
  std::string folder_;
  Ledger ledger_;
  bool folder_durable_ = false;
  std::unique_ptr<disk::File> log_;  // null unless all of it is known to be durable
  std::uint64_t log_bytes_ = 0;
};

}  // namespace kestrel::records
