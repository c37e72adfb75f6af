#include "net/trust/book.hpp"

namespace kestrel::trust {

Summary Summary::of(ByteView entries) {
  if (entries.empty()) return {};
  return {Reader(crypto::sha256(entries)).array<sizeof hash>(), static_cast<std::uint32_t>(entries.size())};
}

void Edition::lay_out(Codec& io) {
  io.varint(summary.bytes, kBookBytesMax);
  if (summary.bytes > 0) io.raw(summary.hash).varint(entries, kEntriesMax).varint(part, Part::settings);
}

Book Book::of(Part part, std::span<const SharedEntry> entries) {
  Book book;
  Bytes bytes;
  for (const SharedEntry& entry : entries) {
    const std::size_t start = bytes.size();
    Writer(bytes).sized(entry->bytes);
    Writer(book.text).raw(entry->mark());
    Writer(book.text).fixed(static_cast<std::uint32_t>(bytes.size() - start));
  }
  Writer(book.text).raw(bytes);
  if (!entries.empty()) book.edition = {Summary::of(bytes), static_cast<std::uint32_t>(entries.size()), part};
  return book;
}

bool Book::begins_with(const Edition& other) const {
  const Summary &own = edition.summary, &start = other.summary;
  return start == own || (start.bytes < own.bytes && Summary::of(entries().first(start.bytes)) == start);
}

}  // namespace kestrel::trust
