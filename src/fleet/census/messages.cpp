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

struct SourceHops {
  std::uint64_t source = 0;
  std::uint32_t hops = 0;
  void lay_out(Codec& io) { io.varint(source).varint(hops, Bearing::kCutOff - 1); }
};

void lay_out_card(Codec& io, SharedBytes& card) {
  Bytes bytes = card ? *card : Bytes{};
  io.sized(bytes, kCardBytesMax);
  card = std::make_shared<const Bytes>(std::move(bytes));
}

void lay_out(Codec io, Time now, Message& message) {
  const auto hand_over = [&](Handover& handover) {
    std::uint32_t gone_for = seconds_gone(now, handover.entry);
    lay_out_card(io, handover.entry.card);
    io.varint(gone_for);
    handover.entry.gone_since = now - std::chrono::seconds(gone_for);
  };
  std::visit(Overloaded{hand_over, [&](auto& other) { io.part(other); }}, message);
}

}  // namespace

void Route::lay_out(Codec& io) {
  cost = std::min(cost, kCostMax);
  io.varint(beat).varint(cost, kCostMax);
}

void Report::lay_out(Codec& io) {
  std::uint32_t word = entries << 3 | (pauses ? 4U : 0U) | (urgent ? 2U : 0U) | (established ? 1U : 0U);
  io.fixed(watch).varint(epoch).varint(sequence).varint(word, kSlotsMax << 3 | 7).require(sequence > 0);
  entries = word >> 3;
  pauses = (word & 4) != 0;
  urgent = (word & 2) != 0;
  established = (word & 1) != 0;
}

void Ack::lay_out(Codec& io) {
  io.fixed(watch).varint(epoch).part(route).varint(grant.steady).varint(grant.burst);
  io.varint(highest).varint(missing).flags(calm, counted);
}

void Deposit::lay_out(Codec& io) {
  lay_out_card(io, card);
  io.varint(leaving);
}

void Reminder::lay_out(Codec& io) { lay_out_card(io.fixed(watch), card); }

void ListPage::lay_out(Codec& io) {
  io.raw(hash).varint(number).varint(count, kListBytesMax / kListPageBytes).sized(bytes, kListPageBytes);
  io.require(number < count);
}

// The first run starts at place 0, which is not sent.
void Testimony::Dates::lay_out(Codec& io) {
  std::size_t more_runs = publishers.size() - 1;
  io.varint(stamp).varint(source_age_ms, UINT32_MAX).varint(more_runs, kRunsMax - 1);
  publishers.resize(1 + more_runs);
  for (std::size_t at = 0; at < publishers.size(); ++at) {
    if (at > 0) io.varint(publishers[at].first).require(publishers[at].first > publishers[at - 1].first);
    io.varint(publishers[at].age_ms, UINT32_MAX);
  }
}

void Testimony::lay_out(Codec& io) {
  io.part(digest).varint(publisher).varint(met_blank).varint(learning).varint(cut_off).flags(has_untrusted, was_wiped);
  bundle::lay_out_repeats(io.part(dates), repeats);
  io.tail(backers, kBackersMax);
}

void Bearing::lay_out(Codec& io) {
  bool has_sources = !sources.empty();
  io.varint(serial).varint(heard).varint(hops, kCutOff).flags(unconfirmed, has_sources, only_contact);
  std::vector<SourceHops> list(sources.size());
  std::ranges::transform(sources, list.begin(), [](const auto& it) { return SourceHops{it.first, it.second}; });
  if (has_sources) io.list(list, kSourcesMax);
  for (const SourceHops& it : list) sources.emplace(it.source, it.hops);
  if (io.has_more(as_contact.has_value())) io.part(as_contact ? *as_contact : as_contact.emplace());
}

Bytes encode(Time now, Message message) {
  Bytes bytes{link::first_byte(link::Channel::census, kVersion), static_cast<std::uint8_t>(message.index())};
  Writer out(bytes);
  lay_out(Codec(out), now, message);
  if (const auto* report = std::get_if<Report>(&message)) write_records(now, out, report->records);
  return bytes;
}

std::optional<Message> decode(Time now, ByteView bytes) {
  Reader in(bytes);
  if (in.u8() != link::first_byte(link::Channel::census, kVersion)) return std::nullopt;
  std::optional<Message> message = blank_message<Message>(in.u8());
  if (!message) return std::nullopt;
  lay_out(Codec(in), now, *message);
  if (auto* report = std::get_if<Report>(&*message)) report->records = read_records(now, in);
  if (!in.done()) return std::nullopt;
  return message;
}

}  // namespace kestrel::census
