#include "core/code/strips.hpp"

#include <cstring>
#include <numeric>

namespace kestrel::code {
namespace {

constexpr double kSparseShare = 0.9;  // of what a group owns
// A sparse mix may add nothing to what a receiver has from elsewhere. But chance alone lowers a need by this much.
constexpr double kHeldMax = 0.2;
constexpr double kShortRun = 2.5;  // a longer one could take most of a strip

// For each count of strips, ones in every byte whose place is a multiple of it.
constexpr auto kPatterns = [] {
  std::array<std::array<std::uint8_t, kMembersMax + strips_in(kMembersMax)>, strips_in(kMembersMax) + 1> patterns{};
  for (std::size_t strips = 1; strips < patterns.size(); ++strips) {
    for (std::size_t i = 0; i < patterns[strips].size(); i += strips) patterns[strips][i] = UINT8_MAX;
  }
  return patterns;
}();

const std::uint8_t* mask_of(std::size_t strip, std::size_t strips) { return &kPatterns[strips][strips - strip]; }

// A row that has strips is longer than a word. Its last word may overlap the one before.
void for_each_word(ByteView row, const std::uint8_t* masks, auto visit) {
  std::uint64_t word = 0, mask = 0;
  for (std::size_t next = 0; next < row.size(); next += sizeof word) {
    const std::size_t at = std::min(next, row.size() - sizeof word);
    std::memcpy(&word, &row[at], sizeof word);
    std::memcpy(&mask, masks + at, sizeof mask);
    visit(at, word, mask);
  }
}

}  // namespace

void keep_strip(Strip strip, ByteSpan coefficients) {
  for_each_word(coefficients, mask_of(strip, strips_in(coefficients.size())), [&](auto at, auto word, auto mask) {
    word &= mask;
    std::memcpy(&coefficients[at], &word, sizeof word);
  });
}

std::optional<Strip> strip_of(ByteView coefficients) {
  const std::size_t strips = strips_in(coefficients.size());
  if (strips < 2 || (coefficients[0] != 0 && coefficients[1] != 0)) return std::nullopt;
  // A seed gives no zeros, so a sparse mix has its strip's first member.
  std::size_t strip = 0;
  for (std::size_t i = 1; i < strips; ++i) strip = coefficients[i] != 0 ? i : strip;
  std::uint64_t elsewhere = 0;
  for_each_word(coefficients, mask_of(strip, strips), [&](auto, auto word, auto mask) { elsewhere |= word & ~mask; });
  return elsewhere == 0 ? std::optional(static_cast<Strip>(strip)) : std::nullopt;
}

std::size_t Opening::choose(const Layout& layout, std::uint32_t group, double need, const Losses& losses,
                            std::span<Strip> strips) {
  const auto members = static_cast<std::uint32_t>(layout.members(group).size());
  const std::uint32_t count = strips_in(members);
  if (count < 2) return 0;
  if (sent_.empty()) sent_.resize(std::size_t{layout.groups()} * (stride_ = strips_in(layout.members(0).size())));
  const ByteSpan sent = ByteSpan(sent_).subspan(std::size_t{group} * stride_, count);
  const double owned = layout.owned(group), arrives = 1 - losses.share;
  if (need + arrives * std::reduce(sent.begin(), sent.end(), 0) < (1 - kHeldMax) * owned) return 0;

  const std::uint32_t most =
      std::min(members / count, static_cast<std::uint32_t>(kSparseShare * owned / count / std::max(arrives, 0.1)));
  for (std::size_t i = 0; i < strips.size(); ++i) {
    // One strip after another reads the least memory.
    const auto next = losses.run > kShortRun
                          ? std::ranges::min_element(sent)
                          : std::ranges::find_if(sent, [&](std::uint8_t so_far) { return so_far < most; });
    if (next == sent.end() || *next >= most) return i;
    ++*next;
    strips[i] = static_cast<Strip>(next - sent.begin());
  }
  return strips.size();
}

}  // namespace kestrel::code
