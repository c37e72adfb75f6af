// What a site's metered links have carried in the last day, and the date. See docs/internals/formats/spending.md.
//
// Members pass each other every machine's sums, so an allowance outlasts a change of gateway. A sum comes free after a
// day by the running clock. Time for which the peer was off counts only once an outsider has borne out its calendar.
#pragma once

#include <map>

#include "app/node/node.hpp"
#include "app/node/swarm.hpp"

namespace kestrel::node {

class Spending {
 public:
  Spending(link::Endpoint& endpoint, const Ports& ports, const Swarm& swarm, std::uint64_t seed)
      : endpoint_(endpoint), ports_(ports), swarm_(swarm), random_(seed) {}

  // Empty if there is nothing to keep.
  [[nodiscard]] Bytes save(Time now) const;
  // Several copies add up to the latest.
  void restore(Time now, ByteView saved);
  void add(Time now, std::uint64_t bytes);
  void on_message(Time now, link::ConnectionId from, ByteView message);
  // Call a few times a second. With `asks`, it finds out what the other members know.
  void review(Time now, bool needs_date, bool asks);

  [[nodiscard]] std::uint64_t bytes() const { return bytes_; }
  // Local time. A calendar that nobody bears out is not let go back at a start, so every hour comes in the end.
  [[nodiscard]] std::uint64_t minute_of_day(Time now) const;

 private:
  // Of one run of one peer, for up to an hour.
  struct Sum {
    std::uint64_t bytes = 0;
    Time ends_at = kNever;
    std::int64_t end_date = 0;  // in Unix seconds, if a calendar that was borne out has shown it
  };
  using Sums = std::map<std::uint32_t, Sum>;

  [[nodiscard]] std::int64_t date(Time now) const { return date_at_zero_ + now.time_since_epoch() / 1s; }
  // Returns whether the writer lacks anything that counts.
  bool merge(Time now, Reader& in, bool with_dates);
  [[nodiscard]] bool shares_allowance(const fetch::Parent& neighbour) const;
  void on_date(Time now, std::int64_t other);
  void tell(Time now, link::ConnectionId to, bool asks);
  void add_up(Time now);

  link::Endpoint& endpoint_;
  const Ports& ports_;
  const Swarm& swarm_;
  Random random_;
  Sums sums_;
  std::uint64_t bytes_ = 0;
  std::uint32_t own_ = 0;  // the sum that it adds to
  std::int64_t date_at_zero_ = INT64_MIN / 2;
  std::optional<std::int64_t> calendar_at_zero_;  // at the last review
  bool borne_out_ = false, keeps_date_ = false, changed_ = false;
  Time own_until_ = kLongAgo, asked_at_ = kLongAgo, asking_since_ = kNever;
  Time date_asked_at_ = kLongAgo, unsure_since_ = kNever;
};

}  // namespace kestrel::node
