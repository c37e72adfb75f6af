// The two messages that move a bundle: data from parent to child, and reports both ways. See
// docs/internals/formats/swarm.md.
#pragma once

#include <optional>
#include <variant>

#include "bundle/head.hpp"
#include "net/rate/feedback.hpp"

namespace kestrel::wire {

// A peer's own short name for one of its versions. It never reuses one, and tells each neighbour what it stands for.
using Slot = std::uint32_t;
// Numbers a child's requests on one connection, from 0. The connection ends before they could repeat, so a data packet
// names exactly one blob of one version.
using RequestId = std::uint16_t;
using GroupCounts = std::vector<std::uint16_t>;

struct DataHeader {
  bool recoded = false;  // coefficients follow the header. Otherwise they come from seed()
  bool spare = false;    // the sender is not using all of its grant
  bool queued = false;   // it keeps a queue at its uplink
  bool deaf = false;     // it has missed several reports in a row
  RequestId request = 0;
  std::uint8_t group = 0;
  std::uint16_t sequence = 0;
  rate::Stamp stamp = 0;
  rate::Half half = rate::Half::neither;

  [[nodiscard]] rate::Label label() const { return {sequence, stamp, half, spare, queued, deaf}; }
  [[nodiscard]] std::uint64_t seed(std::uint64_t connection_salt) const;
  void write(Writer& out) const;
  static DataHeader read(Reader& in);
};

// What a child still needs of one blob. It is repeated in every report, and ends by being left out.
struct Request {
  enum class Mode : std::uint8_t {
    whole,   // of a complete holder: send `need`
    follow,  // of a holder that is still receiving: recode as far as its ranks lead `ranks`, then send `need`.
             // For a page: send it once it is there
    probe,   // of an unfinished holder whose span is unknown: recode `need`, useful or not
  };
  RequestId id = 0;
  Slot slot = 0;  // the parent's
  std::optional<std::uint32_t> segment;
  std::optional<bundle::BlobRef> page;  // with `segment`: that segment's list of chunks
  Mode mode = Mode::whole;
  bool eager = false;  // time matters more than waste: send enough to finish in one round
  GroupCounts need;    // empty: the whole blob
  GroupCounts ranks;   // empty: all zero
  bundle::Form form;
};

// How far a peer has got with a version's index.
enum class Stage : std::uint8_t {
  head,
  indexed,
  listed,  // it has also fetched lists of chunks, and wants no more
};
// What a peer says of a segment.
enum class Mark : std::uint8_t {
  held,
  started,  // it has or expects some packets, and recodes them
  claimed,  // it is fetching it from outside the site
  given,    // it is a source, and some child has requested it
};
constexpr std::size_t kMarkKinds = 4;

// Notes are the few things that must arrive, in order.
struct HeadNote {
  Slot slot;
  Bytes head;
  bool lacking = false;  // the sender is fetching it
};
struct StageNote {
  Slot slot;
  Stage stage;
};
struct MarkNote {
  Slot slot;
  Mark mark;
  bool value;
  std::uint32_t first, count;
};
struct RefuseNote {
  enum class Reason : std::uint8_t {
    busy,
    lacking,
    only_plain,  // it holds the segment, but cannot make its packed blob or its list of chunks
  };
  RequestId request;
  Reason reason;
};
// Says nothing. Like any note it must be confirmed, which shows that the neighbour hears this peer.
struct PingNote {};
// The version in this slot is not offered any more.
struct CloseNote {
  Slot slot;
};
// A head that the sender only passes on.
struct PassNote {
  Bytes head;
};
// A peer's way to the source of a version. What it has not measured is unlimited.
struct Way {
  double delay = rate::kUnlimited;  // the least round trip, in seconds
  double loss = rate::kUnlimited;   // minus the logarithm of the share of packets that would arrive
  double rate = 0;                  // at which it could get the version. Zero if it passes nothing on to the hearer
  double relay_delay = 0;           // that of its nearest relay, or zero

  bool operator==(const Way&) const = default;
};
struct WayNote {
  Slot slot;
  Way way;
};
// The sender relays this version, and fetches only what it is told is needed.
struct RelayNote {
  Slot slot;
};
struct NeedNote {
  static constexpr std::uint8_t kReachMax = 16;
  Slot slot;           // the relay's
  std::uint8_t reach;  // through how many relays the need may go, which ends it in a ring of them. 0: not needed
  std::uint32_t first, count;
};
// Of the heads that stand for the sender, as catalogue::Digest gives it.
struct DigestNote {
  Bytes digest;
};
using Note = std::variant<HeadNote, StageNote, MarkNote, CloseNote, RefuseNote, PingNote, PassNote, WayNote, RelayNote,
                          NeedNote, DigestNote>;

void write_note(Writer& out, const Note& note);
std::optional<std::vector<Note>> parse_notes(ByteView bytes);

// A peer's whole present state towards one neighbour. Any report may be lost, and a later one replaces it.
struct Report {
  static constexpr std::size_t kRequestsMax = 128;
  bool weak = false;         // it has lately had little processor time to spare
  bool gets_narrow = false;  // its latest segment comes in narrow symbols
  std::uint16_t serial = 0;
  rate::Stamp stamp = 0;
  std::optional<rate::Stamp> echo;
  bool busy = false;        // it takes no more children
  bool reading = false;     // what was requested of it waits for its disk
  double child_rate = 0;    // roughly what one more child would get
  double uplink = 0;        // what it believes that it can send in all
  double need = 0;          // from 0 to 1: its claim on an uplink that is too thin for all its children
  bool relayed = false;     // some of its parents are still fetching too
  bool wants_news = false;  // send it MarkNotes
  std::uint8_t notes_received = 0, first_note = 0;  // counts, modulo 256
  Bytes notes;                                      // all that are not known to have arrived
  std::optional<rate::Feedback> feedback;           // present with any requests
  std::vector<Request> requests;                    // by rising id
  bool more_requests = false;                       // later ones did not fit, and stand unchanged

  [[nodiscard]] Bytes encode(std::size_t bytes_max) const;
  static std::optional<Report> parse(ByteView message);
};

}  // namespace kestrel::wire
