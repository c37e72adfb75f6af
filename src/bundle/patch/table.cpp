#include "bundle/patch/table.hpp"

#include "bundle/head.hpp"
#include "bundle/patch/frame.hpp"
#include "bundle/patch/members.hpp"

namespace kestrel::patch {
namespace {

constexpr std::uint8_t kFormat = 1;
constexpr int kLevel = 15;
constexpr std::uint64_t kBytesMax = bundle::kBundleBytesMax;
constexpr std::size_t kNeedsMax = 1 << 19;  // in all

void write_members(Writer& out, const std::vector<Member>& members) {
  std::vector<Range> packed;
  std::ranges::transform(members, std::back_inserter(packed), &Member::packed);
  write_ranges(out, packed);
  for (const Member& member : members) out.varint(member.plain_bytes);
  for (const Member& member : members) out.u8(member.setting);
}

std::vector<Member> read_members(Reader& in, std::uint64_t base_bytes) {
  if (Reader(in).varint() > kMembersMax) in.fail();
  std::vector<Member> members;
  for (const Range& packed : read_ranges(in, base_bytes)) {
    if (members.emplace_back(packed, in.varint(kMemberPlainBytesMax)).plain_bytes == 0) in.fail();
  }
  for (Member& member : members) member.setting = in.varint(kTranscribed);
  return members;
}

void write_parts(Writer& out, const std::vector<Part>& parts) {
  out.varint(parts.size());
  std::int64_t shift = 0;
  for (const Part& part : parts) {
    out.u8(static_cast<std::uint8_t>(part.kind));
    out.varint(part.target.size);
    if (part.kind == Part::Kind::copy) {
      const auto its_shift = static_cast<std::int64_t>(part.from - part.target.offset);
      write_step(out, its_shift - std::exchange(shift, its_shift));
    } else if (part.kind == Part::Kind::record) {
      out.varint(part.record.size);
      out.varint(part.spared_bytes);
      out.varint(part.deflated_bytes);
      write_ranges(out, part.needs);
    }
  }
}

std::vector<Part> read_parts(Reader& in, std::uint64_t base_bytes) {
  std::vector<Part> parts;
  std::uint64_t target_end = 0, records_end = 0, shift = 0, needs = 0;
  for (std::uint64_t left = in.varint(kPartsMax); left > 0 && in.ok(); --left) {
    Part& part = parts.emplace_back(static_cast<Part::Kind>(in.varint(static_cast<std::uint8_t>(Part::Kind::absent))));
    part.target = {target_end, in.varint(kBytesMax - target_end)};
    target_end = part.target.end();
    if (part.kind == Part::Kind::copy) {
      part.from = part.target.offset + (shift += read_step(in));
      if (part.from > base_bytes || part.target.size > base_bytes - part.from) in.fail();
    } else if (part.kind == Part::Kind::record) {
      part.record = {records_end, in.varint(kBytesMax - records_end)};
      records_end = part.record.end();
      part.spared_bytes = in.varint(kBytesMax);
      part.deflated_bytes = in.varint(kBytesMax);
      needs += std::min<std::uint64_t>(Reader(in).varint(), kNeedsMax + 1);
      if (needs > kNeedsMax || part.record.size == 0) in.fail();
      part.needs = read_ranges(in, base_bytes);
    }
    if (part.target.size == 0) in.fail();
  }
  return parts;
}

}  // namespace

std::size_t Table::memory_bytes() const {
  constexpr std::size_t kMemberBytes = 32, kPartBytes = 96, kRangeBytes = 16;  // the same on every machine
  static_assert(sizeof(Member) <= kMemberBytes && sizeof(Part) <= kPartBytes && sizeof(Range) <= kRangeBytes);
  std::size_t bytes = members.size() * kMemberBytes;
  for (const Part& part : parts) bytes += kPartBytes + part.needs.size() * kRangeBytes;
  return bytes;
}

Result<Bytes> Table::encode() const {
  Bytes content, bytes{kFormat};
  Writer out(content), packed(bytes);
  out.varint(base_bytes);
  out.fixed(deflater);
  out.varint(probes.size());
  for (const std::uint32_t probe : probes) out.fixed(probe);
  write_members(out, members);
  write_parts(out, parts);
  write_frame(packed, content, kLevel);
  if (!parse(bytes)) return failure(Error::Kind::bad_input, "too much has changed for one patch");
  return bytes;
}

Result<Table> Table::parse(ByteView bytes) {
  Reader packed(bytes);
  if (packed.u8() != kFormat || bytes.size() > kTableBytesMax) packed.fail();
  const Bytes content = read_frame(packed, kTableBytesMax);
  Reader in(content);
  Table table{.base_bytes = in.varint(kBytesMax), .deflater = in.fixed<std::uint32_t>()};
  table.probes.resize(in.varint(kProbesMax));
  for (std::uint32_t& probe : table.probes) probe = in.fixed<std::uint32_t>();
  table.members = read_members(in, table.base_bytes);
  table.parts = read_parts(in, table.base_bytes);
  if (!packed.done() || !in.done() || table.memory_bytes() > kTablesMemoryMax)
    return failure(Error::Kind::bad_input, "a patch's table is malformed");
  return table;
}

}  // namespace kestrel::patch
