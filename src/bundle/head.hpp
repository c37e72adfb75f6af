// The signed statement that names one version of one bundle.
#pragma once

#include <algorithm>
#include <optional>
#include <tuple>

#include "bundle/rank.hpp"
#include "core/base/result.hpp"
#include "core/code/geometry.hpp"
#include "core/crypto/hash.hpp"
#include "core/crypto/signature.hpp"
#include "net/trust/basis.hpp"

namespace kestrel::bundle {

// The hash of a signed head. Every packet and saved record is bound to one.
using VersionId = crypto::Hash;

constexpr std::uint64_t kBundleBytesMax = std::uint64_t{4} << 40;
constexpr std::uint32_t kSegmentsMax = 8'000'000;
constexpr std::uint32_t kPageBytesMax = 64 << 10;  // of an index page or a list of chunks
constexpr std::size_t kBundleNameBytesMax = 64;
constexpr std::size_t kHeadBytesMax = 1000;
constexpr std::size_t kAudienceBytesMax = 320;  // with a byte for each machine
constexpr std::size_t kShortHashBytes = 12;
constexpr std::size_t kAncestorsMax = 32, kHandoversMax = 24, kOutdatedMax = 12, kNearestMax = 8;

// Names a segment or an index page: bytes that travel as one coded unit and are checked alone.
struct BlobRef {
  crypto::Hash hash{};  // for a list of chunks, the first kShortHashBytes and then zeros
  std::uint32_t bytes = 0;
  crypto::Hashing by = crypto::Hashing::sha256;  // a page's always is

  static BlobRef of(ByteView blob, crypto::Hashing by = crypto::Hashing::sha256);
  static BlobRef short_of(ByteView blob);
  // The one way to check a blob.
  [[nodiscard]] bool matches(ByteView blob) const;
  auto operator<=>(const BlobRef&) const = default;
};

// Which bytes of a segment are coded, and in which symbols. Packets of two forms never mix.
struct Form {
  bool plain = false;   // a packed segment's plain bytes, in place of its blob
  bool narrow = false;  // the symbols of Geometry::narrowed, in place of the head's

  [[nodiscard]] std::shared_ptr<const code::Layout> layout(const code::Geometry& geometry, const BlobRef& blob) const {
    return code::Layout::of(narrow ? geometry.narrowed(blob.bytes) : geometry, blob.bytes);
  }
  bool operator==(const Form&) const = default;
};

// The versions that a head's publisher knew itself to be replacing.
struct Ancestry {
  using Mark = std::array<std::uint8_t, 4>;
  static Mark mark_of(const VersionId& id) { return Reader(id).array<sizeof(Mark)>(); }
  // Stands among the handovers for machines that may have signed earlier versions, and have left no mark.
  static constexpr Mark kUnknownHands{0xff, 0xff, 0xff, 0xff};

  std::vector<Mark> marks;      // of the version before this one, of the one before that, and so on
  std::vector<Mark> handovers;  // of the last that each other machine published or repeated, however long ago
  std::vector<Mark> outdated;   // of the latest that are no machine's last any more. A backup may bring one back
  // The short ids and numbers of the first few of `marks`. A thief could sign a head that has a given mark, but not
  // these.
  std::vector<std::pair<std::uint64_t, std::uint64_t>> nearest;

  [[nodiscard]] bool has(const VersionId& id) const { return has(mark_of(id)); }
  [[nodiscard]] bool has(const Mark& mark) const {
    const auto count = [&](const std::vector<Mark>& list) { return std::ranges::count(list, mark); };
    return count(marks) + count(handovers) + count(outdated) > 0;
  }
  // That of a version which replaces the one that has this ancestry and this id. `repeats` are those that the signing
  // machine has heard of, and `passed` what is no longer the last that its machine published or repeated.
  [[nodiscard]] Ancestry after(const VersionId& id, std::span<const Mark> repeats, std::span<const Mark> passed) const;
};

// A head that has this names no version, but a patch that turns one into another. Its name and number are the target's,
// and its content is one file. See docs/internals/formats/patch.md.
struct PatchHead {
  VersionId target{}, base{};
  std::uint64_t table_bytes = 0;   // at the file's end
  std::uint64_t spared_bytes = 0;  // what a holder of the base would fetch in its place
};

// Another page of the index that is no part of the content. See patch/index_edits.hpp.
struct IndexEdits {
  Ancestry::Mark base{};  // of the content hash that they start from
  BlobRef page;
};

// The names or ids of the machines that a version is for, in lower case and in order. Empty for all machines.
using Audience = std::vector<std::string>;

struct Head {
  std::string name;
  std::uint64_t number = 0;
  std::uint64_t total_bytes = 0;
  std::uint32_t segment_count = 0;
  code::Geometry geometry;
  BlobRef root;  // the index's top page. Its hash is the content hash

