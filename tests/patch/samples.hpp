// Streams, their patches, and a peer that applies them.
#pragma once

#include <set>

#include "bundle/patch/applier.hpp"
#include "bundle/patch/make.hpp"
#include "tests/bundle/samples.hpp"

namespace kestrel::patch {

using bundle::must;
using bundle::noise;
using bundle::records;

inline ReadAt reader_of(const Bytes& bytes) {
  return [&bytes](std::uint64_t offset, ByteSpan out) -> Status {
    std::ranges::copy(ByteView(bytes).subspan(offset, out.size()), out.begin());
    return {};
  };
}

struct Stream {
  explicit Stream(Bytes content) : bytes(std::move(content)) {
    sim::MemoryDisk disk;
    disk.put("/file", bytes);
    index = must(bundle::build_version(disk, "/file", {.segment_groups = 2})).index;
  }
  Bytes bytes;
  bundle::Index index;
};

struct Patch {
  Patch(const Stream& base, const Stream& target, Effort effort = {.level = 3}) {
    const auto append = [&](ByteView more) { return Writer(records).raw(more), Status{}; };
    const Table made = must(make_patch({base.index, reader_of(base.bytes)}, {target.index, reader_of(target.bytes)},
                                       {.effort = effort, .parallel = bundle::on_three_threads, .write = append}));
    table = must(Table::parse(must(made.encode())));
  }
  Bytes records;
  Table table;
};

inline Bitmap all_of(const Stream& stream) {
  Bitmap all(stream.index.segments.size());
  all.set_range(0, all.size(), true);
  return all;
}

inline RangeSet all_but(const Bytes& bytes, Range hole = {}) {
  RangeSet set;
  set.add({0, hole.offset});
  set.add(Range::between(hole.end(), bytes.size()));
  return set;
}

// The segments that come out. The records arrive in a random order.
inline Bitmap apply(const Bytes& base, const std::vector<const Patch*>& chain, const Stream& target,
                    bool has_scratch = true) {
  std::vector<Link> links;
  std::vector<Applier::Patch> patches;
  std::set<std::pair<const Patch*, std::uint64_t>> arrived;
  std::vector<std::pair<const Patch*, std::uint64_t>> coming;
  for (const Patch* patch : chain) {
    links.push_back({&patch->table});
    patches.push_back({&patch->table, reader_of(patch->records), [&, patch](const Range& range) {
                         return arrived.contains({patch, range.offset});
                       }});
    for (const Part& part : patch->table.parts) coming.emplace_back(patch, part.record.offset);
  }
  EXPECT_TRUE(fits(links, base.size(), target.bytes.size()));
  sim::MemoryDisk disk;
  const auto scratch = must(disk.open("/scratch", disk::Access::create));
  Applier applier(patches, plan(links, all_but(base), target.index, all_of(target)), reader_of(base), target.index,
                  has_scratch ? scratch.get() : nullptr);
  Bitmap made(target.index.segments.size());
  for (Random random(1); !applier.done();) {
    if (const auto step = applier.step()) {
      for (const Applier::Made& one : *step) {
        EXPECT_TRUE(target.index.segments[one.segment].plain.matches(*one.plain));
        EXPECT_TRUE(made.set(one.segment));
      }
    } else if (!applier.done()) {
      std::swap(coming.at(random.below(std::max<std::size_t>(coming.size(), 1))), coming.back());
      arrived.insert(coming.back());
      coming.pop_back();
    }
  }
  return made;
}

inline Bytes sprinkled(Bytes bytes, std::size_t every, std::uint64_t seed) {
  Random random(seed);
  for (std::size_t at = random.below(every); at < bytes.size(); at += 1 + random.below(2 * every)) ++bytes[at];
  return bytes;
}

// With zlib's header, and without its checksum.
inline Bytes deflated(ByteView plain, std::uint8_t setting = 0) {
  Bytes member{0x78, 0x9c};
  Deflater(setting).write(plain, true, member);
  return member;
}

inline Bytes tiles(std::size_t edited_every, std::uint8_t setting = 0) {
  Bytes all;
  for (std::size_t i = 0; i < 120; ++i) {
    const Bytes tile = records(2000 + i * 400, i);
    Writer(all).raw(deflated(edited_every != 0 && i % edited_every == 0 ? sprinkled(tile, 1500, i) : tile, setting));
  }
  return all;
}

}  // namespace kestrel::patch
