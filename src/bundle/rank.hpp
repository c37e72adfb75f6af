// The order of one bundle's versions, so that the whole fleet picks the same one.
#pragma once

#include <cstdint>
#include <tuple>

namespace kestrel::bundle {

// What the order goes by. Cards and lists of heads carry as much.
struct Rank {
  std::uint64_t number = 0, total_bytes = 0;
  bool is_withdrawal = false, is_rollback = false, is_trial = false;

  // The higher wins, and among equals the higher id. Two versions have one number only if their publishers did not know
  // of each other. New files then go before a withdrawal, and that before a rollback, which has the very files that
  // were withdrawn. Last comes an empty version, which is what an unmounted drive gives.
  [[nodiscard]] auto key() const {
    const int kind = is_withdrawal ? 2 : total_bytes == 0 ? 0 : is_rollback ? 1 : 3;
    return std::tuple(number, kind, !is_trial);
  }
};

}  // namespace kestrel::bundle
