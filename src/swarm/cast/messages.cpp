#include "swarm/cast/messages.hpp"

#include "core/base/overloaded.hpp"
#include "swarm/wire/fields.hpp"

namespace kestrel::cast {
namespace {

using wire::bit;
using wire::has;
using wire::read_rate;
using wire::write_rate;

constexpr std::uint32_t kGapMillisecondsMax = 3'600'000;
constexpr std::uint32_t kShareUnits = 1000, kRunUnits = 8;
constexpr unsigned kSliced = 3;  // in place of a rate::Half

void write_gap(Writer& out, Duration gap) { out.varint(std::min<std::uint64_t>(gap / 1ms, kGapMillisecondsMax)); }
Duration read_gap(Reader& in) { return in.varint32(kGapMillisecondsMax) * 1ms; }

void write_count(Writer& out, double count) { out.varint(std::llround(std::clamp<double>(count, 0, UINT16_MAX))); }
double read_count(Reader& in) { return in.varint32(UINT16_MAX); }

void write_share(Writer& out, double share) { write_count(out, std::min(share, 1.0) * kShareUnits); }
double read_share(Reader& in) { return 1.0 * in.varint32(kShareUnits) / kShareUnits; }

void write_hearing(Writer& out, const Hearing& hearing) {
  write_count(out, hearing.sent);
  write_share(out, hearing.share);
  write_count(out, (hearing.run - 1) * kRunUnits);
}

Hearing read_hearing(Reader& in) { return {read_count(in), read_share(in), 1 + read_count(in) / kRunUnits}; }

constexpr std::array kSeconds{&Stretch::sending, &Stretch::arriving, &Stretch::queue, &Stretch::beacon,
                              &Stretch::since_beacon};
constexpr std::array kCounts{&rate::Counts::settled, &rate::Counts::received, &rate::Counts::gaps,
                             &rate::Counts::skew_squared};

void write_stretch(Writer& out, const Stretch& stretch) {
  out.fixed(stretch.first);
  out.fixed(stretch.packets);
  for (const auto seconds : kSeconds) write_count(out, stretch.*seconds / to_seconds(rate::kStampUnit));
  write_rate(out, stretch.link);
  for (const auto count : kCounts) write_count(out, stretch.counts.*count);
  out.fixed(static_cast<std::uint16_t>(std::llround(stretch.counts.skew)));
}

Stretch read_stretch(Reader& in) {
  Stretch stretch{.first = in.fixed<std::uint16_t>(), .packets = in.fixed<std::uint16_t>()};
  for (const auto seconds : kSeconds) stretch.*seconds = read_count(in) * to_seconds(rate::kStampUnit);
  stretch.link = read_rate(in);
  for (const auto count : kCounts) stretch.counts.*count = read_count(in);
  stretch.counts.skew = static_cast<std::int16_t>(in.fixed<std::uint16_t>());
  if (stretch.counts.received > stretch.counts.settled) stretch.counts.received = stretch.counts.settled;
  return stretch;
}

// Most groups of a nearly finished blob need nothing, so a bit for each says whether a count follows.
void write_need(Writer& out, const Need& need) {
  const auto& [segment, page] = need.blob;
  out.u8(bit(segment.has_value(), 0) | bit(page.has_value(), 1) | bit(need.waits, 2));
  if (segment) out.varint(*segment);
  if (page) {
    out.raw(ByteView(page->hash).first(segment ? bundle::kShortHashBytes : page->hash.size()));
    out.varint(page->bytes);
  }
  out.varint(need.counts.size());
  Bytes present(divide_up<std::size_t>(need.counts.size(), 8));
  for (std::size_t group = 0; group < need.counts.size(); ++group)
    present[group / 8] |= bit(need.counts[group] > 0, static_cast<int>(group % 8));
  out.raw(present);
  for (const std::uint16_t count : need.counts) {
    if (count > 0) out.varint(count);
  }
}

Need read_need(Reader& in) {
  Need need;
  auto& [segment, page] = need.blob;
  const std::uint8_t flags = in.u8();
  if ((flags & 3) == 0 || flags > 7) in.fail();
  need.waits = has(flags, 2);
  if (has(flags, 0)) segment = in.varint32(bundle::kSegmentsMax);
  if (has(flags, 1)) {
    page.emplace();
    std::ranges::copy(in.raw(segment ? bundle::kShortHashBytes : page->hash.size()), page->hash.begin());
    page->bytes = in.varint32(bundle::kPageBytesMax);
  }
  need.counts.resize(in.varint(code::kGroupsMax));
  const ByteView present = in.raw(divide_up<std::size_t>(need.counts.size(), 8));
  for (std::size_t group = 0; group < need.counts.size() && in.ok(); ++group) {
    if (has(present[group / 8], static_cast<int>(group % 8)))
      need.counts[group] = static_cast<std::uint16_t>(in.varint(code::kMembersMax));
  }
  return need;
}

}  // namespace

void Outlook::write(Writer& out) const {
  out.u8(static_cast<std::uint8_t>(scope));
  out.raw(version);
  out.u8(static_cast<std::uint8_t>(obstacle));
  write_rate(out, rate_max);
}

Outlook Outlook::read(Reader& in) {
  return {static_cast<Scope>(in.varint(1)), in.array<32>(),
          static_cast<Obstacle>(in.varint(static_cast<unsigned>(Obstacle::needless))), read_rate(in)};
}

Bytes encode(const Notice& notice) {
  Bytes message;
  Writer out(message);
  out.u8(link::first_byte(link::Channel::cast, static_cast<std::uint8_t>(notice.index())));
  std::visit(Overloaded{
                 [&](const Wish& wish) {
                   out.u8(static_cast<std::uint8_t>(wish.scope));
                   out.raw(wish.version);
                   write_rate(out, wish.rival);
                   write_rate(out, wish.cap);
                 },
                 [&](const Outlook& outlook) { outlook.write(out); },
                 [&](const Query& query) { out.fixed(query.id); },
                 [&](const Invitation& invitation) {
                   out.fixed(invitation.id);
                   out.raw(invitation.key);
                   out.raw(invitation.version);
                   out.raw(invitation.caster);
                   out.u8(static_cast<std::uint8_t>(invitation.cipher) | bit(invitation.narrow, 1));
                 },
             },
             notice);
  return message;
}

std::optional<Notice> parse_notice(ByteView message) {
  Reader in(message);
  const auto whole = [&](const Notice& notice) { return in.done() ? std::optional(notice) : std::nullopt; };
  switch (in.u8() & 0xf) {
    case 0:
      return whole(Wish{static_cast<Scope>(in.varint(1)), in.array<32>(), read_rate(in), read_rate(in)});
    case 1:
      return whole(Query{in.fixed<CastId>()});
    case 2: {
      Invitation invitation{in.fixed<CastId>(), in.array<32>(), in.array<32>(), in.array<32>()};
      const auto flags = static_cast<std::uint8_t>(in.varint(3));
      invitation.cipher = static_cast<crypto::Cipher>(flags & 1);
      invitation.narrow = has(flags, 1);
      return whole(invitation);
    }
    case 3:
      return whole(Outlook::read(in));
    default:
      return std::nullopt;
  }
}

Bytes Announcement::encode() const {
  Bytes message;
  Writer out(message);
  out.sized(cast::encode(invitation));
  out.raw(head);
  return message;
}

std::optional<Announcement> Announcement::parse(ByteView message) {
  Reader in(message);
  const auto notice = parse_notice(in.sized());
  if (!notice || !std::holds_alternative<Invitation>(*notice)) return std::nullopt;
  return Announcement{std::get<Invitation>(*notice), in.rest()};
}

Name Name::of(const Blob& blob) {
  if (blob.segment) return {blob.page ? Kind::list : Kind::segment, *blob.segment};
  return {Kind::page, Reader(blob.page->hash).fixed<std::uint64_t>()};
}

void DataHeader::write(Writer& out) const {
  const unsigned place = slice == Slice::none ? static_cast<unsigned>(half) : kSliced;
  out.u8(static_cast<std::uint8_t>(static_cast<unsigned>(name.kind) | place << 2 |
                                   bit(recoded || slice == Slice::second, 4) | (strip ? *strip + 1 : 0) << 5));
  out.fixed(stamp);
  static_assert(bundle::kSegmentsMax < 1 << 24);
  const bool is_page = name.kind == Name::Kind::page;
  out.fixed(static_cast<std::uint32_t>(group | (is_page ? 0 : name.number << 8)));
  if (is_page) out.fixed(name.number);
}

DataHeader DataHeader::read(Reader& in) {
  const std::uint8_t flags = in.u8();
  const bool sliced = (flags >> 2 & 3) == kSliced;
  DataHeader header{.name = {static_cast<Name::Kind>(flags & 3)},
                    .stamp = in.fixed<rate::Stamp>(),
                    .half = sliced ? rate::Half::neither : static_cast<rate::Half>(flags >> 2 & 3),
                    .recoded = !sliced && has(flags, 4)};
  if (sliced) header.slice = has(flags, 4) ? Slice::second : Slice::first;
  if (flags >> 5 != 0) header.strip = (flags >> 5) - 1;
  if (header.recoded && header.name.kind != Name::Kind::segment) in.fail();
  const auto word = in.fixed<std::uint32_t>();
  header.group = static_cast<std::uint8_t>(word);
  header.name.number = header.name.kind == Name::Kind::page ? in.fixed<std::uint64_t>() : word >> 8;
  return header;
}

Bytes Tick::encode() const {
  Bytes message;
  Writer out(message);
  out.u8(static_cast<std::uint8_t>(stage) | bit(idle, 2) | bit(whole, 3) | bit(one_way, 4));
  out.fixed(end);
  out.fixed(port);
  write_rate(out, rate);
  for (const Duration each : {gap, spread, rest, round_trip}) write_gap(out, each);
  out.u8(asks_below);
  write_share(out, prompt_share);
  write_count(out, width);
  return message;
}

std::optional<Tick> Tick::parse(ByteView message) {
  Reader in(message);
  const std::uint8_t flags = in.u8();
  const Tick tick{.stage = static_cast<Stage>(flags & 3),
                  .idle = has(flags, 2),
                  .whole = has(flags, 3),
                  .one_way = has(flags, 4),
                  .end = in.fixed<Counter>(),
                  .port = in.fixed<std::uint16_t>(),
                  .rate = read_rate(in),
                  .gap = read_gap(in),
                  .spread = read_gap(in),
                  .rest = read_gap(in),
                  .round_trip = read_gap(in),
                  .asks_below = in.u8(),
                  .prompt_share = read_share(in),
                  .width = in.varint32(UINT16_MAX)};
  return in.done() && tick.stage <= Stage::ended ? std::optional(tick) : std::nullopt;
}

rate::Loss Hearing::loss(const rate::Loss& prior) const {
  constexpr double kPriorPackets = 100;
  const double weight = sent / (sent + kPriorPackets * prior.run);
  return {std::min(std::lerp(prior.share, share, weight), kLossMax), std::lerp(prior.run, run, weight)};
}

Bytes Report::encode(std::size_t bytes_max) const {
  Bytes message;
  Writer out(message);
  out.u8(bit(leaving, 0) | bit(in_turn, 1) | bit(stretch.has_value(), 2) | bit(direct.queue.has_value(), 3) |
         bit(std::isfinite(usable), 4));
  out.varint(end);
  out.fixed(echo);
  write_hearing(out, hearing);
  out.varint(lack);
  out.varint(direct.heard);
  if (direct.queue) write_count(out, *direct.queue / to_seconds(rate::kStampUnit));
  if (std::isfinite(usable)) write_rate(out, usable);
  if (stretch) write_stretch(out, *stretch);
  const auto listed = std::span(runs).first(std::min(runs.size(), kRunsMax));
  out.varint(listed.size());
  for (std::uint32_t after = 0; const Run& run : listed) {
    out.varint(run.first - std::exchange(after, run.first + run.count));
    out.varint(run.count);
  }
  assert(message.size() <= bytes_max);
  for (const Need& need : needs) {
    const std::size_t size_before = message.size();
    write_need(out, need);
    if (message.size() <= bytes_max) continue;
    message.resize(size_before);
    break;
  }
  return message;
}

std::optional<Report> Report::parse(ByteView message) {
  Reader in(message);
  const std::uint8_t flags = in.u8();
  Report report{.leaving = has(flags, 0),
                .in_turn = has(flags, 1),
                .end = in.varint32(),
                .echo = in.fixed<rate::Stamp>(),
                .hearing = read_hearing(in),
                .lack = in.varint32(),
                .direct = {in.varint32()}};
  if (has(flags, 3)) report.direct.queue = read_count(in) * to_seconds(rate::kStampUnit);
  if (has(flags, 4)) report.usable = read_rate(in);
  if (has(flags, 2)) report.stretch = read_stretch(in);
  report.runs.resize(in.varint(kRunsMax));
  for (std::uint32_t after = 0; Run & run : report.runs) {
    run = {after + in.varint32(bundle::kSegmentsMax), in.varint32(bundle::kSegmentsMax)};
    after = run.first + run.count;
  }
  while (in.left() > 0) report.needs.push_back(read_need(in));
  return in.done() ? std::optional(std::move(report)) : std::nullopt;
}

}  // namespace kestrel::cast
