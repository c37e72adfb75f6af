#include "net/trust/messages.hpp"

#include "core/base/overloaded.hpp"
#include "net/link/endpoint.hpp"

namespace kestrel::trust {
namespace {

// In the order of Message.
enum class Kind : std::uint8_t { word, page_request, page, acquaintance_request, acquaintance_list, seals };

std::size_t page_bytes(const Summary& records, std::uint32_t number) {
  return std::min(kPageBytes, records.bytes - number * kPageBytes);
}

std::uint32_t read_page_number(Reader& in, const Summary& records) {
  const std::uint32_t number = in.varint32();
  if (number >= Page::count(records)) in.fail();
  return number;
}

Message read_message(Kind kind, Reader& in) {
  switch (kind) {
    case Kind::word:
      return Word{in.varint(), in.varint(), in.varint(1) == 1, Credentials::parse(in.rest())};
    case Kind::page_request: {
      PageRequest request{Summary::read(in)};
      while (in.left() > 0 && request.pages.size() < kPagesPerRequest)
        request.pages.push_back(read_page_number(in, request.records));
      return request;
    }
    case Kind::page: {
      Page page{Summary::read(in)};
      page.number = read_page_number(in, page.records);
      page.bytes = to_bytes(in.raw(page_bytes(page.records, page.number)));
      return page;
    }
    case Kind::acquaintance_request:
      return AcquaintanceRequest{in.varint32(kAcquaintancesMax)};
    case Kind::acquaintance_list: {
      AcquaintanceList list{in.varint32(kAcquaintancesMax), in.varint32(kAcquaintancesMax)};
      while (in.left() > 0 && list.first + list.machines.size() < list.total)
        list.machines.push_back(Acquaintance::read(in));
      return list;
    }
    case Kind::seals:
      return Seals{to_bytes(in.rest())};
  }
  in.fail();
  return {};
}

}  // namespace

Bytes Credentials::encode() const {
  Bytes bytes;
  Writer out(bytes);
  if (records.bytes > 0 || ticket) records.write(out);
  if (ticket) out.raw(ticket->encode());
  return bytes;
}

Credentials Credentials::parse(ByteView bytes) {
  Reader in(bytes);
  const Credentials credentials{Summary::read(in), Ticket::parse(in.rest())};
  return in.ok() ? credentials : Credentials{};
}

void Acquaintance::write(Writer& out) const {
  out.raw(id);
  out.sized(as_bytes(name));
  out.sized(ticket ? ticket->encode() : Bytes{});
}

Acquaintance Acquaintance::read(Reader& in) {
  return {in.array<sizeof(Key)>(), std::string(as_text(in.sized(kNameBytesMax))), Ticket::parse(in.sized())};
}

Page Page::of(const Records& records, std::uint32_t number) {
  return {records.summary(), number,
          to_bytes(records.bytes().subspan(number * kPageBytes, page_bytes(records.summary(), number)))};
}

Bytes encode(const Message& message) {
  Bytes bytes{link::first_byte(link::Channel::trust, static_cast<std::uint8_t>(message.index()))};
  Writer out(bytes);
  std::visit(Overloaded{[&](const Word& word) {
                          out.varint(word.serial);
                          out.varint(word.heard);
                          out.u8(word.wants_reply ? 1 : 0);
                          out.raw(word.credentials.encode());
                        },
                        [&](const PageRequest& request) {
                          request.records.write(out);
                          for (const std::uint32_t page : request.pages) out.varint(page);
                        },
                        [&](const Page& page) {
                          page.records.write(out);
                          out.varint(page.number);
                          out.raw(page.bytes);
                        },
                        [&](const AcquaintanceRequest& request) { out.varint(request.first); },
                        [&](const AcquaintanceList& list) {
                          out.varint(list.first);
                          out.varint(list.total);
                          for (const Acquaintance& machine : list.machines) machine.write(out);
                        },
                        [&](const Seals& seals) { out.raw(seals.bytes); }},
             message);
  return bytes;
}

std::optional<Message> decode(ByteView bytes) {
  if (bytes.empty() || link::channel_of(bytes[0]) != link::Channel::trust) return std::nullopt;
  Reader in(bytes.subspan(1));
  Message message = read_message(static_cast<Kind>(bytes[0] & 0xf), in);
  if (!in.done()) return std::nullopt;
  return message;
}

}  // namespace kestrel::trust
