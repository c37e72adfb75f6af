#include "store/staging/put_back.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "bundle/stream.hpp"
#include "core/disk/files.hpp"
#include "store/inspect/proof.hpp"
#include "store/records/snapshot.hpp"

namespace kestrel::store {

std::optional<std::uint64_t> PutBack::digest(std::uint32_t segment) const {
  std::uint64_t sum = 0;
  for (const bundle::Slice& slice : index_.slices(segment)) {
    const auto found = disk_.stat(disk::join(top_, index_.tree.path(slice.entry)));
    if (!found) return std::nullopt;
    sum += inspect::Proof::digest(*found);
  }
  return sum;
}

bool PutBack::is_whole(const Bitmap& held) {
  std::vector<std::uint32_t> order(held.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_partition(order, [&](std::uint32_t segment) { return !held.test(segment); });
  std::uint64_t sum = 0;
  for (const std::uint32_t segment : order) {
    const std::optional<std::uint64_t> files = digest(segment);
    if (!files) return false;
    sum += *files;
  }
  const auto is_there = [&](auto segment) { return bundle::read_segment(disk_, top_, index_, segment).has_value(); };
  return std::exchange(tried_whole_, sum) != sum && std::ranges::all_of(order, is_there);
}

std::optional<PutBack::Segment> PutBack::step(const Bitmap& held) {
  const std::uint32_t number = held.find(false, next_);
  next_ = number + 1 < held.size() ? number + 1 : 0;
  if (number == held.size()) return std::nullopt;

  const std::optional<std::uint64_t> files = digest(number);
  const std::uint64_t seen = files.value_or(1);
  if ((!files && snapshot_.empty()) || std::exchange(tried_[number], seen) == seen) return std::nullopt;
  auto plain = bundle::read_segment(disk_, top_, index_, number);
  if (!plain && !snapshot_.empty()) plain = records::read_snapshot(disk_, snapshot_, index_.segments[number]);
  return plain ? std::optional(Segment{number, std::move(*plain)}) : std::nullopt;
}

}  // namespace kestrel::store
