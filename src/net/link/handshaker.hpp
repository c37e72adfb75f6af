// Dials, and answers to dials, up to the point where both ends have keys.
#pragma once

#include <deque>
#include <unordered_set>

#include "core/base/random.hpp"
#include "net/link/datagram.hpp"
#include "net/link/exchange.hpp"
#include "net/link/hello.hpp"

namespace kestrel::link {

// Padded to this, because no reply may be larger. A later release may send more.
constexpr std::size_t kInitiationBytes = 600;

// A finished handshake.
struct Agreement {
  ConnectionId id{};
  Remote remote;
  Local local;
  Hello hello;  // the other end's
  SessionKeys keys;
  crypto::Cipher cipher{};
  ConnectionId doubted{};  // the connection whose silence caused this dial, or zero
};

// An initiation from a holder of the fleet's secret. It may be a replay, and its source may be forged.
struct Knock {
  Address from;
  Local at;
  std::size_t bytes;
  Hello hello;
  std::unique_ptr<Exchange> exchange;
};

// An answer to a dial that says "come back in so long".
struct Deferral {
  Address from;
  Duration wait;
  ByteView advice;
};

// A silent connection, by each end's id for it.
struct Doubt {
  ConnectionId own{}, theirs{};
};

class Handshaker {
 public:
  static constexpr std::size_t kDialsMax = 512;
  static constexpr std::size_t kAnswersMax = 8192;   // awaiting confirmation
  static constexpr std::size_t kTicketsMax = 65536;  // remembered, so that a replay costs no key agreement

  Handshaker(const EndpointConfig& config, Sender& sender);

  void dial(Time now, const Address& to, ConnectionId id, const DialOptions& options, Doubt doubt = {});
  void stop_repeating();
  void cancel_dial(const Address& to);
  void set_credentials(Bytes credentials) { own_.credentials = std::move(credentials); }
  void set_link_rate(double rate) { link_rate_ = rate; }
  // Empty unless it is the first good reply to a dial.
  std::optional<Agreement> read_reply(Time now, ByteView datagram);
  // Decrypts in place. That dial sends no more copies.
  std::optional<Deferral> read_deferral(ByteSpan datagram);
  // Sends the copies that are due.
  void poll(Time now);
  [[nodiscard]] Time due() const { return due_; }

  // Does no key agreement.
  std::optional<Knock> read_initiation(const Address& from, const Local& at, ByteView datagram);
  // Whether it is this peer's own, or of a handshake that has ended.
  bool is_spent(const Knock& knock);
  // Returns whether it is a copy of one that has been answered.
  bool repeat_answer(Time now, const Knock& knock);
  // Replies with no key agreement, and keeps nothing.
  void defer(const Knock& knock, Duration wait, ByteView advice);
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
    Local from;
    ConnectionId id, doubted;
    std::uint64_t ticket;
    std::unique_ptr<Exchange> exchange;
    Bytes datagram;
    Time started_at, next_at;
    Duration gap, gap_max;
    bool last_call = false, deferred = false;

    [[nodiscard]] bool sends_copies(Time now) const { return !deferred && now < started_at + kDialTime; }
    [[nodiscard]] Time ends_at() const { return started_at + kDialTime + kRoundTripMax; }
  };
  struct Answer {
    Address to;
    Bytes datagram;
    Time sent_at;
  };

  [[nodiscard]] Agreement agree(Time now, ConnectionId id, const Address& address, Hello hello,
                                const Exchange& exchange) const;
  [[nodiscard]] std::unique_ptr<Seal> deferral_seal(ByteView ticket) const;
  void send_copy(Time now, Dial& dial, bool first);
  void remember(std::uint64_t ticket);

  Sender& sender_;
  std::unique_ptr<Suite> suite_;
  crypto::Secret deferral_key_;
  Hello own_;
  Random random_;
  std::vector<Dial> dials_;
  Time due_ = kNever, copied_at_ = kLongAgo;
  double link_rate_ = std::numeric_limits<double>::infinity(), copies_owed_ = 0;
  std::map<std::uint64_t, Answer> answers_;  // by ticket
  std::map<ConnectionId, std::uint64_t> answer_tickets_;
  std::unordered_set<std::uint64_t> tickets_;
  std::deque<std::uint64_t> tickets_in_order_;
  std::vector<Address> own_addresses_;
};

}  // namespace kestrel::link
