// Linear equations that are turned round in place, one unknown at a time.
#pragma once

#include "core/code/lines.hpp"

namespace kestrel::code {

// Each row starts as "this row's value = the sum of each coefficient times its column's value". Exchanging a column
// with a row swaps their roles: the row then gives that column's unknown, and the column stands for the row's old
// value. Exchanging every column inverts a square matrix, with no second matrix beside it.
class Tableau {
 public:
  static constexpr std::uint32_t kNoRow = UINT32_MAX;

  // The caller then fills the rows.
  void start(std::uint32_t rows, std::uint32_t columns);

  [[nodiscard]] std::uint8_t* row(std::uint32_t i) { return cells_.data() + i * stride_; }
  [[nodiscard]] const std::uint8_t* row(std::uint32_t i) const { return cells_.data() + i * stride_; }
  // Exchanges `column` with a spare row and returns that row, or kNoRow if no spare row speaks of the column.
  // Only rows before `end` may be chosen.
  std::uint32_t exchange(std::uint32_t column, std::uint32_t end = kNoRow);
  // The rows not exchanged yet.
  [[nodiscard]] std::span<const std::uint32_t> spare_rows() const { return spare_; }
  // Appends those cells, row after row, as the kernels take their factors.
  void append_cells(std::span<const std::uint32_t> rows, std::span<const std::uint32_t> columns, Bytes& to) const;

 private:
  std::uint32_t rows_ = 0;
  std::size_t stride_ = 0;
  Lines cells_;  // with one more row as scratch
  std::vector<std::uint32_t> spare_;
};

}  // namespace kestrel::code
