#include "app/host/control_protocol.hpp"

#include "core/base/overloaded.hpp"

namespace kestrel::host::control {
namespace {

constexpr std::uint8_t kFormat = 1;
constexpr std::uint8_t kRefusal = 255;  // every other kind is its place in the variant

template <class Kind, class Variant>
constexpr std::size_t kPlace = []<class... Kinds>(std::type_identity<std::variant<Kinds...>>) {
  constexpr std::array kSame{std::is_same_v<Kind, Kinds>...};
  return std::ranges::find(kSame, true) - kSame.begin();
}(std::type_identity<Variant>{});

std::string read_text(Reader& in) { return std::string(as_text(in.sized())); }

template <class Enum>
Enum read_enum(Reader& in, Enum last) {
  return static_cast<Enum>(in.varint(static_cast<std::uint64_t>(last)));
}

CheckReadable read_check(Reader& in) {
  CheckReadable check{read_text(in)};
  for (std::uint64_t left = in.varint(in.left()); left > 0 && in.ok(); --left) {
    check.items.push_back({read_text(in), read_enum(in, disk::Kind::other), in.varint()});
  }
  return check;
}

ReadAgain read_again(Reader& in) {
  ReadAgain again{in.array<sizeof(bundle::VersionId)>()};
  for (std::uint64_t left = in.varint(in.left()); left > 0 && in.ok(); --left) again.segments.push_back(in.varint32());
  return again;
}

PeerStatus read_status(Reader& in) {
  PeerStatus status{in.varint32()};
  for (std::uint64_t left = in.varint(in.left()); left > 0 && in.ok(); --left) {
    status.versions.push_back({to_bytes(in.sized()), static_cast<census::Phase>(in.u8()), in.varint(), in.varint()});
  }
  return status;
}

Causes read_causes(Reader& in) {
  Causes causes;
  for (std::uint64_t left = in.varint(in.left()); left > 0 && in.ok(); --left) {
    causes.push_back({read_text(in), read_text(in)});
  }
  return causes;
}

CastStatus read_casts(Reader& in) {
  CastStatus casts{read_enum(in, CastStatus::Mode::broadcasts), read_text(in)};
  for (std::uint64_t left = in.varint(in.left()); left > 0 && in.ok(); --left) {
    casts.bundles.push_back(
        {read_text(in), read_enum(in, cast::Part::caster), in.varint32(), read_enum(in, cast::Obstacle::spoilt)});
  }
  return casts;
}

void write_casts(Writer& out, const CastStatus& casts) {
  out.varint(static_cast<std::uint64_t>(casts.mode));
  out.sized(as_bytes(casts.routed_outlet));
  out.varint(casts.bundles.size());
  for (const CastStatus::Bundle& bundle : casts.bundles) {
    out.sized(as_bytes(bundle.name));
    out.varint(static_cast<std::uint64_t>(bundle.part));
    out.varint(bundle.members);
    out.varint(static_cast<std::uint64_t>(bundle.obstacle));
  }
}

// 0 leaves the setting as it is.
void write_change(Writer& out, std::optional<std::uint64_t> value) { out.varint(value ? *value + 1 : 0); }

template <class Value>
std::optional<Value> read_change(Reader& in) {
  const std::uint64_t word = in.varint(std::is_same_v<Value, bool> ? 2 : UINT64_MAX);
  return word == 0 ? std::nullopt : std::optional(static_cast<Value>(word - 1));
}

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

Bytes encode_request(const Request& request) {
  Bytes bytes{kFormat, static_cast<std::uint8_t>(request.index())};
  Writer out(bytes);
  std::visit(Overloaded{[&](const AskStatus& ask) { out.sized(as_bytes(ask.name)); }, [](const AskCauses&) {},
                        [](const AskCasts&) {}, [](const CheckInTouch&) {},
                        [&](const Steer& steer) {
                          write_change(out, steer.paused);
                          write_change(out, steer.up);
                          write_change(out, steer.down);
                        },
                        [&](const ServeFrom& move) {
                          out.sized(move.head);
                          out.sized(as_bytes(move.top));
                        },
                        [&](const ExchangeRepeats& exchange) {
                          out.sized(as_bytes(exchange.name));
                          out.sized(bundle::encode_repeats(exchange.own));
                        },
                        [&](const ReadAgain& again) {
                          out.raw(again.version);
                          out.varint(again.segments.size());
                          for (const std::uint32_t segment : again.segments) out.varint(segment);
                        },
                        [&](const CheckReadable& check) {
                          out.sized(as_bytes(check.top));
                          out.varint(check.items.size());
                          for (const CheckReadable::Item& item : check.items) {
                            out.sized(as_bytes(item.path));
                            out.varint(static_cast<std::uint64_t>(item.kind));
                            out.varint(item.size);
                          }
                        }},
             request);
  return bytes;
}

Result<Request> parse_request(ByteView bytes) {
  Reader in(bytes);
  Request request;
  switch (KESTREL_TRY(read_header(in))) {
    case kPlace<AskStatus, Request>:
      request = AskStatus{read_text(in)};
      break;
    case kPlace<CheckReadable, Request>:
      request = read_check(in);
      break;
    case kPlace<ServeFrom, Request>:
      request = ServeFrom{to_bytes(in.sized()), read_text(in)};
      break;
    case kPlace<ExchangeRepeats, Request>:
      request = ExchangeRepeats{read_text(in), bundle::parse_repeats(in.sized())};
      break;
    case kPlace<ReadAgain, Request>:
      request = read_again(in);
      break;
    case kPlace<AskCauses, Request>:
      request = AskCauses{};
      break;
    case kPlace<Steer, Request>:
      request = Steer{read_change<bool>(in), read_change<std::uint64_t>(in), read_change<std::uint64_t>(in)};
      break;
    case kPlace<AskCasts, Request>:
      request = AskCasts{};
      break;
    case kPlace<CheckInTouch, Request>:
      request = CheckInTouch{};
      break;
    default:
      return failure(Error::Kind::bad_input, "the peer is of an earlier release, which lacks this: restart it");
  }
  if (!in.done()) return malformed();
  return request;
}

Bytes encode_answer(const Result<Answer>& answer) {
  Bytes bytes{kFormat, answer ? static_cast<std::uint8_t>(answer->index()) : kRefusal};
  Writer out(bytes);
  if (!answer) {
    out.varint(static_cast<std::uint64_t>(answer.error().kind));
    out.sized(as_bytes(answer.error().message));
  } else if (const auto* known = std::get_if<KnownRepeats>(&*answer)) {
    out.sized(bundle::encode_repeats(known->repeats));
  } else if (const auto* causes = std::get_if<Causes>(&*answer)) {
    out.varint(causes->size());
    for (const node::Cause& cause : *causes) {
      out.sized(as_bytes(cause.bundle));
      out.sized(as_bytes(cause.message));
    }
  } else if (const auto* limits = std::get_if<census::Limits>(&*answer)) {
    out.varint(limits->up);
    out.varint(limits->down);
    out.u8(limits->exempt_site ? 1 : 0);
    out.u8(limits->paused ? 1 : 0);
  } else if (const auto* casts = std::get_if<CastStatus>(&*answer)) {
    write_casts(out, *casts);
  } else if (const auto* status = std::get_if<PeerStatus>(&*answer)) {
    out.varint(status->neighbours);
    out.varint(status->versions.size());
    for (const PeerStatus::Version& version : status->versions) {
      out.sized(version.head);
      out.u8(static_cast<std::uint8_t>(version.phase));
      out.varint(version.saved_bytes);
      out.varint(version.decoded_bytes);
    }
  }
  return bytes;
}

Result<Answer> parse_answer(ByteView bytes) {
  Reader in(bytes);
  Result<Answer> answer = Answer{};
  switch (KESTREL_TRY(read_header(in))) {
    case kPlace<Done, Answer>:
      break;
    case kPlace<PeerStatus, Answer>:
      answer = Answer{read_status(in)};
      break;
    case kPlace<KnownRepeats, Answer>:
      answer = Answer{KnownRepeats{bundle::parse_repeats(in.sized())}};
      break;
    case kPlace<Causes, Answer>:
      answer = Answer{read_causes(in)};
      break;
    case kPlace<CastStatus, Answer>:
      answer = Answer{read_casts(in)};
      break;
    case kPlace<census::Limits, Answer>:
      answer = Answer{census::Limits{in.varint(), in.varint(), in.varint(1) == 1, in.varint(1) == 1}};
      break;
    case kRefusal:
      answer = tl::unexpected(Error{read_enum(in, Error::Kind::io), read_text(in)});
      break;
    default:
      in.fail();
  }
  if (!in.done()) return malformed();
  return answer;
}

}  // namespace kestrel::host::control
