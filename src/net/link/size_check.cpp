#include "net/link/size_check.hpp"

namespace kestrel::link {
namespace {

// A flow is asked about rarely, unless it is so fast that a question costs nothing beside it.
constexpr Duration kInterval = 5s, kFastInterval = 1s;
constexpr std::size_t kFastDatagrams = 256;
constexpr Duration kGapMin = 20ms, kGapMax = 1s, kWidenGapMin = 1s, kWidenGapMax = 20s;
constexpr Duration kTrickleGap = 100ms;    // between datagrams, the wait for the answer included
constexpr std::uint8_t kMissesMax = 8;     // by chance, one round in 4,400 of a trickle at 35% loss
constexpr std::size_t kFlowDatagrams = 8;  // fewer in a round are not worth a wider path

}  // namespace

std::size_t SizeCheck::step_within(std::size_t bytes) {
  return bytes >= kDatagramBytesMax      ? kDatagramBytesMax
         : bytes >= kNarrowDatagramBytes ? kNarrowDatagramBytes
                                         : kSureBytes;
}

void SizeCheck::on_sent(Time now, std::size_t bytes, std::size_t datagrams) {
  if (bytes <= kSureBytes) return;
  largest_ = std::max(largest_, std::min(bytes, limit_));
  if (sent_ == 0) first_sent_at_ = now;
  sent_ += datagrams;
  if (asking_) return;
  // A full datagram that is longer than any before it is asked about at once.
  const bool is_new = bytes > kNarrowDatagramBytes && std::min(bytes, limit_) > proven_;
  const bool is_fast = sent_ >= kFastDatagrams;
  due_ = std::min(due_, is_new    ? now + kGapMin
                        : is_fast ? std::max(now, settled_at_ + kFastInterval)
                                  : now + kInterval);
}

SizeCheck::Question SizeCheck::ask(Time now, Duration round_trip, std::size_t known_max) {
  if (std::max(known_max, kSureBytes) < largest_) set_limit(now, step_within(known_max));
  asking_ = true;
  // Fillers go no faster than the data did until several have missed, and ever slower if the other end is silent.
  Duration gap = std::max(round_trip / 8, data_gap_ / (1 << misses_ / 2));
  if (misses_ == 0)
    gap = proven_ == 0 || largest_ > proven_ ? round_trip / 2 : sent_ >= kFastDatagrams ? kGapMax / 4 : kGapMax;
  unanswered_ = std::min(unanswered_ + 1, 64);
  due_ = now + std::min(std::max(gap, kGapMin) * (1 + unanswered_ * unanswered_ / 32), kGapMax);
  const bool follows_data = std::exchange(asked_after_, sent_) < sent_;
  if (misses_ > 0) return {round_, follows_data ? 0 : largest_};
  const std::size_t wider = limit_ < kNarrowDatagramBytes ? kNarrowDatagramBytes : kDatagramBytesMax;
  const bool is_narrow_flow = sent_ >= kFlowDatagrams && std::max(largest_, proven_) <= kNarrowDatagramBytes;
  if (!is_narrow_flow || wider > known_max || now < widen_at_) return {round_, 0};
  widen_gap_ = std::clamp(2 * widen_gap_, kWidenGapMin, kWidenGapMax);
  widen_at_ = now + widen_gap_;
  return {round_, wider};
}

void SizeCheck::on_answer(Time now, std::uint8_t round, std::size_t largest_arrived) {
  if (round != round_ || !asking_) return;
  unanswered_ = 0;
  if (step_within(largest_arrived) > limit_) return set_limit(now, step_within(largest_arrived));
  if (largest_arrived >= largest_ || largest_ <= kSureBytes) {
    proven_ = std::max({proven_, largest_, std::min(largest_arrived, limit_)});
    settled_at_ = now;
    return rest();
  }
  if (misses_ == 0) data_gap_ = (now - first_sent_at_) / static_cast<Duration::rep>(sent_);
  if (++misses_ == kMissesMax) return set_limit(now, step_within(largest_ - 1));
  due_ = now;
  if (data_gap_ <= kTrickleGap || largest_ <= proven_) return;
  // A new path that trickles may be behind a full queue, which fillers would keep full. Only new data tests it again.
  largest_ = 0;
  asking_ = false;
  due_ = kNever;
}

void SizeCheck::rest() {
  ++round_;
  largest_ = sent_ = asked_after_ = misses_ = unanswered_ = 0;
  asking_ = false;
  due_ = kNever;
}

void SizeCheck::set_limit(Time now, std::size_t limit) {
  limit_ = limit;
  proven_ = 0;
  widen_gap_ = {};
  rest();
  due_ = now;  // the other end is to hear of it
}

}  // namespace kestrel::link
