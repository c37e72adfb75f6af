#include "fleet/census/messages.hpp"

#include "core/base/overloaded.hpp"

namespace kestrel::census {
namespace {

constexpr std::uint8_t kVersion = 3;
constexpr std::uint32_t kCostMax = 1 << 16;
static_assert(kReportHeaderBytesMax + kRecordOverheadBytesMax + kCardBytesMax + kPulseBytesMax <= link::kDataBytesMax);

// The low two bits of a record's first varint. With neither set, a run of pulses for neighbouring slots follows.
constexpr unsigned kHasCard = 1, kGone = 2;

unsigned kind_of(const Entry& entry) { return (entry.card ? kHasCard : 0) | (entry.gone_since ? kGone : 0); }

void write_records(Time now, Writer& out, std::span<const Record> records) {
  for (Slot next = 0; !records.empty();) {
    const auto& [slot, entry] = records.front();
    const unsigned kind = kind_of(entry);
    out.varint(std::uint64_t{slot - next} << 2 | kind);
    Slot count = 1;
    if (kind == 0) {
      while (count < records.size() && records[count].slot == slot + count && kind_of(records[count].entry) == 0) {
        ++count;
      }
      out.varint(count);
      for (const Record& record : records.first(count)) write_pulse(out, record.entry.pulse);
    }
    if (entry.card) out.sized(*entry.card);
    if (kind == kHasCard) out.u8(entry.pulse.empty() ? 0 : 1);
    if (kind == kHasCard && !entry.pulse.empty()) write_pulse(out, entry.pulse);
    if (entry.gone_since) out.varint(seconds_gone(now, entry));
    next = slot + count;
    records = records.subspan(count);
  }
}

SharedBytes read_card(Reader& in) { return std::make_shared<const Bytes>(to_bytes(in.sized(kCardBytesMax))); }

std::vector<Record> read_records(Time now, Reader& in) {
  std::vector<Record> records;
  for (Slot slot = 0; in.left() > 0;) {
    const std::uint32_t first = in.varint32(kSlotsMax << 2);
    const unsigned kind = first & 3;
    slot += first >> 2;
    for (Slot count = kind == 0 ? in.varint32(kSlotsMax) : 1; count > 0 && in.ok(); --count) {
      Entry entry;
      if (kind == 0) entry.pulse = read_pulse(in);
      if ((kind & kHasCard) != 0) entry.card = read_card(in);
      if (kind == kHasCard && in.varint(1) == 1) entry.pulse = read_pulse(in);
      if ((kind & kGone) != 0) entry.gone_since = now - std::chrono::seconds(in.varint32());
      records.push_back({slot++, std::move(entry)});
    }
    if (slot > kSlotsMax) in.fail();
  }
  return records;
}

void write_route(Writer& out, const Route& route) {
  out.varint(route.beat);
  out.varint(std::min(route.cost, kCostMax));
}
Route read_route(Reader& in) { return {.beat = in.varint32(), .cost = in.varint32(kCostMax)}; }

void write_watch(Writer& out, WatchId watch) { out.fixed(static_cast<std::uint32_t>(watch)); }
WatchId read_watch(Reader& in) { return WatchId{in.fixed<std::uint32_t>()}; }

Report read_report(Time now, Reader& in) {
  Report report{.watch = read_watch(in), .epoch = in.varint32(), .sequence = in.varint32()};
  const std::uint32_t word = in.varint32(kSlotsMax << 3 | 7);
  report.entries = word >> 3;
  report.pauses = (word & 4) != 0;
  report.established = (word & 1) != 0;
  report.urgent = (word & 2) != 0;
  report.records = read_records(now, in);
  if (report.sequence == 0) in.fail();
  return report;
}

Ack read_ack(Reader& in) {
  Ack ack{read_watch(in), in.varint32(), read_route(in), {in.varint32(), in.varint32()}, in.varint32(), in.varint()};
  const std::uint64_t flags = in.varint(3);
  ack.calm = (flags & 1) != 0;
  ack.counted = (flags & 2) != 0;
  return ack;
}

ListRequest read_list_request(Reader& in) {
  ListRequest request{in.array<sizeof(crypto::Hash)>()};
  while (in.left() > 0 && request.pages.size() < kListPagesAskedMax) request.pages.push_back(in.varint32());
  return request;
}

ListPage read_list_page(Reader& in) {
  ListPage page{in.array<sizeof(crypto::Hash)>(), in.varint32(), in.varint32(kListBytesMax / kListPageBytes),
                to_bytes(in.sized(kListPageBytes))};
  if (page.number >= page.count) in.fail();
  return page;
}

void write_age(Writer& out, std::optional<std::uint32_t> age) { out.varint(age ? *age + 1ULL : 0); }

void write_testimony(Writer& out, const Testimony& testimony) {
  testimony.digest.write(out);
  for (const bool flag : {testimony.publisher, testimony.met_blank, testimony.learning, testimony.cut_off})
    out.u8(flag ? 1 : 0);
  out.varint(testimony.dates.stamp);
  write_age(out, testimony.dates.source_age_ms);
  out.varint(testimony.dates.publishers.size() - 1);
  for (const auto& [first, age] : testimony.dates.publishers) {
    if (first > 0) out.varint(first);
    write_age(out, age);
  }
  for (const link::Address& backer : testimony.backers) backer.write(out);
}

std::optional<std::uint32_t> read_age(Reader& in) {
  const std::uint32_t age_and_one = in.varint32();
  return age_and_one > 0 ? std::optional(age_and_one - 1) : std::nullopt;
}

Testimony::Dates read_dates(Reader& in) {
  Testimony::Dates dates{in.varint(), read_age(in)};
  std::uint64_t more = in.varint(kRunsMax - 1);
  dates.publishers = {{0, read_age(in)}};
  for (; more > 0; --more) {
    const Testimony::Dates::Run run{in.varint32(), read_age(in)};
    if (run.first <= dates.publishers.back().first) in.fail();
    dates.publishers.push_back(run);
  }
  return dates;
}

Testimony read_testimony(Reader& in) {
  Testimony testimony{ListDigest::read(in), in.varint(1) == 1, in.varint(1) == 1, in.varint(1) == 1, in.varint(1) == 1};
  testimony.dates = read_dates(in);
  while (in.left() > 0 && testimony.backers.size() < kBackersMax) testimony.backers.push_back(link::Address::read(in));
  return testimony;
}

void write_bearing(Writer& out, const Bearing& bearing) {
  for (const std::uint32_t number : {bearing.serial, bearing.heard, bearing.hops}) out.varint(number);
  out.u8((bearing.unconfirmed ? 1 : 0) | (bearing.sources.empty() ? 0 : 2));
  if (!bearing.sources.empty()) {
    out.varint(bearing.sources.size());
    for (const auto& [source, hops] : bearing.sources) {
      out.varint(source);
      out.varint(hops);
    }
  }
  if (bearing.as_contact) bearing.as_contact->write(out);
}

Bearing read_bearing(Reader& in) {
  Bearing bearing{in.varint32(), in.varint32(), in.varint32(Bearing::kCutOff)};
  const std::uint64_t flags = in.varint(3);
  bearing.unconfirmed = (flags & 1) != 0;
  if ((flags & 2) != 0) {
    for (auto left = in.varint(Bearing::kSourcesMax); left > 0; --left)
      bearing.sources.insert({in.varint(), in.varint32(Bearing::kCutOff - 1)});
  }
  if (in.left() > 0) bearing.as_contact = link::Address::read(in);
  return bearing;
}

// `kind` is the message's place in Message.
std::optional<Message> read_body(Time now, unsigned kind, Reader& in) {
  switch (kind) {
    case 0:
      return Offer{read_watch(in), read_route(in), Challenge::read(in)};
    case 1:
      return Seek{read_watch(in)};
    case 2:
      return read_report(now, in);
    case 3:
      return read_ack(in);
    case 4:
      return Deposit{read_card(in), in.varint(1) == 1};
    case 5:
      return Receipt{in.varint()};
    case 6:
      return HandoverReceipt{in.fixed<std::uint64_t>()};
    case 7:
      return read_list_request(in);
    case 8:
      return read_list_page(in);
    case 9:
      return Question{in.varint(1) == 1, in.varint()};
    case 10:
      return read_testimony(in);
    case 11:
      return HeadRequest{std::string(as_text(in.sized(kLabelBytesMax)))};
    case 12:
      return HeadReply{to_bytes(in.rest())};
    case 13:
      return read_bearing(in);
    case 14:
      return Handover{{.card = read_card(in), .gone_since = now - std::chrono::seconds(in.varint32())}};
    case 15:
      return Refusal{read_watch(in)};
    case 16:
      return Reminder{read_watch(in), read_card(in)};
    default:
      return std::nullopt;
  }
}

}  // namespace

Bytes encode(Time now, const Message& message) {
  Bytes bytes;
  Writer out(bytes);
  out.u8(link::first_byte(link::Channel::census, kVersion));
  out.u8(static_cast<std::uint8_t>(message.index()));
  std::visit(Overloaded{[&](const Offer& offer) {
                          write_watch(out, offer.watch);
                          write_route(out, offer.route);
                          offer.challenge.write(out);
                        },
                        [&](const Refusal& refusal) { write_watch(out, refusal.watch); },
                        [&](const Reminder& reminder) {
                          write_watch(out, reminder.watch);
                          out.sized(*reminder.card);
                        },
                        [&](const Seek& seek) { write_watch(out, seek.watch); },
                        [&](const Report& report) {
                          write_watch(out, report.watch);
                          out.varint(report.epoch);
                          out.varint(report.sequence);
                          out.varint(report.entries << 3 | (report.pauses ? 4U : 0U) | (report.urgent ? 2U : 0U) |
                                     (report.established ? 1U : 0U));
                          write_records(now, out, report.records);
                        },
                        [&](const Ack& ack) {
                          write_watch(out, ack.watch);
                          out.varint(ack.epoch);
                          write_route(out, ack.route);
                          out.varint(ack.grant.steady);
                          out.varint(ack.grant.burst);
                          out.varint(ack.highest);
                          out.varint(ack.missing);
                          out.u8((ack.calm ? 1 : 0) | (ack.counted ? 2 : 0));
                        },
                        [&](const Deposit& deposit) {
                          out.sized(*deposit.card);
                          out.u8(deposit.leaving ? 1 : 0);
                        },
                        [&](const Receipt& receipt) { out.varint(receipt.serial); },
                        [&](const HandoverReceipt& receipt) { out.fixed(receipt.card_hash); },
                        [&](const ListRequest& request) {
                          out.raw(request.hash);
                          for (const std::uint32_t page : request.pages) out.varint(page);
                        },
                        [&](const ListPage& page) {
                          out.raw(page.hash);
                          out.varint(page.number);
                          out.varint(page.count);
                          out.sized(page.bytes);
                        },
                        [&](const Question& question) {
                          out.u8(question.relay ? 1 : 0);
                          out.varint(question.stamp);
                        },
                        [&](const Testimony& testimony) { write_testimony(out, testimony); },
                        [&](const HeadRequest& request) { out.sized(as_bytes(request.bundle)); },
                        [&](const HeadReply& reply) { out.raw(reply.head); },
                        [&](const Bearing& bearing) { write_bearing(out, bearing); },
                        [&](const Handover& handover) {
                          out.sized(*handover.entry.card);
                          out.varint(seconds_gone(now, handover.entry));
                        }},
             message);
  return bytes;
}

std::optional<Message> decode(Time now, ByteView bytes) {
  Reader in(bytes);
  if (in.u8() != link::first_byte(link::Channel::census, kVersion)) return std::nullopt;
  const unsigned kind = in.u8();
  auto message = read_body(now, kind, in);
  if (!in.done()) return std::nullopt;
  return message;
}

}  // namespace kestrel::census
