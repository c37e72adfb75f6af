// The message by which a site agrees on its gateway. See docs/formats/site.md.
#pragma once

#include "link/endpoint.hpp"

namespace kestrel::wire {

// A member that could be its site's gateway.
struct Candidate {
  link::PeerId id;
  link::Address address;  // zero if the sender knows none that the receiver could use
  std::uint8_t score;
  Time alive_at;
};

struct SiteMessage {
  static constexpr std::size_t kCandidatesMax = 3;
  static constexpr Duration kAgeMax = 6s;  // a candidate that has been silent for longer is said to be this old
  enum class Kind : std::uint8_t {
    list,      // to a member: the best candidates, best first
    redirect,  // to an outsider: the gateway, which it should fetch from instead
  };
  Kind kind = Kind::list;
  std::vector<Candidate> candidates;

  [[nodiscard]] Bytes encode(Time now) const;
  static std::optional<SiteMessage> parse(Time sent_at, ByteView message);
};

}  // namespace kestrel::wire
