// Keeps a parent's copy of this peer's table up to date over a lossy connection, within the rate that it grants.
//
// What has waited longest goes first, and a repeat carries the newest value. So a tight grant makes the view older,
// and never makes a queue.
#pragma once

#include <deque>

#include "fleet/census/neighbours.hpp"
#include "fleet/census/table.hpp"

namespace kestrel::census {

// Each end of a tree's edge speaks at least this often, unless the child has announced a pause.
constexpr Duration kHeartbeat = 1s, kPause = 30s;
// A count waits for the unluckiest of thousands of edges. So one that owes a card, or a new size of its branch, speaks
// up to this often.
constexpr Duration kHurriedGap = 100ms;

class Uplink {
 public:
  // Starts from nothing. `epoch` must be above any used on this connection for this watch.
  Uplink(Time now, WatchId watch, link::ConnectionId parent, std::uint32_t epoch, Duration rtt);

  // Sets Report::entries, and says whether nothing but its table can keep it from pausing.
  void announce(std::uint32_t entries, bool may_pause = false) { entries_ = entries, may_pause_ = may_pause; }
  // Sends what is due and affordable. With `at_once`, does not wait for the next heartbeat.
  void send(Time now, const Table& table, Neighbours& neighbours, bool at_once);
  // Releases the gone entries that the parent now has.
  void on_ack(Time now, const Ack& ack, Table& table);

  [[nodiscard]] link::ConnectionId parent() const { return parent_; }
  [[nodiscard]] std::uint32_t epoch() const { return epoch_; }
  [[nodiscard]] std::uint32_t sequence() const { return sequence_; }  // of the latest report
  // Whether the parent has confirmed an entry in that slot.
  [[nodiscard]] bool has_delivered(Slot slot) const { return slot < copies_.size() && copies_[slot].version > 0; }
  // A pause counts as hearing.
  [[nodiscard]] Time heard_at() const { return std::max(heard_at_, paused_until_); }
  // Whether the parent allows pauses.
  [[nodiscard]] bool is_calm() const { return calm_; }
  // Whether the parent says that the watcher's count has ended.
  [[nodiscard]] bool is_counted() const { return counted_; }
  // Whether the parent had yet to confirm a card or the number of entries, as of the last send().
  [[nodiscard]] bool is_hurried() const { return hurried_; }

 private:
  struct Copy {                     // the parent's, of one slot
    std::uint64_t version = 0;      // that it has confirmed
    Time as_of = kLongAgo;          // when that was sent
    std::uint32_t sequence = 0;     // of the latest report that carried this slot
    Time awaited_until = kLongAgo;  // after this, that report counts as lost
  };
  struct Flight {
    std::uint32_t sequence, entries;
    Time sent_at;
    std::vector<std::pair<Slot, std::uint64_t>> versions;
  };
  struct Choice {
    std::vector<Record> records;
    double steady_bytes = 0, burst_bytes = 0;
    bool cut_short = false;  // by the steady grant
  };

  [[nodiscard]] Duration unconfirmed_for(Time now) const;
  [[nodiscard]] bool in_doubt(Time now) const;
  [[nodiscard]] std::vector<Slot> unconfirmed(Time now, const Table& table) const;
  [[nodiscard]] Choice choose(Time now, const Table& table, std::span<const Slot> slots, double header_bytes) const;
  std::size_t transmit(Time now, const Table& table, Neighbours& neighbours, std::span<const Record> records,
                       bool urgent);
  void settle(Time now, const Flight& flight, bool arrived, Table& table);

  WatchId watch_;
  link::ConnectionId parent_;
  std::uint32_t epoch_, sequence_ = 0;
  std::uint32_t entries_ = 0, entries_sent_ = 0, entries_confirmed_ = 0;
  std::vector<Copy> copies_;
  std::deque<Flight> flights_;
  Grant grant_;
  double steady_tokens_ = 0, burst_tokens_ = 0;  // bytes
  bool established_ = false, calm_ = false, counted_ = false, may_pause_ = false, hurried_ = false;
  std::optional<std::uint32_t> pauses_from_;  // the reports from this one on have announced a pause
  Time paused_until_ = kLongAgo, changed_at_ = kLongAgo;
  Duration rtt_;
  Time heard_at_, confirmed_at_, refilled_at_, sent_at_ = kLongAgo;
};

}  // namespace kestrel::census
