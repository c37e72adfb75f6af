// Tells the drops of a full queue or a policer from the loss that a link has at any rate.
#pragma once

#include <array>
#include <optional>

#include "net/rate/loss.hpp"

namespace kestrel::rate {

// Both tests return the share of the packets that the link takes, once that is under 1 beyond chance.
class OverflowDetector {
 public:
  OverflowDetector();

  void add(const FlowCounts& fresh);
  // The rate has been cut, so what was seen at the old one no longer counts.
  void restart();

  // A full queue or an empty bucket drops the end of a batch. The link's own loss has no such preference.
  [[nodiscard]] std::optional<double> by_skew() const;
  // Fewer packets follow a received one than survived when the link was at its best. This sees what skew cannot:
  // routers that drop at random, and batches that jitter has spread out. A link that has become lossier looks the same.
  std::optional<double> by_shortfall(double packets_per_second);
  // The most that the link can have taken since the restart, as a share.
  [[nodiscard]] double share_taken() const;
  // Whether the cut for that shortfall has lessened the loss.
  [[nodiscard]] bool cut_helped() const;
  [[nodiscard]] double survival() const { return windows_.back().survival(); }
  // Whether more has been lost since the restart than any but the worst links lose.
  [[nodiscard]] bool seems_flooded() const;
  // The loss since the restart is the link's own.
  void accept_loss() { best_ = windows_.back(); }
  // Goes back to the first presumption. Returns false if that is no worse.
  bool expect_less();

  // Whether TCP could fill a queue on this link.
  [[nodiscard]] bool link_is_clean() const;

 private:
  // Counts that fade over so many packets.
  struct Window {
    double packets = 0;
    FlowCounts sum;
    double weights_squared = 0;

    void add(const FlowCounts& fresh);
    // How many packets of equal weight it is worth.
    [[nodiscard]] double size() const { return (sum.all.settled * sum.all.settled + 1) / (weights_squared + 1); }
    [[nodiscard]] double survival() const { return (sum.all.received + 0.7) / (sum.all.settled + 1); }
    // The chance that the packet after a received one arrives too. Bursts can only raise it above survival().
    [[nodiscard]] double run_on() const { return 1 - (sum.all.gaps + 0.3) / (sum.all.received + 1); }
    [[nodiscard]] double run_on_variance() const;
  };

  [[nodiscard]] double survival_variance(const Window& window) const;

  std::array<Window, 4> windows_{{{40}, {250}, {1000}, {4000}}};
  Window history_{8000};  // which no restart clears
  Window best_;
  double alarming_survival_ = 0;
  // Bursts make a count of survivors less sure. The differences between neighbouring blocks of packets show how much.
  Counts block_;
  std::optional<double> last_block_;
  double noise_sum_ = 1, noise_count_ = 1;
};

}  // namespace kestrel::rate
