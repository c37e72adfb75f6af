// The messages by which a site agrees on its gateway. See docs/internals/formats/site.md.
#pragma once

#include "net/link/endpoint.hpp"

namespace kestrel::wire {

// What a site does for a gateway that has too much to do.
enum class Help : std::uint8_t {
  none,
  fetching,   // the next candidates fetch from outside too, as its deputies
  serving,    // and every member serves outsiders
  relieving,  // every other member serves outsiders, while it fetches and casts
};

// A member that could be its site's gateway.
struct Candidate {
  link::PeerId id;
  link::Address address;  // zero if the sender knows none that the receiver could use
  std::uint8_t score;
  Time alive_at;
  std::uint8_t wins = 0;     // one more than the gateway that it has beaten had. They count before the score
  Help help = Help::none;    // that it needs, if it is the gateway
  bool last_resort = false;  // its link is metered, or leads nowhere. All others go before it
  bool lags = false;         // its own means would hold the site back. It goes before only those
};

struct SiteMessage {
  static constexpr std::size_t kCandidatesMax = 6;
  static constexpr std::size_t kCandidatesUsual = 3;  // more are listed only behind one that needs help
  static constexpr Duration kAgeMax = 6s;  // a candidate that has been silent for longer is said to be this old
  enum class Kind : std::uint8_t {
    list,      // to a member: the best candidates, best first
    redirect,  // to an outsider: the gateway, which it should fetch from instead
    appeal,    // to a member of another site: its gateway, which the sender cannot reach
    ask = 5,   // to an outsider: whom it knows that may be near the sender
    nearby,    // the answer
  };
  Kind kind = Kind::list;
  std::vector<Candidate> candidates;

  [[nodiscard]] Bytes encode(Time now) const;
  static std::optional<SiteMessage> parse(Time sent_at, ByteView message);
};

// One packet of a burst that measures the path to a member, or the answer to one.
struct ProbeMessage {
  static constexpr std::size_t kBytes = 1100;  // of each in the burst
  std::uint8_t count = 0;                      // the packets before this one. In an answer, those that have come
  std::optional<std::uint32_t> rate;           // in an answer: bytes a second. With no count, it asks for a probe

  [[nodiscard]] Bytes encode() const;
  // Nothing if it is malformed, or a SiteMessage.
  static std::optional<ProbeMessage> parse(ByteView message);
};

}  // namespace kestrel::wire
