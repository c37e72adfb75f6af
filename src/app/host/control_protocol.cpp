#include "app/host/control_protocol.hpp"

#include "core/base/overloaded.hpp"

namespace kestrel::host::control {
namespace {

constexpr std::uint8_t kFormat = 1;
constexpr std::uint8_t kRefusal = 255;  // every other kind is its place in the variant

void lay_out(Codec io, Request& request) {
  std::visit([&](auto& message) { io.part(message); }, request);
}

void lay_out(Codec io, Answer& answer) {
  std::visit(
      Overloaded{[&](Causes& causes) { io.list(causes); },
                 [&](census::Limits& it) { io.varint(it.up).varint(it.down).varint(it.exempt_site).varint(it.paused); },
                 [&](auto& message) { io.part(message); }},
      answer);
}

void lay_out(Codec io, Error& refusal) { io.varint(refusal.kind, Error::Kind::io).sized(refusal.message); }

// Gives the message's kind.
Result<std::uint8_t> read_header(Reader& in) {
  const std::uint8_t format = in.u8(), kind = in.u8();
  if (in.ok() && format != kFormat) {
    return failure(Error::Kind::bad_input, "the peer and this command are of different releases: restart the peer");
  }
  return kind;
}

tl::unexpected<Error> malformed() { return failure(Error::Kind::damaged, "a control message is malformed"); }

}  // namespace

Bytes encode_request(Request request) {
  Bytes bytes{kFormat, static_cast<std::uint8_t>(request.index())};
  Writer out(bytes);
  lay_out(Codec(out), request);
  return bytes;
}

Result<Request> parse_request(ByteView bytes) {
  Reader in(bytes);
  std::optional<Request> request = blank_message<Request>(KESTREL_TRY(read_header(in)));
  if (!request)
    return failure(Error::Kind::bad_input, "the peer is of an earlier release, which lacks this: restart it");
  lay_out(Codec(in), *request);
  if (!in.done()) return malformed();
  return std::move(*request);
}

Bytes encode_answer(Result<Answer> answer) {
  Bytes bytes{kFormat, answer ? static_cast<std::uint8_t>(answer->index()) : kRefusal};
  Writer out(bytes);
  answer ? lay_out(Codec(out), *answer) : lay_out(Codec(out), answer.error());
  return bytes;
}

Result<Answer> parse_answer(ByteView bytes) {
  Reader in(bytes);
  const std::uint8_t kind = KESTREL_TRY(read_header(in));
  std::optional<Answer> answer = blank_message<Answer>(kind);
  Error refusal;
  answer ? lay_out(Codec(in), *answer) : lay_out(Codec(in), refusal);
  if (!in.done() || (!answer && kind != kRefusal)) return malformed();
  if (!answer) return tl::unexpected(std::move(refusal));
  return std::move(*answer);
}

}  // namespace kestrel::host::control
