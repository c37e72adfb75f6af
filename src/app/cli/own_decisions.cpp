#include "app/cli/own_decisions.hpp"

#include <fmt/format.h>

#include <thread>

#include "app/cli/known_machines.hpp"
#include "app/cli/own_settings.hpp"
#include "app/host/clock.hpp"
#include "app/host/system.hpp"
#include "core/disk/files.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {
namespace {

constexpr Duration kAwaitLockFor = 2min, kTryLockEvery = 100ms;

std::string unheard_path(const std::string& state, const trust::Key& fleet) {
  return records::trust_path(state, fleet, records::TrustFile::signed_here) + ".unheard";
}

}  // namespace

Status note_unheard_revocation(disk::FileSystem& disk, const std::string& state, const trust::Key& fleet) {
  KESTREL_TRY(disk::make_folders(disk, state));
  return disk::replace_file(disk, unheard_path(state, fleet), ByteView{});
}

Status check_trust_files(disk::FileSystem& disk, const std::string& state, const trust::Records& records) {
  for (const std::string& path : records::trust_paths(state, records.fleet())) {
    if (!records::is_trust_file_damaged(disk, path, records)) continue;
    return failure(Error::Kind::bad_input,
                   "{} is damaged or cannot be read, so a revoked machine could get this. Let a peer on this state "
                   "folder hear from the fleet. If the file is still damaged a minute later, delete it",
                   path);
  }
  return {};
}

Status record_decision(disk::FileSystem& disk, const std::string& state, const trust::SharedRecords& records,
                       const trust::Decision& decision) {
  KESTREL_TRY(disk::make_folders(disk, state));
  const auto lock = KESTREL_TRY(disk.open(disk::join(state, "trust.lock"), disk::Access::create));
  for (const Time began_at = host::now(); !lock->lock() && host::now() - began_at < kAwaitLockFor;)
    std::this_thread::sleep_for(kTryLockEvery);
  KESTREL_TRY(lock->lock());
  KESTREL_TRY(
      records::save_trust(disk, state, *records::read_trust(disk, state, records), records::TrustFile::signed_here));
  if (!decision.settings.empty())
    return note_own_settings(disk, state, *records, records->entry_for(decision.settings.begin()->first));
  return records::note_own_decision(disk, state, records->fleet(), decision);
}

Result<trust::SharedRecords> uphold_revocations(disk::FileSystem& disk, const std::string& state,
                                                const trust::SharedRecords& records, const crypto::Secret& key,
                                                bool dry_run) {
  KESTREL_TRY(check_trust_files(disk, state, *records));
  if (const std::string note = unheard_path(state, records->fleet()); disk.stat(note)) {
    return failure(Error::Kind::bad_input,
                   "a key was replaced here before this machine had heard of a revocation, so a lost laptop may be a "
                   "member again. Revoke each that kestrel key list does not show as revoked, and then delete {}",
                   note);
  }
  const records::VoidedRevocations voided = records::find_voided_revocations(disk, state, *records);
  if (!voided.doubtful.empty()) {
    return failure(
        Error::Kind::bad_input,
        "a key was replaced on a machine that had not heard of all its revocations, so these machines are "
        "members again elsewhere: {}. Give each that is lost to kestrel revoke, and each that a thief revoked to "
        "kestrel admit",
        fmt::join(hex_ids(voided.doubtful), " "));
  }
  if (voided.own.empty()) return records;
  // It is a policy, since only those are named in a head. The join key is from after the loss, and can stay.
  const trust::Key join = records->join().value_or(crypto::public_key(host::random_secret()));
  trust::SharedRecords next = KESTREL_TRY(records->after({.join = join, .revoked = voided.own}, key));
  if (!dry_run) KESTREL_TRY(record_decision(disk, state, next, {}));
  return next;
}

}  // namespace kestrel::cli
