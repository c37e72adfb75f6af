// A neighbour as a receiver of data.
#pragma once

#include "core/code/strips.hpp"
#include "net/rate/outlet.hpp"
#include "swarm/serve/excerpt.hpp"
#include "swarm/wire/neighbour.hpp"

namespace kestrel::serve {

using Mode = wire::Request::Mode;

// The serving of one of a child's requests.
struct Upload {
  wire::Request request;  // with its need and ranks spelt out
  bundle::VersionId version;
  bundle::BlobRef blob;
  std::shared_ptr<const code::Layout> layout;
  SharedBytes bytes;  // null until read, and while the segment is unfinished
  bool reading = false;
  Charge charge;                   // for those
  std::optional<Excerpt> excerpt;  // in their place
  bool first_copy = false;         // to leave this source
  code::Opening opening;
  wire::GroupCounts in_flight;
  wire::GroupCounts passed;  // of each group of an unfinished segment: the packets here that are no news to the child
  std::uint32_t in_flight_total = 0, need_total = 0;

  [[nodiscard]] bool has_blob() const { return bytes || excerpt; }
  [[nodiscard]] bool awaits_disk() const { return reading || (excerpt && excerpt->is_reading()); }
  // What the group will lack once all that is on its way has come or been lost.
  [[nodiscard]] double left(std::uint32_t group, double loss) const {
    return request.need[group] - in_flight[group] * (1 - loss);
  }
  // Takes a newer statement of the request. Returns whether it fits the blob.
  bool restate(wire::Request newer);
  // A packet that the child cannot have is as good as a new mix, and costs no arithmetic. So each goes on once as it
  // came, and only losses are made good by recoding. Of the next `packets`, gives how many are news, and the first of
  // those among the group's `held`.
  std::pair<std::uint32_t, std::uint32_t> take_news(std::uint32_t group, std::uint32_t held, std::uint32_t packets,
                                                    bool wanted);
};

struct Child {
  struct Sent {
    Time at;
    wire::RequestId request;
    std::uint8_t group;
  };
  std::shared_ptr<wire::Neighbour> neighbour;
  bool near = false;            // in this peer's site
  bool relayed = false;         // as in its latest report
  bool weak = false;            // likewise
  bool dependent = false;       // it has few other peers to fetch from
  double need = 1, uplink = 0;  // as in its latest report
  double turn = 0;              // the packets sent to it, over its weight. The lowest goes first
  std::vector<Upload> uploads;  // by rising id
  std::vector<Sent> in_flight;
  std::vector<bundle::BlobRef> reads;  // submitted to the store for this child, and not answered yet
  std::uint16_t next_sequence = 0;
  // Processor time matters more than the few packets that sparse mixes waste, so the least is mixed.
  bool thrifty = false;
  int highest_request = -1;
  rate::Outflow outflow;
  Time requested_at = kLongAgo, sent_at = kLongAgo, admitted_at = kLongAgo;
  Time refused_since = kNever, refused_at = kLongAgo;  // for want of a place
  Time reading_since = kNever;                         // some upload has awaited its read since
  bool awaits_disk = false;                            // and it has been sent nothing for a while
  bool drained = false;  // nothing to send until a report, a read or a new packet changes that

  [[nodiscard]] const rate::Path& path() const { return neighbour->path(); }
  [[nodiscard]] const rate::Feedback& feedback() const { return outflow.feedback(); }
  // Since the second report that did not come was due. A thin flow is reported on seldom.
  [[nodiscard]] Duration silence(Time now) const {
    return now - requested_at - 2 * rate::report_interval(feedback().grant);
  }
  [[nodiscard]] bool admitted() const { return admitted_at != kLongAgo; }
  [[nodiscard]] bool takes_first_copy() const { return std::ranges::any_of(uploads, &Upload::first_copy); }
  // The bytes of first copies that it needs, beyond those that are likely to arrive.
  [[nodiscard]] double first_copy_backlog() const;
  [[nodiscard]] Upload* upload(wire::RequestId id) {
    const auto found = std::ranges::find(uploads, id, [](const Upload& known) { return known.request.id; });
    return found == uploads.end() ? nullptr : &*found;
  }
  // Forgets the packets that a report accounts for, whether they arrived or not: those before `sequence` and, if
  // it is drained, those sent before `horizon`.
  void settle(std::uint16_t sequence, Time horizon);
};

}  // namespace kestrel::serve
