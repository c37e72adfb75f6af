// What a command and the peer on its state folder say to each other. See docs/internals/formats/control.md.
#pragma once

#include <variant>

#include "app/hooks/handover.hpp"
#include "app/node/events.hpp"
#include "core/base/codec.hpp"
#include "core/base/result.hpp"
#include "core/disk/file_system.hpp"

namespace kestrel::host::control {

constexpr std::size_t kRequestBytesMax = 4 << 20, kAnswerBytesMax = 64 << 20;

// Answered by PeerStatus.
struct AskStatus {
  std::string name;  // only this bundle. Empty for all
  void lay_out(Codec& io) { io.sized(name); }
  bool operator==(const AskStatus&) const = default;
};
// Whether the peer, with its own user and mounts, finds and can read these. Answered by Done.
struct CheckReadable {
  struct Item {
    std::string path;  // relative to `top`, and empty for `top` itself
    disk::Kind kind = disk::Kind::file;
    std::uint64_t size = 0;  // compared for files only
    void lay_out(Codec& io) { io.sized(path).varint(kind, disk::Kind::other).varint(size); }
    bool operator==(const Item&) const = default;
  };
  std::string top;
  std::vector<Item> items;
  void lay_out(Codec& io) { io.sized(top).list(items); }
  bool operator==(const CheckReadable&) const = default;
};
// The files of a version that the peer knows are now at `top`. Answered by Done, before the store has acted on it.
struct ServeFrom {
  Bytes head;  // as signed
  std::string top;
  void lay_out(Codec& io) { io.sized(head).sized(top); }
  bool operator==(const ServeFrom&) const = default;
};
// The peer is to pass these on. Answered by KnownRepeats.
struct ExchangeRepeats {
  std::string name;
  std::vector<bundle::Repeat> own;
  void lay_out(Codec& io) { bundle::lay_out_repeats(io.sized(name), own); }
  bool operator==(const ExchangeRepeats&) const = default;
};
// These segments were wrong when the command read them. Answered by Done, before the store has read them.
struct ReadAgain {
  bundle::VersionId version{};
  std::vector<std::uint32_t> segments;
  void lay_out(Codec& io) { io.raw(version).list(segments); }
  bool operator==(const ReadAgain&) const = default;
};
// Answered by Causes.
struct AskCauses {
  bool operator==(const AskCauses&) const = default;
};
// Answered by CastStatus.
struct AskCasts {
  bool operator==(const AskCasts&) const = default;
};
// Changes what is given, until the peer stops. Answered by the census::Limits that then hold.
struct Steer {
  std::optional<bool> paused;
  std::optional<std::uint64_t> up, down;  // as in census::Limits
  void lay_out(Codec& io) { io.varint(paused, 2).varint(up).varint(down); }
  bool operator==(const Steer&) const = default;
};
// Whether news from the rest of the fleet reaches the peer. Answered by Done only if it does.
struct CheckInTouch {
  bool operator==(const CheckInTouch&) const = default;
};
// What a command that signs must know of the peer and the fleet. Answered by Footing.
struct AskFooting {
  std::string name;
  // Has the peer ask its first contacts, and go only by what the fleet has said within so long.
  std::optional<std::uint32_t> lately_ms;
  Bytes head;              // as signed: has it count the fleet too, to find a holder of this
  bool is_backed = false;  // see Node::tell_stored_heads
  void lay_out(Codec& io) { io.sized(name).varint(lately_ms, UINT32_MAX).sized(head).varint(is_backed); }
  bool operator==(const AskFooting&) const = default;
};
using Request = std::variant<AskStatus, CheckReadable, ServeFrom, ExchangeRepeats, ReadAgain, AskCauses, AskCasts,
                             Steer, CheckInTouch, AskFooting>;

// Any user may ask for the status, the causes and the casts. All else is for the peer's own user and root.
[[nodiscard]] inline bool is_public(const Request& request) {
  return std::holds_alternative<AskStatus>(request) || std::holds_alternative<AskCauses>(request) ||
         std::holds_alternative<AskCasts>(request);
}

struct Done {
  bool operator==(const Done&) const = default;
};
// With the fleet.
struct Contact {
  bool in_touch = false;
  std::uint64_t unix_s = 0;  // when it last was. Zero if it never was
  void lay_out(Codec& io) { io.varint(in_touch).varint(unix_s); }
  bool operator==(const Contact&) const = default;
};
// From the peer's memory, so it is current even when its disk is too full to record it.
struct PeerStatus {
  struct Version {
    Bytes head;  // as signed
    census::Phase phase = census::Phase::indexing;
    std::uint64_t saved_bytes = 0, decoded_bytes = 0;
    void lay_out(Codec& io) { io.sized(head).fixed(phase).varint(saved_bytes).varint(decoded_bytes); }
    bool operator==(const Version&) const = default;
  };
  std::uint32_t neighbours = 0;
  std::vector<Version> versions;
  std::optional<Contact> contact;  // earlier releases do not say
  bool cloned = false;
  void lay_out(Codec& io) {
    io.varint(neighbours).list(versions);
    if (io.has_more(contact.has_value())) io.part(contact ? *contact : contact.emplace());
    if (io.has_more(contact && cloned)) io.varint(cloned);
  }
  bool operator==(const PeerStatus&) const = default;
};
struct KnownRepeats {
  std::vector<bundle::Repeat> repeats;
  void lay_out(Codec& io) { bundle::lay_out_repeats(io, repeats); }
  bool operator==(const KnownRepeats&) const = default;
};
using Causes = std::vector<node::Cause>;
struct CastStatus {
  enum class Mode : std::uint8_t { off, casts, broadcasts };
  struct Bundle {
    std::string name;
    cast::Part part = cast::Part::none;
    std::uint32_t members = 0;
    cast::Obstacle obstacle = cast::Obstacle::none;
    void lay_out(Codec& io) {
      io.sized(name).varint(part, cast::Part::caster).varint(members).varint(obstacle, cast::Obstacle::spoilt);
    }
    bool operator==(const Bundle&) const = default;
  };
  Mode mode = Mode::casts;
  std::string routed_outlet;  // the interface by which it has sent to the --multicast group, if it has
  std::vector<Bundle> bundles;
  void lay_out(Codec& io) { io.varint(mode, Mode::broadcasts).sized(routed_outlet).list(bundles); }
  bool operator==(const CastStatus&) const = default;
};
struct Footing {
  struct Head {
    Bytes bytes;  // as signed
    void lay_out(Codec& io) { io.sized(bytes); }
    bool operator==(const Head&) const = default;
  };
  std::uint32_t visitor = 0;  // the process id of the `publish --push` that has started it, if one has
  trust::Standing standing = trust::Standing::admitted;
  census::Backing backing = census::Backing::none;
  hooks::Handover::Stage handover = hooks::Handover::Stage::unwanted;
  bool is_relay = false;
  bool has_told_records = false;  // its neighbours have its trust records
  bool has_contact = false;       // it is connected to a first contact on another machine
  std::vector<Head> heads;        // the trusted ones of that name, in any letter case, whether it wants them or not
  std::uint64_t heads_known = 0;  // of all names
  void lay_out(Codec& io) {
    io.varint(visitor).varint(standing, trust::Standing::revoked).varint(backing, census::Backing::published);
    io.varint(handover, hooks::Handover::Stage::unwanted).flags(is_relay, has_told_records, has_contact).list(heads);
    io.varint(heads_known);
  }
  bool operator==(const Footing&) const = default;
};
using Answer = std::variant<Done, PeerStatus, KnownRepeats, Causes, CastStatus, census::Limits, Footing>;

Bytes encode_request(Request request);
Result<Request> parse_request(ByteView bytes);
// An error travels too: it is the peer's refusal, and parses as that error.
Bytes encode_answer(Result<Answer> answer);
Result<Answer> parse_answer(ByteView bytes);

}  // namespace kestrel::host::control
