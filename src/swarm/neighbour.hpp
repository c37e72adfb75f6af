// All that this peer knows of one neighbour: what it holds, and the data flowing each way.
#pragma once

#include "rate/train_schedule.hpp"
#include "swarm/note_stream.hpp"
#include "swarm/transfer.hpp"

namespace kestrel::swarm {

// What a neighbour has said about one of its versions.
struct Offer {
  Slot slot;
  std::string name;
  bundle::VersionId version;
  Marks marks;
  Stage stage = Stage::head;
  bool first = false;  // this peer learnt of the version from it
  std::vector<std::uint32_t> suggested;
  Bitmap retracted;  // segments that it started and then gave up as spoilt. Empty until the first
};

// What a neighbour has been told about one of this peer's versions.
struct Told {
  Slot slot;
  Marks marks;
  Stage stage = Stage::head;
  std::uint64_t revision = 0;
};

// One of this peer's asks of a parent.
struct Order {
  AskId id;
  Transfer* transfer;
  Slot slot;  // the parent's
  std::shared_ptr<Piece> piece;
  Ask::Mode mode;
  Time made_at;
  std::array<std::uint8_t, code::kGroupsMax> useless{};  // recoded packets of each group that added nothing
  double seconds_left = 0;                               // were this parent to finish the piece alone
  double share = 1;                                      // its part of the need, when parents split a piece
};

// A neighbour as a source of data.
struct Parent {
  // An order that has ended, whose packets may still be on their way.
  struct Closed {
    AskId id;
    Slot slot;
    bool of_page, takes_recoded;
    std::weak_ptr<Piece> piece;

    static Closed of(const Order& order) {
      return {order.id, order.transfer->slot, order.piece->is_page, order.mode != Ask::Mode::whole, order.piece};
    }
  };
  std::vector<Order> orders;  // by rising id
  std::vector<Closed> closed;
  AskId next_id = 0;
  rate::Inflow inflow;
  Time delivered_at = kLongAgo;  // its latest useful packet, or the first order after a rest
  Time rests_until = kLongAgo;
  int stalls = 0;         // in a row
  int broken_claims = 0;  // times that it answered but did not deliver what it offers, less times that it did
  bool ever_sent = false;
  int failures = 0;                  // stalls and refusals since its latest packet, while it surely heard this peer
  Time failing_since = kNever;       // the first of those
  bool named = false;                // for them
  Time questioned_until = kLongAgo;  // a stall or refusal is a failure if it has confirmed all notes by then
  Time busy_until = kLongAgo;
  double promised_rate = 3e5;  // what it last said that one more child would get

  [[nodiscard]] Order* order(AskId id) {
    const auto found = std::ranges::find(orders, id, &Order::id);
    return found == orders.end() ? nullptr : &*found;
  }
  void forgive() {
    failures = 0;
    failing_since = kNever;
    named = false;
    questioned_until = kLongAgo;
  }
  // The connection must then end, since an id may not be used twice on it.
  [[nodiscard]] bool out_of_ids() const { return next_id == UINT16_MAX - 1; }
  // Whether to count on what it offers.
  [[nodiscard]] bool dependable() const { return stalls < 2 && broken_claims < 3; }
};

// One of a child's asks of this peer.
struct Duty {
  Ask ask;
  Transfer* transfer;
  bundle::BlobRef blob;
  std::shared_ptr<const code::Layout> layout;
  SharedBytes bytes;  // null until read, and while the segment is unfinished
  bool reading = false;
  GroupCounts in_flight;
  std::uint32_t in_flight_total = 0, need_total = 0;
};

// A neighbour as a receiver of data.
struct Child {
  struct Sent {
    Time at;
    AskId ask;
    std::uint8_t group;
  };
  std::vector<Duty> duties;  // by rising id
  std::vector<Sent> in_flight;
  std::vector<bundle::BlobRef> reads;  // asked of the store for this child, and not answered yet
  std::uint16_t next_sequence = 0;
  int highest_ask = -1;
  rate::TrainSchedule trains;
  rate::Feedback feedback;
  rate::Bucket bucket;
  Time asked_at = kLongAgo, sent_at = kLongAgo, spilled_at = kLongAgo, admitted_at = kLongAgo;
  bool drained = false;  // nothing to send until a report, a read or a new packet changes that

  [[nodiscard]] Duty* duty(AskId id) {
    const auto found = std::ranges::find(duties, id, [](const Duty& known) { return known.ask.id; });
    return found == duties.end() ? nullptr : &*found;
  }
};

struct Neighbour {
  Neighbour(link::ConnectionId id, const link::Remote& its_remote)
      : connection(id), remote(its_remote), path(its_remote.rtt) {}

  link::ConnectionId connection;
  const link::Remote& remote;
  rate::Path path;
  bool near = false;            // in this peer's site
  bool vouched_for = false;     // it takes this peer for a member of its site, or members take it for one
  bool redirected = false;      // an outsider that is sent to the gateway for what this peer is still fetching
  bool was_redirected = false;  // at the site's last poll
  bool redirects = false;       // it has sent this peer to its own gateway

  std::vector<Offer> offers;
  std::vector<Told> told;  // for the first so many of State::transfers, in the same order
  NoteStream notes;
  bool wants_news = true, news_requested = true;
  std::uint16_t serial_sent = 0;
  std::optional<std::uint16_t> serial_heard;
  Time reported_at = kLongAgo, report_heard_at = kLongAgo;
  int urgent_reports = 0;  // to send in quick succession, so that one gets through

  Parent parent;
  Child child;

  [[nodiscard]] Offer* offer(const Transfer& transfer) {
    const auto found = std::ranges::find(offers, transfer.head.id(), &Offer::version);
    return found == offers.end() ? nullptr : &*found;
  }
  [[nodiscard]] Told* told_of(const Transfer& transfer) {
    const auto found = std::ranges::find(told, transfer.slot, &Told::slot);
    return found == told.end() ? nullptr : &*found;
  }
  [[nodiscard]] bool hears_of(const Transfer& transfer) const {
    return wants_news && !(redirected && transfer.wanting());
  }
  void report_soon(int times = 2) { urgent_reports = std::max(urgent_reports, times); }
};

}  // namespace kestrel::swarm
