#include "swarm/wire/messages.hpp"

#include "core/base/overloaded.hpp"
#include "core/base/random.hpp"
#include "net/link/endpoint.hpp"
#include "swarm/wire/fields.hpp"

namespace kestrel::wire {
namespace {

constexpr double kShareUnit = 1.0 / 256, kShareMax = 240, kRunUnit = 0.25, kRunMax = 1023;
constexpr double kQueueUnit = 1.0 / 128, kNeedUnit = 1.0 / UINT8_MAX;
constexpr double kBurstUnit = 0.001, kBurstStep = 0.27;
constexpr std::uint8_t kBurstMax = 31, kQueueMax = 127, kGroupMask = 63;
static_assert(code::kGroupsMax <= kGroupMask + 1);
constexpr Duration kPatienceUnit = 500us;
constexpr double kWayDelayUnit = 250e-6, kWayLossUnit = 1.0 / 64, kWayRateUnit = 512, kAmountMax = 1 << 24;

std::uint32_t scaled(double value, double unit, double max) {
  return static_cast<std::uint32_t>(std::clamp(value / unit + 0.5, 0.0, max));
}

constexpr std::array kTotals{&rate::Totals::settled, &rate::Totals::received, &rate::Totals::gaps, &rate::Totals::skew,
                             &rate::Totals::skew_squared};

void write_feedback(Writer& out, const rate::Feedback& feedback) {
  const rate::Sample& sample = feedback.sample;
  out.u8(scaled(std::log2(1 + feedback.burst / kBurstUnit), kBurstStep, kBurstMax) |
         bit(sample.anchor && sample.anchor->small, 5) | bit(feedback.competing, 6) |
         bit(sample.anchor.has_value(), 7));
  write_rate(out, feedback.grant);
  out.u8(scaled(std::sqrt(feedback.queue), kQueueUnit, kQueueMax) | bit(feedback.has_room, 7));
  out.u8(scaled(feedback.loss.share, kShareUnit, kShareMax));
  out.varint(scaled(feedback.loss.run, kRunUnit, kRunMax));
  out.u8(scaled(to_seconds(feedback.patience), to_seconds(kPatienceUnit), UINT8_MAX));
  for (const auto total : kTotals) out.fixed(sample.totals.*total);
  if (!sample.anchor) return;
  out.fixed(sample.anchor->sequence);
  out.fixed(sample.anchor->sent);
  out.fixed(sample.anchor->arrived);
  write_rate(out, sample.link);
}

rate::Feedback read_feedback(Reader& in) {
  const std::uint8_t flags = in.u8();
  const double grant = read_rate(in);
  const std::uint8_t queue = in.u8();
  rate::Feedback feedback{.grant = std::max(grant, rate::Feedback::kGrantMin),
                          .burst = kBurstUnit * (std::exp2((flags & kBurstMax) * kBurstStep) - 1),
                          .competing = has(flags, 6),
                          .has_room = has(queue, 7),
                          .queue = std::pow((queue & kQueueMax) * kQueueUnit, 2),
                          .loss = {std::min<double>(in.u8(), kShareMax) * kShareUnit, in.varint32(kRunMax) * kRunUnit},
                          .patience = in.u8() * kPatienceUnit};
  rate::Sample& sample = feedback.sample;
  for (const auto total : kTotals) sample.totals.*total = in.fixed<std::uint16_t>();
  if (!has(flags, 7)) return feedback;
  sample.anchor =
      rate::Anchor{in.fixed<std::uint16_t>(), in.fixed<rate::Stamp>(), in.fixed<rate::Stamp>(), has(flags, 5)};
  sample.link = read_rate(in);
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

// A list of chunks has a short hash.
std::size_t hash_bytes_of(const Request& request) {
  return request.segment ? bundle::kShortHashBytes : sizeof(crypto::Hash);
}

void write_request(Writer& out, const Request& request, int previous_id) {
  out.u8(static_cast<std::uint8_t>(request.mode) | bit(request.eager, 2) | bit(request.segment.has_value(), 3) |
         bit(request.page.has_value(), 4) | bit(!request.need.empty(), 5) | bit(!request.ranks.empty(), 6) |
         bit(request.form.plain, 7));
  out.varint((request.id - previous_id - 1) << 1 | bit(request.form.narrow, 0));
  out.varint(request.slot);
  if (request.segment) out.varint(*request.segment);
  if (request.page) {
    out.raw(ByteView(request.page->hash).first(hash_bytes_of(request)));
    out.varint(request.page->bytes);
  }
  write_counts(out, request.need);
  write_counts(out, request.ranks);
}

Request read_request(Reader& in, int previous_id) {
  Request request;
  const std::uint8_t flags = in.u8();
  const std::uint32_t gap = in.varint32(2 * UINT16_MAX + 1), id = previous_id + 1 + gap / 2;
  if ((flags & 3) == 3 || id > UINT16_MAX || !(has(flags, 3) || has(flags, 4))) in.fail();
  request.mode = static_cast<Request::Mode>(flags & 3);
  request.eager = has(flags, 2);
  request.form = {.plain = has(flags, 7), .narrow = gap % 2 == 1};
  request.id = static_cast<RequestId>(id);
  request.slot = in.varint32();
  if (has(flags, 3)) request.segment = in.varint32();
  if (has(flags, 4)) {
    std::ranges::copy(in.raw(hash_bytes_of(request)), request.page.emplace().hash.begin());
    request.page->bytes = in.varint32();
  }
  if (has(flags, 5)) request.need = read_counts(in);
  if (has(flags, 6)) request.ranks = read_counts(in);
  return request;
}

// Zero stands for unlimited. Only what is nothing at all is rounded to nothing.
void write_amount(Writer& out, double value, double unit) {
  constexpr double kRoundingError = 1e-7;  // or a whole number of units could grow by one
  out.varint(value < kAmountMax * unit ? 1 + static_cast<std::uint32_t>(std::ceil(value / unit - kRoundingError)) : 0);
}

double read_amount(Reader& in, double unit) {
  const std::uint32_t amount = in.varint32();
  return amount == 0 ? rate::kUnlimited : (amount - 1) * unit;
}

// A note starts with its index in Note, in the top four bits, and a detail in the rest.
Note read_note(Reader& in) {
  const std::uint8_t first = in.u8(), detail = first & 3;
  const std::uint32_t subject = in.varint32();
  if (detail == 3 && first >> 4 != 2) in.fail();
  switch (first >> 4) {
    case 0:
      return HeadNote{subject, to_bytes(in.sized()), has(first, 0)};
    case 1:
      return StageNote{subject, static_cast<Stage>(detail)};
    case 2:
      return MarkNote{subject, static_cast<Mark>(detail), has(first, 2), in.varint32(),
                      has(first, 3) ? in.varint32() : 1};
    case 3:
      return CloseNote{subject};
    case 4:
      if (subject > UINT16_MAX) in.fail();
      return RefuseNote{static_cast<RequestId>(subject), static_cast<RefuseNote::Reason>(detail)};
    case 6:
      return PassNote{to_bytes(in.sized())};
    case 7:
      return WayNote{subject,
                     {read_amount(in, kWayDelayUnit), read_amount(in, kWayLossUnit), read_amount(in, kWayRateUnit),
                      has(first, 2) ? read_amount(in, kWayDelayUnit) : 0}};
    case 8:
      return RelayNote{subject};
    case 9:
      return NeedNote{subject, static_cast<std::uint8_t>(in.varint(NeedNote::kReachMax)), in.varint32(), in.varint32()};
    case 10:
      return DigestNote{to_bytes(in.sized())};
    default:
      if (first >> 4 != 5) in.fail();
      return PingNote{};
  }
}

}  // namespace

std::uint64_t DataHeader::seed(std::uint64_t connection_salt) const {
  return Random::mix(connection_salt + (std::uint64_t{request} << 16 | sequence));
}

void DataHeader::write(Writer& out) const {
  out.u8(link::first_byte(link::Channel::data, bit(recoded, 0) | bit(spare, 1) | static_cast<std::uint8_t>(half) << 2));
  out.fixed(request);
  out.u8(group | bit(deaf, 6) | bit(queued, 7));
  out.fixed(sequence);
  out.fixed(stamp);
}

DataHeader DataHeader::read(Reader& in) {
  const std::uint8_t first = in.u8();
  const auto half = static_cast<rate::Half>((first >> 2 & 3) % 3);
  const auto request = in.fixed<RequestId>();
  const std::uint8_t group = in.u8();
  return {.recoded = has(first, 0),
          .spare = has(first, 1),
          .queued = has(group, 7),
          .deaf = has(group, 6),
          .request = request,
          .group = static_cast<std::uint8_t>(group & kGroupMask),
          .sequence = in.fixed<std::uint16_t>(),
          .stamp = in.fixed<rate::Stamp>(),
          .half = half};
}

void write_note(Writer& out, const Note& note) {
  const auto begin = [&](auto detail, std::uint32_t subject) {
    out.u8(static_cast<std::uint8_t>(note.index() << 4 | static_cast<unsigned>(detail)));
    out.varint(subject);
  };
  std::visit(
      Overloaded{
          [&](const HeadNote& n) { begin(bit(n.lacking, 0), n.slot), out.sized(n.head); },
          [&](const StageNote& n) { begin(n.stage, n.slot); },
          [&](const MarkNote& n) {
            begin(static_cast<unsigned>(n.mark) | bit(n.value, 2) | bit(n.count != 1, 3), n.slot);
            out.varint(n.first);
            if (n.count != 1) out.varint(n.count);
          },
          [&](const RefuseNote& n) { begin(n.reason, n.request); },
          [&](const PassNote& n) { begin(0, 0), out.sized(n.head); },
          [&](const DigestNote& n) { begin(0, 0), out.sized(n.digest); },
          [&](const PingNote&) { begin(0, 0); },
          [&](const RelayNote& n) { begin(0, n.slot); },
          [&](const NeedNote& n) { begin(0, n.slot), out.varint(n.reach), out.varint(n.first), out.varint(n.count); },
          [&](const CloseNote& n) { begin(0, n.slot); },
          [&](const WayNote& n) {
            begin(bit(n.way.relay_delay > 0, 2), n.slot);
            write_amount(out, n.way.delay, kWayDelayUnit);
            write_amount(out, n.way.loss, kWayLossUnit);
            write_amount(out, n.way.rate, kWayRateUnit);
            if (n.way.relay_delay > 0) write_amount(out, n.way.relay_delay, kWayDelayUnit);
          },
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
  out.u8(link::first_byte(link::Channel::report, bit(weak, 0) | bit(gets_narrow, 1)));
  out.u8(bit(echo.has_value(), 0) | bit(busy, 1) | bit(wants_news, 2) | bit(!notes.empty(), 3) |
         bit(feedback.has_value(), 4) | bit(reading, 6) | bit(relayed, 7));
  out.fixed(serial);
  out.fixed(stamp);
  if (echo) out.fixed(*echo);
  for (const double rate : {child_rate, uplink})
    out.u8(static_cast<std::uint8_t>(std::clamp(8 * std::log2(1 + rate), 0.0, 255.0)));
  out.u8(scaled(need, kNeedUnit, UINT8_MAX));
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
  const std::uint8_t kind = in.u8();
  report.weak = has(kind, 0);
  report.gets_narrow = has(kind, 1);
  const std::uint8_t flags = in.u8();
  report.busy = has(flags, 1);
  report.wants_news = has(flags, 2);
  report.more_requests = has(flags, 5);
  report.reading = has(flags, 6);
  report.relayed = has(flags, 7);
  report.serial = in.fixed<std::uint16_t>();
  report.stamp = in.fixed<rate::Stamp>();
  if (has(flags, 0)) report.echo = in.fixed<rate::Stamp>();
  for (double* rate : {&report.child_rate, &report.uplink}) *rate = std::exp2(in.u8() / 8.0);
  report.need = in.u8() * kNeedUnit;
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
