#include "swarm/cast/loss_history.hpp"

namespace kestrel::cast {
namespace {

constexpr Counter kRunMax = 512;  // of lost packets. A longer one is an outage,
constexpr double kRunsMax = 8;    // if it is also so many times the usual
constexpr double kBlockPackets = 128;
constexpr std::size_t kBlocksMax = 256;
constexpr double kChangeDeviations = 3.5;

}  // namespace

Hearing LossHistory::Block::hearing() const {
  const double missed = std::clamp(lost, 0.0, sent);
  // Packets that overtake each other seem to be runs, though nothing is lost.
  return {sent, missed / std::max(sent, 1.0), std::max(1.0, 0.5 + runs_squared / (2 * missed + 0.04 * sent + 1))};
}

void LossHistory::add(Counter ahead) {
  if (ahead > kRunMax && ahead > kRunsMax * hearing().run) return;
  open_.sent += ahead;
  open_.lost += ahead - 1.0;
  open_.runs_squared += ahead > 0 ? (ahead - 1) * (ahead - 1) : 0;
  if (open_.sent < kBlockPackets) return;
  const Block before = sums_.front(), block = std::exchange(open_, {});
  sums_.push_front({before.sent + block.sent, before.lost + block.lost, before.runs_squared + block.runs_squared});
  if (blocks() > kBlocksMax) sums_.pop_back();
  judge();
}

Hearing LossHistory::of_latest(std::size_t count) const {
  const Block &to = sums_.front(), &from = sums_[count];
  return Block{to.sent - from.sent, to.lost - from.lost, to.runs_squared - from.runs_squared}.hearing();
}

void LossHistory::judge() {
  Hearing all = of_latest(blocks());
  all.run = std::min(all.run, of_latest((blocks() + 1) / 2).run);
  // Each span is tested against the one that is four times as long, and the first that differs is all that counts.
  judged_ = all;
  for (std::size_t span = 1; span < blocks(); span *= 2) {
    const Hearing lately = of_latest(span), before = of_latest(std::min(4 * span, blocks()));
    const double chance = rate::Loss{before.share, all.run}.deviation(lately.sent) + 1;
    if (std::abs(lately.share - before.share) * lately.sent <= kChangeDeviations * chance) continue;
    judged_ = {lately.sent, lately.share, all.run};
    break;
  }
}

}  // namespace kestrel::cast
