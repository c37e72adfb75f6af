// Passes bundles of any size on through a fixed amount of memory. It keeps a few seconds' worth of segments coming for
// each neighbour that needs any, and forgets the oldest to make room. The rest of the peer fetches, recodes and serves
// those as it does any others. A machine that is only a relay passes on every version. Any other passes on one that it
// does not take, for a neighbour that cannot reach a holder. See docs/guide/networks.md.
#pragma once

#include <list>

#include "swarm/relay/depot.hpp"
#include "swarm/relay/needs.hpp"
#include "swarm/serve/uploader.hpp"

namespace kestrel::relay {

class Relay {
 public:
  struct Peer {
    const catalogue::Catalogue& catalogue;
    assemble::Assembler& assembler;
    const fetch::Parents& parents;
    const serve::Uploader& uploader;
    const Needs& needs;
    std::function<bool(wire::Slot)> hears_broadcast;
  };

  Relay(const Peer& peer, std::uint64_t bytes_max) : peer_(peer), bytes_max_(bytes_max) {}

  // A version or a patch that is to be passed on. It is closed once it has been replaced and nobody needs it.
  void open(const bundle::SignedHead& head);
  // The head of a version that this machine could pass on, though it does not take it. Otherwise null.
  [[nodiscard]] const bundle::SignedHead* find_passed(const bundle::VersionId& id) const;
  // Passes such a version on, until it has been neither asked for nor fetched for a while.
  void carry(Time now, const bundle::VersionId& id);
  // The store has opened that version.
  void forget(const bundle::VersionId& id);
  // Returns false if the request is about none of those, and so is for the store.
  bool handle(const store::Request& request);
  // Requires that the peer has had all notices. Returns when to call again, unless something happens first.
  Time review(Time now);
  [[nodiscard]] bool has_notices() const { return !notices_.empty(); }
  std::vector<store::Notice> take_notices() { return std::exchange(notices_, {}); }

 private:
  struct Version {
    Depot depot;
    Bitmap kept;                           // ordered, or here
    Bitmap served;                         // of those
    std::uint64_t bytes = 0;               // that are kept
    double flow_bytes = 0;                 // that have lately been served for the first time
    std::optional<wire::Marks> broadcast;  // the offer of all segments, while a broadcast brings it
    Time asked_at = kNever;                // unless this machine passes on every version
  };
  struct Kept {
    Version* version;
    std::uint32_t segment;
    Time since;  // it came or, until then, was last on offer

    [[nodiscard]] std::uint32_t bytes() const { return version->depot.segments()[segment].blob.bytes; }
  };

  [[nodiscard]] const assemble::Assembly& assembly_of(const Version& version) const;
  [[nodiscard]] std::vector<const wire::Marks*> offers_of(const Version& version) const;
  [[nodiscard]] bool is_current(const bundle::SignedHead& head) const;
  [[nodiscard]] bool is_stopgap(const bundle::SignedHead& head) const;
  static void note_served(Version& version, std::uint32_t segment);
  void note_uploads();
  [[nodiscard]] bool is_needed(const Kept& kept) const;
  void note_broadcasts();
  void open_stopgaps();
  [[nodiscard]] Time lapses_at(const Version& version) const;
  void drop_all(const Version& version);
  void close_unwanted(Time now);
  void cancel_orders(Time now);
  void order(Time now, Version& version, const Bitmap& needed, std::span<const wire::Marks* const> offers);
  bool make_room(Time now, const Kept& order);
  [[nodiscard]] bool is_stuck(Time now, const Kept& order) const;
  void drop(std::list<Kept>::iterator kept);

  Peer peer_;
  std::uint64_t bytes_max_, bytes_ = 0;
  std::vector<store::Notice> notices_;
  std::map<bundle::VersionId, Version> versions_;
  std::list<Kept> kept_;  // oldest first
  std::set<std::pair<const Version*, std::uint32_t>> uploading_;
  Time reviewed_at_ = kLongAgo, surveyed_at_ = kLongAgo;
};

}  // namespace kestrel::relay
