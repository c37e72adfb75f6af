// Serves children: takes their requests as uploads, and gives each child its turn with the Transmitter.
#pragma once

#include "swarm/serve/blob_source.hpp"
#include "swarm/serve/transmitter.hpp"

namespace kestrel::serve {

class Uploader {
 public:
  Uploader(const site::Caps& caps, link::UpCap& up_cap, const catalogue::Catalogue& catalogue,
           assemble::Assembler& assembler, Random& random, Outputs& outputs)
      : assembler_(assembler),
        source_(catalogue, assembler, outputs),
        admission_(caps),
        transmitter_(caps, up_cap, assembler.coder(), admission_, random) {}

  void add(const std::shared_ptr<wire::Neighbour>& neighbour) { children_.add(neighbour->connection(), {neighbour}); }
  void remove(link::ConnectionId connection);
  void set_caps(const site::Caps& caps) { admission_.set_caps(caps), transmitter_.set_caps(caps); }
  void set_near(link::ConnectionId connection, bool near) { children_.at(connection).near = near; }
  void open(wire::Slot slot, const bundle::SignedHead& head) { served_.add(slot, {head.id()}); }
  void close(wire::Slot slot);
  void set_dependent(link::ConnectionId connection, bool dependent) { children_.at(connection).dependent = dependent; }
  void set_queue(bool any_wait) { admission_.set_queue(any_wait); }

  // Takes the requests out of `report`. Returns how many of them were malformed.
  int on_report(Time now, link::ConnectionId connection, wire::Report& report);
  void on_read(Time now, const store::BlobRead& read);
  void on_read(Time now, const store::GroupsRead& read);
  void on_decoded(Time now, const bundle::BlobRef& blob, const SharedBytes& bytes) {
    source_.cache().put(now, blob, bytes);
  }
  // An unfinished segment gained a packet, or a segment was finished or lost.
  void on_holdings_changed();
  void set_strained(bool strained) { admission_.set_strained(strained); }
  void set_entering(double rate) { admission_.set_entering(rate); }
  // As in a report.
  void set_weak(bool weak) { admission_.set_weak(weak_ = weak); }
  // Says whether there is room for the neighbour as a child, and whether it waits for the disk.
  void fill(link::ConnectionId connection, wire::Report& report) const;

  // Each returns when to call it again.
  Time poll(Time now);
  Time trim_cache(Time now);
  [[nodiscard]] SharedBytes cached(const bundle::BlobRef& blob) { return source_.cache().get(blob); }

  // The latest data packet to that neighbour.
  [[nodiscard]] Time sent_at(link::ConnectionId connection) const { return children_.at(connection).sent_at; }
  [[nodiscard]] std::uint64_t packets_sent(wire::Slot slot) const { return served_.at(slot).packets; }
  // The latest report that requested anything of that version.
  [[nodiscard]] Time requested_at(wire::Slot slot) const { return served_.at(slot).requested_at; }
  void for_each_served(const std::invocable<const Child&> auto& visit) const {
    for (const Child* child : turns_) visit(*child);
  }
  [[nodiscard]] std::uint64_t held_bytes() const { return source_.held_bytes(); }
  [[nodiscard]] const Admission& admission() const { return admission_; }
  [[nodiscard]] double through() const { return serving_ ? admission_.through() : 0; }
  [[nodiscard]] double arrived_bytes() const {
    return admission_.outlet(false).arrived_bytes() + admission_.outlet(true).arrived_bytes();
  }
  [[nodiscard]] double delivered() const { return serving_ ? admission_.delivered() : 0; }

 private:
  using Selector = std::function<bool(const Upload&)>;
  // Of one version.
  struct Served {
    bundle::VersionId version;
    std::uint64_t packets = 0;
    Time requested_at = kLongAgo;
  };

  void take_feedback(Time now, Child& child, const wire::Report& report);
  void take_request(Time now, Child& child, wire::Request request);
  [[nodiscard]] bool jumps_the_line(Time now, const Child& child) const;
  [[nodiscard]] bool is_outranked(const Child& child, const Upload& upload) const;
  void end_uploads(Child& child, const Selector& ends);
  void refuse_uploads(Child& child, const Selector& ends);
  void refuse_second_copies(bool near);
  void explain_slow_disk(Time now, Child& child) const;
  // Drops the children that want nothing more, and tells Admission of the rest.
  void take_stock(Time now);
  [[nodiscard]] std::uint64_t blob_budget() const;
  // Past this, uploads keep only excerpts.
  [[nodiscard]] std::uint64_t ceiling() const;
  // How many groups an excerpt may have.
  [[nodiscard]] std::size_t window(const Child& child, const Upload& upload) const;
  void keep_under_ceiling(const Child& child, Upload& upload);
  void serve_round(Time now);
  // Sends one batch if it may. Returns when it could next send.
  Time serve(Time now, Child& child);
  // Goes through the child's uploads in order, and has the next blobs read. Returns how many packets it added to the
  // batch.
  int work_through(Child& child, int packets_max);

  assemble::Assembler& assembler_;
  BlobSource source_;
  Admission admission_;
  Transmitter transmitter_;
  wire::PerNeighbour<Child> children_;  // every neighbour
  IdMap<wire::Slot, Served> served_;
  std::vector<Child*> turns_;         // all that have uploads, in the order of Child::turn
  site::Sides<double> turn_;          // the highest that has been served
  bool serving_ = false;              // from the first upload until take_stock finds none
  bool any_awaits_holdings_ = false;  // a child is drained, and has an upload with no blob
  Time next_send_ = kNever;
  int packets_left_ = 0;  // in this poll
  bool weak_ = false;
};

}  // namespace kestrel::serve
