// Decides what to request of whom, and takes what comes back. Joins the classes of this folder.
#pragma once

#include "swarm/fetch/planner.hpp"
#include "swarm/fetch/receiver.hpp"
#include "swarm/fetch/watchdog.hpp"

namespace kestrel::fetch {

class Fetcher {
 public:
  // Over all versions that are wanted.
  struct Upstream {
    std::optional<link::ConnectionId> relay;  // the nearest outside the site
    Duration source_rtt{};                    // the longest that is known
    bool supplied = false;                    // there is a relay, or a source with room
  };

  Fetcher(const site::Caps& caps, const catalogue::Catalogue& catalogue, assemble::Assembler& assembler,
          const assemble::Reputation& reputation, Random& random, assemble::Accuser& accuser)
      : catalogue_(catalogue),
        assembler_(assembler),
        downlink_(caps),
        watchdog_(assembler, downlink_, requests_, random, accuser),
        planner_(catalogue, assembler, reputation, downlink_, requests_, random) {}

  void add(const std::shared_ptr<wire::Neighbour>& neighbour) { parents_.add(neighbour->connection(), {neighbour}); }
  void remove(link::ConnectionId connection);
  void set_caps(const site::Caps& caps) { downlink_.set_caps(caps); }
  void set_near(link::ConnectionId connection, bool near) { parents_.at(connection).near = near; }
  void set_redirect(link::ConnectionId connection, const Redirect& to) { parents_.at(connection).redirect = to; }
  // It lacks the processor time for all that its links could bring.
  void set_strained(bool strained) { strained_ = strained; }
  void set_readable(double rate) { downlink_.set_readable(rate); }
  // The bytes that metered links may still bring.
  void set_allowance(double bytes) { allowance_ = bytes; }
  void open(wire::Slot slot, const bundle::SignedHead& head) { transfers_.add(slot, {Bitmap(head->segment_count)}); }
  void close(wire::Slot slot);
  // Ends all requests made of that peer.
  void withdraw_from(const link::PeerId& peer);

  void on_datagram(Time now, std::size_t bytes, bool of_cast) {
    downlink_.on_datagram(now, bytes, of_cast, lacking_ > 0);
  }
  // What a neighbour sends.
  assemble::Assembler::Outcome on_data(Time now, link::ConnectionId connection, ByteView message) {
    return receiver_.on_data(now, parents_.at(connection), transfers_, message);
  }
  void on_report(Time now, link::ConnectionId connection, const wire::Report& report, std::uint32_t packet_bytes);
  // `first` says that this peer had not heard of the version.
  void on_head(link::ConnectionId connection, wire::Slot its_slot, const bundle::SignedHead& head, bool first,
               bool greeted = false);
  void on_note(Time now, link::ConnectionId connection, const wire::CloseNote& note);
  void on_note(Time now, link::ConnectionId connection, const wire::StageNote& note);
  void on_relay(link::ConnectionId connection, wire::Slot slot) { parents_.at(connection).offers.on_relay(slot); }
  void on_note(Time now, link::ConnectionId connection, const wire::MarkNote& note);
  void on_note(Time now, link::ConnectionId connection, const wire::RefuseNote& note);
  void on_note(Time now, link::ConnectionId connection, const wire::WayNote& note);

  // One round: ends the requests that are over, makes new ones, and renews the grants.
  PlanOutcome plan(Time now, const site::Policy& policy);
  // How often the parent needs a report to go on sending. Nothing if it has no requests.
  [[nodiscard]] std::optional<Duration> report_interval(const Parent& parent) const;
  // Adds the requests and the grant.
  void fill(Time now, link::ConnectionId connection, wire::Report& report);
  // What to tell neighbours of this peer's way to a version's source.
  [[nodiscard]] wire::Way way(wire::Slot slot) const { return transfers_.at(slot).hops.way(assembler_.at(slot)); }
  // What the accused relay has said since.
  [[nodiscard]] assemble::Reputation::Testimony testimony(const assemble::Reputation::Case& open) const;
  // Whether these were recoded by a relay that has since given up that segment.
  [[nodiscard]] bool is_retracted(const assemble::Reputation::Case& packets) const;

  // Every neighbour, whether or not it has requests.
  [[nodiscard]] const Parents& parents() const { return parents_; }
  [[nodiscard]] std::uint32_t active_parents() const {
    return static_cast<std::uint32_t>(std::ranges::count_if(parents_, &Parent::active));
  }
  [[nodiscard]] const Transfer& transfer(wire::Slot slot) const { return transfers_.at(slot); }
  [[nodiscard]] const Upstream& upstream() const { return upstream_; }
  [[nodiscard]] const Downlink& downlink() const { return downlink_; }
  [[nodiscard]] const site::Sides<std::uint64_t>& useful_packets() const { return receiver_.useful_packets(); }
  // The best rate at which batches have come from any outsider, or zero.
  [[nodiscard]] double widest_from_outside() const;
  // Of the segments that are wanted and have no piece yet.
  [[nodiscard]] double unopened_bytes() const;
  // The share that is still to come of the version that lacks most, as of the latest round.
  [[nodiscard]] double lacking() const { return lacking_; }

 private:
  [[nodiscard]] const Offer* offer_of(const assemble::Reputation::Case& open) const;
  void review_hops(Time now, const site::Policy& policy);
  [[nodiscard]] bool is_eager(const assemble::Piece& piece) const;

  const catalogue::Catalogue& catalogue_;
  assemble::Assembler& assembler_;
  Parents parents_;
  Transfers transfers_;
  Downlink downlink_;
  Requests requests_{assembler_};
  Receiver receiver_{assembler_, downlink_};
  Watchdog watchdog_;
  Planner planner_;
  Upstream upstream_;
  std::map<bundle::VersionId, double> source_delays_;  // even of a source that has only turned this peer away
  bool strained_ = false;
  double lacking_ = 1, allowance_ = rate::kUnlimited;
};

}  // namespace kestrel::fetch
