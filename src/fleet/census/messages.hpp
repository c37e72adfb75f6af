// The messages of Channel::census. docs/internals/formats/census.md has their bytes.
#pragma once

#include <variant>

#include "bundle/repeats.hpp"
#include "fleet/census/card.hpp"

namespace kestrel::census {

// Names one spell of watching by one peer.
enum class WatchId : std::uint32_t {};
// An entry's place in its sender's table, so that a pulse need not name its peer.
using Slot = std::uint32_t;
constexpr Slot kSlotsMax = 1 << 17;
constexpr std::size_t kListPageBytes = 1024, kListPagesAskedMax = 48, kBackersMax = 4, kRunsMax = 96;

// Enough of an id to tell it from any other.
using KeyStart = std::array<std::uint8_t, 8>;
constexpr std::size_t kKeysAskedMax = 128;

// How good a way to the watcher is.
struct Route {
  std::uint32_t beat = 0;  // the watcher counts these, one a second, and they pass down the tree
  std::uint32_t cost = 0;
  void lay_out(Codec& io);
};

// Bytes a second that a child may send, besides the headers of its heartbeats.
struct Grant {
  std::uint32_t steady = 0;  // for pulses and repeats
  std::uint32_t burst = 0;   // for cards, which come in waves
};

// An entry without a card changes only the pulse or the gone_since of what the slot holds.
struct Record {
  Slot slot = 0;
  Entry entry;
};

// "I have a way to this watcher."
struct Offer {
  WatchId watch{};
  Route route;
  Challenge challenge;  // before the watch's first beat
  void lay_out(Codec& io) { io.fixed(watch).part(route).part(challenge); }
};
// "I have lost my way to this watcher."
struct Seek {
  WatchId watch{};
  void lay_out(Codec& io) { io.fixed(watch); }
};
// "I serve all the watchers that I can, and not this one."
struct Refusal {
  WatchId watch{};
  void lay_out(Codec& io) { io.fixed(watch); }
};
// From child to parent.
struct Report {
  WatchId watch{};
  std::uint32_t epoch = 0;  // rises whenever the child starts again from nothing
  std::uint32_t sequence = 0;
  std::uint32_t entries = 0;    // in the child's whole branch, sent or not
  bool established = false;     // the child has had an Ack in this epoch
  bool urgent = false;          // answer at once
  std::vector<Record> records;  // in order of slot
  bool pauses = false;          // if this one is answered, the next may be kPause later
  void lay_out(Codec& io);      // all but the records
};
// From parent to child.
struct Ack {
  WatchId watch{};
  std::uint32_t epoch = 0;
  Route route;
  Grant grant;
  std::uint32_t highest = 0;  // the highest sequence seen, or zero for "I have nothing of this epoch"
  std::uint64_t missing = 0;  // bit i: highest - 1 - i has not come
  bool calm = false;          // the child may pause
  bool counted = false;       // the watcher has a whole count, so the child may move to a shorter way
  void lay_out(Codec& io);
};
// From parent to child: "Send the cards of these keys, which you have mentioned."
struct CardRequest {
  WatchId watch{};
  std::vector<KeyStart> keys;
  void lay_out(Codec& io) { io.fixed(watch).tail(keys, kKeysAskedMax); }
};
// "Keep my card, and speak for me if I fall silent."
struct Deposit {
  SharedBytes card;
  bool leaving = false;  // the peer is stopping
  void lay_out(Codec& io);
};
struct Receipt {
  std::uint64_t serial = 0;
  void lay_out(Codec& io) { io.varint(serial); }
};
// "Speak for this peer too, which has gone."
struct Handover {
  Entry entry;
};
struct HandoverReceipt {
  std::uint64_t card_hash = 0;

