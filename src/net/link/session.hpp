// Sealing and opening one connection's datagrams.
#pragma once

#include <mutex>

#include "net/link/exchange.hpp"

namespace kestrel::link {

// Which counters have been seen, as a ring of bits (RFC 6479). It grows with use.
class ReplayWindow {
 public:
  static constexpr std::uint64_t kWords = 256;
  static constexpr std::uint64_t kWidth = (kWords - 1) * 64;  // 80 ms of reordering at 2 Gbit/s
  static constexpr std::uint64_t kSentModulus = 1 << 24;      // datagrams carry a counter's low bits

  // The first counter in or after the window that has these low bits.
  [[nodiscard]] std::uint64_t widen(std::uint32_t low_bits) const;
  // Requires a counter from widen.
  [[nodiscard]] bool seen(std::uint64_t counter) const;
  void add(std::uint64_t counter);
  // One past the highest counter seen.
  [[nodiscard]] std::uint64_t end() const { return end_; }

 private:
  std::vector<std::uint64_t> words_;
  std::uint64_t end_ = 0;
};

class Session {
 public:
  // The limits of RFC 9001, appendix B, for datagrams of up to 2 KiB. OCB's own (RFC 7253, section 5) are wider.
  static constexpr std::uint64_t kSealedMax = std::uint64_t{1} << 28;
  static constexpr std::uint64_t kForgeriesMax = std::uint64_t{1} << 36;

  struct Opened {
    ByteView message;
    std::uint64_t counter;
    bool newest;  // none sent after it has arrived
  };

  Session(const Suite& suite, crypto::Cipher cipher, const SessionKeys& keys, std::uint16_t remote_index)
      : send_(std::make_shared<Sealer>(suite.seal(cipher, keys.send), remote_index)),
        receive_(suite.seal(cipher, keys.receive)) {}

  // Gives the datagram, which is the start of `buffer`. That must have room for kOverheadBytes more than the message.
  ByteView seal(ByteView message, ByteSpan buffer);
  // Gives the datagrams. Their counters are spent at once.
  Burst seal(Burst messages);
  // Decrypts in place. Empty for a forgery, a repeat or an empty message.
  std::optional<Opened> open(ByteSpan datagram);
  // From now on, refuses all that was sealed before the datagram that it opened last.
  void drop_earlier() { first_wanted_ = last_opened_; }
  // The keys have done all that they safely can, and the connection must end.
  [[nodiscard]] bool worn_out() const { return sealed_ >= kSealedMax || forgeries_ >= kForgeriesMax; }

 private:
  // Bursts share it, which may be made on another thread, and after the session has ended.
  class Sealer {
   public:
    Sealer(std::unique_ptr<Seal> key, std::uint16_t remote_index) : key_(std::move(key)), remote_index_(remote_index) {}
    // Each has its message in place. `counter` is that of the first.
    void seal(std::uint64_t counter, const Slots& datagrams);

   private:
    std::mutex mutex_;
    std::unique_ptr<Seal> key_;
    std::uint16_t remote_index_;
  };

  std::shared_ptr<Sealer> send_;
  std::unique_ptr<Seal> receive_;
  ReplayWindow window_;
  std::uint64_t sealed_ = 0, forgeries_ = 0, last_opened_ = 0, first_wanted_ = 0;
};

}  // namespace kestrel::link
