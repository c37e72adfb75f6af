// All that passes between a peer's state machine and its store. Requests go down and notices come up, each in order
// and never blocking. The store may have several versions of a bundle open, and one of them is its target. Data for any
// other is ignored, except that PutSegment, SavePackets and the reads are always answered.
#pragma once

#include <optional>
#include <variant>

#include "bundle/head.hpp"
#include "core/base/bitmap.hpp"
#include "core/code/geometry.hpp"
#include "core/code/packet.hpp"
#include "core/crypto/fingerprint.hpp"

namespace kestrel::store {

using bundle::BlobRef;
using bundle::VersionId;

// ---- Requests ----

// Make this version the target, unless that is a newer one already. Answered by Opened.
struct Adopt {
  bundle::SignedHead head;
};
// Make it the target although that is a newer one, which cannot be had. Ignored where bundle::choose_target forbids it.
struct FallBack {
  bundle::SignedHead head;
};
// Keep this head, which is to be the target later. It becomes that at once if no unfinished version may come first.
struct Remember {
  bundle::SignedHead head;
};
// Keep these heads, which this peer only passes on, in place of those that were kept for that name.
struct Pass {
  std::string name;
  std::vector<bundle::SignedHead> heads;
};
// Weigh every head by these records. Until then the store goes by those on its disk.
struct Trust {
  trust::SharedRecords records;
};
// This version's files are at `path`, to be served in place as if published from there. Ignored if it is installed.
struct ServeFrom {
  bundle::SignedHead head;
  std::string path;
};
// Another reader has found the copy wrong, so look at it, and read these segments again.
struct ReadAgain {
  VersionId version;
  std::vector<std::uint32_t> segments;
};
// Look at the names and times of this complete copy now, from its first file on. Answered by Looked.
struct LookAgain {
  VersionId version;
};
// A neighbour has this patch. If the store wants it, that is Opened as one more version, though not as a target, and
// fetched as far as it is Planned. The patch's target gets a Deferred, at the latest just before its own Planned.
struct HearPatch {
  bundle::SignedHead head;
  std::uint64_t bytes_under_way = 0;  // of its target's own segments, which a change of course may waste
};
// The patches that this version waits for cannot be had, until the next HearPatch. Answered by Deferred.
struct ForgoPatches {
  VersionId version;
};
// Neighbours are fetching this version, so keep serving it if it is replaced. Or they no longer are.
struct Pin {
  VersionId version;
  bool pinned;
};
// A wanted page. It has passed its hash, or is null for a list of chunks that no holder can make.
struct PutPage {
  VersionId version;
  BlobRef page;
  SharedBytes bytes;
};
// A decoded segment, as its blob or its plain bytes. It has passed its hash. Answered by Stored.
struct PutSegment {
  VersionId version;
  std::uint32_t segment;
  SharedBytes bytes;
  std::optional<crypto::Fingerprint> fingerprint;  // of `bytes`, if bundle::check was what hashed them
};
// More packets of an unfinished segment, each of which raised its joint rank. Only one form of a segment has
// saved packets. Answered by Logged.
struct SavePackets {
  VersionId version;
  std::uint32_t segment;
  std::vector<code::Packet> packets;
  bundle::Form form;
  // They are fresh mixes from a broadcast, and their rank has not been examined. They are dropped if the disk could not
  // hold all that their segment needs.
  bool spooled = false;
};
// The same for a page of the index. With no packets: the page decoded to wrong bytes, so forget those that were saved.
struct SavePagePackets {
  VersionId version;
  BlobRef page;
  std::vector<code::Packet> packets;
};
// Forget a segment's saved packets.
struct DiscardPackets {
  enum class Cause : std::uint8_t {
    wrong,       // it decoded to wrong bytes
    only_plain,  // its holders can serve only its plain bytes
  };
  VersionId version;
  std::uint32_t segment;
  Cause cause = Cause::wrong;
};
// Asks for what the disk has towards an unfinished segment. Answered by Recalled.
// The answer waits for the segment's list of chunks, if local files may have some of those.
struct Recall {
  VersionId version;
  std::uint32_t segment;
  bool hurry = false;  // this is no new question: the answer to an earlier one is to go without that list
};
// Answered by BlobRead. `blob` names the segment's blob or its plain bytes.
struct ReadSegment {
  VersionId version;
  std::uint32_t segment;
  BlobRef blob;
  bool often = false;  // it will be read again and again, so a packed one is worth keeping on the disk
};
// Some groups of a blob that an earlier ReadSegment gave. Answered by GroupsRead.
struct ReadGroups {
  struct Group {
    std::uint32_t number;
    crypto::Fingerprint fingerprint;  // of what code::gather made of the checked blob
  };
  VersionId version;
  std::uint32_t segment;
  BlobRef blob;
  std::shared_ptr<const code::Layout> layout;
  std::vector<Group> groups;
  std::uint64_t ticket;
};
// Answered by BlobRead. The fields are a neighbour's words, copied from its WantedPage.
struct ReadPage {
  VersionId version;
  BlobRef blob;
  std::optional<std::uint32_t> of_segment;
};

using Request = std::variant<Adopt, FallBack, Remember, Pass, Trust, ServeFrom, ReadAgain, LookAgain, HearPatch,
                             ForgoPatches, Pin, PutPage, PutSegment, SavePackets, SavePagePackets, DiscardPackets,
                             Recall, ReadSegment, ReadGroups, ReadPage>;

// ---- Notices ----

// A version is open: found at start, adopted, or published on this machine. If it comes again for the same version,
// that version starts over from here. A new target closes the last one, unless that has been Lent.
struct Opened {
  bundle::SignedHead head;
  bool whole = false;             // this machine has installed or published it
  bool target = true;             // otherwise it is only named and served
  std::uint64_t saved_bytes = 0;  // on record, for choosing a target before the first Progress
  bool relayed = false;           // it comes from a relay's memory. It is fetched though it is no target
  bool published_here = false;
  bool installed = false;  // in the output folder
};
// The heads that an earlier run has had kept with Pass. If there are any, this is the first notice.
// It comes again for each unfinished trial on the disk that is no longer meant for this machine.
struct Passed {
  std::vector<bundle::SignedHead> heads;
};
// This version is not the target any more. What is held of it can still be served.
struct Lent {
  VersionId version;
  bool whole;
};
struct Closed {
  VersionId version;
};
struct WantedPage {
  BlobRef blob;
  std::optional<std::uint32_t> of_segment;  // set for a list of chunks, which any holder of that segment can serve
  std::vector<code::Packet> saved;
};
// More pages to fetch. Each stays wanted until its PutPage.
struct PagesWanted {
  VersionId version;
  std::vector<WantedPage> pages;
};
// The whole index is here, and ReadPage can serve it.
struct Indexed {
  VersionId version;
  std::shared_ptr<const std::vector<BlobRef>> plain;  // of each segment. Null if none is packed
};
// Follows Indexed, once the store knows what it has. Segments can be fetched and served from now on.
struct Planned {
  VersionId version;
  std::shared_ptr<const std::vector<BlobRef>> segments;
  Bitmap held;      // ReadSegment can serve these
  Bitmap local;     // being checked or copied from local files: do not fetch. Held or Lost follows for each
  Bitmap saved;     // have saved packets: Recall before fetching
  Bitmap reusable;  // have some chunks in local files: Recall before fetching
};
// While this stands, patches are to bring the version, so neither its segments nor its lists of chunks are requested.
struct Deferred {
  VersionId version;
  bool deferred;
  std::optional<std::uint64_t> bytes_to_fetch;  // still, in all. Set once it is known that the patches pay
};
// These segments came from local files or a patch, and can be served.
struct Held {
  VersionId version;
  std::vector<std::uint32_t> segments;
};
// These held, local or just put segments are not there after all, and must be fetched. A holder that may not write
// (a publisher, a seed) gives `fetch` = false: it only stops offering them. They may still have saved packets, so
// Recall each before fetching it: SavePackets must raise the rank of all that is saved.
// Any Lost ends a Completed. One with no segments says only that: a name, size or mode is wrong, or cannot be checked.
struct Lost {
  VersionId version;
  std::vector<std::uint32_t> segments;
  bool fetch = true;
};
// The store is done with a PutSegment's bytes. Unless Lost came first, ReadSegment can serve them.
struct Stored {
  VersionId version;
  std::uint32_t segment;
};
// The store is done with that version's earliest SavePackets that had no answer.
struct Logged {
  VersionId version;
  std::uint32_t segment;
  bool ripe = false;  // they were spooled, and the segment now has as many as it has symbols
};
struct Recalled {
  struct Range {
    std::uint32_t offset;  // within the segment
    Bytes bytes;
  };
  VersionId version;
  std::uint32_t segment;
  std::vector<code::Packet> packets;
  std::vector<Range> known;  // checked bytes of its blob, in order, with touching ranges joined
  bundle::Form form;         // of the packets
};
// `bytes` has passed its hash, or is null if the blob cannot be served.
struct BlobRead {
  VersionId version;
  BlobRef blob;
  SharedBytes bytes;
  bool only_plain = false;  // the segment is here, but this program's zstd does not pack it as it was signed
};
struct GroupsRead {
  VersionId version;
  std::uint64_t ticket;
  std::vector<SharedBytes> groups;  // true ones, in the request's order. None if the blob cannot be served
};
// Durable totals. They fall only after a Discarded.
struct Progress {
  VersionId version;
  std::uint64_t saved_bytes;
  std::uint64_t decoded_bytes;
  std::uint64_t borrowed_saved_bytes = 0, borrowed_decoded_bytes = 0;  // as in its ledger
};
struct Discarded {
  VersionId version;
  std::uint64_t bytes;
  std::string reason;
  std::optional<bundle::SignedHead> left_out;  // the version's head, if it is not open since --only leaves it out
};
// A program has changed the installed files, and the store leaves them so: one of them has a writer, or keeps being
// changed. A Lost has ended any Completed, and a Remark names the files. It stands until the next Completed or Opened,
// or until the same notice says that the repair goes on.
struct Modified {
  VersionId version;
  bool stands = true;
};
// Every byte at `path` has been checked. Of a withdrawal: the bundle is out of the output folder, and there is no path.
struct Completed {
  VersionId version;
  std::string path;
  // Whoever finds that the files' inspect::mark_of add up to this need not read them. Unset where times can hide a
  // write.
  std::optional<std::uint64_t> marks;
};
// About the version that was last Completed, or is in OUT/NAME, while it is not the target: it has been found right,
// or it no longer counts. Until the first of these, what was last said of it stands.
struct Watched {
  VersionId version;
  bundle::SignedHead head;
  bool sound;
  bool blemished = false;  // every byte has passed, but it needs a repair, as of a mode or a database's log
  std::string path;        // as in Completed, if it is sound
};
// The earliest LookAgain that had no answer is done. If the copy has changed, a Lost has come first.
struct Looked {
  VersionId version;
};
// The store cannot take data now, for this reason. The same notice without a reason says that it can again.
struct Blocked {
  VersionId version;
  std::optional<Error> reason;
};
// A call to the disk about this bundle does not return, so it takes no data and cannot count as complete. The same
// notice without a reason says that the call has returned.
struct Hung {
  std::string name;
  std::optional<std::string> reason;
  bool serves = true;  // reads are still answered
};
// Whether files of a withdrawn version of this bundle are, or may be, still on this machine.
struct Leftovers {
  std::string name;
  bool any = false;
};
// Something that the person at this machine should read, such as the name of a damaged file.
struct Remark {
  std::string message;
};

using Notice = std::variant<Opened, Passed, Lent, Closed, PagesWanted, Indexed, Planned, Deferred, Held, Lost, Modified,
                            Stored, Logged, Recalled, BlobRead, GroupsRead, Progress, Discarded, Completed, Watched,
                            Looked, Blocked, Hung, Leftovers, Remark>;

}  // namespace kestrel::store
