#include "wire/messages.hpp"

#include "base/overloaded.hpp"
#include "base/random.hpp"
#include "link/endpoint.hpp"

namespace kestrel::wire {
namespace {

constexpr std::uint8_t bit(bool value, int position) { return value ? static_cast<std::uint8_t>(1U << position) : 0; }
constexpr bool has(std::uint8_t bits, int position) { return (bits >> position & 1) != 0; }

// Rates go as 2048 * log2(1 + bytes a second), which is exact to 0.04%.
void write_rate(Writer& out, double rate) {
  out.fixed(static_cast<std::uint16_t>(std::clamp(2048 * std::log2(1 + rate), 0.0, 65535.0)));
}
double read_rate(Reader& in) { return std::exp2(in.fixed<std::uint16_t>() / 2048.0) - 1; }

void write_scaled(Writer& out, double value, double unit, double max) {
  out.varint(static_cast<std::uint64_t>(std::clamp(value / unit + 0.5, 0.0, max)));
}

constexpr double kDelayUnit = 250e-6, kDelayMax = 65535, kShareUnit = 1.0 / 128, kShareMax = 120, kRunUnit = 0.25;

void write_feedback(Writer& out, const rate::Feedback& feedback) {
  out.fixed(feedback.sequence);
  write_rate(out, feedback.grant);
  write_rate(out, feedback.through);
  write_rate(out, feedback.train);
  write_scaled(out, feedback.queue ? std::max(0.0, *feedback.queue) + kDelayUnit : 0, kDelayUnit, kDelayMax);
  write_scaled(out, feedback.excess, kDelayUnit, kDelayMax);
  write_scaled(out, feedback.noise, kDelayUnit, kDelayMax);
  out.u8(static_cast<std::uint8_t>(std::clamp(feedback.loss.share / kShareUnit + 0.5, 0.0, kShareMax)) |
         bit(feedback.overflowing, 7));
  write_scaled(out, feedback.loss.run, kRunUnit, 1023);
}

rate::Feedback read_feedback(Reader& in) {
  rate::Feedback feedback;
  feedback.sequence = in.fixed<std::uint16_t>();
  feedback.grant = std::max(read_rate(in), rate::kPacketBytes);
  feedback.through = read_rate(in);
  feedback.train = read_rate(in);
  if (const std::uint32_t queue = in.varint32(kDelayMax)) feedback.queue = (queue - 1) * kDelayUnit;
  feedback.excess = in.varint32(kDelayMax) * kDelayUnit;
  feedback.noise = in.varint32(kDelayMax) * kDelayUnit;
  const std::uint8_t share = in.u8();
  feedback.loss.share = std::min<double>(share & 0x7f, kShareMax) * kShareUnit;
  feedback.overflowing = has(share, 7);
  feedback.loss.run = in.varint32(1023) * kRunUnit;
  return feedback;
}

void write_counts(Writer& out, const GroupCounts& counts) {
  if (counts.empty()) return;
  out.varint(counts.size());
  for (const std::uint16_t count : counts) out.varint(count);
}

GroupCounts read_counts(Reader& in) {
  GroupCounts counts(in.varint(code::kGroupsMax));
  for (std::uint16_t& count : counts) count = static_cast<std::uint16_t>(in.varint(1023));
  return counts;
}

void write_request(Writer& out, const Request& request, int previous_id) {
  out.u8(static_cast<std::uint8_t>(request.mode) | bit(request.eager, 2) | bit(request.segment.has_value(), 3) |
         bit(request.page.has_value(), 4) | bit(!request.need.empty(), 5) | bit(!request.ranks.empty(), 6) |
         bit(request.plain, 7));
  out.varint(request.id - previous_id - 1);
  out.varint(request.slot);
  if (request.segment) out.varint(*request.segment);
  if (request.page) {
    out.raw(request.page->hash);
    out.varint(request.page->bytes);
  }
  write_counts(out, request.need);
  write_counts(out, request.ranks);
}

Request read_request(Reader& in, int previous_id) {
  Request request;
  const std::uint8_t flags = in.u8();
  const std::uint32_t id = previous_id + 1 + in.varint32(UINT16_MAX);
  if ((flags & 3) == 3 || id > UINT16_MAX || !(has(flags, 3) || has(flags, 4))) in.fail();
  request.mode = static_cast<Request::Mode>(flags & 3);
  request.eager = has(flags, 2);
  request.plain = has(flags, 7);
  request.id = static_cast<RequestId>(id);
  request.slot = in.varint32();
  if (has(flags, 3)) request.segment = in.varint32();
  if (has(flags, 4)) request.page = bundle::BlobRef{in.array<32>(), in.varint32()};
  if (has(flags, 5)) request.need = read_counts(in);
  if (has(flags, 6)) request.ranks = read_counts(in);
  return request;
}

// A note starts with its index in Note, in the top four bits, and a detail in the rest.
Note read_note(Reader& in) {
  const std::uint8_t first = in.u8(), detail = first & 3;
  const std::uint32_t subject = in.varint32();
  if (detail == 3) in.fail();
  switch (first >> 4) {
    case 0:
      return HeadNote{subject, to_bytes(in.sized())};
    case 1:
      return StageNote{subject, static_cast<Stage>(detail)};
    case 2:
      return MarkNote{subject, static_cast<Mark>(detail), has(first, 2), in.varint32(),
                      has(first, 3) ? in.varint32() : 1};
    case 3:
      return SuggestNote{subject, in.varint32()};
    case 4:
      if (subject > UINT16_MAX) in.fail();
      return RefuseNote{static_cast<RequestId>(subject), static_cast<RefuseNote::Reason>(detail)};
    case 5:
      return PingNote{};
    default:
      if (first >> 4 != 6) in.fail();
      return CloseNote{subject};
  }
}

}  // namespace

std::uint64_t DataHeader::seed(std::uint64_t connection_salt) const {
  return Random::mix(connection_salt + (std::uint64_t{request} << 16 | sequence));
}

void DataHeader::write(Writer& out) const {
  out.u8(link::first_byte(link::Channel::data, bit(recoded, 0) | bit(spare, 1)));
  out.fixed(request);
  out.u8(group);
  out.fixed(sequence);
  out.fixed(stamp);
}

DataHeader DataHeader::read(Reader& in) {
  const std::uint8_t first = in.u8();
  return {has(first, 0),          has(first, 1), in.fixed<RequestId>(), in.u8(), in.fixed<std::uint16_t>(),
          in.fixed<rate::Stamp>()};
}

void write_note(Writer& out, const Note& note) {
  const auto begin = [&](auto detail, std::uint32_t subject) {
    out.u8(static_cast<std::uint8_t>(note.index() << 4 | static_cast<unsigned>(detail)));
    out.varint(subject);
  };
  std::visit(Overloaded{
                 [&](const HeadNote& n) { begin(0, n.slot), out.sized(n.head); },
                 [&](const StageNote& n) { begin(n.stage, n.slot); },
                 [&](const MarkNote& n) {
                   begin(static_cast<unsigned>(n.mark) | bit(n.value, 2) | bit(n.count != 1, 3), n.slot);
                   out.varint(n.first);
                   if (n.count != 1) out.varint(n.count);
                 },
                 [&](const SuggestNote& n) { begin(0, n.slot), out.varint(n.segment); },
                 [&](const RefuseNote& n) { begin(n.reason, n.request); },
                 [&](const PingNote&) { begin(0, 0); },
                 [&](const CloseNote& n) { begin(0, n.slot); },
             },
             note);
}

std::optional<std::vector<Note>> parse_notes(ByteView bytes) {
  Reader in(bytes);
  std::vector<Note> notes;
  while (in.left() > 0) notes.push_back(read_note(in));
  return in.ok() ? std::optional(std::move(notes)) : std::nullopt;
}

Bytes Report::encode(std::size_t bytes_max) const {
  Bytes message;
  message.reserve(128);
  Writer out(message);
  out.u8(link::first_byte(link::Channel::report));
  out.u8(bit(echo.has_value(), 0) | bit(busy, 1) | bit(wants_news, 2) | bit(!notes.empty(), 3) |
         bit(feedback.has_value(), 4) | bit(reading, 6));
  out.fixed(serial);
  out.fixed(stamp);
  if (echo) out.fixed(*echo);
  out.u8(static_cast<std::uint8_t>(std::clamp(8 * std::log2(1 + child_rate), 0.0, 255.0)));
  out.u8(notes_received);
  if (!notes.empty()) {
    out.u8(first_note);
    out.sized(notes);
  }
  if (!feedback) return message;

  write_feedback(out, *feedback);
  int previous_id = -1;
  for (const Request& request : requests) {
    const std::size_t size_before = message.size();
    write_request(out, request, std::exchange(previous_id, request.id));
    if (message.size() <= bytes_max) continue;
    message.resize(size_before);
    message[1] |= bit(true, 5);
    break;
  }
  return message;
}

std::optional<Report> Report::parse(ByteView message) {
  Reader in(message);
  Report report;
  in.u8();
  const std::uint8_t flags = in.u8();
  report.busy = has(flags, 1);
  report.wants_news = has(flags, 2);
  report.more_requests = has(flags, 5);
  report.reading = has(flags, 6);
  report.serial = in.fixed<std::uint16_t>();
  report.stamp = in.fixed<rate::Stamp>();
  if (has(flags, 0)) report.echo = in.fixed<rate::Stamp>();
  report.child_rate = std::exp2(in.u8() / 8.0);
  report.notes_received = in.u8();
  if (has(flags, 3)) {
    report.first_note = in.u8();
    report.notes = to_bytes(in.sized());
  }
  if (has(flags, 4)) report.feedback = read_feedback(in);
  while (report.feedback && in.left() > 0 && report.requests.size() < kRequestsMax) {
    report.requests.push_back(read_request(in, report.requests.empty() ? -1 : report.requests.back().id));
  }
  return in.done() ? std::optional(std::move(report)) : std::nullopt;
}

}  // namespace kestrel::wire
