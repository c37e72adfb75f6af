#include "net/trust/messages.hpp"

#include "net/link/endpoint.hpp"

namespace kestrel::trust {
namespace {

std::size_t page_bytes(const Edition& edition, std::uint32_t number) {
  return std::min(kPageBytes, edition.text_bytes() - number * kPageBytes);
}

void lay_out(Codec io, Message& message) {
  std::visit([&](auto& kind) { io.part(kind); }, message);
}

}  // namespace

Bytes Credentials::encode() const {
  Bytes bytes;
  Writer out(bytes);
  if (rules == Edition{} && settings == Edition{} && !ticket) return bytes;
  write_part(out, rules);
  write_part(out, settings);
  if (ticket) out.raw(ticket->encode());
  return bytes;
}

Credentials Credentials::parse(ByteView bytes) {
  Reader in(bytes);
  const Credentials credentials{read_part<Edition>(in), read_part<Edition>(in), Ticket::parse(in.rest())};
  return in.ok() ? credentials : Credentials{};
}

void Acquaintance::lay_out(Codec& io) {
  Bytes ticket_bytes = ticket ? ticket->encode() : Bytes{};
  io.raw(id).sized(name, kNameBytesMax).sized(ticket_bytes);
  ticket = Ticket::parse(ticket_bytes);
}

void Word::lay_out(Codec& io) {
  Bytes shown = credentials.encode();
  io.varint(serial).varint(heard).varint(wants_reply).rest(shown);
  credentials = Credentials::parse(shown);
}

void PageRequest::lay_out(Codec& io) {
  io.part(edition).tail(pages, kPagesPerRequest);
  for (const std::uint32_t page : pages) io.require(page < Page::count(edition));
}

void Page::lay_out(Codec& io) {
  io.part(edition).varint(number).rest(bytes);
  io.require(number < count(edition) && bytes.size() == page_bytes(edition, number));
}

void AcquaintanceList::lay_out(Codec& io) {
  io.varint(first, kAcquaintancesMax).varint(total, kAcquaintancesMax);
  io.tail(machines, total - std::min(first, total));
}

Page Page::of(const Book& book, std::uint32_t number) {
  return {book.edition, number,
          to_bytes(ByteView(book.text).subspan(number * kPageBytes, page_bytes(book.edition, number)))};
}

Bytes encode(Message message) {
  Bytes bytes{link::first_byte(link::Channel::trust, static_cast<std::uint8_t>(message.index()))};
  Writer out(bytes);
  lay_out(Codec(out), message);
  return bytes;
}

std::optional<Message> decode(ByteView bytes) {
  if (bytes.empty() || link::channel_of(bytes[0]) != link::Channel::trust) return std::nullopt;
  Reader in(bytes.subspan(1));
  std::optional<Message> message = blank_message<Message>(bytes[0] & 0xf);
  if (message) lay_out(Codec(in), *message);
  if (!in.done()) return std::nullopt;
  return message;
}

}  // namespace kestrel::trust
