// A patch's table, its records and a base, as the applier takes them, and bytes to search and transcribe.
#include "bundle/patch/applier.hpp"
#include "bundle/patch/frame.hpp"
#include "bundle/patch/members.hpp"
#include "bundle/patch/transcript.hpp"

namespace {

using namespace kestrel;

constexpr std::uint32_t kSegmentBytes = 64, kSegmentsMax = 1024;

patch::ReadAt reader_of(ByteView bytes) {
  return [bytes](std::uint64_t offset, ByteSpan out) -> Status {
    if (offset > bytes.size() || out.size() > bytes.size() - offset) return failure(Error::Kind::io, "past the end");
    std::ranges::copy(bytes.subspan(offset, out.size()), out.begin());
    return {};
  };
}

// Each part of the input becomes a frame, since chance would hardly make a sound one.
Bytes framed(Reader& in, Bytes bytes, int frames) {
  Writer out(bytes);
  for (; frames > 0; --frames) patch::write_frame(out, in.sized(), 1);
  return bytes;
}

void apply(const patch::Table& table, ByteView records, ByteView base) {
  if (table.target_bytes() > std::uint64_t{kSegmentBytes} * kSegmentsMax) return;
  bundle::Index target;
  for (std::uint64_t at = 0; at < table.target_bytes(); at += kSegmentBytes) {
    const auto bytes = static_cast<std::uint32_t>(std::min<std::uint64_t>(kSegmentBytes, table.target_bytes() - at));
    target.segments.push_back({.offset = at, .plain = {.bytes = bytes}});
  }
  Bitmap lacking(target.segments.size());
  lacking.set_range(0, lacking.size(), true);
  patch::RangeSet sound;
  sound.add({0, table.base_bytes});
  const patch::Plan plan = patch::plan(std::array{patch::Link{&table}}, sound, target, lacking);
  patch::Applier applier({{&table, reader_of(records), [](const patch::Range&) { return true; }}}, plan,
                         reader_of(base), target, nullptr);
  while (applier.step()) continue;
}

// Whatever has a transcript comes back from it. It is a prefix of the input, since a member may end sooner.
void transcribe(ByteView member) {
  Bytes transcript(1 << 20), restored;
  patch::make_restorer()->write(member, true, restored);
  const Result<std::size_t> count = patch::make_transcriber({0, member.size()})->read(reader_of(member), transcript);
  if (!count || *count == transcript.size()) return;
  patch::make_restorer()->write(ByteView(transcript).first(*count), true, restored = {});
  if (restored.empty() || !as_text(member).starts_with(as_text(restored))) std::abort();
}

}  // namespace

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const ByteView all(data, size);
  std::ignore = patch::Table::parse(all);
  transcribe(all);
  Reader in(all), raw(all);
  patch::read_block(raw, all);

  Result<patch::Table> table = patch::Table::parse(framed(in, {1}, 1));
  Bytes records, block = framed(in, {}, 1);
  Writer(records).sized(framed(in, {}, 1));
  const std::uint8_t coding = block.emplace_back(in.u8() % 4);
  Writer(records).sized(framed(in, block, coding == 0 ? 1 : 5));
  const ByteView base = in.rest();
  const patch::Part lone{patch::Part::Kind::record, {0, base.size() + 1}, 0, {0, records.size()}};
  apply({.base_bytes = base.size(), .parts = {lone}}, records, base);
  if (table) table->deflater = patch::Deflater::fingerprint(), apply(*table, records, base);

  bundle::Index index;
  if (size == 0 || !index.tree.add({.kind = bundle::Entry::Kind::file, .size = size})) return 0;
  patch::Side side{index, reader_of(all), {}};
  side.changed.add({0, size});
  patch::find_changed_members(side, side, {});
  return 0;
}
