// One file over one lossy link, with real payloads. Time is counted in packets sent.
#pragma once

#include "bench/layouts/receivers.hpp"

namespace kestrel::bench {

constexpr std::uint32_t kFileSymbols = 100'000;

enum class Schedule {
  random,       // blind: each packet is of a group drawn from the whole file
  round_robin,  // blind: every group of the file in turn
  feedback,     // in rounds, each sized by the receiver's need at its start
};

struct Trial {
  code::Geometry geometry;
  std::uint32_t segment_groups = 32;
  Schedule schedule = Schedule::feedback;
  Method method = Method::joint;
  double loss = 0.3;
  double burst = 1;  // the mean run of losses; 1 is independent
};

struct Outcome {
  double waste = 0;           // packets received for each symbol, less 1
  double tail_decoded = 0;    // the share of the time after 99% was decoded
  double tail_rank = 0;       // the same, after 99% of the useful packets had come
  double rounds = 0;          // the mean over segments; 0 if blind
  double row_operations = 0;  // for each symbol
  double cpu_ms_per_mb = 0;   // of the receiver
  double segment_memory = 0;  // the most that a segment's receiver held, over the segment's bytes
  // The packets sent by the time that each thousandth of the file was decoded.
  std::vector<std::uint64_t> sent_by_permille;
};

// Throws if a decoded segment differs from its source.
Outcome run(const Trial& trial, std::uint64_t seed);

}  // namespace kestrel::bench
