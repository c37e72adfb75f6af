// The last `publish` or `withdraw` of each name that succeeded on this machine, and what became of it. A trial does
// not speak for all machines, so the records before it stay too, until a publication covers their audiences.
//
// A publisher that does not know the fleet's newest number, as after its disk was restored, signs a version that every
// peer passes over. Its own peer then fetches the fleet's version and deletes the ledger, so this record stands apart.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "bundle/head.hpp"
#include "bundle/repeats.hpp"
#include "core/disk/file_system.hpp"
#include "store/records/state_folder.hpp"

namespace kestrel::records {

struct Publication {
  enum class Kind : std::uint8_t { unknown, open, closed, withdrawal };  // a record of format 1 does not say

  crypto::PublicKey publisher{};
  std::string bundle;
  std::uint64_t number = 0, total_bytes = 0;
  bundle::VersionId id{};
  crypto::Hash content_hash{};
  Kind kind = Kind::unknown;
  bool repeated = false;  // the version was there already, so a head that names it may still be the earlier
  std::uint64_t series = 0, serial = 0, salt = 0;  // of that repeat. The serial is 0 if an earlier release made it
  bool signed_elsewhere = false;                   // the version that was repeated
  bundle::Audience audience;                       // from format 3
  std::uint64_t last_withdrawal = 0;               // from format 4
  // Not in the record.
  std::string prior_path;  // of its file, unless it is the last of its name
  bool replaced = false;   // this peer has seen a later head that knew of it, and covers its audience
  bool followed = false;   // or one that knew of it, and is for fewer machines
  bool damaged = false;    // nothing is known of it but the name
  bool inferred = false;   // from a ledger, for lack of a record. It never counts as ignored
  bool lost = false;       // no ledger reaches it. Only read_publications() says so

  static Publication of(const crypto::PublicKey& publisher, const bundle::SignedHead& head);
  static std::optional<Publication> infer(const crypto::PublicKey& publisher, const VersionStatus& version);
  static std::optional<Publication> parse(ByteView record);

  [[nodiscard]] std::optional<bundle::Repeat> repeat() const;
  // Whether a head or a version of its name is this one, a rival or a later one.
  [[nodiscard]] bool is_reached_by(const auto& it) const {
    return it.number >= number || it.last_withdrawal > last_withdrawal;
  }
  // Whether that head is known to have been signed after this was published, by a publisher who knew of it.
  [[nodiscard]] bool is_replaced_by(const bundle::Head& head) const;
  // Whether that head is for all the machines that this was for.
  [[nodiscard]] bool is_covered_by(const bundle::Head& head) const;
  // Given a head of its name that stands.
  [[nodiscard]] bool ignored_for(const bundle::SignedHead& newest) const;
  // The head that it has lost to, of all that stand for its name, newest first. Null if it has not been ignored.
  [[nodiscard]] const bundle::SignedHead* ignored_among(std::span<const bundle::SignedHead> standing) const;
  // Deleting this file accepts the fleet's version.
  [[nodiscard]] std::string path(const std::string& state) const;
  // If that head is another with the same files: the word to its successor's signer that this publication came first.
  [[nodiscard]] std::optional<bundle::Repeat> joining(const bundle::SignedHead& newest) const;
  // Why it prevents a go, for people.
  [[nodiscard]] std::string complaint() const;
  bool operator==(const Publication&) const = default;
};

// For Publication::parse.
Bytes encode(Publication publication);

// All are durable. Only the command that publishes calls the first two, and only the peer the others.
// For a version that is on record already.
Status note_publication(disk::FileSystem& disk, const std::string& state, const Publication& publication);
// For a new one, which `record_version` writes. The note before stays in force unless that succeeds.
Status note_publication(disk::FileSystem& disk, const std::string& state, const Publication& publication,
                        const std::function<Status()>& record_version);
// A head names only so many ancestors.
Status note_replaced(disk::FileSystem& disk, const std::string& state, const Publication& publication);
Status note_followed(disk::FileSystem& disk, const std::string& state, const Publication& publication);
// Adds to the repeats of that bundle that are on record, for the peer's next run and for a `publish` meanwhile.
Status note_heard(disk::FileSystem& disk, const std::string& state, const std::string& bundle,
                  std::span<const bundle::Repeat> repeats);
bundle::Repeats read_heard(disk::FileSystem& disk, const std::string& state, const std::string& bundle);
// Those of each bundle's newest version, which leaves out what was heard in another fleet.
std::vector<bundle::Repeat> read_all_heard(disk::FileSystem& disk, const std::string& state,
                                           const crypto::PublicKey& publisher);

// The marks of this machine's repeats before its last, oldest first, in the series of that one. For the command alone.
Status note_earlier_repeats(disk::FileSystem& disk, const std::string& state, const bundle::Repeat& of_series,
                            std::span<const bundle::Ancestry::Mark> marks);
std::vector<bundle::Ancestry::Mark> read_earlier_repeats(disk::FileSystem& disk, const std::string& state,
                                                         const bundle::Repeat& of_series);

// The folder of all these records.
std::string publications_folder(const std::string& state);
// The last. Nothing if there is no record.
std::optional<Publication> read_publication(disk::FileSystem& disk, const std::string& state,
                                            const std::string& bundle);
// The last of each name comes after those before it. With `publisher`, leaves out what was signed for another fleet.
std::vector<Publication> read_publications(disk::FileSystem& disk, const std::string& state,
                                           const std::optional<crypto::PublicKey>& publisher);
// What the ledgers show to have been published here, of the newest versions. Release 0.1.0 kept no other record.
std::vector<Publication> infer_publications(disk::FileSystem& disk, const std::string& state,
                                            const crypto::PublicKey& publisher);
// Of the last one's record.
std::string publication_path(const std::string& state, const std::string& bundle);

}  // namespace kestrel::records
