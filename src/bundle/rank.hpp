// The order of one bundle's versions, so that the whole fleet picks the same one.
#pragma once

#include <cstdint>
#include <tuple>

namespace kestrel::bundle {

// What the order goes by. Cards and lists of heads carry as much.
struct Rank {
  std::uint64_t number = 0, total_bytes = 0;
  bool is_withdrawal = false, is_rollback = false, is_trial = false;
  std::uint64_t last_withdrawal = 0;  // see Head

  // The higher wins, and among equals the higher id. No number makes up for a withdrawal that the signer had missed.
  // Two versions have one number only if their publishers did not know of each other. New files then go first, and last
  // an empty version, which is what an unmounted drive gives. Only an earlier release's withdrawal can tie with those.
  [[nodiscard]] auto key() const {
    const int kind = is_withdrawal ? 2 : total_bytes == 0 ? 0 : is_rollback ? 1 : 3;
    return std::tuple(last_withdrawal, number, kind, !is_trial);
  }
};

}  // namespace kestrel::bundle
