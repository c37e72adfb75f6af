#include "core/code/echelon.hpp"

#include <cstring>
#include <numeric>

#include "core/field/field.hpp"

namespace kestrel::code {

namespace {

// Adds `count` multiples of rows to the target. `term(i)` gives the factor and the row.
template <class TermAt>
void add_rows(std::uint8_t* target, std::size_t length, std::size_t count, TermAt term) {
  constexpr std::size_t kBatch = 64;
  std::array<std::uint8_t, kBatch> factors;      // NOLINT(*-member-init): filled below
  std::array<const std::uint8_t*, kBatch> rows;  // NOLINT(*-member-init)
  for (std::size_t first = 0; first < count; first += kBatch) {
    const std::size_t batch = std::min(kBatch, count - first);
    for (std::size_t i = 0; i < batch; ++i) std::tie(factors[i], rows[i]) = term(first + i);
    field::multiply_add(factors.data(), {rows.data(), batch}, {&target, 1}, length);
  }
}

}  // namespace

std::uint8_t* Echelon::begin_row(Lines& room) {
  if (order_.empty()) {
    order_.resize(std::size_t{2} * columns_);
    std::iota(order_.begin(), order_.begin() + columns_, 0);
    std::iota(order_.begin() + columns_, order_.end(), 0);
    std::size_t most = 0;
    for (std::size_t free = 1; free <= columns_; free = field::padded(free) + 1)
      most = std::max(most, (columns_ - free + 1) * field::padded(free));
    rows_.make_room(most);
  }
  room.make_room(field::padded(free_));
  return room.data();
}

// These work on locals, because a store of a byte could alias any member.
ByteView Echelon::reduce(ByteView row, Lines& room) {
  std::uint8_t* const rest = begin_row(room);
  const std::size_t free = free_, stride = field::padded(free), oldest = columns_ - 1;
  const std::uint16_t* const order = order_.data();
  const std::uint8_t* const rows = rows_.data();
#pragma GCC unroll 4
  for (std::size_t i = 0; i < free; ++i) rest[i] = row[order[i]];
  add_rows(rest, stride, rank(), [=](std::size_t i) { return std::pair(row[order[oldest - i]], rows + i * stride); });
  return {rest, free};
}

ByteView Echelon::reduce(std::span<Term> row, Lines& room) {
  std::uint8_t* const rest = begin_row(room);
  const std::size_t free = free_, stride = field::padded(free), oldest = columns_ - 1;
  std::fill_n(rest, free, 0);
  std::size_t pivots = 0;
  for (const Term term : row) {
    const std::size_t position = position_of(term.column);
    position < free ? void(rest[position] = term.factor) : void(row[pivots++] = term);
  }
  add_rows(rest, stride, pivots, [&](std::size_t i) {
    return std::pair(row[i].factor, rows_.data() + (oldest - position_of(row[i].column)) * stride);
  });
  return {rest, free};
}

void Echelon::insert(ByteView rest, std::uint32_t position) {
  const std::size_t stride = field::padded(free_), count = rank() + 1;
  std::uint8_t* const rows = rows_.data();
  std::uint8_t* const added = rows + rank() * stride;
  std::fill_n(added, stride, 0);
  added[position] = 1;  // so that the elimination fills this empty row with `rest`, scaled
  field::kernel().eliminate({rows, count, stride, position, rest.data(), field::inverse(rest[position])});

  // The last free column takes the place of the new pivot column.
  const std::size_t last = --free_;
#pragma GCC unroll 4
  for (std::size_t i = 0; i < count; ++i) rows[i * stride + position] = rows[i * stride + last];
  std::swap(order_[columns_ + order_[position]], order_[columns_ + order_[last]]);
  std::swap(order_[position], order_[last]);
  const std::size_t narrower = field::padded(last);
  for (std::size_t i = 1; narrower != stride && i < count; ++i)
    std::memmove(rows + i * narrower, rows + i * stride, narrower);
}

}  // namespace kestrel::code
