#include "swarm/fetch/fetcher.hpp"

namespace kestrel::fetch {
namespace {

using Testimony = assemble::Reputation::Testimony;

// Where losses come in runs, a parent misses many reports in a row. While it seems to, they go up to so many times as
// often.
constexpr double kHasteMax = 8, kOverdue = 2;
constexpr Duration kHastenedMin = 8ms;
constexpr std::size_t kEagerPagesMax = 4, kSourceDelaysMax = 64;

double share_lacking(const assemble::Assembly& assembly) {
  if (!assembly.wanting()) return 0;
  if (!assembly.blobs) return 1;
  double segments = assembly.segments.unopened().count();
  for (const auto& [segment, piece] : assembly.pieces)
    segments += piece->missing() / (piece->missing() + piece->decoder().rank() + 1e-9);
  return segments / std::max(assembly.segments.size(), 1U);
}

// The mates that fetch by unicast too, and are not well ahead. One that alone loses much soon has none.
std::size_t count_crowd(const assemble::Assembler& assembler, const Parents& parents) {
  constexpr std::uint32_t kPartsOfLead = 10;
  std::size_t crowd = 0;
  for (const assemble::Assembly& assembly : assembler.assemblies()) {
    if (!assembly.wanting() || assembly.on_cast.near) continue;
    const Bitmap& held = assembly.segments.marks()[wire::Mark::held];
    const std::uint32_t most = held.count() + held.size() / kPartsOfLead + 1;
    const auto is_level = [&](const Parent& parent) {
      const Offer* offer = parent.near ? parent.offers.find(assembly.head.id()) : nullptr;
      return offer != nullptr && !offer->whole() && offer->marks[wire::Mark::held].count() <= most;
    };
    crowd = std::max<std::size_t>(crowd, std::ranges::count_if(parents, is_level));
  }
  return crowd;
}

// A site that has siblings well before that parent shares a link with them, which may be full while its own is not.
bool lies_past_shared_link(const Parent& parent, const Parents& parents) {
  const auto is_before = [&](const Parent& other) {
    return other.sibling && other.path().rtt_best() < parent.path().rtt_best() * 4 / 5;
  };
  return !parent.near && !parent.sibling && std::ranges::any_of(parents, &Parent::near) &&
         std::ranges::any_of(parents, is_before);
}

}  // namespace

void Fetcher::remove(link::ConnectionId connection) {
  requests_.forget(parents_.at(connection));
  parents_.remove(connection);
}

void Fetcher::close(wire::Slot slot) {
  for (Parent& parent : parents_)
    requests_.end(parent, [&](const OpenRequest& request) { return request.piece->slot() == slot; });
  transfers_.remove(slot);
}

void Fetcher::withdraw_from(const link::PeerId& peer) {
  for (Parent& parent : parents_) {
    if (parent.remote().id == peer) requests_.end_all(parent);
  }
}

void Fetcher::on_report(Time now, link::ConnectionId connection, const wire::Report& report,
                        std::uint32_t packet_bytes) {
  Parent& parent = parents_.at(connection);
  downlink_.on_report(parent.near, packet_bytes);
  if (parent.path().young(now)) {
    constexpr std::size_t kWitnessesMax = 64;  // of the thousands that a hub may have
    std::vector<const rate::Path*> others;
    for (auto other = parents_.begin(); other != parents_.end() && others.size() < kWitnessesMax; ++other)
      others.push_back(&other->path());
    parent.neighbour->path().compare(now, others);
  }
  parent.promised_rate = report.child_rate;
  parent.uplink_rate = report.uplink;
  parent.weak = report.weak;
  parent.gets_narrow = report.gets_narrow;
  if (report.reading) parent.reading_at = now;
  parent.busy_until = report.busy ? now + 1s + 2 * parent.path().rtt() : kLongAgo;
}

void Fetcher::on_head(link::ConnectionId connection, wire::Slot its_slot, const bundle::SignedHead& head, bool first,
                      bool greeted) {
  Parent& parent = parents_.at(connection);
  // It could not serve the version that this one has replaced.
  if (parent.offers.on_head(its_slot, head, first, greeted)) parent.reliability.forgive();
}

void Fetcher::on_note(Time /*now*/, link::ConnectionId connection, const wire::CloseNote& note) {
  Parent& parent = parents_.at(connection);
  parent.offers.on_close(note.slot);
  parent.reliability.forgive();
  requests_.end(parent, [&](const OpenRequest& request) { return request.parent_slot == note.slot; });
}

void Fetcher::on_note(Time /*now*/, link::ConnectionId connection, const wire::StageNote& note) {
  parents_.at(connection).offers.on_stage(note);
}

void Fetcher::on_note(Time /*now*/, link::ConnectionId connection, const wire::MarkNote& note) {
  Parent& parent = parents_.at(connection);
  const Offer* offer = parent.offers.on_marks(note);
  if (offer == nullptr) return;
  if (note.mark == wire::Mark::held && !note.value) parent.reliability.forgive();  // it has owned up to a loss
  const catalogue::Version* version = catalogue_.find(offer->version);
  if (version == nullptr || !note.value || note.mark == wire::Mark::given) return;
  const auto& pieces = assembler_.at(version->slot).pieces;
  for (auto at = pieces.lower_bound(note.first); at != pieces.end() && at->first < note.first + note.count; ++at)
    requests_.stop_avoiding(at->second, parent);
}

void Fetcher::on_note(Time now, link::ConnectionId connection, const wire::RefuseNote& note) {
  watchdog_.on_refusal(now, parents_.at(connection), note, parents_);
}

void Fetcher::on_note(Time /*now*/, link::ConnectionId connection, const wire::WayNote& note) {
  Parent& parent = parents_.at(connection);
  const Offer* offer = parent.offers.on_way(note);
  if (offer == nullptr || note.way.delay > 0) return;
  if (source_delays_.size() == kSourceDelaysMax) source_delays_.clear();
  double& delay = source_delays_.try_emplace(offer->version, rate::kUnlimited).first->second;
  delay = std::min(delay, to_seconds(parent.path().rtt_best()));
}

void Fetcher::review_hops(Time now, const site::Policy& policy) {
  upstream_ = {};
  for (const assemble::Assembly& assembly : assembler_.assemblies()) {
    if (!assembly.wanting()) continue;
    const bool held_up = strained_ || !assembler_.room().for_whole;
    const double own_limit = (held_up ? downlink_.through() : downlink_.cap()) * (1 - downlink_.loss().share);
    Hops& hops = transfers_.at(assembly.slot).hops;
    if (const auto met = source_delays_.extract(assembly.head.id())) hops.on_source(met.mapped());
    if (const double delay = hops.way(assembly).delay; delay != rate::kUnlimited)
      upstream_.source_rtt = std::max(upstream_.source_rtt, from_seconds(delay));
    hops.review(now, {assembly, parents_, requests_, downlink_, policy.reach != site::Reach::inside, own_limit});
  }
  for (Parent& parent : parents_) {
    parent.passed_over = !parent.near;
    parent.sibling = parent.relay = false;
    for (const assemble::Assembly& assembly : assembler_.assemblies()) {
      if (!assembly.lacking()) continue;
      const Offer* offer = assembly.wanting() ? parent.offers.find(assembly.head.id()) : nullptr;
      // One that passes nothing on for now must be able to say when it does.
      parent.passed_over &= offer != nullptr && offer->passed_over() && !offer->in_reserve && offer->way.rate > 0;
      parent.sibling |= offer != nullptr && offer->role == Role::sibling;
      parent.relay |= offer != nullptr && offer->role == Role::relay;
      upstream_.supplied |= offer != nullptr && !parent.near && Hops::supplies(now, parent, *offer);
    }
    if (!parent.relay || parent.near) continue;
    if (!upstream_.relay || parent.path().rtt_best() < parents_.at(*upstream_.relay).path().rtt_best())
      upstream_.relay = parent.connection();
  }
}

PlanOutcome Fetcher::plan(Time now, const site::Policy& policy) {
  // The first blob may come in one batch, which must be measured before its request ends.
  if (downlink_.through() == 0) downlink_.update_grants(now, parents_);
  watchdog_.review(now, parents_);
  review_hops(now, policy);
  downlink_.set_crowd(count_crowd(assembler_, parents_), policy.gateway);
  requests_.estimate(now, parents_, downlink_.loss());  // to see who needs work, and which pieces are late
  const PlanOutcome outcome = planner_.plan(now, parents_, transfers_, policy, strained_);
  downlink_.update_grants(now, parents_);
  requests_.estimate(now, parents_, downlink_.loss());  // to split needs by the new requests and grants
  lacking_ = 0;
  for (const assemble::Assembly& assembly : assembler_.assemblies())
    lacking_ = std::max(lacking_, share_lacking(assembly));
  return outcome;
}

std::optional<Duration> Fetcher::report_interval(const Parent& parent) const {
  if (!parent.active()) return std::nullopt;
  const assemble::Piece& first = *parent.requests.front().piece;
  const bool hurry = first.is_page() || transfers_.at(first.slot()).ending;
  const Duration interval = parent.inflow.report_interval() / (hurry ? 2 : 1);
  // Until data flows there is nothing new to say, and a camp's repeats would fill its uplink.
  const Duration rtt = parent.path().rtt();
  const Duration least = parent.inflow.through() == 0 ? rtt / 4 : std::min<Duration>(rtt / 8, 50ms);
  const Duration usual = std::max<Duration>({interval, least, 2ms});
  const bool overdue = parent.neighbour->reported_at() - parent.delivered_at > rtt + kOverdue * usual;
  if (!overdue && !parent.inflow.sender_deaf()) return usual;
  const double haste = std::min(1 + downlink_.intake(parent.near).loss().burstiness(), kHasteMax);
  return std::max(from_seconds(to_seconds(usual) / haste), std::min(usual, kHastenedMin));
}

bool Fetcher::is_eager(const assemble::Piece& piece) const {
  if (!piece.is_page()) return transfers_.at(piece.slot()).ending;
  return !piece.segment() && assembler_.at(piece.slot()).pages.size() <= kEagerPagesMax;
}

void Fetcher::fill(Time now, link::ConnectionId connection, wire::Report& report) {
  constexpr double kPacketsPastAllowance = 16;  // so that its end is reached
  constexpr double kStreamSeconds = 3, kStreamPacketsMin = 200;
  Parent& parent = parents_.at(connection);
  report.gets_narrow = assembler_.narrow();
  if (!parent.active()) return;
  report.relayed = std::ranges::any_of(parents_, [&](const Parent& other) {
    const Offer* offer = other.active() ? other.offers.find(other.requests.front().version) : nullptr;
    return offer != nullptr && other.near == parent.near && !offer->marks[wire::Mark::held].all();
  });
  // What the relays have spoilt is not to be left to them.
  report.relayed &=
      std::ranges::none_of(parent.requests, [](const OpenRequest& open) { return open.piece->failures() > 0; });
  report.feedback = parent.inflow.feedback(now);
  report.feedback->has_room &= !lies_past_shared_link(parent, parents_);
  // A need includes what is on its way, so no buffer along the path can take the allowance past its end.
  double packets = rate::kUnlimited;
  if (allowance_ != rate::kUnlimited && parent.costs()) {
    const auto shares = std::ranges::count_if(parents_, [](const Parent& it) { return it.active() && it.costs(); });
    packets = allowance_ * parent.arriving_share(downlink_.intake(false, parent.uplink()).loss()) / rate::kPacketBytes /
                  static_cast<double>(shares) +
              kPacketsPastAllowance;
  }
  // What waits in a proxy's buffer for much longer would pass the end of the hours, or be taken for lost and sent
  // again.
  if (parent.path().streamed() && (packets != rate::kUnlimited || parent.neighbour->toll().timed))
    packets = std::min(packets, kStreamPacketsMin + kStreamSeconds * parent.inflow.through() / rate::kPacketBytes);
  for (const OpenRequest& request : parent.requests) {
    report.requests.push_back(statement_of(parent, request, is_eager(*request.piece), packets));
    packets = std::max(packets - request.piece->missing() * request.share, 0.0);
  }
}

const Offer* Fetcher::offer_of(const assemble::Reputation::Case& open) const {
  // A retraction reaches only the connection that carried the packets, and lasts only as long as their offer.
  const auto relay = std::ranges::find_if(parents_, [&](const Parent& parent) {
    return parent.remote().salt == open.relay.connection_salt && parent.remote().id == open.relay.peer;
  });
  const catalogue::Version* version = catalogue_.versions().find(open.slot);
  const Offer* offer = relay != parents_.end() && version != nullptr ? relay->offers.find(version->head.id()) : nullptr;
  return offer != nullptr && offer->number < open.relay.offers_made ? offer : nullptr;
}

bool Fetcher::is_retracted(const assemble::Reputation::Case& packets) const {
  const Offer* offer = packets.relay.recoded ? offer_of(packets) : nullptr;
  return offer != nullptr && offer->retracted.test(packets.segment);
}

Testimony Fetcher::testimony(const assemble::Reputation::Case& open) const {
  const Offer* offer = offer_of(open);
  if (offer == nullptr || offer->retracted.test(open.segment)) return Testimony::retracted;
  return offer->holds(open.segment) ? Testimony::held : Testimony::pending;
}

double Fetcher::widest_from_outside() const {
  double widest = 0;
  for (const Parent& parent : parents_) widest = std::max(widest, parent.near ? 0 : parent.inflow.link());
  return widest;
}

double Fetcher::unopened_bytes() const {
  double bytes = 0;
  for (const assemble::Assembly& assembly : assembler_.assemblies()) {
    if (assembly.wanting()) bytes += 1.0 * assembly.segments.unopened().count() * assembly.segment_bytes_mean();
  }
  return bytes;
}

}  // namespace kestrel::fetch
