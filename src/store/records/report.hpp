// What `status`, `verify` and `export` go by: a state folder's records, and the word of its peer. It is safe whether or
// not a peer is running there.
//
// Unlike read_bundles it leaves out nothing that is known to be wrong, and a power cut takes back nothing that it says.
#pragma once

#include "bundle/audience.hpp"
#include "store/records/ledger.hpp"
#include "store/records/state_folder.hpp"

namespace kestrel::records {

// A version whose ledger is lost, unreadable or damaged, and which no sound record has overtaken.
struct DamagedRecord {
  std::string name;  // empty, with a number of 0, if even that is lost
  std::uint64_t number = 0;
  std::string problem;
};

// In order of name. No name is both among the bundles and damaged, and neither has one that --only leaves out.
struct Report {
  std::vector<BundleStatus> bundles;
  std::vector<DamagedRecord> damaged;
  std::vector<bundle::SignedHead> left_out;    // by --only: the newest of each name
  std::vector<bundle::SignedHead> for_others;  // later than this machine's own version
  std::vector<bundle::SignedHead> unwanted;    // as in Passed. They count only as word of a withdrawal
  std::vector<std::string> unmatched;          // patterns of --only
  bool is_relay = false;
  bundle::StandingHeads standing;
};

// What a running peer says from its memory of the newest version of one bundle.
struct PeerWord {
  Bytes head;  // as signed
  bool complete = false;
  std::string fault;  // why it is stuck, if its disk may be unable to record that
};

// Whether the disk has a ledger with the same totals, which a power cut cannot take back. It needs no room.
bool totals_are_durable(disk::FileSystem& disk, const std::string& state, const Ledger& ledger);

// A missing folder is not_found. With `publisher`, leaves out what others have signed. Where the records and `words`
// differ, the worse holds. The words must not be newer than the records, so ask for them first.
Result<Report> read_report(disk::FileSystem& disk, const std::string& state,
                           const std::optional<crypto::PublicKey>& publisher = std::nullopt,
                           std::span<const PeerWord> words = {});
// Fails if the output folder shows another version than the records say. That folder may hang, so read_report does not
// ask.
Status check_drive(disk::FileSystem& disk, const std::string& state, const BundleStatus& bundle);

}  // namespace kestrel::records
