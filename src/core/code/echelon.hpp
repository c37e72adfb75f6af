// Rows of coefficients in reduced echelon form, growing one row at a time.
#pragma once

#include "core/code/lines.hpp"

namespace kestrel::code {

// A pivot column holds one 1 and zeros, so only the other, "free" columns are stored. Memory and the work for a row
// are rank x (columns - rank), which is at most a quarter of the square.
class Echelon {
 public:
  struct Term {
    std::uint16_t column;
    std::uint8_t factor;
  };

  explicit Echelon(std::uint32_t columns) : columns_(columns), free_(columns) {}

  // What is left of `row` once the stored rows have cleared its pivot columns. It lies in `room`, and its entry i
  // belongs to free_columns()[i].
  ByteView reduce(ByteView row, Lines& room);
  // The same for a row that has only these terms, which it overwrites.
  ByteView reduce(std::span<Term> row, Lines& room);
  // Valid after the first reduce. Each insert changes the order.
  [[nodiscard]] std::span<const std::uint16_t> free_columns() const { return {order_.data(), free_}; }
  // Where that column is among them. That is past their end if it has a pivot.
  [[nodiscard]] std::uint32_t position_of(std::uint32_t column) const { return order_[columns_ + column]; }
  // Stores the `rest` that reduce just gave, with its pivot at `position`. Requires rest[position] != 0.
  void insert(ByteView rest, std::uint32_t position);

  [[nodiscard]] std::size_t memory_bytes() const {
    return sizeof(*this) + std::span(order_).size_bytes() + rows_.size();
  }

 private:
  [[nodiscard]] std::uint32_t rank() const { return columns_ - free_; }
  std::uint8_t* begin_row(Lines& room);

  std::uint32_t columns_;
  std::uint32_t free_;
  // The free columns, then the pivot columns from the newest row to the oldest, and then the position of each column.
  std::vector<std::uint16_t> order_;
  Lines rows_;  // each padded(free_) long. The padding means nothing
};

}  // namespace kestrel::code
