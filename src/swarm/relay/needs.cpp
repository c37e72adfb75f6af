#include "swarm/relay/needs.hpp"

namespace kestrel::relay {
namespace {

// Each round goes through every segment, so rounds are rarer for very large bundles.
constexpr Duration kTellEvery = 50ms, kPausePerSegment = 2us;

// Returns false if the neighbour has no room for the rest.
bool tell_changes(wire::Neighbour& to, wire::Slot slot, std::span<const std::uint8_t> now,
                  std::span<std::uint8_t> told) {
  for (std::uint32_t first = 0; first < now.size(); ++first) {
    if (now[first] == told[first]) continue;
    if (!to.notes().has_room()) return false;
    std::uint32_t end = first;
    for (; end < now.size() && now[end] == now[first]; ++end) told[end] = now[end];
    to.tell(wire::NeedNote{slot, now[first], first, end - first});
    if (now[first] > 0) to.report_soon(1);
  }
  return true;
}

}  // namespace

void Needs::remove(link::ConnectionId connection) {
  told_.erase(connection);
  for (auto& [slot, heard] : heard_) heard.erase(connection);
}

void Needs::on_note(link::ConnectionId connection, const wire::RelayNote& /*note*/) { told_.try_emplace(connection); }

void Needs::on_note(link::ConnectionId connection, const wire::NeedNote& note) {
  const assemble::Assembly* assembly = assembler_.assemblies().find(note.slot);
  if (assembly == nullptr || !assembly->relayed) return;
  const std::uint32_t segments = assembly->segments.size();
  if (std::uint64_t{note.first} + note.count > segments) return;
  Heard& heard = heard_[note.slot][connection];
  if (heard.reaches.empty()) heard = {Reaches(segments), Bitmap(segments)};
  std::fill_n(heard.reaches.begin() + note.first, note.count, note.reach);
  heard.needed.set_range(note.first, note.first + note.count, note.reach > 0);
  if (heard.needed.count() == 0) heard_[note.slot].erase(connection);
}

std::vector<const Bitmap*> Needs::of(wire::Slot slot) const {
  std::vector<const Bitmap*> sets;
  if (const auto all = heard_.find(slot); all != heard_.end()) {
    for (const auto& [connection, heard] : all->second) sets.push_back(&heard.needed);
  }
  std::ranges::stable_sort(sets, {}, &Bitmap::count);
  return sets;
}

Needs::Reaches Needs::to_tell(link::ConnectionId listener, const assemble::Assembly& assembly) const {
  const assemble::SegmentTable& segments = assembly.segments;
  Reaches reaches(segments.size(), assembly.relayed ? 0 : wire::NeedNote::kReachMax);
  if (const auto all = heard_.find(assembly.slot); all != heard_.end()) {
    for (const auto& [connection, heard] : all->second) {
      if (connection == listener) continue;
      std::ranges::transform(reaches, heard.reaches, reaches.begin(),
                             [](int own, int its) { return static_cast<std::uint8_t>(std::max(own, its - 1)); });
    }
  }
  for (std::uint32_t segment = 0; segment < segments.size(); ++segment) {
    const assemble::SegmentState state = segments[segment];
    if (state == assemble::SegmentState::held || (state == assemble::SegmentState::absent && !assembly.relayed))
      reaches[segment] = 0;
  }
  return reaches;
}

bool Needs::tell(const fetch::Parent& relay, std::map<wire::Slot, Reaches>& told, bool may_fetch) const {
  std::map<wire::Slot, Reaches> present;
  for (const assemble::Assembly& assembly : assembler_.assemblies()) {
    if (!may_fetch || !assembly.wanting()) continue;
    if (const fetch::Offer* offer = relay.offers.find(assembly.head.id()); offer != nullptr && offer->relayed) {
      present[offer->slot] = to_tell(relay.connection(), assembly);
      told[offer->slot].resize(assembly.segments.size());
    }
  }
  for (auto entry = told.begin(); entry != told.end();) {
    auto& [slot, said] = *entry;
    const auto [reaches, is_over] = present.try_emplace(slot, said.size());
    entry =
        tell_changes(*relay.neighbour, slot, reaches->second, said) && is_over ? told.erase(entry) : std::next(entry);
  }
  return told.empty();
}

Time Needs::tell(Time now, bool may_fetch_outside) {
  if (told_.empty()) return kNever;
  if (now < tell_at_) return tell_at_;
  tell_at_ = now + kTellEvery;
  bool quiet = true;
  for (auto& [connection, told] : told_) {
    const fetch::Parent& relay = parents_.at(connection);
    quiet &= tell(relay, told, relay.near || may_fetch_outside);
    for (const auto& [slot, said] : told) tell_at_ += kPausePerSegment * std::ssize(said);
  }
  return quiet ? kNever : tell_at_;
}

}  // namespace kestrel::relay
