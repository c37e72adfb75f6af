// What the peers of a cast tell each other. See docs/internals/formats/cast.md.
#pragma once

#include <cassert>
#include <variant>

#include "core/code/strips.hpp"
#include "core/crypto/aead.hpp"
#include "net/link/endpoint.hpp"
#include "net/rate/filters.hpp"
#include "swarm/cast/settings.hpp"
#include "swarm/wire/messages.hpp"

namespace kestrel::cast {

// Random, but for its lowest bit, which is the scope.
using CastId = std::uint16_t;
constexpr Scope scope_of(CastId id) { return static_cast<Scope>(id & 1); }
// Numbers the datagrams of one kind under one key.
using Counter = std::uint32_t;
// Data packets that go to each member by unicast are numbered from here.
constexpr Counter kFirstDirect = Counter{1} << 31;
constexpr bool is_direct(Counter counter) { return counter >= kFirstDirect; }
// Random, for each time that a peer joins a cast.
using MemberId = std::uint64_t;

// A blob of the cast's version. A packed segment is cast only packed.
struct Blob {
  std::optional<std::uint32_t> segment;
  std::optional<bundle::BlobRef> page;  // with `segment`: that segment's list of chunks

  auto operator<=>(const Blob&) const = default;
};

// ---- Over connections ----

// "A cast of this version would help me."
struct Wish {
  Scope scope = Scope::lan;
  bundle::VersionId version{};
  double rival = 0;               // the strength of a cast that the wisher hears already
  double cap = rate::kUnlimited;  // its --down
};
// The reply to a wish, and a part of each call.
struct Outlook {
  Scope scope = Scope::lan;
  bundle::VersionId version{};
  Obstacle obstacle = Obstacle::none;  // with none, the holder is sending to the group
  double rate_max = rate::kUnlimited;  // of its cast

  void write(Writer& out) const;
  static Outlook read(Reader& in);
};
// Rates are rounded on the wire, and none is unlimited there.
inline bool fits_under(double rate, double cap) { return std::min(rate, 4e9) <= 1.002 * cap; }
// "I hear this cast, and lack its key."
struct Query {
  CastId id = 0;
};
// Binds a key to one version, for good.
struct Invitation {
  CastId id = 0;
  crypto::Secret key{};
  bundle::VersionId version{};
  link::PeerId caster{};
  crypto::Cipher cipher = crypto::Cipher::chacha20_poly1305;
  bool narrow = false;  // its datagrams fit link::kNarrowDatagramBytes

  // That in which it carries segments.
  [[nodiscard]] bundle::Form form(const code::Geometry& geometry) const {
    return {.narrow = narrow && geometry.symbol_bytes > code::kNarrowSymbolBytes};
  }
};
using Notice = std::variant<Wish, Query, Invitation, Outlook>;

Bytes encode(const Notice& notice);
std::optional<Notice> parse_notice(ByteView message);

// A broadcast's listeners have no connection to learn its key and its head by.
struct Announcement {
  Invitation invitation;
  ByteView head;

  [[nodiscard]] Bytes encode() const;
  static std::optional<Announcement> parse(ByteView message);
};

// ---- From the caster ----

// A Blob as a data packet names it.
struct Name {
  enum class Kind : std::uint8_t { nothing, segment, list, page };  // a probe carries nothing
  Kind kind = Kind::nothing;
  std::uint64_t number = 0;  // of the segment, or the start of an index page's hash

  static Name of(const Blob& blob);
  auto operator<=>(const Name&) const = default;
};

// The coefficients follow it if it is recoded, and then the payload.
struct DataHeader {
  Name name;
  std::uint8_t group = 0;
  rate::Stamp stamp = 0;
  rate::Half half = rate::Half::neither;
  bool recoded = false;
  std::optional<code::Strip> strip{};  // of a sparse mix. It is below kStripsMax
  // A symbol that is too long for a narrow cast goes as two halves in a row. The second's counter is the seed.
  enum class Slice : std::uint8_t { none, first, second };
  Slice slice = Slice::none;

  static constexpr std::uint32_t kStripsMax = 7;

  [[nodiscard]] std::size_t bytes() const { return name.kind == Name::Kind::page ? 15 : 7; }
  void write(Writer& out) const;
  static DataHeader read(Reader& in);
};

// The caster's whole present state. A later one replaces it.
struct Tick {
  static constexpr std::uint8_t kAsksAll = 255;
  enum class Stage : std::uint8_t { unknown, running, ended };
  Stage stage = Stage::unknown;
  bool idle = false;       // it has sent all that it can
  bool whole = false;      // it holds the whole version
  bool one_way = false;    // it takes no reports
  Counter end = 0;         // of the data so far
  std::uint16_t port = 0;  // for reports
  double rate = 0;
  // Between one member's turns to report. One that hurries waits for up to `spread` first, and for `rest` afterwards.
  Duration gap{}, spread{}, rest{};
  Duration round_trip{};        // to the middling member
  std::uint8_t asks_below = 0;  // members with a lower standing are to tell the needs that wait
  double prompt_share = 0;      // of a segment. A greater need waits
  std::uint32_t width = 0;      // how many blobs take turns

  [[nodiscard]] Bytes encode() const;
  static std::optional<Tick> parse(ByteView message);
};

// ---- To the caster ----

// What a member has lately lost of the multicast.
struct Hearing {
  static constexpr double kLossMax = 0.9;
  double sent = 0;
  double share = 0, run = 1;  // as in rate::Loss

  // `prior` stands in for what has not been seen yet.
  [[nodiscard]] rate::Loss loss(const rate::Loss& prior) const;
};

// Of two members that wait, the one with the lower standing is served first. `lack` is in packets.
constexpr std::uint8_t standing_of(std::uint32_t lack) { return std::bit_width(lack / 1024); }

// Between the least delayed packets of two recent moments.
struct Stretch {
  std::uint16_t first = 0, packets = 0;  // by the low bits of their counters
  double sending = 0, arriving = 0;      // seconds, by each end's clock
  double queue = 0;                      // that the later one met
  double beacon = 0;                     // the period for which multicast waits, or zero
  double since_beacon = 0;
  double link = 0;  // the rate at which the packets of a batch follow each other, or zero
  rate::Counts counts;
};

// Of the packets that have come to a member's own port.
struct Direct {
  std::uint32_t heard = 0;
  std::optional<double> queue;  // the mean that they have met since the last report
};

// What a member has found of an access point whose stations doze. Zero if none do.
struct Dozing {
  double beacon = 0;  // the period for which multicast waits
  double link = 0;    // the rate at which it then comes
};

struct Need {
  Blob blob;
  wire::GroupCounts counts;  // empty: the whole blob
  bool waits = false;        // it is too great to hold up the others for
};

struct Report {
  static constexpr std::size_t kRunsMax = 64;
  // Segments of which the member has nothing.
  struct Run {
    std::uint32_t first, count;
  };

  bool leaving = false;
  bool in_turn = false;  // otherwise the member has hurried
  Counter end = 0;       // all before it has arrived or is lost
  rate::Stamp echo = 0;  // the caster's clock, as the member reckons it
  Hearing hearing;
  std::uint32_t lack = 0;            // roughly, in packets
  double usable = rate::kUnlimited;  // the fastest cast that its processor keeps up with
  Direct direct;
  std::optional<Stretch> stretch;
  std::vector<Run> runs;  // rising
  std::vector<Need> needs;

  // Leaves out the last runs and needs if they do not fit.
  [[nodiscard]] Bytes encode(std::size_t bytes_max) const;
  static std::optional<Report> parse(ByteView message);
};

}  // namespace kestrel::cast
