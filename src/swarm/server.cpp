#include "swarm/server.hpp"

#include "swarm/duties.hpp"

namespace kestrel::swarm {
namespace {

constexpr Duration kAbandonAfter = 5s;
constexpr std::size_t kInFlightMax = 30'000;  // under half of the sequence numbers
constexpr double kReadAheadSeconds = 0.3, kReadAheadBytesMax = 8e6;
constexpr std::uint64_t kChildBlobBytesMax = 40 << 20;      // however little it needs of each blob
constexpr std::uint32_t kSuggestWithinBytes = 256'000'000;  // inside a Picker's window, or children would pass it over
constexpr int kRoundsMax = 4;                               // in one poll, so that input is read between them

bool listening(const Neighbour& neighbour, Time now) {
  return now - neighbour.child.asked_at < 1s + neighbour.path.rtt();
}

// An ask ends by being left out, unless the report had no room for it.
bool still_asks(const Report& report, AskId id) {
  if (report.more_asks && (report.asks.empty() || id > report.asks.back().id)) return true;
  return std::ranges::binary_search(report.asks, id, {}, &Ask::id);
}

}  // namespace

void Server::on_report(Time now, Neighbour& neighbour, Report& report) {
  Child& child = neighbour.child;
  std::erase_if(child.duties, [&](const Duty& duty) { return !still_asks(report, duty.ask.id); });
  if (!report.feedback) return child.in_flight.clear();
  take_feedback(now, neighbour, report);
  for (Ask& ask : report.asks) {
    if (Duty* duty = child.duty(ask.id)) {
      if (!restate(*duty, std::move(ask))) ++state_.malformed;
    } else if (ask.id > child.highest_ask) {
      child.highest_ask = ask.id;
      take_ask(now, neighbour, std::move(ask));
    }
  }
  if (!child.duties.empty()) next_send_ = now;
}

void Server::take_feedback(Time now, Neighbour& neighbour, const Report& report) {
  Child& child = neighbour.child;
  child.feedback = *report.feedback;
  child.asked_at = now;
  child.drained = false;
  // Packets can overtake each other, and a queue can grow: only those well before the echo are surely lost.
  const Duration doubt = 10ms + neighbour.path.rtt() / 16 + from_seconds(3 * child.feedback.noise);
  settle(child, child.feedback.sequence, report.echo ? now - rate::age_of(*report.echo, now) - doubt : kLongAgo);
  const bool flowing = now - child.sent_at < neighbour.path.rtt() + 100ms;
  if (flowing) admission_.outlet(neighbour.near).on_feedback(now, child.feedback);
}

void Server::take_ask(Time now, Neighbour& neighbour, Ask ask) {
  Child& child = neighbour.child;
  const AskId id = ask.id;
  auto duty = child.duties.size() < Report::kAsksMax ? make_duty(state_, std::move(ask)) : std::nullopt;
  if (!duty || !supply(state_, child, *duty, false)) return refuse(neighbour, id, RefuseNote::Reason::lacking);
  Transfer& transfer = *duty->transfer;
  // The top page is small, and nobody can do anything without it.
  if (duty->blob != transfer.head->root) {
    if (child.admitted_at == kLongAgo) take_stock(now);
    if (!admission_.admit(now, neighbour)) return refuse(neighbour, id, RefuseNote::Reason::busy);
  }

  if (std::ranges::find(turns_, &neighbour) == turns_.end()) turns_.push_back(&neighbour);
  serving_ = true;
  if (!duty->ask.page) transfer.handed_out.set(*duty->ask.segment);
  child.duties.push_back(std::move(*duty));
  if (!transfer.wanting() && neighbour.notes.has_room()) suggest_segment(neighbour, transfer);
}

// Children choose the rarest segments that they can see, but only the holder knows what it has given to others.
void Server::suggest_segment(Neighbour& neighbour, Transfer& transfer) {
  if (transfer.handed_out.all()) return;
  const std::uint32_t span = kSuggestWithinBytes / transfer.segment_bytes_mean() + 1;
  const std::uint32_t segment = transfer.handed_out.draw(false, state_.random, span);
  transfer.handed_out.set(segment);
  neighbour.notes.push(SuggestNote{transfer.slot, segment});
}

void Server::take_stock(Time now) {
  Sides<Admission::Load> loads;
  std::erase_if(turns_, [&](Neighbour* neighbour) {
    Child& child = neighbour->child;
    if (now - child.asked_at > kAbandonAfter) {
      for (const Duty& duty : child.duties) refuse(*neighbour, duty.ask.id, RefuseNote::Reason::busy);
      child.duties.clear();
    }
    if (child.duties.empty()) {
      child.admitted_at = kLongAgo;
      return true;
    }
    if (listening(*neighbour, now)) loads[neighbour->near].add(*neighbour);
    return false;
  });
  serving_ = !turns_.empty();
  admission_.update(now, loads);
}

void Server::on_read(Time now, const store::BlobRead& read) {
  if (read.bytes) state_.cache.put(now, read.blob, read.bytes);
  for (const auto& neighbour : state_.neighbours) {
    Child& child = neighbour->child;
    const auto own = std::ranges::find(child.reads, read.blob);
    bool concerned = own != child.reads.end();
    if (concerned) child.reads.erase(own);
    std::erase_if(child.duties, [&](Duty& duty) {
      if (!duty.reading || duty.blob != read.blob || duty.transfer->head.id() != read.version) return false;
      concerned = true;
      duty.reading = false;
      duty.bytes = read.bytes;
      if (!read.bytes) refuse(*neighbour, duty.ask.id, RefuseNote::Reason::lacking);
      return !read.bytes;
    });
    if (!concerned) continue;
    child.drained = false;
    next_send_ = now;
  }
}

void Server::on_holdings_changed() {
  const auto has_blob = [](const Duty& duty) { return duty.bytes != nullptr; };
  for (Neighbour* neighbour : turns_) {
    Child& child = neighbour->child;
    if (!child.drained || std::ranges::all_of(child.duties, has_blob)) continue;
    child.drained = false;
    next_send_ = kLongAgo;
  }
}

void Server::forget(const Transfer& transfer) {
  for (Neighbour* neighbour : turns_) {
    std::erase_if(neighbour->child.duties, [&](const Duty& duty) { return duty.transfer == &transfer; });
  }
}

Time Server::poll(Time now) {
  if (!serving_) return kNever;
  if (admission_.update_due(now)) take_stock(now);
  for (int round = 0; round < kRoundsMax && now >= next_send_; ++round) serve_round(now);
  return std::clamp(next_send_, now + 1us, now + 100ms);
}

// A child that is sent something goes to the back of the line.
void Server::serve_round(Time now) {
  next_send_ = kNever;
  auto turn = turns_.begin();
  for (std::size_t waiting = turns_.size(); waiting > 0; --waiting) {
    Neighbour& neighbour = **turn;
    const std::uint16_t sequence = neighbour.child.next_sequence;
    next_send_ = std::min(next_send_, serve(now, neighbour));
    if (neighbour.child.next_sequence == sequence) {
      ++turn;
    } else {
      std::rotate(turn, turn + 1, turns_.end());
    }
  }
}

Time Server::serve(Time now, Neighbour& neighbour) {
  Child& child = neighbour.child;
  if (child.drained || !listening(neighbour, now) || child.in_flight.size() > kInFlightMax) return kNever;
  const Transmitter::Burst burst = transmitter_.next_burst(now, neighbour);
  if (burst.ready_at > now) return burst.ready_at;
  const int sent = work_through(now, neighbour, burst.packets);
  child.trains.on_burst(now, sent, child.next_sequence);
  child.drained = sent < burst.packets;
  return child.drained ? kNever : now;
}

int Server::work_through(Time now, Neighbour& neighbour, int packets_max) {
  Child& child = neighbour.child;
  const double read_ahead = std::min(kReadAheadSeconds * child.feedback.grant, kReadAheadBytesMax) + rate::kPacketBytes;
  int sent = 0;
  double bytes_ahead = 0;        // still to send, of the blobs so far
  std::uint64_t blob_bytes = 0;  // their whole size
  std::erase_if(child.duties, [&](Duty& duty) {
    if (!supply(state_, child, duty, bytes_ahead < read_ahead && blob_bytes < kChildBlobBytesMax)) {
      refuse(neighbour, duty.ask.id, RefuseNote::Reason::lacking);
      return true;
    }
    sent += transmitter_.send(now, neighbour, duty, packets_max - sent);
    if (duty.bytes || duty.reading) {
      blob_bytes += duty.blob.bytes;
      bytes_ahead += std::max(0.0, 1.0 * duty.need_total - duty.in_flight_total) * rate::kPacketBytes;
    }
    return false;
  });
  return sent;
}

}  // namespace kestrel::swarm
