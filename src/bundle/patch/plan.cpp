#include "bundle/patch/plan.hpp"

#include "bundle/patch/make.hpp"

namespace kestrel::patch {
namespace {

// What a patch can make of those ranges of its base.
RangeSet makeable(const Table& table, const RangeSet& base) {
  RangeSet made;
  for (const Part& part : table.parts) {
    if (part.kind == Part::Kind::copy) {
      for (const Range& range : base.within(part.origin_of(part.target)))
        made.add({part.target.offset + range.offset - part.from, range.size});
    } else if (part.kind == Part::Kind::record &&
               (part.deflated_bytes == 0 || table.deflater == Deflater::fingerprint()) &&
               std::ranges::all_of(part.needs, [&](const Range& range) { return base.contains(range); })) {
      made.add(part.target);
    }
  }
  return made;
}

}  // namespace

bool fits(std::span<const Link> chain, std::uint64_t base_bytes, std::uint64_t target_bytes) {
  std::size_t memory_bytes = 0;
  for (const Link& link : chain) {
    memory_bytes += link.table->memory_bytes();
    if (link.table->base_bytes != std::exchange(base_bytes, link.table->target_bytes())) return false;
  }
  return base_bytes == target_bytes && memory_bytes <= kTablesMemoryMax;
}

// A record spares something only where its bytes last to the end. Those of one that a later record reads again might
// be undone there.
Plan plan(std::span<const Link> chain, RangeSet sound, const bundle::Index& target, const Bitmap& lacking,
          const Bitmap& local) {
  for (const Link& link : chain) sound = makeable(*link.table, sound);
  Plan plan{Bitmap(lacking.size()), std::vector<std::vector<const Part*>>(chain.size())};
  RangeSet needed;
  std::uint64_t whole_bytes = 0;
  for (auto at = lacking.find(true); at < lacking.size(); at = lacking.find(true, at + 1)) {
    if (!sound.contains(range_of(target.segments[at]))) continue;
    plan.segments.set(at);
    needed.add(range_of(target.segments[at]));
    whole_bytes += target.segments[at].blob.bytes + target.segments[at].chunk_list.bytes;
  }
  RangeSet lasting = needed, free;
  for (auto at = local.find(true); at < local.size(); at = local.find(true, at + 1))
    free.add(range_of(target.segments[at]));
  double spared = 0;
  for (std::size_t step = chain.size(); step-- > 0;) {
    RangeSet needed_before, lasting_before;
    for (const Part& part : chain[step].table->parts) {
      const std::vector<Range> wanted = needed.within(part.target);
      if (wanted.empty()) continue;
      if (part.kind == Part::Kind::record || step + 1 == chain.size()) plan.parts[step].push_back(&part);
      for (const Range& range : part.needs) needed_before.add(range);
      spared += chain[step].novelty * static_cast<double>(part.spared_bytes) *
                static_cast<double>(lasting.bytes_within(part.target)) /
                static_cast<double>(part.target.size - free.bytes_within(part.target));
      if (part.kind != Part::Kind::copy) continue;
      for (const Range& range : wanted) needed_before.add(part.origin_of(range));
      for (const Range& range : lasting.within(part.target)) lasting_before.add(part.origin_of(range));
    }
    free = {};
    needed = std::move(needed_before);
    lasting = std::move(lasting_before);
  }
  plan.spared_bytes = std::min(static_cast<std::uint64_t>(spared), whole_bytes);
  return plan;
}

}  // namespace kestrel::patch
