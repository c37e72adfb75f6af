#include "fetch/offers.hpp"

namespace kestrel::fetch {
namespace {

using wire::Mark;

constexpr std::size_t kSuggestionsKeptMax = 16;

}  // namespace

Offer* Offers::in_slot(wire::Slot slot) {
  const auto found = std::ranges::find(offers_, slot, &Offer::slot);
  return found == offers_.end() ? nullptr : &*found;
}

bool Offers::on_head(wire::Slot slot, const bundle::SignedHead& head, bool first) {
  const Offer* known = in_slot(slot);
  if (known != nullptr && known->version == head.id()) return false;
  std::erase_if(offers_, [&](const Offer& offer) { return offer.slot == slot || offer.name == head->name; });
  offers_.push_back({slot, head->name, head.id(), wire::Marks(head->segment_count), wire::Stage::head, first});
  return true;
}

void Offers::on_stage(const wire::StageNote& note) {
  if (Offer* offer = in_slot(note.slot)) offer->stage = note.stage;
}

const Offer* Offers::on_marks(const wire::MarkNote& note) {
  Offer* offer = in_slot(note.slot);
  if (offer == nullptr || !offer->marks.fits(note)) return nullptr;
  offer->marks.apply(note);
  if (note.mark == Mark::started && !note.value) {
    if (offer->retracted.size() == 0) offer->retracted = Bitmap(offer->marks[note.mark].size());
    offer->retracted.set_range(note.first, note.first + note.count, true);
  }
  return offer;
}

void Offers::on_suggestion(const wire::SuggestNote& note) {
  Offer* offer = in_slot(note.slot);
  if (offer != nullptr && offer->suggested.size() < kSuggestionsKeptMax) offer->suggested.push_back(note.segment);
}

std::optional<std::uint32_t> Offers::take_suggestion(wire::Slot slot) {
  Offer* offer = in_slot(slot);
  if (offer == nullptr || offer->suggested.empty()) return std::nullopt;
  const std::uint32_t segment = offer->suggested.back();
  offer->suggested.pop_back();
  return segment;
}

bool Offers::hold_anything() const {
  return std::ranges::any_of(offers_, [](const Offer& offer) { return offer.marks[Mark::held].count() > 0; });
}

}  // namespace kestrel::fetch
