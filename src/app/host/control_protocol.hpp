// What a command and the peer on its state folder say to each other. See docs/internals/formats/control.md.
#pragma once

#include <variant>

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
using Request = std::variant<AskStatus, CheckReadable, ServeFrom, ExchangeRepeats, ReadAgain, AskCauses, AskCasts,
                             Steer, CheckInTouch>;

// Any user may ask for the status, the causes and the casts. All else is for the peer's own user and root.
[[nodiscard]] inline bool is_public(const Request& request) {
  return std::holds_alternative<AskStatus>(request) || std::holds_alternative<AskCauses>(request) ||
         std::holds_alternative<AskCasts>(request);
}

struct Done {
  bool operator==(const Done&) const = default;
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
  void lay_out(Codec& io) { io.varint(neighbours).list(versions); }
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
using Answer = std::variant<Done, PeerStatus, KnownRepeats, Causes, CastStatus, census::Limits>;

Bytes encode_request(Request request);
Result<Request> parse_request(ByteView bytes);
// An error travels too: it is the peer's refusal, and parses as that error.
Bytes encode_answer(Result<Answer> answer);
Result<Answer> parse_answer(ByteView bytes);

}  // namespace kestrel::host::control
