// The one test for withdrawn files, which the peer's card, its exit code, `status`, `verify` and `import` all go by.
//
// It goes by place. Once a name has been withdrawn, every file in that name's places counts, unless it lies in a later
// version's tree. The places in an output folder are OUT/NAME, the door, the staged trees and the folders in `_aside`.
// So does whatever has been saved over the fixed link in a links folder, and whatever lies in a seed that may be
// of a withdrawn version.
#pragma once

#include "store/records/report.hpp"

namespace kestrel::records {

struct WithdrawnFiles {
  Status none;                         // or else it fails, and says what is or may be left
  std::set<std::string> unclear;       // the places that make it fail
  std::vector<std::string> empty_now;  // those that have nothing on the drive that is mounted at present
  std::vector<std::string> found_now;  // those that have something there
  std::uint64_t below = 0;             // no withdrawn version has this number, or a higher one
};

// `head` is the latest that this machine goes by, and `fleet` its fleet. `ledgers` are of its name, and may be any
// fleet's. Each of the `places` is the OUT/NAME of one output folder. It changes nothing.
WithdrawnFiles find_withdrawn_files(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head,
                                    const crypto::PublicKey& fleet, std::span<const Ledger* const> ledgers,
                                    std::span<const std::string> places);

// Whether a place has no file at all of its bundle, of whatever version.
bool has_no_files(disk::FileSystem& disk, const std::string& place);

// The peer notes where it has last found some, so that neither it nor a command forgets a former output folder.
std::set<std::string> read_unclear_places(disk::FileSystem& disk, const std::string& state, const std::string& name);
Status note_unclear_places(disk::FileSystem& disk, const std::string& state, const std::string& name,
                           const std::set<std::string>& places);

// A name that has been withdrawn at some time, as a command knows it.
struct WithdrawnName {
  bundle::SignedHead head;
  std::vector<std::string> places;

  [[nodiscard]] Status check(disk::FileSystem& disk, const std::string& state) const;
};
// Whether or not --only leaves them out. If `out` is empty, the records say which is the output folder. This reads only
// the state folder.
std::vector<WithdrawnName> list_withdrawn_names(disk::FileSystem& disk, const std::string& state, const Report& report,
                                                const std::string& out);

}  // namespace kestrel::records
