// What the publisher's machine knows of one bundle's versions, and the right to add the next.
#pragma once

#include "bundle/audience.hpp"
#include "net/trust/entry.hpp"
#include "store/publish/publish.hpp"
#include "store/records/state_folder.hpp"

namespace kestrel::publish {

class Lineage {
 public:
  // Keeps other commands from signing under this name until it ends, or two could take the same number. A dry run
  // takes no lock and makes no folder. `disk` and `request` must outlive it.
  static Result<Lineage> open(disk::FileSystem& disk, const PublishRequest& request);

  // A running peer may have heard of a newer version since.
  Status refresh();

  [[nodiscard]] const std::optional<bundle::SignedHead>& newest() const { return newest_; }
  // The state folder's record of the newest version, if it has one.
  [[nodiscard]] const records::VersionStatus* record() const;
  // Where that version's files are on this machine, or "".
  [[nodiscard]] std::string place_of(const bundle::SignedHead& head) const;
  // The newest version whose index is on this machine.
  struct Indexed {
    bundle::SignedHead head;
    bundle::Index index;

    [[nodiscard]] crypto::Hashing hashing() const { return head->withdrawn ? head->earlier_hashing : index.hashing(); }
  };
  [[nodiscard]] std::optional<Indexed> newest_indexed() const;
  // The newest first. All but the last are for some machines only, and the last may be too.
  [[nodiscard]] std::span<const bundle::SignedHead> standing() const { return standing_.of(request_.name); }
  // Those that will still stand beside this one.
  [[nodiscard]] std::vector<bundle::SignedHead> standing_beside(const bundle::Head& next) const;
  // The newest version that is for every machine.
  [[nodiscard]] const bundle::SignedHead* general() const;

  // Whether some machine has seen a version lose to the newest, whose publisher did not know of it.
  [[nodiscard]] bool has_overruled_a_version() const;
  [[nodiscard]] bool is_in_touch() const { return peer() != nullptr && peer()->is_in_touch(); }
  // If a rollback signed the newest version here and did not end well: the number of the one whose content it has.
  [[nodiscard]] std::optional<std::uint64_t> unfinished_rollback() const;
  // Whether the newest version is trusted, and displaces all that replaced keys have signed. Requires a newest().
  [[nodiscard]] bool is_current() const;
  // Whether the request asks for nothing that the newest version lacks, if its files are the same. Requires a newest().
  [[nodiscard]] bool has_the_terms_asked() const;
  // The newest version's own number will do for a command that is repeated.
  [[nodiscard]] bool asks_for_another_number() const;

  // For a command that needs a newest().
  [[nodiscard]] tl::unexpected<Error> unknown() const;

  // Gives a head its name, number, priority, audience, floor and ancestry.
  [[nodiscard]] Result<bundle::Head> as_next(bundle::Head head) const;
  // The newest head, as it is to be signed for every machine. Requires a newest().
  [[nodiscard]] Result<bundle::Head> as_promoted() const;
  // Durably records that a version's files are at `top`.
  Status record(const bundle::SignedHead& head, const bundle::Index& index, const std::string& top);
  // Has the newest version served from `top`. False if a running peer does not confirm that. Requires a record().
  Result<bool> move(const Indexed& newest, const std::string& top);
  // For files or a withdrawal that the newest version already has. If the fleet turns out to have passed that version,
  // this publication then counts as ignored, as a new version would.
  Status reaffirm();

  // Null if none is running.
  [[nodiscard]] RunningPeer* peer() const;
  // A file of the publisher's own, such as "maps.chunks".
  [[nodiscard]] std::string own_file(std::string_view name) const;

 private:
  // Of the state folder, since it last signed a version of this name.
  enum class Origin : std::uint8_t { unknown, original, copy };

  Lineage(disk::FileSystem& disk, const PublishRequest& request) : disk_(disk), request_(request) {}
  Status lock();
  Result<bundle::Repeat> note_repeat();
  // Adds the honest heads that a thief's have pushed out of the records.
  void recall_displaced(std::vector<bundle::SignedHead>& heads);
  [[nodiscard]] Result<trust::Basis> basis() const;
  [[nodiscard]] std::optional<bundle::VersionId> last_signed_here() const;
  [[nodiscard]] bundle::Ancestry next_ancestry() const;
  [[nodiscard]] std::vector<bundle::Ancestry::Mark> earlier_contents() const;
  // The latest of this machine's series, up to and including `last`.
  [[nodiscard]] std::vector<bundle::Ancestry::Mark> own_repeats(const bundle::Repeat& last) const;
  [[nodiscard]] std::uint64_t highest_lost() const;
  [[nodiscard]] std::uint64_t floor() const;
  [[nodiscard]] std::uint64_t own_floor() const;
  [[nodiscard]] std::uint64_t numbers_since_general(std::uint64_t number) const;
  [[nodiscard]] Bytes stamp() const;
  [[nodiscard]] Origin origin() const;

  disk::FileSystem& disk_;
  const PublishRequest& request_;
  std::unique_ptr<disk::File> lock_;
  std::optional<records::BundleStatus> recorded_;
  std::optional<bundle::SignedHead> newest_;
  bundle::StandingHeads standing_;
  bundle::Repeats repeats_;
  trust::Used used_;                 // by all that is known here, trusted or not
  std::optional<std::string> twin_;  // a live bundle whose name differs only in letter case
};

}  // namespace kestrel::publish
