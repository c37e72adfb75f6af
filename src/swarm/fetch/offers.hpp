// What one neighbour has said that it holds.
#pragma once

#include <functional>
#include <map>

#include "swarm/wire/marks.hpp"

namespace kestrel::fetch {

// Where a holder lies, as Hops has it.
enum class Role {
  other,
  sibling,  // on this side of a link that lies between this peer and the nearest relay
  relay,    // on the way to the source, or the source itself
  beside,   // behind another link from a relay that has room. It is given no more requests
  beyond,   // past a relay, or beside sources that fill the way in. Its requests end
};

// How a holder on the way to the source has been doing.
struct Relaying {
  Time since = kNever, fed_at = kLongAgo, backlog_at = kLongAgo;
  Time crowded_at = kLongAgo;  // it had more for this peer than its uplink had room for
  Time full_at = kLongAgo;     // and it was sure of that: it kept a queue there, or took no more children
  bool promises_room = false;  // for more than this peer takes
  double supply = 0;           // the rate of what arrives from it, and from all others that are not beyond it
  bool backlog = false;        // it holds more than this peer is about to request
  double shortfall = 0;        // from 0 to 1: how much of the time it has then failed to fill its grant
};

// Of one version.
struct Offer {
  wire::Slot slot;  // the neighbour's
  bundle::SignedHead head;
  bundle::VersionId version;
  wire::Marks marks;
  wire::Stage stage = wire::Stage::head;
  bool first = false;        // this peer learnt of the version from it, and expects the index from there
  bool greeted = false;      // it has been named only in the greeting, which no CloseNote takes back
  bool relayed = false;      // the neighbour only passes it on
  bool only_plain = false;   // it has refused a segment that it cannot pack
  Bitmap retracted;          // segments that it started and then gave up as spoilt. Empty until the first
  std::uint64_t number = 0;  // how many offers the neighbour had made before
  wire::Way way;
  Role role = Role::other;
  bool in_reserve = false;  // it is the next holder on the way beyond the relays
  bool further = false;     // than a source, and not known to be on this peer's branch
  Relaying relaying;

  [[nodiscard]] bool passed_over() const { return role >= Role::beside; }
  [[nodiscard]] bool holds(std::uint32_t segment) const { return marks[wire::Mark::held].test(segment); }
  [[nodiscard]] bool whole() const { return stage != wire::Stage::head && marks[wire::Mark::held].all(); }
};

class Offers {
 public:
  // It replaces the offer of that slot or that version. Returns false if it was known.
  bool on_head(wire::Slot slot, const bundle::SignedHead& head, bool first, bool greeted = false);
  void on_relay(wire::Slot slot);
  void on_close(wire::Slot slot);
  void on_only_plain(wire::Slot slot);
  void on_stage(const wire::StageNote& note);
  // Both return the offer, or null if the note fits none.
  const Offer* on_way(const wire::WayNote& note);
  const Offer* on_marks(const wire::MarkNote& note);

  [[nodiscard]] const Offer* find(const bundle::VersionId& version) const {
    const auto found = places_.find(version);
    return found == places_.end() ? nullptr : &offers_[found->second];
  }
  [[nodiscard]] Offer* find(const bundle::VersionId& version) {
    return const_cast<Offer*>(std::as_const(*this).find(version));
  }
  [[nodiscard]] const std::vector<Offer>& all() const { return offers_; }
  [[nodiscard]] std::uint64_t made() const { return made_; }
  [[nodiscard]] bool empty() const { return offers_.empty(); }
  [[nodiscard]] bool hold_anything() const;

 private:
  Offer* in_slot(wire::Slot slot);
  void erase_if(const std::function<bool(const Offer&)>& goes);

  std::vector<Offer> offers_;
  std::map<bundle::VersionId, std::size_t> places_;  // in offers_
  std::uint64_t made_ = 0;
};

}  // namespace kestrel::fetch
