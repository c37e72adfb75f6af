#include "swarm/news.hpp"

namespace kestrel::swarm {
namespace {

constexpr std::size_t kSuggestionsKeptMax = 16;

Offer* offer_in(Neighbour& neighbour, Slot slot) {
  const auto found = std::ranges::find(neighbour.offers, slot, &Offer::slot);
  return found == neighbour.offers.end() ? nullptr : &*found;
}

void apply(Marks& marks, const MarkNote& note) {
  const std::uint32_t end = note.first + note.count;
  marks[note.mark].set_range(note.first, end, note.value);
  if (note.mark != Mark::held || !note.value) return;
  marks[Mark::started].set_range(note.first, end, false);
  marks[Mark::claimed].set_range(note.first, end, false);
}

// Returns whether all of it fitted.
bool queue_marks(Neighbour& neighbour, Told& told, const Transfer& transfer, Mark mark) {
  const Bitmap &own = transfer.marks[mark], &said = told.marks[mark];
  for (std::uint32_t word = 0; word < divide_up(own.size(), 64); ++word) {
    while (const std::uint64_t differing = own.word(word) ^ said.word(word)) {
      if (!neighbour.notes.has_room()) return false;
      const std::uint32_t first = word * 64 + std::countr_zero(differing);
      const bool value = own.test(first);
      const std::uint32_t end = std::min(own.find(!value, first), said.find(value, first));
      const MarkNote note{told.slot, mark, value, first, end - first};
      neighbour.notes.push(note);
      apply(told.marks, note);
    }
  }
  return true;
}

}  // namespace

Bytes greeting_notes(const State& state) {
  Bytes notes;
  Writer out(notes);
  for (const auto& transfer : state.transfers) {
    const std::size_t size_before = notes.size();
    write_note(out, HeadNote{transfer->slot, to_bytes(transfer->head.bytes())});
    write_note(out, StageNote{transfer->slot, transfer->stage});
    if (notes.size() > link::kGreetingBytesMax) notes.resize(size_before);
  }
  return notes;
}

bool has_news(const State& state, const Neighbour& neighbour) {
  return !std::ranges::equal(state.transfers, neighbour.told, [&](const auto& transfer, const Told& told) {
    return told.stage == transfer->stage && (!neighbour.hears_of(*transfer) || told.revision == transfer->revision);
  });
}

void queue_news(const State& state, Neighbour& neighbour) {
  for (std::size_t i = 0; i < state.transfers.size() && neighbour.notes.has_room(); ++i) {
    const Transfer* transfer = state.transfers[i].get();
    if (i == neighbour.told.size()) {
      neighbour.notes.push(HeadNote{transfer->slot, to_bytes(transfer->head.bytes())});
      neighbour.told.push_back({transfer->slot, Marks(transfer->head->segment_count)});
    }
    Told* told = &neighbour.told[i];
    if (std::exchange(told->stage, transfer->stage) != transfer->stage)
      neighbour.notes.push(StageNote{told->slot, told->stage});
    if (!neighbour.hears_of(*transfer) || told->revision == transfer->revision) continue;
    if (queue_marks(neighbour, *told, *transfer, Mark::held) &&
        queue_marks(neighbour, *told, *transfer, Mark::started) &&
        (!neighbour.near || queue_marks(neighbour, *told, *transfer, Mark::claimed))) {
      told->revision = transfer->revision;
    }
  }
}

void retract(const State& state, const Transfer& transfer, std::uint32_t segment) {
  for (const auto& neighbour : state.neighbours) {
    Told* told = neighbour->told_of(transfer);
    if (told == nullptr || neighbour->child.sent_at == kLongAgo) continue;
    neighbour->notes.push(MarkNote{transfer.slot, Mark::started, false, segment, 1});
    told->marks[Mark::started].set(segment, false);
  }
}

std::optional<bundle::SignedHead> take_head(const State& state, Neighbour& neighbour, const HeadNote& note) {
  std::optional<bundle::SignedHead> head;
  for (const auto& transfer : state.transfers) {
    if (std::ranges::equal(transfer->head.bytes(), note.head)) head = transfer->head;
  }
  for (const bundle::SignedHead& adopted : state.adopting) {
    if (std::ranges::equal(adopted.bytes(), note.head)) head = adopted;
  }
  const bool first = !head;
  if (first) {
    auto parsed = bundle::SignedHead::parse(note.head, state.settings.publisher);
    if (!parsed) return std::nullopt;
    head = std::move(*parsed);
  }
  const Offer* known = offer_in(neighbour, note.slot);
  if (known != nullptr && known->version == head->id()) return head;
  std::erase_if(neighbour.offers, [&](const Offer& o) { return o.slot == note.slot || o.name == (*head)->name; });
  neighbour.parent.forgive();  // it could not serve the version that this one has replaced
  neighbour.offers.push_back({note.slot, (*head)->name, head->id(), Marks((*head)->segment_count), Stage::head, first});
  return head;
}

void take_news(const State& /*state*/, Neighbour& neighbour, const StageNote& note) {
  if (Offer* offer = offer_in(neighbour, note.slot)) offer->stage = note.stage;
}

void take_news(const State& state, Neighbour& neighbour, const MarkNote& note) {
  Offer* offer = offer_in(neighbour, note.slot);
  if (offer == nullptr || std::uint64_t{note.first} + note.count > offer->marks[note.mark].size()) return;
  apply(offer->marks, note);
  if (note.mark == Mark::held && !note.value) neighbour.parent.forgive();  // it has owned up to a loss
  const std::uint32_t end = note.first + note.count;
  if (note.mark == Mark::started && !note.value) {
    if (offer->retracted.size() == 0) offer->retracted = Bitmap(offer->marks[note.mark].size());
    offer->retracted.set_range(note.first, end, true);
  }
  const Transfer* transfer = state.transfer(offer->version);
  if (transfer == nullptr || !note.value) return;
  for (auto at = transfer->pieces.lower_bound(note.first); at != transfer->pieces.end() && at->first < end; ++at) {
    at->second->avoid_until.erase(neighbour.connection);
  }
}

void take_news(const State& /*state*/, Neighbour& neighbour, const SuggestNote& note) {
  Offer* offer = offer_in(neighbour, note.slot);
  if (offer != nullptr && offer->suggested.size() < kSuggestionsKeptMax) offer->suggested.push_back(note.segment);
}

}  // namespace kestrel::swarm
