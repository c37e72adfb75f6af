// What travels on Channel::trust, and in a broadcast's bulletins. See docs/internals/formats/trust.md.
#pragma once

#include <variant>

#include "net/trust/records.hpp"

namespace kestrel::trust {

constexpr std::size_t kPageBytes = 1024, kPagesPerRequest = 64;
constexpr std::size_t kNameBytesMax = 64;
constexpr std::uint32_t kAcquaintancesMax = 1 << 17;

// What a peer shows to be let in. It has no bytes in a fleet that has no records.
struct Credentials {
  Edition rules, settings;
  std::optional<Ticket> ticket;

  [[nodiscard]] Bytes encode() const;
  // Empty ones if they are malformed.
  static Credentials parse(ByteView bytes);
};

// A machine that has been in the fleet.
struct Acquaintance {
  Key id{};
  std::string name;  // empty unless its card has been seen
  std::optional<Ticket> ticket;

  void lay_out(Codec& io);
  bool operator==(const Acquaintance&) const = default;
};

// The sender's credentials, if they may not be those of its hello.
struct Word {
  std::uint64_t serial = 0;  // rises when they change
  std::uint64_t heard = 0;   // the receiver's latest
  bool wants_reply = false;
  Credentials credentials;
  void lay_out(Codec& io);
};
struct PageRequest {
  Edition edition;
  std::vector<std::uint32_t> pages;
  void lay_out(Codec& io);
};
struct Page {
  Edition edition;
  std::uint32_t number = 0;
  Bytes bytes;

  static std::uint32_t count(const Edition& edition) {
    return static_cast<std::uint32_t>(divide_up(edition.text_bytes(), kPageBytes));
  }
  static Page of(const Book& book, std::uint32_t number);
  void lay_out(Codec& io);
};
struct AcquaintanceRequest {
  std::uint32_t first = 0;
  void lay_out(Codec& io) { io.varint(first, kAcquaintancesMax); }
};
struct AcquaintanceList {
  std::uint32_t first = 0, total = 0;
  std::vector<Acquaintance> machines;
  void lay_out(Codec& io);
};
// Only in a broadcast: its key, as seal_for gives it.
struct Seals {
  Bytes bytes;
  void lay_out(Codec& io) { io.rest(bytes); }
};
// Only in a broadcast: a Page of the settings, which that key opens.
struct SealedPage {
  std::uint32_t number = 0;
  Bytes bytes;
  void lay_out(Codec& io) { io.varint(number).rest(bytes); }
};
using Message = std::variant<Word, PageRequest, Page, AcquaintanceRequest, AcquaintanceList, Seals, SealedPage>;

Bytes encode(Message message);
std::optional<Message> decode(ByteView bytes);

}  // namespace kestrel::trust
