#include "sim/program/timeline.hpp"

#include <utility>

namespace kestrel::sim {

namespace {
double percent(double part, double whole) { return whole > 0 ? 100 * part / whole : 0; }
}  // namespace

Timeline::Timeline(Simulation& fleet, Duration period) : fleet_(fleet), period_(period) {
  const auto watch = [](Row& into, const Access& access) {
    into.up.queues.push_back(&access.up);
    into.down.queues.push_back(&access.down);
  };
  for (const HostClass& each : classes_of(fleet.scenario())) {
    row(each.name).hosts = each.hosts;
    for (const std::uint32_t host : each.hosts) watch(row(each.name), fleet.network().access(host));
  }
  for (std::uint32_t i = 0; i < fleet.scenario().sites.size(); ++i) {
    const SiteSpec& spec = fleet.scenario().sites[i];
    const Site& site = fleet.network().site(i);
    if (spec.link.up_mbit > 0 || spec.link.down_mbit > 0) watch(row("site " + spec.family), site);
    if (spec.link.medium_mbit > 0) row("medium " + spec.family).up.queues.push_back(&site.medium);
  }
  fmt::print("{:>6}{:>8} {:<18}|{:>6}{:>7}{:>6} |{:>6}{:>7}{:>6} |{:>6}{:>6}{:>6} |{:>9}{:>9}{:>9} |{:>6}{:>8}{:>9}\n",
             "wall", "time", "", "up%", "wait", "drop%", "down%", "wait", "drop%", "have%", "min%", "done", "useless%",
             "recoded%", "control%", "nbrs", "parents", "children");
  fleet.at(fleet.now() + period, [this] { print(); });
}

Timeline::Row& Timeline::row(const std::string& name) {
  const auto known = std::ranges::find(rows_, name, &Row::name);
  return known != rows_.end() ? *known : rows_.emplace_back(Row{name});
}

std::string Timeline::Gauge::read(Time now, Duration period) {
  const Traffic before = std::exchange(traffic, {});
  const double bits_before = std::exchange(bits, 0);
  double capacity = 0;
  for (const MeteredQueue* queue : queues) {
    traffic += queue->traffic;
    bits += queue->bits_sent(now);
    capacity += queue->bits_per_second() * to_seconds(period);
  }
  const double dropped = traffic.dropped_bytes - before.dropped_bytes;
  const double wait_ms =
      1e3 * to_seconds(traffic.waited - before.waited) / std::max<std::uint64_t>(1, traffic.packets - before.packets);
  return fmt::format("{:6.1f}{:5.0f}ms{:6.1f}", percent(bits - bits_before, capacity), wait_ms,
                     percent(dropped, dropped + traffic.bytes - before.bytes));
}

std::string Timeline::read_peers(Row& row) {
  if (row.hosts.empty()) return "";
  const Tally before = std::exchange(row.tally, {});
  double shares = 0;
  double least = 1;
  int done = 0;
  node::NodeStatus sum;
  for (const std::uint32_t index : row.hosts) {
    const Host& host = fleet_.host(index);
    const node::NodeStatus status = host.status();
    const double share = host.share();
    row.tally += host.tally();
    shares += share;
    least = std::min(least, share);
    done += host.reached.completed != kNever ? 1 : 0;
    sum.neighbours += status.neighbours;
    sum.parents += status.parents;
    sum.children += status.children;
  }
  const auto count = static_cast<double>(row.hosts.size());
  const double received = row.tally.packets.received - before.packets.received;
  const double useful = row.tally.packets.innovative - before.packets.innovative;
  const double control = row.tally.control_bytes_sent - before.control_bytes_sent;
  return fmt::format("{:6.1f}{:6.1f}{:6} |{:9.1f}{:9.1f}{:9.1f} |{:6.1f}{:8.1f}{:9.1f}", percent(shares, count),
                     100 * least, done, percent(received - useful, received),
                     percent(row.tally.packets.recoded - before.packets.recoded, received),
                     percent(control, control + row.tally.data_bytes_sent - before.data_bytes_sent),
                     sum.neighbours / count, sum.parents / count, sum.children / count);
}

void Timeline::print() {
  const Time now = fleet_.now();
  const std::chrono::duration<double> wall = std::chrono::steady_clock::now() - began_;
  for (Row& each : rows_) {
    fmt::print("{:6.0f}{:8.2f} {:<18.18}|{} |{} |{}\n", wall.count(), fleet_.seconds(now), each.name,
               each.up.read(now, period_), each.down.read(now, period_), read_peers(each));
  }
  std::fflush(stdout);
  fleet_.at(now + period_, [this] { print(); });
}

}  // namespace kestrel::sim
