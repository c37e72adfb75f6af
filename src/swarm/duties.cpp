#include "swarm/duties.hpp"

#include <numeric>

namespace kestrel::swarm {
namespace {

constexpr std::size_t kChildReadsMax = 32;  // however fast it changes its asks

std::optional<bundle::BlobRef> blob_of(const Transfer& transfer, const Ask& ask) {
  if (ask.page) {
    const bool fits = ask.page->bytes > 0 && ask.page->bytes <= transfer.head->geometry.segment_bytes_max();
    return fits ? ask.page : std::nullopt;
  }
  if (!transfer.segments || !ask.segment || *ask.segment >= transfer.segments->size()) return std::nullopt;
  return (*transfer.segments)[*ask.segment];
}

bool can_recode(const Duty& duty) {
  const Ask& ask = duty.ask;
  const code::Decoder* unfinished = unfinished_of(duty);
  if (unfinished == nullptr || ask.mode == Ask::Mode::whole) return false;
  if (ask.mode == Ask::Mode::follow) return true;
  for (std::uint32_t group = 0; group < ask.need.size(); ++group) {
    if (ask.need[group] > 0 && unfinished->rank(group) > 0) return true;
  }
  return false;
}

}  // namespace

std::optional<Duty> make_duty(const State& state, Ask ask) {
  Transfer* transfer = state.transfer(ask.slot);
  const auto blob = transfer == nullptr ? std::nullopt : blob_of(*transfer, ask);
  if (!blob) return std::nullopt;
  Duty duty{.ask = ask, .transfer = transfer, .blob = *blob};
  duty.layout = code::Layout::of(transfer->head->geometry, blob->bytes);
  duty.in_flight.resize(duty.layout->groups());
  return restate(duty, std::move(ask)) ? std::optional(std::move(duty)) : std::nullopt;
}

bool restate(Duty& duty, Ask ask) {
  const code::Layout& layout = *duty.layout;
  if (ask.need.empty()) {
    ask.need.resize(layout.groups());
    for (std::uint32_t g = 0; g < layout.groups(); ++g) ask.need[g] = static_cast<std::uint16_t>(layout.owned(g));
  }
  if (ask.ranks.empty()) ask.ranks.resize(layout.groups());
  if (ask.need.size() != layout.groups() || ask.ranks.size() != layout.groups()) return false;
  duty.need_total = std::accumulate(ask.need.begin(), ask.need.end(), 0U);
  // The blob that it names stays as first asked.
  duty.ask.need = std::move(ask.need);
  duty.ask.ranks = std::move(ask.ranks);
  duty.ask.mode = ask.mode;
  duty.ask.eager = ask.eager;
  return true;
}

void refuse(Neighbour& neighbour, AskId ask, RefuseNote::Reason reason) {
  neighbour.notes.push(RefuseNote{ask, reason});
  neighbour.report_soon();
}

bool supply(State& state, Child& child, Duty& duty, bool due_soon) {
  if (duty.bytes || duty.reading) return true;
  const Ask& ask = duty.ask;
  const Transfer& transfer = *duty.transfer;
  if (!ask.page && !transfer.holds(*ask.segment)) return can_recode(duty);
  duty.bytes = state.cache.get(duty.blob);
  if (ask.page && ask.mode == Ask::Mode::follow && transfer.stage == Stage::head) return true;  // it is on its way
  if (duty.bytes || !due_soon || child.reads.size() >= kChildReadsMax) return true;
  duty.reading = true;
  child.reads.push_back(duty.blob);
  if (ask.page) {
    state.surroundings.submit(store::ReadPage{transfer.head.id(), duty.blob, ask.segment});
  } else {
    state.surroundings.submit(store::ReadSegment{transfer.head.id(), *ask.segment, duty.blob});
  }
  return true;
}

const code::Decoder* unfinished_of(const Duty& duty) {
  if (duty.bytes || duty.reading || duty.ask.page || !duty.ask.segment) return nullptr;
  const Piece* piece = duty.transfer->piece(*duty.ask.segment);
  return piece != nullptr && duty.transfer->marks[Mark::started].test(*duty.ask.segment) ? &piece->decoder : nullptr;
}

}  // namespace kestrel::swarm
