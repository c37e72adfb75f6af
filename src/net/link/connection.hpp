// One connection after its handshake: whether it lives, and where its other end is.
#pragma once

#include "net/link/exemption.hpp"
#include "net/link/handshaker.hpp"
#include "net/link/session.hpp"
#include "net/link/size_check.hpp"
#include "net/link/slices.hpp"

namespace kestrel::link {

class Connection {
 public:
  enum class State : std::uint8_t {
    unconfirmed,  // a reply has gone out, and nothing more may until the dialler shows that it arrived
    open,
    closing,  // saying goodbye
    ended
  };
  struct Arrival {
    ByteView message;     // empty if it was the link's own
    bool cloned = false;  // it has answered challenge_identity
  };

  Connection(Time now, const Agreement& agreement, Sender& sender, Handshaker& handshaker);

  void send(Time now, ByteView message);
  void send(Time now, Burst messages);
  // Empty if the datagram is not authentic and new.
  std::optional<Arrival> receive(Time now, const Address& from, const Local& at, ByteSpan datagram);
  void close(Time now);
  void set_stopping() { stopping_ = true; }
  void set_exempt(Time now, std::optional<Duration> rtt_limit) { exemption_.set(now, rtt_limit); }
  // Pings now, and not when the connection has been idle for a while.
  void check(Time now);
  // Its identity has turned up elsewhere: it ends soon unless it answers, and if it answers it is a clone.
  void challenge_identity(Time now);
  // Shows the other end that this one is alive.
  void reassure();
  void set_vigil(Time now, Vigil vigil);
  void start_afresh(std::uint32_t round);

  [[nodiscard]] Time due() const;
  // Does what is due. Returns true if the other end may have forgotten the connection, and should be dialled.
  bool poll(Time now);

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] bool is_doubted() const { return doubting_; }
  // Whether its path cannot carry even narrow symbols whole, in either direction.
  [[nodiscard]] bool is_narrow() const { return std::min(inbound_limit_, size_check_.limit()) < kNarrowDatagramBytes; }
  [[nodiscard]] ConnectionId id() const { return id_; }
  [[nodiscard]] ConnectionId remote_id() const { return remote_id_; }
  [[nodiscard]] std::uint64_t run() const { return run_; }
  [[nodiscard]] const Remote& remote() const { return remote_; }
  [[nodiscard]] const Local& local() const { return local_; }
  // Of two connections between the same two runs, both ends keep the one of higher rank. Ids only grow, so a
  // connection that began after another was made outranks it.
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> rank() const {
    return {static_cast<std::uint64_t>(id_) + static_cast<std::uint64_t>(remote_id_), first_salt_};
  }
  // Whether the endpoint needs a new timer to wake at due(). If so, it is taken to have made one.
  bool arm();
  // Whether the timer for `at` is the current one. If so, it is taken to be spent.
  bool disarm(Time at);

 private:
  enum class Signal : std::uint8_t { ping, pong, goodbye, filler, size_question, size_answer, slice };
  struct Move {
    Address to;
    std::uint64_t token;
    Time asked_at = kLongAgo;
    Local at;
    unsigned repeats = 0;  // that are left
  };

  // These return whether --up let it leave.
  bool transmit(const Local& from, const Address& to, ByteView message, Channel channel = Channel::link);
  bool transmit_in_slices(ByteView message);
  bool signal(Signal kind, std::uint64_t token = 0, std::size_t datagram_bytes = 0);
  Bytes compose(Signal kind, std::uint64_t token = 0, std::size_t datagram_bytes = 0);
  // Also signals by the system's own choice of address and port. If that gets through, the other end moves there.
  void signal_both_ways(Signal kind);
  static std::optional<std::uint64_t> validation_token(ByteView message);
  void on_sent(Time now, std::size_t message_bytes, std::size_t count);
  [[nodiscard]] bool fits(std::size_t message_bytes) const {
    return message_bytes + kOverheadBytes <= size_check_.limit();
  }
  void on_heard(Time now);
  void expect_from(Time since);
  // Gives the message that it completes, if it is a slice.
  ByteView on_signal(Time now, const Session::Opened& opened);
  void validate(Time now, const Address& from, const Local& at);
  void ask_size(Time now);
  void answer_size(Reader& question);
  [[nodiscard]] Time validation_due() const;
  void ask_new_address(Time now);
  void ping(Time now);
  void say_goodbye(Time now);

  Session session_;
  Sender& sender_;
  Handshaker& handshaker_;
  Remote remote_;
  // A firewall or NAT drops a reply that does not come from the address that was dialled, so a responder keeps to that.
  // A dialler leaves its address to the system's routes, and so follows them when they change.
  Local local_;
  ConnectionId id_, remote_id_;
  std::uint64_t run_, first_salt_;
  Time signal_at_;          // the next ping or goodbye
  Time ends_at_;            // unless something is heard
  Time doubt_at_ = kNever;  // the next dial that asks whether the other end still knows this connection
  Time keepalive_at_ = kNever, repeated_at_ = kLongAgo;  // the second is of a validation
  Time armed_at_ = kNever;
  SizeCheck size_check_;
  Exemption exemption_;
  std::unique_ptr<Move> move_;  // an address that has yet to prove that it receives
  std::unique_ptr<Slices> slices_;
  SizeWitness size_witness_;
  std::size_t inbound_limit_ = kDatagramBytesMax;  // as the other end has found it
  State state_;
  std::uint8_t goodbyes_ = 0;
  bool ever_heard_ = false, challenged_ = false, doubting_ = false, waking_ = false, stopping_ = false;
};

}  // namespace kestrel::link
