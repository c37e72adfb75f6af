// The sending end of one cast: sends what the Plan chooses at the Pace.
#pragma once

#include "swarm/cast/audience.hpp"
#include "swarm/cast/direct_lane.hpp"
#include "swarm/cast/emitter.hpp"
#include "swarm/cast/pace.hpp"
#include "swarm/cast/stock.hpp"

namespace kestrel::cast {

class Caster {
 public:
  struct Settings {
    Invitation invitation;
    wire::Slot slot;
    link::Address towards;  // any member
    // As the probe found them.
    std::size_t members;
    double link, survival;
    double direct;  // useful bytes a second by unicast, or zero
    Dozing dozing{};
    Duration round_trip;
    bool fresh;          // most members have nothing, so the first pass need not wait for their reports
    std::uint16_t port;  // this peer's
    double cap;
  };

  Caster(Time now, const Settings& settings, const link::Suite& suite, const assemble::Assembler& assembler,
         Outputs& outputs);
  Caster(const Caster&) = delete;
  Caster& operator=(const Caster&) = delete;
  ~Caster() = default;

  // Returns false unless it is a member's report.
  bool on_report(Time now, const link::Address& from, const Envelope& envelope, ByteSpan datagram);
  void on_read(const store::BlobRead& read) { stock_.on_read(read); }
  // Returns when to call again: kNever once it has ended and said so.
  Time poll(Time now);
  void stop(Time now);
  // While it yields to a more urgent version it sends no data, and its members stay.
  void set_yielding(bool yielding) { yielding_ = yielding; }
  void succeed(double rate) { pace_.succeed(rate); }
  // It goes on at the pace of that cast, which yields to it.
  void take_over_from(const Caster& other) { pace_ = Pace(began_at_, other.pace_.controller(), settings_.cap); }

  [[nodiscard]] const Invitation& invitation() const { return settings_.invitation; }
  [[nodiscard]] wire::Slot slot() const { return settings_.slot; }
  [[nodiscard]] Tick tick() const;
  [[nodiscard]] bool ended() const { return ended_; }
  // The useful bytes a second that its pace gives a member, and whether that pace is what holds it back.
  [[nodiscard]] double goodput() const {
    return (rate() - pace_.rate() + pace_.best_rate()) * (1 - audience_.loss().share);
  }
  [[nodiscard]] double survival() const { return 1 - audience_.loss().share; }
  [[nodiscard]] double uplink() const {
    return settings_.direct > 0 ? std::max(settings_.direct, settings_.link * settings_.survival) : 0;
  }
  [[nodiscard]] double loss_gap() const;
  [[nodiscard]] bool has_lane() const { return direct_.rate() > 0; }
  [[nodiscard]] bool is_deaf() const { return audience_.hears_better(); }
  [[nodiscard]] bool is_busy() const { return !idle_ && !yielding_; }
  [[nodiscard]] std::size_t members() const { return audience_.size(); }
  [[nodiscard]] std::uint64_t packets_sent() const { return packets_sent_; }

 private:
  // Those that have yet to report count too.
  [[nodiscard]] std::size_t crowd() const { return std::max(audience_.size(), expected_); }
  // What is sent to each member, by both lanes.
  [[nodiscard]] double rate() const { return pace_.rate() + direct_.rate() / std::max<double>(1, crowd()); }
  [[nodiscard]] bool on_lan() const { return scope_of(invitation().id) == Scope::lan; }
  Time run(Time now);
  void review(Time now);
  // In bytes a second. Zero unless beacons hold the multicast back.
  [[nodiscard]] double lane_room() const;
  // Takes a blob back into the multicast.
  void relieve_lane(Time now);
  // Returns whether it sent a whole batch.
  bool send_batch(Time now);
  [[nodiscard]] double direct_link() const { return settings_.direct / settings_.survival; }
  Time send_direct(Time now);
  Time send_ticks(Time now);
  void tick_soon(Time now);
  // Between any two reports that members send in their turn.
  [[nodiscard]] Duration report_gap() const;
  [[nodiscard]] Duration packet_times(double count) const;

  Settings settings_;
  Emitter emitter_;
  Stock stock_;
  Plan plan_{stock_};
  Audience audience_;
  Pace pace_;
  DirectLane direct_{stock_};
  std::size_t expected_;
  bool ended_ = false;
  Duration round_trip_, round_trip_min_ = round_trip_;
  std::deque<double> round_trips_;  // the latest few

  bool idle_ = false;
  bool has_work_ = false;  // its last batch was whole
  bool ending_ = false;    // it has all, and has sent nearly all that was asked for
  Time reviewed_at_ = kLongAgo, began_at_, worthwhile_at_;
  Time tick_due_;
  Duration tick_gap_{};
  std::uint64_t packets_sent_ = 0;
  bool yielding_ = false;
};

}  // namespace kestrel::cast
