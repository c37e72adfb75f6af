#include "swarm/cast/broadcast_round.hpp"

#include <cmath>

namespace kestrel::cast {
namespace {

// The packets of this many segments alternate, so that a run of losses takes few from each.
constexpr std::size_t kTurnsMax = 16, kReadAheadMax = 8;

// A gap can cost one round more than it lasted. But each round reads the whole version, and gives a listener that must
// use its disk one more place to read each segment back from.
double least_share(std::size_t segments) { return segments <= 1024 ? 1.0 / 32 : 1.0 / 16; }
constexpr double kShareMax = 0.5;

// Chance matters more to a short segment, which must not be the last to finish.
double packets_per_copy(const code::Layout& layout) { return layout.symbols() + 2 * std::sqrt(layout.symbols()) + 2; }

}  // namespace

BroadcastRound::BroadcastRound(Stock stock, std::vector<std::uint32_t> segments)
    : stock_(std::move(stock)),
      segments_(std::move(segments)),
      accounts_(std::ranges::max(segments_) + 1),
      share_(least_share(segments_.size())) {}

void BroadcastRound::read_ahead(Time now) {
  while (coming_.size() < kReadAheadMax && coming_.size() + turns_.size() < segments_.size()) {
    const Blob blob{segments_[next_++ % segments_.size()]};
    if (std::ranges::count(turns_, blob, &Turn::blob) + std::ranges::count(coming_, blob) > 0) continue;
    stock_.prepare(now, coming_.emplace_back(blob));
  }
}

void BroadcastRound::admit(Time now) {
  const bool full = turns_.size() == kTurnsMax;
  const auto over = std::ranges::find_if(turns_, [&](const Turn& it) { return accounts_[*it.blob.segment].owed <= 0; });
  if (coming_.empty() || (full && over == turns_.end())) return;
  const Blob blob = coming_.front();
  const Stock::State state = stock_.prepare(now, blob);
  if (state == Stock::State::coming) return;
  coming_.pop_front();
  auto layout = stock_.layout(blob);  // none if the segment has been lost since it was read
  if (state == Stock::State::failed || !layout) return stock_.forget(blob);
  if (full) {
    stock_.forget(over->blob);
    turns_.erase(over);
  }
  turns_.push_back({blob, std::move(layout), clock_});
  const double packets = share_ * packets_per_copy(*turns_.back().layout);
  accounts_[*blob.segment].owed += static_cast<float>(packets);
  planned_ += packets;
  if (++admitted_ == segments_.size()) end_round();
}

// Where the disk is slow in places, the same few segments get the surplus in every round, and it is wasted. Longer
// rounds waste less of it, but the last one overshoots more. The two costs are equal at about this share.
void BroadcastRound::end_round() {
  const double wasted_copies = share_ * surplus_ / planned_;
  share_ = std::clamp(std::max(std::sqrt(2 * wasted_copies), 0.8 * share_), least_share(segments_.size()), kShareMax);
  admitted_ = 0;
  planned_ = surplus_ = 0;
}

std::optional<Plan::Choice> BroadcastRound::next(Time now) {
  admit(now);
  read_ahead(now);
  if (turns_.empty()) return std::nullopt;
  Turn& turn = *std::ranges::min_element(turns_, {}, &Turn::due);
  clock_ = turn.due;
  turn.due += 1 / packets_per_copy(*turn.layout);
  auto& [owed, group] = accounts_[*turn.blob.segment];
  if (owed > 0) {
    --owed;
  } else {
    ++surplus_;
  }
  return Plan::Choice{turn.blob, *turn.layout, std::exchange(group, (group + 1) % turn.layout->groups())};
}

}  // namespace kestrel::cast
