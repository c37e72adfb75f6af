// What is needed behind a relay. Every peer tells the relays among its neighbours which segments it needs, and a relay
// passes on to other relays what it has been told and does not hold. See docs/internals/formats/swarm.md.
#pragma once

#include "swarm/fetch/fetcher.hpp"

namespace kestrel::relay {

class Needs {
 public:
  Needs(const assemble::Assembler& assembler, const fetch::Parents& parents)
      : assembler_(assembler), parents_(parents) {}

  void remove(link::ConnectionId connection);
  void close(wire::Slot slot) { heard_.erase(slot); }
  void on_note(link::ConnectionId connection, const wire::RelayNote& note);
  void on_note(link::ConnectionId connection, const wire::NeedNote& note);

  // Tells relays what has changed. Those outside the site hear of needs only while this peer may fetch there. Returns
  // when to call again.
  Time tell(Time now, bool may_fetch_outside);

  // One set for each neighbour that needs anything of that version, the smallest first.
  [[nodiscard]] std::vector<const Bitmap*> of(wire::Slot slot) const;

 private:
  using Reaches = std::vector<std::uint8_t>;  // by segment, as in wire::NeedNote. Empty if all are zero
  struct Heard {
    Reaches reaches;
    Bitmap needed;
  };

  [[nodiscard]] Reaches to_tell(link::ConnectionId listener, const assemble::Assembly& assembly) const;
  // Returns whether the relay has been told everything, and that is that nothing is needed.
  bool tell(const fetch::Parent& relay, std::map<wire::Slot, Reaches>& told, bool may_fetch) const;

  const assemble::Assembler& assembler_;
  const fetch::Parents& parents_;
  std::map<wire::Slot, std::map<link::ConnectionId, Heard>> heard_;
  std::map<link::ConnectionId, std::map<wire::Slot, Reaches>> told_;  // to each relay, by its slots
  Time tell_at_ = kLongAgo;
};

}  // namespace kestrel::relay
