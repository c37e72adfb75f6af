#include "core/code/tableau.hpp"

#include <numeric>
#include <utility>

#include "core/field/field.hpp"

namespace kestrel::code {

void Tableau::start(std::uint32_t rows, std::uint32_t columns) {
  rows_ = rows;
  stride_ = field::padded(columns);
  cells_.make_room((rows + 1) * stride_);
  spare_.resize(rows);
  std::iota(spare_.begin(), spare_.end(), 0);
}

std::uint32_t Tableau::exchange(std::uint32_t column, std::uint32_t end) {
  const auto found = std::ranges::find_if(spare_, [&](std::uint32_t i) { return i < end && row(i)[column] != 0; });
  if (found == spare_.end()) return kNoRow;
  const std::uint32_t chosen = std::exchange(*found, spare_.back());
  spare_.pop_back();

  // With a = the pivot, a row that holds f in the column must end with f / a there: f + f * (1/a + 1). The chosen
  // row must become itself over a, with 1/a in the column, and the same step does that if it holds 1 + a.
  std::uint8_t* const pivot = row(rows_);
  const std::uint8_t reciprocal = field::inverse(row(chosen)[column]);
  row(chosen)[column] ^= 1;
  std::copy_n(row(chosen), stride_, pivot);
  field::kernel().eliminate({cells_.data(), rows_, stride_, column, pivot, reciprocal});
  row(chosen)[column] = reciprocal;
  return chosen;
}

void Tableau::append_cells(std::span<const std::uint32_t> rows, std::span<const std::uint32_t> columns,
                           Bytes& to) const {
  const std::size_t count = rows.size() * columns.size();
  to.resize(to.size() + count);
  std::uint8_t* out = ByteSpan(to).last(count).data();
  for (const std::uint32_t i : rows) {
    const std::uint8_t* const from = row(i);
#pragma GCC unroll 8
    for (const std::uint32_t column : columns) *out++ = from[column];
  }
}

}  // namespace kestrel::code
