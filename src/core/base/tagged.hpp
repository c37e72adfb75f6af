// Optional fields that a reader can skip, so that a format can grow without a new version. Each is a varint tag and a
// sized value. Tags rise, and the fields run to the end of their bytes.
#pragma once

#include <optional>

#include "core/base/bytes.hpp"

namespace kestrel {

// `Tag` is the format's own enum. Write fields in the order of their tags.
template <class Tag>
void write_field(Writer& out, Tag tag, ByteView value = {}) {
  out.varint(static_cast<std::uint64_t>(tag));
  out.sized(value);
}

// Writes nothing for 0, which is what a missing number means.
template <class Tag>
void write_number_field(Writer& out, Tag tag, std::uint64_t number) {
  if (number == 0) return;
  Bytes value;
  Writer(value).varint(number);
  write_field(out, tag, value);
}

// Calls take(tag, Reader& value) for each field in the rest of `in`. Fails `in` if the tags do not rise, or if `take`
// fails a value. What `take` leaves unread is skipped.
template <class Tag, class Take>
void read_fields(Reader& in, Take take) {
  std::optional<std::uint32_t> last;
  while (in.left() > 0) {
    const std::uint32_t tag = in.varint32(UINT8_MAX);
    Reader value(in.sized());
    if (!in.ok() || tag <= last) return in.fail();
    take(static_cast<Tag>(tag), value);
    if (!value.ok()) return in.fail();
    last = tag;
  }
}

}  // namespace kestrel
