#include "bundle/patch/members.hpp"

#include <optional>
#include <unordered_set>

#include "bundle/chunk_list.hpp"
#include "bundle/patch/transcript.hpp"

namespace kestrel::patch {
namespace {

constexpr std::uint64_t kTaskBytes = 1 << 20, kStepBytes = 64 << 10;
// A member may start before the first segment that changed. One that starts earlier still is found only if it is the
// first of its file.
constexpr std::uint64_t kLookBackBytes = 2 << 20;
constexpr std::uint64_t kHeaderBytesMax = 4 << 10;
constexpr std::uint64_t kPackedBytesMin = 96;  // a shorter one costs about as much to describe as to send
constexpr std::size_t kMembersPerTask = 16;

struct Found {
  Member member;
  std::uint64_t hash;  // of its packed bytes
};

// The length of the gzip, zlib or zip header that the bytes start with, or 0.
std::size_t header_length(ByteView bytes) {
  constexpr std::uint8_t kDeflate = 8, kCrc = 2, kExtra = 4, kName = 8, kComment = 16;
  Reader in(bytes);
  const auto magic = in.fixed<std::uint16_t>();
  if (magic == 0x0178 || magic == 0x5e78 || magic == 0x9c78 || magic == 0xda78) return sizeof magic;
  if (magic == 0x8b1f && in.u8() == kDeflate) {
    const std::uint8_t flags = in.u8();
    in.raw(6);
    if ((flags & kExtra) != 0) in.raw(in.fixed<std::uint16_t>());
    for (const std::uint8_t text : {kName, kComment}) {
      while ((flags & text) != 0 && in.u8() != 0) continue;
    }
    if ((flags & kCrc) != 0) in.raw(2);
  } else if (magic == 0x4b50 && in.fixed<std::uint16_t>() == 0x0403) {
    in.raw(4);
    if (in.fixed<std::uint16_t>() != kDeflate) return 0;
    in.raw(16);
    const std::size_t name = in.fixed<std::uint16_t>();
    in.raw(name + in.fixed<std::uint16_t>());
  } else {
    return 0;
  }
  return in.ok() ? bytes.size() - in.left() : 0;
}

// The member that starts where `room` does, if one does.
std::optional<Found> measure(const ReadAt& read, const Range& room, Bytes& buffer) {
  Inflater inflater(room);
  while (!inflater.ended()) {
    if (!inflater.read(read, buffer) || inflater.plain_done() > kMemberPlainBytesMax) return std::nullopt;
  }
  Found found{{{room.offset, inflater.packed_done()}, inflater.plain_done()}, 0};
  // What does not shrink is stored, and then compares well as it is. Most false finds are of that kind too.
  if (found.member.packed.size < kPackedBytesMin || found.member.packed.size >= found.member.plain_bytes)
    return std::nullopt;
  for (std::uint64_t at = room.offset; at < found.member.packed.end(); at += buffer.size()) {
    const ByteSpan part =
        ByteSpan(buffer).first(std::min<std::uint64_t>(buffer.size(), found.member.packed.end() - at));
    if (!read(at, part)) return std::nullopt;
    found.hash = found.hash * 31 + bundle::chunk_hash(part);
  }
  return found;
}

// The members whose headers start in a range.
std::vector<Found> scan(const Side& side, const Range& range) {
  const bundle::Tree& tree = side.index.tree;
  Bytes bytes(std::min(range.size + kHeaderBytesMax, tree.total_bytes() - range.offset)), buffer(kStepBytes);
  if (!side.read(range.offset, bytes)) return {};
  const ReadAt read = [&](std::uint64_t offset, ByteSpan out) -> Status {
    if (offset + out.size() > range.offset + bytes.size()) return side.read(offset, out);
    std::ranges::copy(ByteView(bytes).subspan(offset - range.offset, out.size()), out.begin());
    return {};
  };
  std::vector<Found> all;
  for (std::uint64_t at = 0; at < range.size; ++at) {
    if (bytes[at] != 0x78 && bytes[at] != 0x1f && bytes[at] != 0x50) continue;
    const std::size_t header = header_length(ByteView(bytes).subspan(at));
    if (header == 0) continue;
    const auto found = measure(read, Range::between(range.offset + at + header, tree.total_bytes()), buffer);
    if (!found) continue;
    at = found->member.packed.end() - range.offset - 1;
    if (side.changed.bytes_within(found->member.packed) > 0) all.push_back(*found);
  }
  return all;
}

std::vector<Found> find_all(const Side& side, const bundle::ParallelFor& parallel) {
  RangeSet starts;
  for (const Range& range : side.changed.all()) {
    const std::uint64_t within_file = side.index.tree.slices(range.offset, 1).front().file_offset;
    starts.add({range.offset - within_file, 1});
    starts.add(Range::between(range.offset - std::min(within_file, kLookBackBytes), range.end()));
  }
  std::vector<Range> tasks;
  for (const Range& range : starts.all()) {
    for (std::uint64_t at = range.offset; at < range.end(); at += kTaskBytes)
      tasks.push_back(range.within({at, kTaskBytes}));
  }
  std::vector<std::vector<Found>> found(tasks.size());
  std::ignore = bundle::for_each(parallel, tasks.size(),
                                 [&](std::size_t i) { return found[i] = scan(side, tasks[i]), Status{}; });
  std::vector<Found> all;
  for (const std::vector<Found>& of_task : found) {
    // A task that began inside a member may have found one that is stored in it.
    std::ranges::copy_if(of_task, std::back_inserter(all), [&](const Found& one) {
      return all.empty() || one.member.packed.offset >= all.back().member.packed.end();
    });
  }
  return all;
}

// The largest of those that `others` lacks, in order.
std::vector<Member> without(const std::vector<Found>& found, const std::vector<Found>& others) {
  std::unordered_set<std::uint64_t> known;
  for (const Found& other : others) known.insert(other.hash);
  std::vector<Member> members;
  for (const Found& one : found) {
    if (!known.contains(one.hash)) members.push_back(one.member);
  }
  std::ranges::sort(members, std::greater{}, [](const Member& member) { return member.packed.size; });
  members.resize(std::min(members.size(), kMembersMax));
  std::ranges::sort(members, {}, [](const Member& member) { return member.packed.offset; });
  return members;
}

// It stops at the first byte that differs.
bool deflates_to(const ReadAt& read, const Member& member, std::uint8_t setting) {
  Inflater inflater(member.packed);
  Deflater deflater(setting);
  Bytes plain(std::min(kStepBytes, member.plain_bytes + 1)), made, wanted;
  std::uint64_t at = member.packed.offset;
  for (; !inflater.ended(); at += made.size()) {
    const Result<std::size_t> count = inflater.read(read, plain);
    if (!count) return false;
    made.clear();
    deflater.write(ByteView(plain).first(*count), inflater.ended(), made);
    wanted.resize(made.size());
    if (at + made.size() > member.packed.end() || !read(at, wanted) || made != wanted) return false;
  }
  return at == member.packed.end();
}

// Neighbours come from one program. So the last one's setting is tried first, and after a failure only the likeliest.
void find_settings(const ReadAt& read, std::span<Member> members) {
  constexpr std::uint8_t kLikeliest = 2;
  std::uint8_t last = 0, tries = kSettings;
  for (Member& member : members) {
    member.setting = deflates_to(read, member, last) ? last : kTranscribed;
    for (std::uint8_t setting = 0; setting < tries && member.setting == kTranscribed; ++setting) {
      if (setting != last && deflates_to(read, member, setting)) member.setting = last = setting;
    }
    tries = member.setting == kTranscribed ? kLikeliest : kSettings;
  }
}

std::uint32_t file_of(const Side& side, const Member& member) {
  return side.index.tree.slices(member.packed.offset, 1).front().entry;
}

// Transcripts compare best with transcripts. So a file of the base is transcribed if more than a ninth of its
// namesake's changed bytes are, or without a namesake, of all.
void choose_forms(const Side& base, const Side& target, ChangedMembers& changed) {
  std::map<std::uint32_t, std::int64_t> leads;  // of transcribed bytes over the others, by file of the target
  std::int64_t overall = 0;
  for (const Member& member : changed.target) {
    const std::int64_t lead = static_cast<std::int64_t>(member.packed.size) * (member.setting == kTranscribed ? 8 : -1);
    leads[file_of(target, member)] += lead;
    overall += lead;
  }
  for (Member& member : changed.base) {
    const auto namesake = target.index.tree.find(base.index.tree.path(file_of(base, member)));
    const auto found = namesake ? leads.find(*namesake) : leads.end();
    if ((found != leads.end() ? found->second : overall) > 0) member.setting = kTranscribed;
  }
}

// Gives those that are transcribed the size of their transcripts, or 0 if they have none.
void size_transcripts(const ReadAt& read, std::span<Member> members) {
  Bytes buffer(kStepBytes);
  for (Member& member : members) {
    if (member.setting != kTranscribed) continue;
    const std::unique_ptr<MemberReader> reader = make_transcriber(member.packed);
    Result<std::size_t> count = buffer.size();
    while (count == buffer.size()) count = reader->read(read, buffer);
    member.plain_bytes = count && reader->plain_done() <= kMemberPlainBytesMax ? reader->plain_done() : 0;
  }
}

void for_groups(const bundle::ParallelFor& parallel, const Side& side, std::span<Member> members,
                void (*task)(const ReadAt&, std::span<Member>)) {
  std::ignore = bundle::for_each(parallel, divide_up(members.size(), kMembersPerTask), [&](std::size_t group) {
    const std::span rest = members.subspan(group * kMembersPerTask);
    task(side.read, rest.first(std::min(rest.size(), kMembersPerTask)));
    return Status{};
  });
}

}  // namespace

ChangedMembers find_changed_members(const Side& base, const Side& target, const bundle::ParallelFor& parallel) {
  const std::vector<Found> before = find_all(base, parallel);
  if (before.empty()) return {};
  const std::vector<Found> after = find_all(target, parallel);
  ChangedMembers changed{without(before, after), without(after, before)};
  if (changed.base.empty() || changed.target.empty()) return {};
  for_groups(parallel, target, changed.target, find_settings);
  choose_forms(base, target, changed);
  for (const auto& [side, members] : {std::pair{&base, &changed.base}, {&target, &changed.target}}) {
    for_groups(parallel, *side, *members, size_transcripts);
    std::erase_if(*members, [](const Member& member) { return member.plain_bytes == 0; });
  }
  return changed;
}

}  // namespace kestrel::patch