  std::uint64_t floor = 0;  // no version of this name with a lower number may be installed any more
  bool withdrawn = false;   // the bundle ends here. Its content is an empty folder
  bool is_private = false;  // only one group of a machine's users may read it
  Ancestry ancestry;
  std::uint64_t unseen_up_to = 0;  // the publisher passed numbers up to this unseen, and one may be a withdrawal
  std::uint64_t salt = 0;          // random, so that a version which is signed again is not its own ancestor
  std::uint32_t priority = 0;      // of the versions that share a link or a disk, the highest goes first
  std::optional<PatchHead> patch;
  std::optional<BlobRef> duplicates;  // a page of the index that is no part of the content. See duplicates.hpp
  Audience audience;
  std::optional<IndexEdits> edits;
  trust::Basis basis;
  std::uint64_t trials = 0;       // how many numbers trials have taken since the last version for all machines
  std::uint64_t restores = 0;     // of a rollback: the number of the version whose content it has
  std::uint64_t open_trials = 0;  // so many of its nearest ancestors are trials that nothing has ended or rolled back
  // The number of the latest withdrawal that its signer knew of, be it this one. Those of releases before 0.5.0 do not
  // count, since a fleet may have settled on a version that passed them.
  std::uint64_t last_withdrawal = 0;
  // Of a withdrawal: the floor before it, and the size and hashing of the last segments, without which the same files
  // get other marks.
  std::uint64_t earlier_floor = 0;
  std::uint32_t earlier_target = 0;
  crypto::Hashing earlier_hashing = crypto::Hashing::blake3;
  std::vector<Ancestry::Mark> earlier_contents;  // that the versions before it had, each once and the latest first
  std::optional<Ancestry::Mark> files_mark;      // the same however they are packed, unlike the content hash

  // By which a later head may name its content. The first is the better.
  [[nodiscard]] std::array<Ancestry::Mark, 2> content_marks() const {
    return {files_mark.value_or(Ancestry::mark_of(root.hash)), Ancestry::mark_of(root.hash)};
  }
  // A withdrawal takes back all earlier content, and a rollback what came after its own.
  [[nodiscard]] bool takes_back(const Head& other) const {
    const auto place = [&](const Head& it) { return std::ranges::find_first_of(earlier_contents, it.content_marks()); };
    return (withdrawn || restores != 0) && place(other) < (withdrawn ? earlier_contents.end() : place(*this));
  }
  [[nodiscard]] Rank rank() const {
    return {number, total_bytes, withdrawn, restores != 0, !audience.empty(), last_withdrawal};
  }
  // Earlier releases, whose heads have no salt, did not record them.
  [[nodiscard]] bool may_omit_handovers() const { return salt == 0 && number > 1; }
  [[nodiscard]] bool may_have_changed_hands() const { return may_omit_handovers() || !ancestry.handovers.empty(); }
};

// A bundle's name is also a file name on every peer: letters, digits, '.', '_' and '-', from a letter or digit.
Status check_bundle_name(std::string_view name);

// A head whose signature and limits have been checked.
class SignedHead {
 public:
  // A fleet is named by its first publisher's key, which is the signer's unless it is given.
  static Result<SignedHead> sign(const Head& head, const crypto::Secret& publisher_key,
                                 const std::optional<crypto::PublicKey>& fleet = std::nullopt);
  // Only what that very key has signed.
  static Result<SignedHead> parse(ByteView bytes, const crypto::PublicKey& publisher);
  // What any key has signed for this fleet. So the bytes must be from this machine's own records or peer, or the
  // caller must ask for their validity().
  static Result<SignedHead> parse_any_signer(ByteView bytes, const crypto::PublicKey& fleet);
  // Whether these bytes claim to be a head that only a later release can read.
  static bool has_later_format(ByteView bytes);

  const Head* operator->() const { return &head_; }
  const Head& operator*() const { return head_; }
  [[nodiscard]] const VersionId& id() const { return id_; }
  [[nodiscard]] std::uint64_t short_id() const;  // as on a card
  [[nodiscard]] ByteView bytes() const { return bytes_; }
  [[nodiscard]] const crypto::PublicKey& signer() const { return signer_; }
  [[nodiscard]] trust::Validity validity(const trust::Records& records) const;
  // Notes what this machine's records make of it, for the two questions below. `whole` says that the machine has
  // installed or published it. Whoever keeps a head must do this when it reads that, and when the records change.
  // Returns whether an answer has changed.
  bool weigh(const trust::Records& records, bool whole = false);
  // Otherwise it is not fetched, installed or run, and it withdraws nothing.
  [[nodiscard]] bool is_trusted() const { return weight_ == Weight::trusted; }
  // An untrusted version may be an honest one that the operator had not heard of, and so may its floor. So it gives way
  // only to a higher number, or to what was signed after the key was replaced. This says that `other` is neither.
  [[nodiscard]] bool casts_doubt_on(const SignedHead& other) const;
  // After weighing all the heads of one name: those that a whole one casts doubt on become untrusted too.
  static void spread_doubt(std::span<SignedHead* const> heads);
  // Only release 0.1.0 signed those.
  [[nodiscard]] bool has_first_format() const;
  // For two heads of one name. Trust comes before rank: an untrusted version counts only where it is whole already, and
  // only for want of any other.
  [[nodiscard]] bool supersedes(const SignedHead& other) const;

 private:
  enum class Weight : std::uint8_t { none, only_held, trusted };

  SignedHead() = default;
  Head head_;
  VersionId id_{};
  crypto::PublicKey signer_{};
  Bytes bytes_;
  Weight weight_ = Weight::trusted;
};

}  // namespace kestrel::bundle
