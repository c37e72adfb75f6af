#include "swarm/fetch/offers.hpp"

namespace kestrel::fetch {
namespace {

using wire::Mark;

constexpr std::ptrdiff_t kVersionsOfNameMax = 12;  // more than an honest peer has open

}  // namespace

Offer* Offers::in_slot(wire::Slot slot) {
  const auto found = std::ranges::find(offers_, slot, &Offer::slot);
  return found == offers_.end() ? nullptr : &*found;
}

void Offers::erase_if(const std::function<bool(const Offer&)>& goes) {
  if (std::erase_if(offers_, goes) == 0) return;
  places_.clear();
  for (std::size_t at = 0; at < offers_.size(); ++at) places_[offers_[at].version] = at;
}

bool Offers::on_head(wire::Slot slot, const bundle::SignedHead& head, bool first, bool greeted) {
  if (Offer* known = in_slot(slot); known != nullptr && known->version == head.id()) {
    known->greeted = known->greeted && greeted;
    return false;
  }
  const auto of_name = [&](const Offer& offer) {
    return offer.head->name == head->name && offer.head->patch.has_value() == head->patch.has_value();
  };
  erase_if([&](const Offer& offer) {
    return offer.slot == slot || offer.version == head.id() ||
           (offer.greeted && of_name(offer) && head.supersedes(offer.head));
  });
  if (std::ranges::count_if(offers_, of_name) >= kVersionsOfNameMax)
    on_close(std::ranges::find_if(offers_, of_name)->slot);
  places_[head.id()] = offers_.size();
  offers_.push_back({slot, head, head.id(), wire::Marks(head->segment_count), wire::Stage::head, first, greeted});
  offers_.back().number = made_++;
  return true;
}

void Offers::on_relay(wire::Slot slot) {
  if (Offer* offer = in_slot(slot)) offer->relayed = true;
}

void Offers::on_close(wire::Slot slot) {
  erase_if([&](const Offer& offer) { return offer.slot == slot; });
}

void Offers::on_only_plain(wire::Slot slot) {
  if (Offer* offer = in_slot(slot)) offer->only_plain = true;
}

void Offers::on_stage(const wire::StageNote& note) {
  if (Offer* offer = in_slot(note.slot)) offer->stage = note.stage;
}

const Offer* Offers::on_way(const wire::WayNote& note) {
  Offer* offer = in_slot(note.slot);
  if (offer != nullptr) offer->way = note.way;
  return offer;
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

bool Offers::hold_anything() const {
  return std::ranges::any_of(offers_, [](const Offer& offer) { return offer.marks[Mark::held].count() > 0; });
}

}  // namespace kestrel::fetch
