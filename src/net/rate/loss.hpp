// Counts of what arrived, and the loss that a sender should allow for.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

namespace kestrel::rate {

using FlowId = std::uint64_t;

// Of a run of packets, each of which has arrived or is taken for lost.
struct Counts {
  double settled = 0, received = 0;
  double gaps = 0;                    // runs of lost packets
  double skew = 0, skew_squared = 0;  // summed over batches: received in the first half, less received in the second

  // Keeps that share of what it has, and adds `more`.
  void add(const Counts& more, double kept = 1);
};

// Counts for each of several flows, and for all.
struct FlowCounts {
  struct Flow {
    FlowId id;
    Counts counts;
  };
  std::vector<Flow> flows;
  Counts all;

  void add(FlowId id, const Counts& more);
  void fade(double kept);
};

struct Loss {
  double share = 0.2;
  double run = 1.25;  // mean length of a run of losses

  // By how much runs multiply the variance of what arrives. It is 1 where each packet's fate is its own.
  [[nodiscard]] double clumping() const;
  // By how much heavy loss clumps. It is 0 unless it comes in runs.
  [[nodiscard]] double burstiness() const;
  // The standard deviation of the number that arrive, out of `sent`.
  [[nodiscard]] double deviation(double sent) const;
};

// Where data is lost in runs, so are reports. This is how long a parent may then hear none, in seconds.
double lost_report_seconds(double burstiness);

class LossMeter {
 public:
  void add(Counts fresh);
  // `prior` stands in for what has not been seen yet.
  [[nodiscard]] Loss loss(const Loss& prior = {}) const;
  // The share alone, with no prior. Nothing until enough packets have been seen.
  [[nodiscard]] std::optional<double> measured() const {
    constexpr double kPacketsMin = 50;
    return lately_.settled < kPacketsMin ? std::nullopt : std::optional(1 - lately_.received / lately_.settled);
  }
  [[nodiscard]] const Counts& counts() const { return lately_; }

 private:
  Counts lately_;
};

}  // namespace kestrel::rate
