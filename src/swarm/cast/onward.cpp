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

// Its groups take turns.
std::optional<std::uint32_t> Onward::take_group(Time now, const assemble::Piece& piece, double loss, Duration spacing) {
  const code::Decoder& decoder = piece.decoder();
  const std::uint32_t groups = decoder.layout().groups();
  Sent& sent = sent_[*piece.segment()];
  if (sent.groups.empty() || sent.piece != piece.id()) sent = {piece.id(), std::vector<float>(groups)};
  for (std::uint32_t step = 1; step <= groups; ++step) {
    const std::uint32_t group = (sent.last + step) % groups;
    const double rank = decoder.rank(group);
    if ((sent.groups[group] + 1) * (1 - loss) > rank - kLeadDeviations * std::sqrt(rank * loss)) continue;
    if (!sent.spacer.takes(now, spacing)) break;
    ++sent.groups[group];
    return sent.last = group;
  }
  return std::nullopt;
}

std::optional<Onward::Choice> Onward::next(Time now, const Bitmap& wanted, double loss, Duration spacing) {
  // What it passes on is unchecked, and one wrong packet would spoil the segment for the whole crowd.
  if (!assembler_.recodes() || assembler_.wary(now)) return std::nullopt;
  const assemble::SegmentTable& segments = assembly_.segments;
  if (std::min(segments.marks()[wire::Mark::held].count(), segments.unopened().count()) > kEndSegments)
    return std::nullopt;
  // So do segments, so that a run of losses is spread over them.
  const auto& pieces = assembly_.pieces;
  auto at = pieces.upper_bound(last_);
  for (std::size_t tries = 0; tries < pieces.size(); ++tries, ++at) {
    if (at == pieces.end()) at = pieces.begin();
    const auto& [segment, piece] = *at;
    if (!wanted.test(segment) || piece->blob_id().form != form_ || piece->recalling() || piece->missing() == 0)
      continue;
    if (const auto group = take_group(now, *piece, loss, spacing)) return last_ = segment, Choice{piece, *group};
  }
  return std::nullopt;
}

std::vector<float> Onward::take_sent(std::uint32_t segment) {
  auto sent = sent_.extract(segment);
  return sent ? std::move(sent.mapped().groups) : std::vector<float>{};
}

}  // namespace kestrel::cast
