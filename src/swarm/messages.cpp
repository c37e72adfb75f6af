#include "swarm/messages.hpp"

#include "base/overloaded.hpp"
#include "base/random.hpp"
#include "link/endpoint.hpp"

namespace kestrel::swarm {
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

void write_ask(Writer& out, const Ask& ask, int previous_id) {
  out.u8(static_cast<std::uint8_t>(ask.mode) | bit(ask.eager, 2) | bit(ask.segment.has_value(), 3) |
         bit(ask.page.has_value(), 4) | bit(!ask.need.empty(), 5) | bit(!ask.ranks.empty(), 6));
  out.varint(ask.id - previous_id - 1);
  out.varint(ask.slot);
  if (ask.segment) out.varint(*ask.segment);
  if (ask.page) {
    out.raw(ask.page->hash);
    out.varint(ask.page->bytes);
  }
  write_counts(out, ask.need);
  write_counts(out, ask.ranks);
}

Ask read_ask(Reader& in, int previous_id) {
  Ask ask;
  const std::uint8_t flags = in.u8();
  const std::uint32_t id = previous_id + 1 + in.varint32(UINT16_MAX);
  if ((flags & 3) == 3 || id > UINT16_MAX || !(has(flags, 3) || has(flags, 4))) in.fail();
  ask.mode = static_cast<Ask::Mode>(flags & 3);
  ask.eager = has(flags, 2);
  ask.id = static_cast<AskId>(id);
  ask.slot = in.varint32();
  if (has(flags, 3)) ask.segment = in.varint32();
  if (has(flags, 4)) ask.page = bundle::BlobRef{in.array<32>(), in.varint32()};
  if (has(flags, 5)) ask.need = read_counts(in);
  if (has(flags, 6)) ask.ranks = read_counts(in);
  return ask;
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
    default:
      if (first >> 4 != 4 || detail > 1 || subject > UINT16_MAX) in.fail();
      return RefuseNote{static_cast<AskId>(subject), static_cast<RefuseNote::Reason>(detail)};
  }
}

}  // namespace

std::uint64_t DataHeader::seed(std::uint64_t connection_salt) const {
  return Random::mix(connection_salt + (std::uint64_t{ask} << 16 | sequence));
}

void DataHeader::write(Writer& out) const {
  out.u8(link::first_byte(link::Channel::data, bit(recoded, 0) | bit(spare, 1)));
  out.fixed(ask);
  out.u8(group);
  out.fixed(sequence);
  out.fixed(stamp);
}

DataHeader DataHeader::read(Reader& in) {
  const std::uint8_t first = in.u8();
  return {has(first, 0), has(first, 1), in.fixed<AskId>(), in.u8(), in.fixed<std::uint16_t>(), in.fixed<rate::Stamp>()};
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
                 [&](const RefuseNote& n) { begin(n.reason, n.ask); },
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
         bit(feedback.has_value(), 4));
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
  for (const Ask& ask : asks) {
    const std::size_t size_before = message.size();
    write_ask(out, ask, std::exchange(previous_id, ask.id));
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
  report.more_asks = has(flags, 5);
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
  while (report.feedback && in.left() > 0 && report.asks.size() < kAsksMax) {
    report.asks.push_back(read_ask(in, report.asks.empty() ? -1 : report.asks.back().id));
  }
  return in.done() ? std::optional(std::move(report)) : std::nullopt;
}

}  // namespace kestrel::swarm
