// A parent's side of one edge of the tree: which of the child's reports have come, and where its slots went.
#pragma once

#include <functional>

#include "fleet/census/table.hpp"

namespace kestrel::census {

class Inbox {
 public:
  // As Table::put.
  using Put = std::function<void(std::optional<Slot>& slot, const Entry& change)>;

  explicit Inbox(std::uint32_t epoch) : epoch_(epoch) {}

  // Passes on the records that no later report has overtaken.
  void on_report(Time now, const Report& report, const Put& put);
  // Marks every entry as gone since the child was last heard.
  void close(const Put& put);

  void end_pause(Time now) { paused_until_ = std::min(paused_until_, now), pauses_ = false; }

  // Whether to answer a report now, or to speak unasked.
  [[nodiscard]] bool owes_answer(Time now) const;
  [[nodiscard]] bool owes_heartbeat(Time now) const;
  Ack acknowledge(Time now, WatchId watch, Route route, Grant grant);

  // Whether that peer is in the child's branch.
  [[nodiscard]] bool lists(const std::function<bool(const Table::Cell&)>& is_meant, const Table& table) const;
  [[nodiscard]] std::uint32_t epoch() const { return epoch_; }
  [[nodiscard]] std::uint32_t entries() const { return entries_; }
  // How many of those have yet to come.
  [[nodiscard]] std::uint32_t outstanding() const { return entries_ - std::min(entries_, held_); }
  // When none last had.
  [[nodiscard]] Time complete_at() const { return complete_at_; }
  // A pause counts as hearing.
  [[nodiscard]] Time heard_at() const { return std::max(heard_at_, paused_until_); }
  // Whether its latest report announced one.
  [[nodiscard]] bool pauses() const { return pauses_; }

 private:
  struct Place {
    std::optional<Slot> slot;  // in this peer's table
    std::uint32_t sequence = 0;
  };

  std::uint32_t epoch_, entries_ = 0, highest_ = 0, acknowledged_ = 0;
  std::uint32_t held_ = 0;                  // places that have a slot
  std::uint64_t seen_ = ~std::uint64_t{0};  // bit i: highest_ - i has come
  std::vector<Place> places_;               // by the child's slot, so 1.5 MB at most
  Time heard_at_{}, answered_at_ = kLongAgo, complete_at_ = kLongAgo, paused_until_ = kLongAgo;
  bool pauses_ = false;
};

}  // namespace kestrel::census
