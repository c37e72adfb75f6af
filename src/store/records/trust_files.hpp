// A state folder's identity and trust records. See docs/internals/formats/trust.md.
#pragma once

#include "core/disk/file_system.hpp"
#include "net/trust/records.hpp"

namespace kestrel::records {

struct SavedIdentity {
  std::optional<crypto::Secret> key;
  bool sound = false;  // the file has no damage
};
Result<SavedIdentity> read_identity(disk::FileSystem& disk, const std::string& state);
Status save_identity(disk::FileSystem& disk, const std::string& state, const crypto::Secret& key);

// Each has one writer at a time: whoever has the state folder locked, and the commands that sign decisions.
enum class TrustFile : std::uint8_t { heard, signed_here };
std::string trust_path(const std::string& state, const crypto::PublicKey& fleet, TrustFile file);

// Where a file goes that is damaged or cannot be read, so that it is not written over. It counts if it can be read
// later.
inline std::string damaged_copy_of(const std::string& path) { return path + ".damaged"; }
// TrustFile::heard is written twice, so that no damage to one file undoes a revocation or a replacement.
inline std::string spare_copy_of(const std::string& path) { return path + ".copy"; }
// All that may hold records, but for that.
std::array<std::string, 3> trust_paths(const std::string& state, const crypto::PublicKey& fleet);

// Nothing if it is missing or cannot be read. That is safe, since each head names the records that it needs.
Bytes read_trust_file(disk::FileSystem& disk, const std::string& path);
// `known`, with what the files add, and upholding the revocations that they have lost with a retired key.
trust::SharedRecords read_trust(disk::FileSystem& disk, const std::string& state, trust::SharedRecords known);
// A missing one is not.
bool is_trust_file_damaged(disk::FileSystem& disk, const std::string& path, const trust::Records& known);
// Like read_trust(), for whoever has locked the state folder, before it first saves TrustFile::heard.
trust::SharedRecords take_over_trust(disk::FileSystem& disk, const std::string& state, trust::SharedRecords known);
// If TrustFile::heard cannot be saved, the records go into the room that was set aside, where read_trust() finds them.
Status save_trust(disk::FileSystem& disk, const std::string& state, const trust::Records& records, TrustFile file);
// For whoever has locked the state folder. It takes less on a disk that is nearly full, and the rest later.
void set_room_aside_for_trust(disk::FileSystem& disk, const std::string& state);

// A replacement voids the old key's revocations, and repeats only those that it has heard of. These are the others that
// this state folder knew, and on which `records` have not ruled since.
struct VoidedRevocations {
  trust::Keys own;       // signed here, and so the operator's
  trust::Keys doubtful;  // perhaps a thief's. Those machines are members again to all that never heard
};
VoidedRevocations find_voided_revocations(disk::FileSystem& disk, const std::string& state,
                                          const trust::Records& records);
// For the writer of TrustFile::signed_here.
Status note_own_decision(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& fleet,
                         const trust::Decision& decision);
std::set<trust::Key> read_listed_here(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& fleet);

// Fails unless the records cover the basis of `what`.
Status check_has_heard(const trust::Records& records, const trust::Basis& basis, std::string_view what);

}  // namespace kestrel::records
