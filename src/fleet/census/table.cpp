#include "fleet/census/table.hpp"

namespace kestrel::census {

void Table::put(std::optional<Slot>& slot, const Entry& change) {
  if (!slot && change.card) {  // a new card always gets the slot of the one before, which would otherwise pass for it
    if (bytes_ + change.card->size() <= kTableBytesMax) slot = take();
    overflowed_ |= !slot;
  }
  if (!slot) return;

  Cell& cell = cells_[*slot];
  const bool new_card = change.card && (!cell.entry.card || *cell.entry.card != *change.card);
  Bytes pulse = change.card ? change.pulse : merge_pulse(cell.entry.pulse, change.pulse);
  if (!new_card && !change.gone_since && pulse == cell.entry.pulse) return;
  cell.version = ++changes_;
  const auto changes_after = [&](std::size_t count) {
    const auto rest = [&](ByteView bytes) { return bytes.subspan(std::min(bytes.size(), count)); };
    return new_card || !std::ranges::equal(rest(pulse), rest(cell.entry.pulse));
  };
  if (changes_after(1)) cell.shape_version = cell.version;
  if (changes_after(kPulseUnitBytes)) cell.tail_version = cell.version;
  if (new_card) {
    if (cell.entry.card) bytes_ -= cell.entry.card->size();
    bytes_ += change.card->size();
    cell.entry.card = change.card;
    cell.card_version = cell.version;
  }
  cell.entry.pulse = std::move(pulse);
  cell.entry.gone_since = change.gone_since;
  if (change.gone_since) slot.reset();
}

void Table::release(Slot slot) {
  bytes_ -= cells_[slot].entry.card->size();
  cells_[slot] = {};
  free_.insert(slot);
}

std::optional<Slot> Table::take() {
  if (!free_.empty()) return free_.extract(free_.begin()).value();
  if (cells_.size() == kSlotsMax) return std::nullopt;
  cells_.emplace_back();
  return static_cast<Slot>(cells_.size() - 1);
}

}  // namespace kestrel::census
