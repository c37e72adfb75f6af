#include "swarm/cast/onward.hpp"

#include <cmath>

#include "swarm/cast/messages.hpp"

namespace kestrel::cast {
namespace {

constexpr double kLeadDeviations = 0.5;  // by which the caster stays ahead of the middling member
// It saves the wait for the segments in hand, which counts only at the start and the end. In between, it would cost the
// caster half as much processor time again, and each member a quarter.
constexpr std::uint32_t kEndSegments = 256;

}  // namespace

// One packet of each group that has one to spare. Segments take turns, so that a run of losses is spread over them.
void Onward::line_up(const Bitmap& wanted, double loss) {
  for (const auto& [segment, piece] : assembly_.pieces) {
    if (!wanted.test(segment) || piece->blob_id().form != form_ || piece->recalling() || piece->missing() == 0)
      continue;
    const code::Decoder& decoder = piece->decoder();
    Sent& sent = sent_[segment];
    if (sent.groups.empty() || sent.piece != piece->id())
      sent = {piece->id(), std::vector<float>(decoder.layout().groups())};
    for (std::uint32_t group = 0; group < sent.groups.size(); ++group) {
      const double rank = decoder.rank(group);
      if ((sent.groups[group] + 1) * (1 - loss) <= rank - kLeadDeviations * std::sqrt(rank * loss))
        line_.push_back({piece, group});
    }
  }
  std::ranges::stable_sort(line_, {}, &Choice::group);
}

std::optional<Onward::Choice> Onward::next(Time now, const Bitmap& wanted, double loss) {
  // What it passes on is unchecked, and one wrong packet would spoil the segment for the whole crowd.
  if (!assembler_.recodes() || assembler_.wary(now)) return std::nullopt;
  const assemble::SegmentTable& segments = assembly_.segments;
  if (std::min(segments.marks()[wire::Mark::held].count(), segments.unopened().count()) > kEndSegments)
    return std::nullopt;
  const auto is_over = [&](const Choice& one) {
    return one.piece->closed() || one.piece->missing() == 0 || !sent_.contains(*one.piece->segment());
  };
  while (!line_.empty() && is_over(line_.front())) line_.pop_front();
  if (line_.empty()) line_up(wanted, loss);
  if (line_.empty()) return std::nullopt;
  Choice choice = std::move(line_.front());
  line_.pop_front();
  ++sent_.at(*choice.piece->segment()).groups[choice.group];
  return choice;
}

std::vector<float> Onward::take_sent(std::uint32_t segment) {
  auto sent = sent_.extract(segment);
  return sent ? std::move(sent.mapped().groups) : std::vector<float>{};
}

}  // namespace kestrel::cast
