// Dials, and answers to dials, up to the point where both ends have keys.
#pragma once

#include <deque>
#include <unordered_set>

#include "base/random.hpp"
#include "link/datagram.hpp"
#include "link/exchange.hpp"
#include "link/hello.hpp"

namespace kestrel::link {

// Padded to this, so that no reply is larger.
constexpr std::size_t kInitiationBytes = 500;

// A finished handshake.
struct Agreement {
  ConnectionId id{};
  Remote remote;
  Hello hello;  // the other end's
  SessionKeys keys;
  crypto::Cipher cipher{};
  ConnectionId doubted{};  // the connection whose silence caused this dial, or zero
};

// An initiation from a holder of the fleet's secret. It may be a replay, and its source may be forged.
struct Knock {
  Address from;
  Hello hello;
  std::unique_ptr<Exchange> exchange;
};

// A silent connection, by each end's id for it.
struct Doubt {
  ConnectionId own{}, theirs{};
};

class Handshaker {
 public:
  static constexpr std::size_t kDialsMax = 256;
  static constexpr std::size_t kAnswersMax = 8192;   // awaiting confirmation
  static constexpr std::size_t kTicketsMax = 65536;  // remembered, so that a replay costs no key agreement

  Handshaker(const EndpointConfig& config, Sender& sender);

  void dial(Time now, const Address& to, ConnectionId id, const DialOptions& options, Doubt doubt = {});
  void cancel_dial(const Address& to);
  // Empty unless it is the first good reply to a dial.
  std::optional<Agreement> read_reply(Time now, ByteView datagram);
  // Sends the copies that are due.
  void poll(Time now);
  [[nodiscard]] Time due() const { return due_; }

  // Does no key agreement.
  std::optional<Knock> read_initiation(const Address& from, ByteView datagram);
  // Deals with a knock that needs no new answer: this peer's own, or a copy. Returns whether it was one.
  bool handle_known(const Knock& knock);
  // Replies, and goes on replying to copies until end_answer. Empty if too many await confirmation.
  std::optional<Agreement> answer(Time now, Knock knock, ConnectionId id, Bytes greeting);
  void end_answer(ConnectionId id);

  [[nodiscard]] const PeerId& id() const { return own_.id; }
  [[nodiscard]] const Suite& suite() const { return *suite_; }
  [[nodiscard]] bool is_own(const Address& address) const;
  std::uint64_t fresh_token() { return first_word(suite_->fresh()); }

 private:
  struct Dial {
    Address to;
    ConnectionId id, doubted;
    std::uint64_t ticket;
    std::unique_ptr<Exchange> exchange;
    Bytes datagram;
    Time started_at, next_at;
    Duration gap, gap_max;
  };
  struct Answer {
    Address to;
    Bytes datagram;
  };

  [[nodiscard]] Agreement agree(Time now, ConnectionId id, const Address& address, Hello hello,
                                const Exchange& exchange) const;
  void send_copy(Time now, Dial& dial);
  void remember(std::uint64_t ticket);

  Sender& sender_;
  std::unique_ptr<Suite> suite_;
  Hello own_;
  Random random_;
  std::vector<Dial> dials_;
  Time due_ = kNever;
  std::map<std::uint64_t, Answer> answers_;  // by ticket
  std::map<ConnectionId, std::uint64_t> answer_tickets_;
  std::unordered_set<std::uint64_t> tickets_;
  std::deque<std::uint64_t> tickets_in_order_;
  std::vector<Address> own_addresses_;
};

}  // namespace kestrel::link
