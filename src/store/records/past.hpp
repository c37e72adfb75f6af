// What a publisher keeps for `rollback`: a folder for a version that has been replaced, and one for the files of a
// version that went back. Each is named for its version's number. See docs/internals/formats/state.md.
#pragma once

#include <functional>

#include "bundle/index.hpp"
#include "core/disk/file_system.hpp"
#include "net/trust/entry.hpp"

namespace kestrel::records {

// Whether the signed history shows that nothing came between the two, but for trials.
bool directly_precedes(const bundle::SignedHead& earlier, const bundle::Head& later);

// Whether a publisher skipped numbers between the two, and could not rule out that versions have them.
inline bool has_unseen_between(const bundle::Head& earlier, const bundle::Head& later) {
  return earlier.number < later.unseen_up_to && earlier.number + later.trials + 1 != later.number;
}

struct Replaced {
  // A version whose last change replaced this one.
  struct Successor {
    bundle::VersionId id{};  // all zeros in a record of format 1
    crypto::Hash content{};
    bool operator==(const Successor&) const = default;
  };

  bundle::SignedHead head;
  bundle::Pages pages;
  std::vector<Successor> successors;
  std::string top;  // where its files were
  bool was_published_here = false;

  // Whether that is a successor, or just signs one's content again, as a promotion does.
  [[nodiscard]] bool came_before(const bundle::SignedHead& later) const;
  static Result<Replaced> parse(ByteView record, const crypto::PublicKey& publisher);
  [[nodiscard]] Bytes encode() const;
};

// A withdrawal that is not trusted withdraws nothing, but an earlier one that it tells of may be honest.
inline trust::Used used_by(const bundle::Head& head, bool is_trusted) {
  return {head.number, head.withdrawn && !is_trusted ? head.earlier_floor : head.floor, head.last_withdrawal};
}

class Past {
 public:
  Past(disk::FileSystem& disk, const std::string& state, const std::string& bundle_name);

  // Durable.
  Status note(const Replaced& version);
  // What all machines had before that version's last change, if that is on record.
  [[nodiscard]] std::optional<Replaced> before(const bundle::SignedHead& head,
                                               const crypto::PublicKey& publisher) const;
  // The trials that it ended, oldest first.
  [[nodiscard]] std::vector<Replaced> ended_by(const bundle::SignedHead& head,
                                               const crypto::PublicKey& publisher) const;
  // Lowest number first.
  [[nodiscard]] std::vector<Replaced> all(const crypto::PublicKey& publisher) const;
  // Laid out as a snapshot, but it may have holes for the segments that its successor has too.
  [[nodiscard]] std::string bytes_path(std::uint64_t number) const;
  [[nodiscard]] std::string files_path(std::uint64_t number) const;
  // From before a rollback signs that number until it has succeeded, a note says which version's content it has.
  Status note_unfinished(std::uint64_t number, std::uint64_t content_of);
  [[nodiscard]] std::optional<std::uint64_t> unfinished(std::uint64_t number) const;
  Status finish(std::uint64_t number);
  // The latest versions that were signed here, which a replacement of their key keeps valid. Laptops and sticks may
  // have any.
  Status note_signed(const bundle::SignedHead& head);
  [[nodiscard]] std::vector<bundle::VersionId> signed_with(const crypto::PublicKey& key) const;
  [[nodiscard]] std::string signed_path() const;
  // What an earlier release's `key replace` has noted here, in place of signing it.
  [[nodiscard]] trust::Used dropped() const;
  // Removes the folders of some numbers, durably.
  Status drop_if(const std::function<bool(std::uint64_t number)>& goes);

 private:
  [[nodiscard]] std::string folder_of(std::uint64_t number) const;
  [[nodiscard]] Bytes read_signed() const;
  // Highest first.
  [[nodiscard]] Result<std::vector<std::uint64_t>> numbers() const;
  void complete_first_format(Replaced& version, const bundle::SignedHead& head) const;

  disk::FileSystem& disk_;
  std::string state_, bundle_name_, folder_;
};

}  // namespace kestrel::records
