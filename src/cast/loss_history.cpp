#include "cast/loss_history.hpp"

namespace kestrel::cast {
namespace {

constexpr Counter kRunMax = 512;  // of lost packets. A longer one is an outage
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
  if (ahead > kRunMax) return;
  open_.sent += ahead;
  open_.lost += ahead - 1.0;
  open_.runs_squared += ahead > 0 ? (ahead - 1) * (ahead - 1) : 0;
  if (open_.sent < kBlockPackets) return;
  blocks_.push_front(std::exchange(open_, {}));
  if (blocks_.size() > kBlocksMax) blocks_.pop_back();
  judge();
}

Hearing LossHistory::of_latest(std::size_t blocks) const {
  Block sum;
  for (std::size_t i = 0; i < blocks; ++i)
    sum = {sum.sent + blocks_[i].sent, sum.lost + blocks_[i].lost, sum.runs_squared + blocks_[i].runs_squared};
  return sum.hearing();
}

void LossHistory::judge() {
  Hearing all = of_latest(blocks_.size());
  all.run = std::min(all.run, of_latest((blocks_.size() + 1) / 2).run);
  // Each span is tested against the one that is four times as long, and the first that differs is all that counts.
  judged_ = all;
  for (std::size_t span = 1; span < blocks_.size(); span *= 2) {
    const Hearing lately = of_latest(span), before = of_latest(std::min(4 * span, blocks_.size()));
    const double chance = rate::Loss{before.share, all.run}.deviation(lately.sent) + 1;
    if (std::abs(lately.share - before.share) * lately.sent <= kChangeDeviations * chance) continue;
    judged_ = {lately.sent, lately.share, all.run};
    break;
  }
}

}  // namespace kestrel::cast
