#include "fetch/fetcher.hpp"

namespace kestrel::fetch {
namespace {

using Testimony = assemble::Reputation::Testimony;

constexpr double kPacketsPerReport = 20;  // of a flow, and half as many when round trips set the time
// Where losses come in runs, a parent misses many reports in a row and meanwhile follows an old grant. They then go
// up to so many times as often, which ends each run sooner.
constexpr double kHasteMax = 8, kHastenedSecondsMin = 0.02;
// Even a few lost in a row starve a flow whose reports are further apart than this. On a lossy link it gets twice as
// many.
constexpr double kThinFlowSeconds = 0.1, kLossy = 0.15;
constexpr std::size_t kEagerPagesMax = 4;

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

void Fetcher::on_report(Time now, link::ConnectionId connection, const wire::Report& report) {
  Parent& parent = parents_.at(connection);
  parent.promised_rate = report.child_rate;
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
  if (version == nullptr || !note.value) return;
  const auto& pieces = assembler_.at(version->slot).pieces;
  for (auto at = pieces.lower_bound(note.first); at != pieces.end() && at->first < note.first + note.count; ++at)
    requests_.stop_avoiding(at->second, parent);
}

void Fetcher::on_note(Time /*now*/, link::ConnectionId connection, const wire::SuggestNote& note) {
  parents_.at(connection).offers.on_suggestion(note);
}

void Fetcher::on_note(Time now, link::ConnectionId connection, const wire::RefuseNote& note) {
  watchdog_.on_refusal(now, parents_.at(connection), note, parents_);
}

PlanOutcome Fetcher::plan(Time now, const site::Policy& policy) {
  watchdog_.review(now, parents_);
  requests_.estimate(now, parents_, downlink_.loss());  // to see who needs work, and which pieces are late
  const PlanOutcome outcome = planner_.plan(now, parents_, transfers_, policy);
  downlink_.update_grants(now, parents_);
  requests_.estimate(now, parents_, downlink_.loss());  // to split needs by the new requests and grants
  return outcome;
}

std::optional<Duration> Fetcher::report_interval(const Parent& parent) const {
  if (!parent.active()) return std::nullopt;
  const assemble::Piece& first = *parent.requests.front().piece;
  const bool hurry = first.is_page() || transfers_.at(first.slot()).ending;
  const double packets = hurry ? kPacketsPerReport / 2 : kPacketsPerReport;
  const double seconds = packets * rate::kPacketBytes / std::max(parent.inflow.expected(), 1.0);
  const rate::Intake& intake = downlink_.intake(parent.near);
  const double least_haste = intake.loss().share > kLossy ? std::clamp(seconds / kThinFlowSeconds, 1.0, 2.0) : 1;
  const double haste = std::clamp(1 + kHasteMax * intake.burstiness(), least_haste, kHasteMax);
  const Duration hastened =
      from_seconds(std::min(std::max(seconds / haste, std::min(seconds, kHastenedSecondsMin)), 0.25));
  return std::max<Duration>({hastened, std::min<Duration>(parent.path().rtt() / 8, 50ms), 2ms});
}

bool Fetcher::is_eager(const assemble::Piece& piece) const {
  if (!piece.is_page()) return transfers_.at(piece.slot()).ending;
  return !piece.segment() && assembler_.at(piece.slot()).pages.size() <= kEagerPagesMax;
}

void Fetcher::fill(Time now, const Parent& parent, wire::Report& report) const {
  if (!parent.active()) return;
  report.feedback = parent.inflow.feedback(now, parent.path());
  for (const OpenRequest& request : parent.requests)
    report.requests.push_back(statement_of(parent, request, is_eager(*request.piece)));
}

Testimony Fetcher::testimony(const assemble::Reputation::Case& open) const {
  // A retraction reaches only the connection that carried the packets.
  const auto relay = std::ranges::find_if(parents_, [&](const Parent& parent) {
    return parent.remote().salt == open.relay.connection_salt && parent.remote().id == open.relay.peer;
  });
  const catalogue::Version* version = catalogue_.versions().find(open.slot);
  const Offer* offer = relay != parents_.end() && version != nullptr ? relay->offers.find(version->head.id()) : nullptr;
  if (offer == nullptr || offer->retracted.test(open.segment)) return Testimony::retracted;
  return offer->holds(open.segment) ? Testimony::held : Testimony::pending;
}

double Fetcher::unopened_bytes() const {
  double bytes = 0;
  for (const assemble::Assembly& assembly : assembler_.assemblies()) {
    if (assembly.wanting()) bytes += 1.0 * assembly.segments.unopened().count() * assembly.segment_bytes_mean();
  }
  return bytes;
}

}  // namespace kestrel::fetch
