#include "bundle/patch/expansion.hpp"

#include "bundle/patch/transcript.hpp"

namespace kestrel::patch {
namespace {

constexpr std::uint64_t kBookmarkEveryMin = 512 << 10, kBookmarksMax = 256;
constexpr std::uint64_t kStepBytes = 256 << 10;

}  // namespace

Expansion::Expansion(ReadAt stream, std::uint64_t stream_bytes, std::span<const Member> members)
    : stream_(std::move(stream)), stream_bytes_(stream_bytes), bookmark_every_(kBookmarkEveryMin) {
  members_.reserve(members.size());
  for (const Member& member : members)
    members_.push_back({member.packed, {size(), member.plain_bytes}, member.setting == kTranscribed});
  const auto bookmarks = [&] {
    std::uint64_t count = 0;
    for (const Member& member : members) count += member.plain_bytes / bookmark_every_;
    return count;
  };
  while (bookmarks() > kBookmarksMax) bookmark_every_ *= 2;
}

RangeSet Expansion::origins(std::span<const Range> ranges) const {
  RangeSet origins;
  for (const Range& range : ranges) {
    origins.add(range.within({0, stream_bytes_}));
    for (const Opened& member : meeting(members_, range, &Opened::plain)) origins.add(member.packed);
  }
  return origins;
}

Result<Bytes> Expansion::read(std::span<const Range> ranges) {
  Bytes bytes;
  Cursor cursor;
  const auto room_for = [&](const Range& part) {
    bytes.resize(bytes.size() + part.size);
    return ByteSpan(bytes).last(part.size);
  };
  for (const Range& range : ranges) {
    if (const Range part = range.within({0, stream_bytes_}); part.size > 0)
      KESTREL_TRY(stream_(part.offset, room_for(part)));
    for (const Opened& member : meeting(members_, range, &Opened::plain)) {
      const Range part = range.within(member.plain);
      KESTREL_TRY(read_member(cursor, member, part, room_for(part)));
    }
  }
  return bytes;
}

// Puts the cursor at the nearest known place that is not past `offset`.
void Expansion::seek(Cursor& cursor, const Opened& member, std::uint64_t offset) {
  if (cursor.member != &member || member.plain.offset + cursor.reader->plain_done() > offset) {
    cursor.member = &member;
    cursor.reader = member.transcribed ? make_transcriber(member.packed) : std::make_unique<Inflater>(member.packed);
  }
  const std::scoped_lock lock(mutex_);
  const auto after = bookmarks_.upper_bound(offset);
  if (after != bookmarks_.begin() && std::prev(after)->first > member.plain.offset + cursor.reader->plain_done()) {
    cursor.reader = std::prev(after)->second->clone();
  }
}

Status Expansion::read_member(Cursor& cursor, const Opened& member, const Range& part, ByteSpan out) {
  seek(cursor, member, part.offset);
  MemberReader& reader = *cursor.reader;
  Bytes skipped;
  for (std::uint64_t at = member.plain.offset + reader.plain_done(); at < part.end();) {
    const bool skipping = at < part.offset;
    const std::uint64_t step =
        std::min(kStepBytes - reader.plain_done() % kStepBytes, (skipping ? part.offset : part.end()) - at);
    if (skipping) skipped.resize(step);
    const ByteSpan into = skipping ? ByteSpan(skipped) : out.subspan(at - part.offset, step);
    if (KESTREL_TRY(reader.read(stream_, into)) < step) {
      return failure(Error::Kind::damaged, "compressed data is cut short");
    }
    at += step;
    if (reader.plain_done() % bookmark_every_ != 0 || at == member.plain.end()) continue;
    const std::scoped_lock lock(mutex_);
    bookmarks_.try_emplace(at, reader.clone());
  }
  return {};
}

}  // namespace kestrel::patch
