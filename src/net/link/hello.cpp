#include "net/link/hello.hpp"

#include "core/base/tagged.hpp"

namespace kestrel::link {
namespace {

enum class Field : std::uint8_t { site = 1, ticket, doubted, note, seen_as, greeting, credentials };

Bytes encode_fields(const Hello& hello) {
  Bytes fields;
  Writer out(fields);
  if (!hello.site.empty()) write_field(out, Field::site, as_bytes(hello.site));
  write_number_field(out, Field::ticket, hello.ticket);
  write_number_field(out, Field::doubted, static_cast<std::uint32_t>(hello.doubted));
  write_number_field(out, Field::note, hello.note);
  if (hello.seen_as) {
    Bytes address;
    Writer value(address);
    hello.seen_as->write(value);
    write_field(out, Field::seen_as, address);
  }
  if (!hello.greeting.empty()) write_field(out, Field::greeting, hello.greeting);
  if (!hello.credentials.empty()) write_field(out, Field::credentials, hello.credentials);
  return fields;
}

void take_field(Hello& hello, Field field, Reader& value) {
  if (field == Field::site) hello.site = as_text(value.rest());
  if (field == Field::ticket) hello.ticket = value.varint();
  if (field == Field::doubted) hello.doubted = ConnectionId{value.varint32()};
  if (field == Field::note) hello.note = static_cast<std::uint8_t>(value.varint());
  if (field == Field::seen_as) hello.seen_as = Address::read(value);
  if (field == Field::greeting) hello.greeting = to_bytes(value.rest());
  if (field == Field::credentials) hello.credentials = to_bytes(value.rest());
}

}  // namespace

Release own_release() { return {KESTREL_RELEASE}; }

Bytes Hello::encode() const {
  Bytes bytes;
  Writer out(bytes);
  out.raw(id);
  out.raw(certificate);
  out.fixed(run);
  out.fixed(static_cast<std::uint32_t>(connection));
  out.raw(release);
  out.varint(capabilities);
  out.sized(encode_fields(*this));
  return bytes;
}

std::optional<Hello> Hello::parse(ByteView bytes) {
  Reader in(bytes);
  Hello hello{.id = in.array<sizeof id>(),
              .certificate = in.array<sizeof certificate>(),
              .run = in.fixed<std::uint64_t>(),
              .connection = ConnectionId{in.fixed<std::uint32_t>()},
              .release = in.array<sizeof release>(),
              .capabilities = in.varint()};
  Reader fields(in.sized());  // the rest is padding
  read_fields<Field>(fields, [&](Field field, Reader& value) { take_field(hello, field, value); });
  if (!in.ok() || !fields.ok() || hello.site.size() > kSiteBytesMax) return std::nullopt;
  return hello;
}

Remote Hello::describe(Time now, const Address& address) const {
  return {.id = id,
          .address = address,
          .site = site,
          .heard_at = now,
          .note = note,
          .release = release,
          .capabilities = capabilities,
          .seen_as = seen_as,
          .credentials = credentials};
}

}  // namespace kestrel::link
