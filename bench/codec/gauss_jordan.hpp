// The yardstick: the usual decoder of one group, which eliminates on each payload as it arrives, on ISA-L.
#pragma once

#include <isa-l/erasure_code.h>
#include <isa-l/gf_vect_mul.h>

#include <cstring>

#include "core/code/packet.hpp"
#include "core/field/field.hpp"

namespace kestrel::bench {

// Rows are aligned and carry their coefficients. One call reduces a packet by all rows, and one more clears its
// column from them.
class GaussJordan {
 public:
  enum class Tables {
    documented,  // made for each call by ec_init_tables, as ISA-L's interface asks
    cached,      // made once and copied, which relies on their undocumented layout
  };

  GaussJordan(std::uint32_t size, std::uint32_t symbol_bytes, Tables kind)
      : kind_(kind),
        size_(size),
        length_(divide_up(size + symbol_bytes, kAlign) * kAlign),
        storage_((size + 2) * std::size_t{length_}),
        factors_(size + 1),
        tables_((size + 1) * kTableBytes) {
    std::uint8_t* row = storage_.data() + (kAlign - reinterpret_cast<std::uintptr_t>(storage_.data()) % kAlign);
    for (std::uint32_t i = 0; i <= size; ++i, row += length_) rows_.push_back(row);
  }

  [[nodiscard]] bool full() const { return pivots_.size() == size_; }
  [[nodiscard]] ByteView symbol(std::uint32_t i, std::uint32_t bytes) const {
    return {rows_[std::ranges::find(pivots_, i) - pivots_.begin()] + size_, bytes};
  }

  void add(code::PacketView packet) {
    const auto rank = static_cast<int>(pivots_.size());
    std::ranges::copy(packet.payload, std::ranges::copy(packet.coefficients, rows_[rank]).out);
    for (int i = 0; i < rank; ++i) factors_[i] = packet.coefficients[pivots_[i]];
    factors_[rank] = 1;
    make_tables(rank + 1);
    calls_.combine(static_cast<int>(length_), rank + 1, 1, tables_.data(), rows_.data(), &rows_[size_]);

    const ByteView reduced(rows_[size_], size_);
    const auto pivot = std::ranges::find_if(reduced, [](std::uint8_t value) { return value != 0; });
    if (pivot == reduced.end()) return;
    pivots_.push_back(pivot - reduced.begin());
    factors_[0] = gf_inv(*pivot);
    make_tables(1);
    calls_.combine(static_cast<int>(length_), 1, 1, tables_.data(), &rows_[size_], &rows_[rank]);
    for (int i = 0; i < rank; ++i) factors_[i] = rows_[i][pivots_.back()];
    make_tables(rank);
    if (rank > 0) calls_.update(static_cast<int>(length_), 1, rank, 0, tables_.data(), rows_[rank], rows_.data());
  }

  // ISA-L's AVX code leaves the upper halves of the registers in use, which would slow the code timed after it.
  static void clean_registers() {
    if (__builtin_cpu_supports("avx")) __asm__ volatile("vzeroupper");
  }

 private:
  static constexpr std::uint32_t kAlign = 64;
  static constexpr std::size_t kTableBytes = 32;

  struct Calls {
    decltype(&ec_encode_data) combine = ec_encode_data;
    decltype(&ec_encode_data_update) update = ec_encode_data_update;
  };

  // Holds ISA-L to the register width that KESTREL_KERNEL holds the codec to.
  static Calls matching_calls() {
    const std::string_view name = field::kernel().name;
    if (name == "ssse3" || name == "gfni128") return {ec_encode_data_sse, ec_encode_data_update_sse};
    if (name == "avx2" || name == "gfni256") return {ec_encode_data_avx2, ec_encode_data_update_avx2};
    return {};
  }

  void make_tables(int count) {
    if (kind_ == Tables::documented) {
      ec_init_tables(count, 1, factors_.data(), tables_.data());
      return;
    }
    static const Bytes all = [] {
      Bytes tables(256 * kTableBytes);
      for (std::size_t value = 0; value < 256; ++value) gf_vect_mul_init(value, &tables[value * kTableBytes]);
      return tables;
    }();
    for (int i = 0; i < count; ++i)
      std::memcpy(&tables_[i * kTableBytes], &all[factors_[i] * kTableBytes], kTableBytes);
  }

  Tables kind_;
  std::uint32_t size_;
  std::uint32_t length_;
  Calls calls_ = matching_calls();
  Bytes storage_;
  Bytes factors_;
  Bytes tables_;
  std::vector<std::uint8_t*> rows_;  // the last is scratch
  std::vector<std::uint32_t> pivots_;
};

}  // namespace kestrel::bench
