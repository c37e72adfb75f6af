// The sending end of one cast: probes whether multicast pays, and then sends what the Plan chooses at the Pace.
#pragma once

#include <set>

#include "cast/audience.hpp"
#include "cast/emitter.hpp"
#include "cast/pace.hpp"
#include "cast/stock.hpp"

namespace kestrel::cast {

class Caster {
 public:
  struct Settings {
    Invitation invitation;
    wire::Slot slot;
    std::vector<link::Address> witnesses;  // a few peers that wished for it, to time unicast by
    std::size_t wishers;
    Duration round_trip;  // to them
    std::uint16_t port;   // this peer's
    double cap;
  };
  // Why it has ended.
  enum class End : std::uint8_t {
    unheard,  // multicast does not arrive, or is too slow for so few
    beaten,   // unicast is doing as well
    served,   // or it has made way for another
  };

  Caster(Time now, const Settings& settings, const link::Suite& suite, const assemble::Assembler& assembler,
         Outputs& outputs);
  Caster(const Caster&) = delete;
  Caster& operator=(const Caster&) = delete;
  ~Caster() = default;

  // Returns false unless it is a member's report.
  bool on_report(Time now, const Envelope& envelope, ByteSpan datagram);
  void on_read(const store::BlobRead& read) { stock_.on_read(read); }
  // Returns when to call again: kNever once it has ended and said so.
  Time poll(Time now);
  // One more peer wishes for it.
  void on_wish(link::ConnectionId from) { wishers_.insert(from); }
  void stop(Time now) { end(now, End::served); }
  // Whether this peer is one that should cast. It stops once it has not been for a moment.
  void set_eligible(Time now, bool eligible);
  // While it yields to a more urgent version it sends no data, and its members stay.
  void set_yielding(bool yielding) { yielding_ = yielding; }
  // Once it runs, it goes at the pace of this running cast, which yields to it.
  void take_over_from(const Caster& other) { learnt_ = other.pace_->controller(); }

  [[nodiscard]] const Invitation& invitation() const { return settings_.invitation; }
  [[nodiscard]] wire::Slot slot() const { return settings_.slot; }
  [[nodiscard]] bool on_lan() const { return scope_of(invitation().id) == Scope::lan; }
  [[nodiscard]] Tick tick() const;
  [[nodiscard]] bool running() const { return stage_ == Tick::Stage::running; }
  [[nodiscard]] const std::optional<End>& ended() const { return end_; }
  // True once, when it has ended.
  bool take_end() { return end_ && !std::exchange(end_taken_, true); }
  // The useful bytes a second that the probes promised.
  [[nodiscard]] double promise() const { return promise_; }
  [[nodiscard]] std::size_t members() const { return audience_.size(); }
  [[nodiscard]] std::uint64_t packets_sent() const { return packets_sent_; }

 private:
  [[nodiscard]] int trains_max() const;
  Time probe(Time now);
  // Starts the cast if the probes so far say that it pays. Otherwise returns why not.
  std::optional<End> judge(Time now);
  Time run(Time now);
  void review(Time now);
  // Returns whether it sent a whole batch.
  bool send_batch(Time now);
  Time send_ticks(Time now);
  void tick_soon(Time now);
  void end(Time now, End why);
  // Between any two reports that members send in their turn.
  [[nodiscard]] Duration report_gap() const;
  [[nodiscard]] Duration packet_times(double count) const;

  Settings settings_;
  Emitter emitter_;
  Stock stock_;
  Plan plan_{stock_};
  Audience audience_;
  std::optional<Pace> pace_;
  Tick::Stage stage_ = Tick::Stage::probing;
  std::optional<End> end_;
  bool end_taken_ = false;
  Duration round_trip_;
  std::deque<double> round_trips_;  // the latest few

  std::set<link::ConnectionId> wishers_;  // since it began
  int trains_ = 0;
  Time train_due_, train_sent_at_ = kLongAgo;
  Time answered_at_ = kNever;  // the first report that it has not judged
  bool conclusive_ = false;    // another train would show nothing more
  double promise_ = 0;
  std::size_t members_min_ = 0;  // for whom multicast takes less of the channel than unicast

  bool idle_ = false;
  bool ending_ = false;  // the first passes have just ended, so most members lack only their last repairs
  Time first_pass_at_ = kLongAgo;
  Time reviewed_at_ = kLongAgo, worthwhile_at_, eligible_at_;
  Time tick_due_;
  Duration tick_gap_{};
  std::uint64_t packets_sent_ = 0;
  bool yielding_ = false;
  std::optional<rate::Controller> learnt_;
};

}  // namespace kestrel::cast
