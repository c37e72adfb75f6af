// The messages by which a peer finds a holder of a version that few machines take. See docs/internals/formats/swarm.md.
#pragma once

#include "bundle/head.hpp"
#include "net/link/endpoint.hpp"

namespace kestrel::wire {

struct SearchMessage {
  static constexpr std::uint8_t kHopsMax = 4;
  enum class Kind : std::uint8_t {
    question,  // the peer lacks the version
    lead,      // the peer has it
    plea,      // the sender cannot reach a holder, so the receiver is to relay the version
  };
  Kind kind = Kind::question;
  // How often a question may still be passed on. In a lead, how far the sender is from the peer, if it would relay.
  std::uint8_t hops = 0;
  bundle::VersionId version{};
  link::PeerId peer{};
  link::Address address;  // zero if it is the sender, or the sender knows none that the receiver could use

  [[nodiscard]] Bytes encode() const;
  static std::optional<SearchMessage> parse(ByteView message);
};

}  // namespace kestrel::wire
