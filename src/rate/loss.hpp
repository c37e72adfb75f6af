// Loss, and how much of it is the link's own rather than a full queue's.
//
// A packet that is lost on the link has used its airtime, and says nothing about the rate. One dropped from a full
// queue says that the rate is too high. Only while the queue is nearly empty is every gap surely of the first kind.
#pragma once

#include <bitset>
#include <cstdint>
#include <optional>

namespace kestrel::rate {

constexpr double kTcpLossMax = 0.15;   // TCP fills no queue on a link that loses more
constexpr double kSuspectLoss = 0.42;  // more is likelier a full queue's than the link's own

struct Loss {
  double share = 0.2;
  double run = 1.25;  // mean length of a run of losses

  // By how much runs multiply the variance of what arrives. It is 1 where each packet's fate is its own.
  [[nodiscard]] double clumping() const;
  // By how much heavy loss clumps, whether it is the link's own or a full queue's. It is 0 unless it comes in runs.
  [[nodiscard]] double burstiness() const;
  // The standard deviation of the number that arrive, out of `sent`.
  [[nodiscard]] double deviation(double sent) const;
};

// Where data is lost in runs, so are reports. This is how long a parent may then hear none, in seconds.
inline double lost_report_seconds(double burstiness) { return std::min(2.0, burstiness / 2); }

// Turns sequence numbers into runs of losses. Where packets overtake each other, a gap is left open for a while.
class GapFinder {
 public:
  // Returns how far the highest sequence number moved.
  int add(std::uint16_t sequence);
  // The losses before the next arrival that is at least `patience` numbers old, if there is one.
  std::optional<int> next_run(int patience);

  [[nodiscard]] bool reordering() const { return in_order_ < kInOrderEnough; }
  // All before this have arrived or are taken for lost.
  [[nodiscard]] std::uint16_t decided() const { return static_cast<std::uint16_t>(end_ - open_); }

 private:
  static constexpr int kWindow = 256, kInOrderEnough = 300;
  std::bitset<kWindow> arrived_;  // bit i is for end_ - 1 - i
  std::uint16_t end_ = 0;
  int open_ = 0, run_ = 0, in_order_ = kInOrderEnough;
};

class LossMeter {
 public:
  // A packet arrived after `missed` others did not.
  void add(int missed, bool queue_empty);

  // Lets time pass. A round is the time from a change of rate to seeing its effect.
  void age(double elapsed, double packets_per_round);

  // The link's own. `prior` stands in for what has not been seen yet.
  [[nodiscard]] Loss natural(const std::optional<Loss>& prior) const;
  // Whether recent loss is clearly above `natural`.
  [[nodiscard]] bool overflowing(const Loss& natural) const;
  // What the coming packets can expect, erring low.
  [[nodiscard]] Loss expected(const Loss& natural) const;
  // By how much the link's own losses clump beyond doubt. It is 0 unless they come in runs.
  [[nodiscard]] double burstiness() const;
  // Whether a full queue's drops may be passing for a loss that the link no longer has. Only an empty queue can tell.
  [[nodiscard]] bool needs_check() const;

 private:
  struct Tally {
    double sent = 0, lost = 0, runs = 0;
    void add(int missed, double memory_packets);
    void fade(double kept) { sent *= kept, lost *= kept, runs *= kept; }
    [[nodiscard]] double share() const { return lost / sent; }
    [[nodiscard]] Loss estimate(const Loss& prior) const;
  };
  [[nodiscard]] bool link_has_changed() const;
  [[nodiscard]] double unchecked_max() const;

  Tally clean_, newest_clean_;  // of the packets that met no queue
  Tally all_, recent_;
  double packets_per_round_ = 0;
  double least_ = 1;      // the lowest share that the link has lost
  double unchecked_ = 0;  // packets that met a queue, less those that others have vouched for
};

}  // namespace kestrel::rate
