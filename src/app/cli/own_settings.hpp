// The settings that were signed on this machine. Dates order those whose signers had not heard of each other, and a
// date may be wrong. So the machine whose setting lost in that way says so, and gives no go that rests on the other.
#pragma once

#include "core/disk/file_system.hpp"
#include "fleet/census/status.hpp"
#include "net/trust/acquaintances.hpp"
#include "net/trust/records.hpp"

namespace kestrel::cli {

// For the writer of TrustFile::signed_here. `entry` is among the records.
Status note_own_settings(disk::FileSystem& disk, const std::string& state, const trust::Records& records,
                         const trust::Entry& entry);

// For each setting of these machines, the last one with the same key for that machine, by its name or by its id.
std::map<trust::Subject, trust::Subject> last_settings(const trust::Records& records,
                                                       std::span<const trust::Acquaintance> machines);
std::vector<trust::Acquaintance> machines_in(const census::View& view);

struct LostSettings {
  std::vector<trust::Entry> entries;  // each with only what has lost

  static LostSettings read(disk::FileSystem& disk, const std::string& state, const trust::Records& records,
                           std::span<const trust::Acquaintance> machines);
  [[nodiscard]] trust::SharedRecords to_judge_by(const trust::SharedRecords& records) const {
    return entries.empty() ? records : records->insisting_on(entries);
  }
  // Empty if there are none.
  [[nodiscard]] std::string text() const;
};

}  // namespace kestrel::cli
