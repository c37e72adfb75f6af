// A member that holds the fleet's secret and cheats. It is the real peer, with lies put in from outside.
#pragma once

#include "sim/faults/checker.hpp"

namespace kestrel::sim {

enum class Lie : std::uint8_t {
  wrong_mixes,    // every data packet that it sends is wrong
  wrong_recodes,  // only its mixes of unfinished segments are, so it can blame its own parents
  false_holder,   // claims every segment at once, and serves noise
  mute_holder,    // claims every segment at once, and sends no data
};
inline constexpr std::array kLieNames{"wrong_mixes", "wrong_recodes", "false_holder", "mute_holder"};

// The fleet's links must run without ciphers, since it rewrites sealed datagrams.
class Liar final : public Tap {
 public:
  Liar(Record& record, Host& host, Lie lie) : record_(record), host_(host), lie_(lie), random_(host.index()) {}

  // Replaces the host's other taps. The peer must be down.
  void take_over(Time now);

  // Data packets that it has spoiled or held back.
  [[nodiscard]] std::uint64_t lies_told() const { return lies_told_; }

 private:
  void on_start(Time now, Host& host) override;
  bool on_notice(Time now, Host& host, store::Notice& notice) override;
  bool on_send(Time now, Host& host, const link::Address& to, Bytes& datagram) override;
  [[nodiscard]] bool claims_all() const { return lie_ == Lie::false_holder || lie_ == Lie::mute_holder; }

  Record& record_;
  Host& host_;
  Lie lie_;
  Random random_;
  std::uint64_t lies_told_ = 0;
};

// Counts the data packets of casts. Any member could forge one and have it heard first, so this can also spoil some.
class CastTap final : public Tap {
 public:
  explicit CastTap(const Record& record) : record_(record) {}
  bool on_send(Time now, Host& host, const link::Address& to, Bytes& datagram) override;

  double forged_share = 0;  // once a liar has started
  bool only_recoded = false;
  std::uint64_t sent = 0, narrow = 0, forged = 0, announced = 0;

 private:
  const Record& record_;
  Random random_{1};
};

}  // namespace kestrel::sim
