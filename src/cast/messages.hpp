// What the peers of a cast tell each other. See docs/formats/cast.md.
#pragma once

#include <cassert>
#include <variant>

#include "cast/settings.hpp"
#include "link/endpoint.hpp"
#include "rate/filters.hpp"
#include "wire/messages.hpp"

namespace kestrel::cast {

// Random, but for its lowest bit, which is the scope.
using CastId = std::uint16_t;
constexpr Scope scope_of(CastId id) { return static_cast<Scope>(id & 1); }
// Numbers the datagrams of one kind under one key.
using Counter = std::uint32_t;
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

// The payload follows it.
struct DataHeader {
  Name name;
  std::uint8_t group = 0;
  rate::Stamp stamp = 0;
  rate::Half half = rate::Half::neither;

  void write(Writer& out) const;
  static DataHeader read(Reader& in);
};

// The caster's whole present state. A later one replaces it.
struct Tick {
  enum class Stage : std::uint8_t { unknown, running, ended };
  Stage stage = Stage::unknown;
  bool idle = false;       // it has sent all that it can
  bool asking = false;     // it knows of little more that anyone needs
  bool whole = false;      // it holds the whole version
  bool one_way = false;    // it takes no reports
  Counter end = 0;         // of the data so far
  std::uint16_t port = 0;  // for reports
  double rate = 0;
  // Between one member's reports, between those that are urgent, and the longest wait before an urgent one.
  Duration gap{}, urgent_gap{}, spread{};

  [[nodiscard]] Bytes encode() const;
  static std::optional<Tick> parse(ByteView message);
};

// ---- To the caster ----

// How a burst of packets arrived.
struct Timing {
  std::uint32_t sent = 0, heard = 0;
  double link = 0;  // the rate at which they followed each other, or zero
};

// Between the least delayed packets of two recent moments.
struct Stretch {
  std::uint16_t first = 0, packets = 0;  // by the low bits of their counters
  double sending = 0, arriving = 0;      // seconds, by each end's clock
  double queue = 0;                      // that the later one met
  rate::Counts counts;
};

struct Need {
  Blob blob;
  wire::GroupCounts counts;  // empty: the whole blob
};

struct Report {
  static constexpr std::uint32_t kSegmentsMax = 4096;  // in all its runs
  // Segments of which the member has nothing.
  struct Run {
    std::uint32_t first, count;
  };

  bool leaving = false;
  bool urgent = false;   // it was sent ahead of the member's turn
  Counter end = 0;       // all before it has arrived or is lost
  rate::Stamp echo = 0;  // the caster's clock, as the member reckons it
  Timing cast;           // of all that was multicast since the member joined
  std::optional<Stretch> stretch;
  std::vector<Run> runs;  // rising
  std::vector<Need> needs;

  // Leaves out the last runs and needs if they do not fit.
  [[nodiscard]] Bytes encode(std::size_t bytes_max) const;
  static std::optional<Report> parse(ByteView message);
};

}  // namespace kestrel::cast
