#include "bundle/listing.hpp"

#include "bundle/names.hpp"

namespace kestrel::bundle {
namespace {

constexpr std::uint8_t kExecutableTag = 3;                // the lower tags are the values of Entry::Kind
constexpr std::array<std::uint8_t, 2> kBlake3Mark{0, 1};  // no listing without it starts with a zero
constexpr std::size_t kEntryRecordBytesMin = 4;
constexpr std::size_t kSegmentRecordBytesMin = 3 + sizeof(crypto::Hash) + kShortHashBytes;

tl::unexpected<Error> malformed(std::string_view part) {
  return failure(Error::Kind::bad_input, "the signed index has a malformed {}", part);
}

void write_entries(Writer& out, const Tree& tree) {
  const std::vector<Entry>& entries = tree.entries();
  out.varint(entries.size());
  std::vector<std::uint32_t> depths(entries.size());
  std::string_view previous;
  for (std::uint32_t i = 0; i < entries.size(); ++i) {
    const Entry& entry = entries[i];
    if (i != 0) depths[i] = depths[entry.parent] + 1;
    const auto shared = static_cast<std::size_t>(std::ranges::mismatch(entry.name, previous).in1 - entry.name.begin());
    out.u8(entry.executable ? kExecutableTag : static_cast<std::uint8_t>(entry.kind));
    out.varint(depths[i]);
    out.varint(shared);
    out.sized(as_bytes(entry.name).subspan(shared));
    if (entry.kind == Entry::Kind::file) out.varint(entry.size);
    if (entry.kind == Entry::Kind::link) out.sized(as_bytes(tree.target(i)));
    previous = entry.name;
  }
}

Status parse_entries(Reader& in, Tree& tree) {
  const std::uint32_t count = in.varint32(kEntriesMax);
  if (count == 0 || count > in.left() / kEntryRecordBytesMin) return malformed("file list");
  tree.reserve(count);
  std::vector<std::uint32_t> way;  // from the top to the last entry
  for (std::uint32_t i = 0; i < count; ++i) {
    NewEntry entry;
    const std::uint32_t tag = in.varint32(kExecutableTag);
    entry.executable = tag == kExecutableTag;
    entry.kind = entry.executable ? Entry::Kind::file : static_cast<Entry::Kind>(tag);
    way.resize(in.varint(way.size()));
    const std::string_view previous = i == 0 ? std::string_view() : tree.entries().back().name;
    entry.name = previous.substr(0, in.varint(previous.size()));
    entry.name += as_text(in.sized(kNameBytesMax));
    if (entry.kind == Entry::Kind::file) entry.size = in.varint();
    if (entry.kind == Entry::Kind::link) entry.target = as_text(in.sized(kPathBytesMax));
    if (!in.ok() || way.empty() != (i == 0)) return malformed("file list");
    if (i != 0) entry.parent = way.back();
    KESTREL_TRY(tree.add(entry));
    way.push_back(i);
  }
  return {};
}

void write_segment(Writer& out, const Segment& segment) {
  out.varint(segment.plain.bytes);
  out.raw(segment.plain.hash);
  out.varint(segment.packed() ? segment.blob.bytes : 0);
  if (segment.packed()) out.raw(segment.blob.hash);
  out.varint(segment.chunk_list.bytes);
  out.raw(ByteView(segment.chunk_list.hash).first(kShortHashBytes));
  for (const std::uint16_t check : segment.slice_checks) out.fixed(check);
}

Segment parse_segment(Reader& in, const Tree& tree, std::uint64_t offset, std::uint64_t bytes_max, crypto::Hashing by) {
  Segment segment{.offset = offset, .plain = {.by = by}};
  segment.plain.bytes = static_cast<std::uint32_t>(in.varint(bytes_max));
  segment.plain.hash = in.array<sizeof(crypto::Hash)>();
  if (segment.plain.bytes == 0) in.fail();
  const std::uint32_t packed_bytes = in.varint32(segment.plain.bytes - 1);
  segment.blob = packed_bytes == 0 ? segment.plain : BlobRef{in.array<sizeof(crypto::Hash)>(), packed_bytes, by};
  segment.chunk_list.bytes = in.varint32(kPageBytesMax);
  std::ranges::copy(in.raw(kShortHashBytes), segment.chunk_list.hash.begin());
  if (segment.chunk_list.bytes == 0 || segment.end() > tree.total_bytes()) in.fail();
  if (!in.ok()) return segment;
  const std::vector<Slice> slices = tree.slices(offset, segment.plain.bytes);
  segment.seams = seams_between(slices);
  if (slices.size() > 1) segment.slice_checks.resize(slices.size());
  for (std::uint16_t& check : segment.slice_checks) check = in.fixed<std::uint16_t>();
  return segment;
}

}  // namespace

Bytes write_listing(const Index& index) {
  Bytes listing;
  Writer out(listing);
  if (!index.segments.empty() && index.hashing() == crypto::Hashing::blake3) out.raw(kBlake3Mark);
  out.varint(index.segment_target);
  out.varint(index.packer);
  write_entries(out, index.tree);
  for (const Segment& segment : index.segments) write_segment(out, segment);
  return listing;
}

Result<Index> parse_listing(const Head& head, ByteView listing) {
  const bool is_marked = as_text(listing).starts_with(as_text(kBlake3Mark));
  const crypto::Hashing by = is_marked ? crypto::Hashing::blake3 : crypto::Hashing::sha256;
  Reader in(listing.subspan(is_marked ? kBlake3Mark.size() : 0));
  Index index;
  index.segment_target = in.varint32();
  index.packer = in.varint32();
  KESTREL_TRY(parse_entries(in, index.tree));
  if (index.segment_target == 0 || index.segment_target > head.geometry.segment_bytes_max()) {
    return malformed("segment size");
  }
  if (head.segment_count > in.left() / kSegmentRecordBytesMin) return malformed("list of segments");
  index.segments.reserve(head.segment_count);
  std::uint64_t offset = 0;
  for (std::uint32_t i = 0; i < head.segment_count && in.ok(); ++i) {
    index.segments.push_back(parse_segment(in, index.tree, offset, head.geometry.segment_bytes_max(), by));
    offset = index.segments.back().end();
  }
  if (!in.done()) return malformed("list of segments");
  if (offset != head.total_bytes || index.tree.total_bytes() != head.total_bytes) return malformed("total size");
  return index;
}

}  // namespace kestrel::bundle
