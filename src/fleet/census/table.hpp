// What one peer knows for one watcher: its own entry and those of everyone below it in the tree.
#pragma once

#include <set>

#include "fleet/census/messages.hpp"

namespace kestrel::census {

constexpr std::size_t kTableBytesMax = 16 << 20;  // of cards

class Table {
 public:
  struct Cell {
    Entry entry;  // without a card while the slot is free
    // When it last changed, in changes to the whole table: at all, beyond its pulse's first byte, beyond its first
    // unit, and in its card.
    std::uint64_t version = 0, shape_version = 0, tail_version = 0, card_version = 0;
  };

  // Applies a Record's entry to `slot`, first taking a slot if that is empty. A gone entry empties `slot`, and stays in
  // the table until release(). What does not fit is dropped.
  void put(std::optional<Slot>& slot, const Entry& change);
  void release(Slot slot);

  [[nodiscard]] const std::vector<Cell>& cells() const { return cells_; }
  [[nodiscard]] std::uint32_t size() const { return static_cast<std::uint32_t>(cells_.size() - free_.size()); }
  // Whether it has had to drop a card.
  [[nodiscard]] bool overflowed() const { return overflowed_; }

 private:
  std::optional<Slot> take();

  std::vector<Cell> cells_;
  std::set<Slot> free_;
  std::size_t bytes_ = 0;
  std::uint64_t changes_ = 0;
  bool overflowed_ = false;
};

}  // namespace kestrel::census
