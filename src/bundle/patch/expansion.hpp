// A stream, followed by the plain bytes of some of its members. Nothing is stored: members are opened as they are
// read, and a long one is entered at a bookmark. Thread-safe if the stream is.
#pragma once

#include <mutex>

#include "bundle/patch/deflate.hpp"

namespace kestrel::patch {

class Expansion {
 public:
  // The members are in order, and lie within the stream.
  Expansion(ReadAt stream, std::uint64_t stream_bytes, std::span<const Member> members);

  [[nodiscard]] std::uint64_t size() const { return members_.empty() ? stream_bytes_ : members_.back().plain.end(); }
  [[nodiscard]] Range plain_of(std::size_t member) const { return members_[member].plain; }
  // The ranges of the stream that these are read from.
  [[nodiscard]] RangeSet origins(std::span<const Range> ranges) const;
  // The ranges, end to end. They must lie within size(). Rising ones are the cheapest.
  Result<Bytes> read(std::span<const Range> ranges);

 private:
  struct Opened {
    Range packed, plain;
    bool transcribed;
  };
  struct Cursor {
    const Opened* member = nullptr;
    std::unique_ptr<MemberReader> reader;
  };

  // `part` lies within the member's plain bytes.
  Status read_member(Cursor& cursor, const Opened& member, const Range& part, ByteSpan out);
  void seek(Cursor& cursor, const Opened& member, std::uint64_t offset);

  ReadAt stream_;
  std::uint64_t stream_bytes_;
  std::vector<Opened> members_;
  std::uint64_t bookmark_every_;
  std::mutex mutex_;
  std::map<std::uint64_t, std::unique_ptr<MemberReader>> bookmarks_;  // by offset in the expansion
};

}  // namespace kestrel::patch
