// The trust decisions that commands sign on this machine, as its state folder keeps them.
#pragma once

#include "core/disk/file_system.hpp"
#include "net/trust/records.hpp"

namespace kestrel::cli {

// Durable. A running peer takes it up by itself.
Status record_decision(disk::FileSystem& disk, const std::string& state, const trust::SharedRecords& records,
                       const trust::Decision& decision);

// Before anything is signed that a revoked machine must not get, or that would be saved over such a file.
Status check_trust_files(disk::FileSystem& disk, const std::string& state, const trust::Records& records);

// A key has been replaced here while a revocation was missing. Only the operator can now tell whom that shut out.
Status note_unheard_revocation(disk::FileSystem& disk, const std::string& state, const trust::Key& fleet);

// Before a version is signed, so that it reaches no machine which this one knew to be revoked. It signs this machine's
// own revocations again if a replacement of their key has voided them, and fails if others may have been a thief's.
Result<trust::SharedRecords> uphold_revocations(disk::FileSystem& disk, const std::string& state,
                                                const trust::SharedRecords& records, const crypto::Secret& key,
                                                bool dry_run);

}  // namespace kestrel::cli
