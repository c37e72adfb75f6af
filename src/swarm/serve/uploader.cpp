#include "swarm/serve/uploader.hpp"

#include <ranges>

#include "net/rate/tuning.hpp"

namespace kestrel::serve {
namespace {

using Effort = BlobSource::Effort;
using Reason = wire::RefuseNote::Reason;

constexpr Duration kAbandonAfter = 5s;
constexpr Duration kAsksAgainWithin = 4s, kLongWait = 20s;  // of a child that is refused
constexpr Duration kExplainEvery = 100ms;                   // a quarter of the least patience of a child
constexpr std::size_t kInFlightMax = 30'000;                // under half of the sequence numbers
constexpr double kReadAheadSeconds = 0.3, kReadAheadBytesMax = 8e6;
constexpr std::size_t kFewChildren = 64;  // with more, one place is not worth counting them all again
// Blobs are held until their losses are made good, so a hub needs more than a laptop's budget: this much of its rate.
constexpr double kHeldSeconds = 0.5;
constexpr std::uint64_t kCeilingBytesMin = 96 << 20;   // two whole blobs each, for the usual most of 24 children
constexpr std::size_t kExcerptGroupsMin = 2;           // one to send while the next is read
constexpr int kChildBlobsMin = 2;                      // one to send, and one that awaits its child's report
constexpr int kRoundsMax = 4, kPollPacketsMax = 1024;  // in one poll, so that input is read between them
constexpr double kThriftRateMin = 6e6;                 // in all. Under it, mixing is a small part of the work
// A child that has taken less than its part may catch up by so much. The others would take a longer wait for a stall.
constexpr double kOwedSeconds = 0.03, kOwedPacketsMax = 32;

bool listening(const Child& child, Time now) {
  const Duration lost_reports = from_seconds(rate::lost_report_seconds(child.feedback().loss.burstiness()));
  return child.silence(now) < 1s + child.path().rtt() + lost_reports + child.path().lateness();
}

// A request ends by being left out, unless the report had no room for it.
bool still_requests(const wire::Report& report, wire::RequestId id) {
  if (report.more_requests && (report.requests.empty() || id > report.requests.back().id)) return true;
  return std::ranges::binary_search(report.requests, id, {}, &wire::Request::id);
}

void refuse(Child& child, wire::RequestId id, Reason reason) {
  child.neighbour->tell(wire::RefuseNote{id, reason});
  child.neighbour->report_soon();
}

bool is_hidden(const assemble::Assembly& assembly, const Child& child) {
  return assembly.is_hidden_from(child.near) || child.neighbour->is_barred(child.near);
}

}  // namespace

void Uploader::remove(link::ConnectionId connection) {
  end_uploads(children_.at(connection), [](const Upload&) { return true; });
  std::erase(turns_, &children_.at(connection));
  children_.remove(connection);
}

void Uploader::close(wire::Slot slot) {
  for (Child& child : children_)
    std::erase_if(child.uploads, [&](const Upload& upload) { return upload.request.slot == slot; });
  served_.remove(slot);
}

void Uploader::fill(link::ConnectionId connection, wire::Report& report) const {
  const Child& child = children_.at(connection);
  report.busy = admission_.shuts_out(child);
  report.uplink = admission_.usable_rate(child.near);
  report.weak = weak_;
  report.reading = child.awaits_disk;
  report.child_rate = std::max(admission_.child_rate(child.near), child.path().streamed() ? child.feedback().grant : 0);
}

int Uploader::on_report(Time now, link::ConnectionId connection, wire::Report& report) {
  Child& child = children_.at(connection);
  child.relayed = report.relayed;
  child.weak = report.weak;
  child.need = report.need;
  child.uplink = report.uplink;
  end_uploads(child, [&](const Upload& upload) { return !still_requests(report, upload.request.id); });
  if (!report.feedback) {
    child.in_flight.clear();
    return 0;
  }
  take_feedback(now, child, report);
  child.thrifty = report.weak || weak_ || through() > kThriftRateMin;
  int malformed = 0;
  for (wire::Request& request : report.requests) {
    if (Served* served = served_.find(request.slot)) served->requested_at = now;
    if (Upload* upload = child.upload(request.id)) {
      malformed += upload->restate(std::move(request)) ? 0 : 1;
    } else if (request.id > child.highest_request) {
      child.highest_request = request.id;
      take_request(now, child, std::move(request));
    }
  }
  if (!child.uploads.empty()) next_send_ = now;
  return malformed;
}

void Uploader::take_feedback(Time now, Child& child, const wire::Report& report) {
  const rate::Feedback& feedback = *report.feedback;
  wire::Neighbour& neighbour = *child.neighbour;
  admission_.outlet(child.near)
      .on_feedback(now, static_cast<rate::FlowId>(neighbour.connection()), child.outflow, neighbour.path(), feedback);
  child.requested_at = now;
  // Packets can overtake each other, and a queue can grow: only those well before the echo are surely lost.
  // At the end, a fresh mix is quicker than one that is stuck in a stream.
  const Duration late = child.path().lateness() / (std::ranges::any_of(report.requests, &wire::Request::eager) ? 8 : 1);
  const Duration doubt = 10ms + child.path().rtt() / 16 + std::max(late, feedback.patience);
  child.settle(feedback.sample.totals.settled, report.echo ? now - rate::age_of(*report.echo, now) - doubt : kLongAgo);
  child.drained = false;
}

void Uploader::take_request(Time now, Child& child, wire::Request request) {
  const wire::RequestId id = request.id;
  const bool has_room = child.uploads.size() < wire::Report::kRequestsMax;
  auto upload = has_room ? source_.upload_for(std::move(request)) : std::nullopt;
  if (!upload || !source_.supply(child, *upload, Effort::none)) return refuse(child, id, Reason::lacking);
  const assemble::Assembly& assembly = assembler_.at(upload->request.slot);
  if (is_hidden(assembly, child)) return refuse(child, id, Reason::busy);
  // The top page is small, and nobody can do anything without it.
  if (upload->blob != assembly.head->root) {
    if (!child.admitted() && turns_.size() <= kFewChildren) take_stock(now);
    if (is_outranked(child, *upload)) return refuse(child, id, Reason::busy);
    if (now - child.refused_at > kAsksAgainWithin) child.refused_since = now;
    if (jumps_the_line(now, child) || !admission_.admit(now, child)) {
      child.refused_at = now;
      return refuse(child, id, Reason::busy);
    }
    child.refused_at = kLongAgo;
  }

  if (child.uploads.empty() && std::ranges::count(turns_, &child) == 0) turns_.push_back(&child);
  serving_ = true;
  if (!upload->request.page && assembly.is_source()) {
    upload->first_copy = !assembly.segments.marks()[wire::Mark::given].test(*upload->request.segment);
    assembler_.give(assembly.slot, *upload->request.segment, true);
  }
  child.uploads.push_back(std::move(*upload));
}

// A free place goes to whoever asks first, unless one that has nowhere else to go has long been asking.
bool Uploader::jumps_the_line(Time now, const Child& child) const {
  if (child.admitted() || admission_.children() < 2) return false;
  return std::ranges::any_of(children_, [&](const Child& other) {
    return other.dependent && other.near == child.near && now - other.refused_at < kAsksAgainWithin &&
           other.refused_since < child.refused_since - kLongWait;
  });
}

// A full uplink is kept for the most urgent bundle that any child wants.
bool Uploader::is_outranked(const Child& child, const Upload& upload) const {
  const auto priority_of = [&](const Upload& of) { return assembler_.at(of.request.slot).standing.priority; };
  const bool may_be = std::ranges::any_of(assembler_.assemblies(), [&](const assemble::Assembly& assembly) {
    return assembly.standing.priority > priority_of(upload);
  });
  return may_be && admission_.saturated(child.near) && std::ranges::any_of(turns_, [&](const Child* other) {
           return other != &child && other->near == child.near && !other->drained && !other->uploads.empty() &&
                  priority_of(other->uploads.back()) > priority_of(upload);
         });
}

void Uploader::end_uploads(Child& child, const Selector& ends) {
  std::erase_if(child.uploads, [&](const Upload& upload) {
    if (!ends(upload)) return false;
    if (upload.first_copy && upload.need_total > upload.in_flight_total)
      assembler_.give(upload.request.slot, *upload.request.segment, false);
    return true;
  });
}

void Uploader::refuse_uploads(Child& child, const Selector& ends) {
  for (const Upload& upload : child.uploads | std::views::filter(ends)) refuse(child, upload.request.id, Reason::busy);
  end_uploads(child, ends);
}

// Children choose before they have heard of each other's choices, and ask again for what is merely late. One
// that has only sources for parents has no other way to get a segment.
void Uploader::refuse_second_copies(bool near) {
  for (Child* child : turns_) {
    if (child->near != near || !child->relayed) continue;
    refuse_uploads(*child, [&](const Upload& upload) {
      return !upload.first_copy && !upload.request.page && assembler_.at(upload.request.slot).is_source();
    });
  }
}

// A child takes silence for a dead parent. It would ask for something else, which the disk must then read too. If
// the store finds that a read has hung, the child is refused.
void Uploader::explain_slow_disk(Time now, Child& child) const {
  const bool reading = std::ranges::any_of(child.uploads, &Upload::awaits_disk);
  child.reading_since = reading ? std::min(child.reading_since, now) : kNever;
  child.awaits_disk = reading && now - std::max(child.reading_since, child.sent_at) >= kExplainEvery;
  if (child.awaits_disk && now - child.neighbour->reported_at() >= kExplainEvery) child.neighbour->report_soon(1);
}

void Uploader::take_stock(Time now) {
  site::Sides<Admission::Load> loads;
  std::erase_if(turns_, [&](Child* each) {
    Child& child = *each;
    if (child.silence(now) > kAbandonAfter + child.path().lateness() || admission_.overstays(now, child))
      refuse_uploads(child, [](const Upload&) { return true; });
    refuse_uploads(child, [&](const Upload& upload) { return is_hidden(assembler_.at(upload.request.slot), child); });
    explain_slow_disk(now, child);
    if (child.uploads.empty()) {
      child.admitted_at = kLongAgo;
      return true;
    }
    if (listening(child, now)) loads[child.near].add(child);
    return false;
  });
  serving_ = !turns_.empty();
  admission_.outlet(true).share_with(std::ranges::count_if(children_, &Child::near));
  admission_.update(now, loads);
  for (const bool near : {false, true}) {
    if (admission_.is_scarce(near)) refuse_second_copies(near);
  }
}

std::uint64_t Uploader::blob_budget() const {
  return std::max(assembler_.spare_bytes(), static_cast<std::uint64_t>(kHeldSeconds * through()));
}

std::uint64_t Uploader::ceiling() const {
  return std::max(kCeilingBytesMin, static_cast<std::uint64_t>(2 * kHeldSeconds * through()));
}

std::size_t Uploader::window(const Child& child, const Upload& upload) const {
  const double bytes = std::min(kReadAheadSeconds * child.feedback().grant, 1.0 * ceiling() / turns_.size());
  return std::max(kExcerptGroupsMin, static_cast<std::size_t>(bytes / Excerpt::group_bytes(*upload.layout)));
}

void Uploader::keep_under_ceiling(const Child& child, Upload& upload) {
  if (upload.bytes && held_bytes() > ceiling()) source_.cut(upload, child.feedback().loss, window(child, upload));
}

Time Uploader::trim_cache(Time now) {
  const std::uint64_t spare = assembler_.spare_bytes();
  source_.cache().set_room(spare - std::min(spare, held_bytes()));
  return source_.cache().trim(now);
}

void Uploader::on_read(Time now, const store::BlobRead& read) {
  source_.on_read(now, read);
  for (Child& child : children_) {
    bool concerned = std::erase(child.reads, read.blob) > 0;
    std::erase_if(child.uploads, [&](Upload& upload) {
      if (!upload.reading || upload.blob != read.blob || upload.version != read.version) return false;
      concerned = true;
      upload.reading = false;
      upload.bytes = read.bytes;
      if (!read.bytes) refuse(child, upload.request.id, read.only_plain ? Reason::only_plain : Reason::lacking);
      keep_under_ceiling(child, upload);
      return !read.bytes;
    });
    if (!concerned) continue;
    child.drained = false;
    next_send_ = now;
  }
}

void Uploader::on_read(Time now, const store::GroupsRead& read) {
  Child* child = children_.find(BlobSource::child_of(read.ticket));
  if (child == nullptr) return;
  const auto awaits = [&](const Upload& upload) { return upload.excerpt && upload.excerpt->awaits(read.ticket); };
  const auto upload = std::ranges::find_if(child->uploads, awaits);
  if (upload == child->uploads.end()) return;
  if (read.groups.empty()) {
    refuse(*child, upload->request.id, Reason::lacking);
    child->uploads.erase(upload);
  } else {
    upload->excerpt->take(read.groups);
  }
  child->drained = false;
  next_send_ = now;
}

void Uploader::on_holdings_changed() {
  if (!std::exchange(any_awaits_holdings_, false)) return;
  for (Child* child : turns_) {
    if (!child->drained || std::ranges::all_of(child->uploads, &Upload::has_blob)) continue;
    child->drained = false;
    next_send_ = kLongAgo;
  }
}

Time Uploader::poll(Time now) {
  if (!serving_) return kNever;
  if (admission_.update_due(now)) take_stock(now);
  packets_left_ = kPollPacketsMax;
  for (int round = 0; round < kRoundsMax && now >= next_send_ && packets_left_ > 0; ++round) serve_round(now);
  return std::clamp(next_send_, now + 1us, now + 100ms);
}

// A child that is sent something goes back in the line, and the further the less it weighs. Where the processor is the
// limit, a round is cut short, so the weights hold there too.
void Uploader::serve_round(Time now) {
  next_send_ = kNever;
  std::ranges::stable_sort(turns_, {}, &Child::turn);
  for (Child* child : turns_) next_send_ = std::min(next_send_, packets_left_ > 0 ? serve(now, *child) : now);
}

Time Uploader::serve(Time now, Child& child) {
  child.drained |= child.in_flight.size() > kInFlightMax;
  if (child.drained || !listening(child, now)) return kNever;
  const rate::Outlet::Batch batch = transmitter_.next_batch(now, child);
  if (batch.ready_at > now) return batch.ready_at;
  const double weight = admission_.weight(child);
  // Small batches keep a light child's turns frequent.
  const double part = admission_.saturated(child.near) ? weight : 1;
  const int most = std::min(batch.packets, std::max(2, static_cast<int>(part * batch.packets)));
  const int packets = work_through(child, most);
  child.drained = packets < most;
  packets_left_ -= packets;
  double& turn = turn_[child.near];
  turn = std::max(turn, child.turn);
  const double owed = kOwedSeconds * admission_.usable_rate(child.near) / rate::kPacketBytes;
  child.turn = std::max(child.turn, turn - std::min(owed, kOwedPacketsMax)) + packets / weight;
  transmitter_.send(now, child);
  any_awaits_holdings_ |= child.drained && !std::ranges::all_of(child.uploads, &Upload::has_blob);
  return child.drained ? kNever : now;
}

int Uploader::work_through(Child& child, int packets_max) {
  const double read_ahead =
      std::min(kReadAheadSeconds * child.feedback().grant, kReadAheadBytesMax) + rate::kPacketBytes;
  int sent = 0;
  double bytes_ahead = 0;        // still to send, of the blobs so far
  std::uint64_t blob_bytes = 0;  // their whole size
  int blobs = 0;
  const std::uint64_t budget = blob_budget();
  std::erase_if(child.uploads, [&](Upload& upload) {
    const bool fits = held_bytes() < budget || blobs < kChildBlobsMin || blob_bytes < budget / turns_.size() / 2;
    // A slow disk is kept at work while the blob before is sent.
    const bool due_soon = bytes_ahead < read_ahead || (child.awaits_disk && blobs < kChildBlobsMin);
    const Effort early = held_bytes() < ceiling() ? Effort::cache : Effort::none;
    if (!source_.supply(child, upload, !fits ? Effort::none : due_soon ? Effort::disk : early)) {
      refuse(child, upload.request.id, Reason::lacking);
      return true;
    }
    keep_under_ceiling(child, upload);
    if (sent < packets_max) {
      const int packets = transmitter_.add(child, upload, source_.unfinished(upload), packets_max - sent);
      served_.at(upload.request.slot).packets += packets;
      sent += packets;
    }
    if (upload.excerpt)
      source_.refill(child.neighbour->connection(), upload, child.feedback().loss, window(child, upload));
    if (upload.has_blob() || upload.reading) {
      ++blobs;
      blob_bytes += upload.blob.bytes;
      bytes_ahead += std::max(0.0, 1.0 * upload.need_total - upload.in_flight_total) * rate::kPacketBytes;
    }
    return false;
  });
  return sent;
}

}  // namespace kestrel::serve