  static HandoverReceipt of(ByteView card) { return {Reader(crypto::sha256(card)).fixed<std::uint64_t>()}; }
  void lay_out(Codec& io) { io.fixed(card_hash); }
  bool operator==(const HandoverReceipt&) const = default;
};
// "This card has your key: outdate it." Without a card: "I know another run of your key, so leave your card with me."
struct Reminder {
  WatchId watch{};  // unless it is 0, the card's peer may be further down in that tree
  SharedBytes card;
  void lay_out(Codec& io);
};
// "Send me these pages of the list of heads that has this hash."
struct ListRequest {
  crypto::Hash hash{};
  crypto::Hash base{};  // "or of its difference from this one"
  bool relay = false;   // "and if you lack it, find it"
  std::vector<std::uint32_t> pages;
  void lay_out(Codec& io) { io.raw(hash).raw(base).varint(relay).tail(pages, kListPagesAskedMax); }
};
struct ListPage {
  crypto::Hash hash{};
  std::uint32_t number = 0, count = 0;
  Bytes bytes;
  void lay_out(Codec& io);
};
// "Which heads do you know?"
struct Question {
  bool relay = false;       // "and ask your first contacts the same"
  std::uint64_t stamp = 0;  // the asker's time, which comes back in the answer's dates
  std::string visitor;      // its name, if it gives no card
  std::string bundle;       // whose next version it is about to sign
  void lay_out(Codec& io) {
    io.varint(relay).varint(stamp).sized(visitor, kLabelBytesMax).sized(bundle, kLabelBytesMax);
  }
};
struct Testimony {
  // How long ago a source had just this list, if one is known to have had it. See witnesses.hpp.
  struct Dates {
    // The same of the publishers of the heads from this place in the list, up to the next run.
    struct Run {
      std::uint32_t first = 0;
      std::optional<std::uint32_t> age_ms;
    };

    std::uint64_t stamp = 0;
    std::optional<std::uint32_t> source_age_ms;
    std::vector<Run> publishers{1};  // in order, from place 0
    void lay_out(Codec& io);
  };

  ListDigest digest;
  bool publisher = false;              // it knows of no other machine that has published
  bool met_blank = false;              // it knew of no bundle when this connection began
  bool learning = false;               // it may be about to know more, from its disk or from a first contact
  bool cut_off = false;                // from its first contacts, so that it may have missed versions
  bool has_untrusted = false;          // heads, which the digest leaves out
  bool was_wiped = false;              // and has since heard from nobody but the asker
  std::vector<link::Address> backers;  // first contacts of its own that have lately given the same digest
  Dates dates;
  std::vector<bundle::Repeat> repeats;  // of the question's bundle, which its next version must name
  void lay_out(Codec& io);
};
// "Send me your newest signed head of this name."
struct HeadRequest {
  std::string bundle;
  void lay_out(Codec& io) { io.sized(bundle, kLabelBytesMax); }
};
struct HeadReply {
  Bytes head;
  void lay_out(Codec& io) { io.rest(head); }
};
// How far its sender is from an anchor. See touch.hpp.
struct Bearing {
  static constexpr std::uint32_t kCutOff = 16;
  // Hops, by source: kOfAll, or else a publisher's tag in the upper half, and the number of its bundles in the lower.
  using Sources = std::map<std::uint64_t, std::uint32_t>;
  static constexpr std::uint64_t kOfAll = 0;
  static constexpr std::size_t kSourcesMax = 32;

  std::uint32_t serial = 0;  // rises when the sender has something new to say
  std::uint32_t heard = 0;   // the receiver's serial, as the sender last had it
  std::uint32_t hops = kCutOff;
  bool unconfirmed = false;                 // answer it
  bool only_contact = false;                // the two name each other, and the sender names no other
  std::optional<link::Address> as_contact;  // the receiver is a first contact of the sender's, at this address
  Sources sources;                          // only these put the receiver in touch. An anchor may be cut off itself
  void lay_out(Codec& io);
};

using Message =
    std::variant<Offer, Seek, Report, Ack, Deposit, Receipt, HandoverReceipt, ListRequest, ListPage, Question,
                 Testimony, HeadRequest, HeadReply, Bearing, Handover, Refusal, Reminder, CardRequest>;

constexpr std::uint32_t kAckWindow = 32;
constexpr std::size_t kReportHeaderBytesMax = 24;
constexpr std::size_t kRecordOverheadBytesMax = 10;
// What a small message takes on the network besides its own bytes, over IPv4.
constexpr std::size_t kPacketOverheadBytes = link::kOverheadBytes + 28;

// Times travel as ages, so both need the present.
Bytes encode(Time now, Message message);
std::optional<Message> decode(Time now, ByteView bytes);

}  // namespace kestrel::census
