// Views of made-up fleets.
#pragma once

#include "core/crypto/hash.hpp"
#include "fleet/verdict/assessment.hpp"

namespace kestrel::verdict {

inline census::Holding verified(std::uint64_t number = 2, std::string bundle = "maps") {
  return {.bundle = std::move(bundle), .number = number, .total_bytes = 999'999, .verified = true, .progress = 1};
}

inline census::Holding fetching(double progress, double rate, census::Phase phase = census::Phase::receiving) {
  census::Holding holding = verified();
  holding.verified = false;
  holding.phase = static_cast<std::uint8_t>(phase);
  holding.progress = progress;
  holding.bytes_per_second = rate;
  return holding;
}

inline census::Row peer(std::string name, std::vector<census::Holding> holdings, Duration unheard_for = 0s,
                        std::string site = "camp") {
  static std::uint32_t made = 0;
  return {.id = crypto::sha256(as_bytes(std::to_string(++made))),
          .status = {std::move(name), std::move(site), std::move(holdings)},
          .unheard_for = unheard_for};
}

inline census::View settled(std::vector<census::Row> rows) {
  return {.rows = std::move(rows), .settled = true, .reached = true, .has_source = true};
}

}  // namespace kestrel::verdict
