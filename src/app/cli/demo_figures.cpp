#include "app/cli/demo_figures.hpp"

#include <cmath>

#include "app/cli/text.hpp"
#include "app/host/parallel.hpp"

namespace kestrel::cli {
namespace {

constexpr double kBusyShare = 0.6;  // on average. The busiest moments then find no free core

std::uint64_t saved_bytes(const DemoJob& job, const DemoMember& peer) {
  return peer.completed_at ? job.total_bytes : static_cast<std::uint64_t>(peer.progress.number("saved_bytes"));
}

char cell(const DemoJob& job, const DemoMember& peer) {
  if (peer.completed_at) return '#';
  const std::uint64_t tenths =
      std::min<std::uint64_t>(9, 10 * saved_bytes(job, peer) / std::max<std::uint64_t>(job.total_bytes, 1));
  return tenths == 0 ? '.' : static_cast<char>('0' + tenths);
}

std::string peer_line(const DemoJob& job, const DemoMember& peer, Time started_at) {
  const std::string text =
      progress_text(saved_bytes(job, peer), job.total_bytes, peer.progress.number("bytes_per_second"), 20);
  const std::string done = peer.completed_at ? ", verified at " + duration_text(*peer.completed_at - started_at)
                           : peer.progress.number("on_cast") > 0 ? ", on a cast"
                                                                 : "";
  return fmt::format("{:<9} {}{}", peer.name, text, done);
}

std::string link_rate_text(double bits_per_second) {
  return bits_per_second > 0 ? rate_text(bits_per_second / 8) : "unlimited";
}

JsonValue or_null(std::optional<double> number) { return number ? JsonValue{*number} : JsonValue{}; }

}  // namespace

double DemoJob::bound_seconds() const {
  const double bits = 8.0 * static_cast<double>(std::min(total_bytes, wire_bytes)) / (1 - link.loss);
  const auto at = [&](double bits_per_second) { return bits_per_second > 0 ? bits / bits_per_second : 0; };
  if (shared) return at(link.down_bits_per_second);  // one packet can serve all
  // Each peer's downlink carries a copy, and so do the sources' uplinks together. All uplinks together carry a copy
  // for each peer.
  return std::max({at(link.down_bits_per_second), at(link.up_bits_per_second * sources),
                   at(link.up_bits_per_second * (sources + peers) / peers)});
}

std::vector<std::string> DemoJob::description() const {
  std::string rate = link_rate_text(link.down_bits_per_second);
  if (link.up_bits_per_second != link.down_bits_per_second) {
    rate += fmt::format(" down, {} up", link_rate_text(link.up_bits_per_second));
  }
  return {fmt::format("Delivering {} from {} to {}.", size_text(total_bytes), counted(sources, "source"),
                      counted(peers, "peer")),
          fmt::format("{}: {}, {:g}% loss, {:g} ms round trip.", shared ? "One channel for all" : "Each link", rate,
                      link.loss * 100, to_seconds(link.round_trip) * 1e3)};
}

std::vector<std::string> demo_picture(const DemoJob& job, std::span<const DemoMember> peers, Time started_at, Time now,
                                      host::TerminalSize room) {
  std::uint64_t saved = 0, complete = 0;
  for (const DemoMember& peer : peers) {
    saved += saved_bytes(job, peer);
    complete += peer.completed_at ? 1 : 0;
  }
  std::vector lines{fmt::format("{:<9} {}, {} of {} complete, {}", "fleet",
                                progress_text(saved, job.total_bytes * peers.size(), 0, 20), complete, peers.size(),
                                duration_text(now - started_at))};
  if (peers.size() + 3 < room.rows) {
    for (const DemoMember& peer : peers) lines.push_back(peer_line(job, peer, started_at));
    return lines;
  }
  lines.emplace_back("Each peer: . starting, 1 to 9 tenths saved, # verified");
  for (std::size_t i = 0; i < peers.size(); ++i) {
    if (i % room.columns == 0) lines.emplace_back();
    lines.back() += cell(job, peers[i]);
  }
  return lines;
}

DemoFigures::DemoFigures(const DemoJob& done, std::span<const DemoMember> members, Time started_at) : job(done) {
  for (const DemoMember& peer : members.subspan(job.sources)) {
    if (peer.completed_at) seconds.push_back(to_seconds(*peer.completed_at - started_at));
    received += peer.progress.number("packets_received");
    innovative += peer.progress.number("packets_innovative");
    recoded += peer.progress.number("packets_recoded");
    cast += peer.progress.number("packets_cast");
  }
  for (const DemoMember& member : members) {
    cpu_seconds += to_seconds(member.ending.cpu);
    peak_resident_bytes = std::max(peak_resident_bytes, member.peak_resident_bytes);
  }
  std::ranges::sort(seconds);
}

std::optional<double> DemoFigures::quantile(double share) const {
  const auto rank = static_cast<std::size_t>(std::ceil(share * job.peers));
  return rank <= seconds.size() ? std::optional(seconds[rank - 1]) : std::nullopt;
}

double DemoFigures::cores_busy_share() const {
  return cpu_seconds / quantile(1).value_or(NAN) / static_cast<double>(host::core_count());
}

JsonFields DemoFigures::fields() const {
  // A ratio to zero is not finite, and prints as null.
  const double delivered_megabytes = static_cast<double>(job.total_bytes * seconds.size()) / 1e6;
  return {{"peers", std::uint64_t{job.peers}},
          {"sources", std::uint64_t{job.sources}},
          {"total_bytes", job.total_bytes},
          {"wire_bytes", job.wire_bytes},
          {"incomplete", std::uint64_t{job.peers - seconds.size()}},
          {"p50_s", or_null(quantile(0.5))},
          {"p99_s", or_null(quantile(0.99))},
          {"last_s", or_null(quantile(1))},
          {"bound_s", job.bound_seconds()},
          {"last_over_bound", quantile(1).value_or(NAN) / job.bound_seconds()},
          {"innovative_share", innovative / received},
          {"recoded_share", recoded / received},
          {"cast_share", cast / received},
          {"cpu_s", cpu_seconds},
          {"cores_busy_share", cores_busy_share()},
          {"cpu_ms_per_mb", cpu_seconds * 1e3 / delivered_megabytes},
          {"peak_resident_bytes", peak_resident_bytes}};
}

std::vector<std::string> DemoFigures::sentences() const {
  if (!quantile(1)) return {fmt::format("Only {} of {} completed.", seconds.size(), counted(job.peers, "peer"))};
  const auto text = [](double time) { return duration_text(from_seconds(time)); };
  std::vector lines{fmt::format("The median peer took {}, and the last {}.", text(*quantile(0.5)), text(*quantile(1)))};
  if (const double bound = job.bound_seconds(); bound > 0) {
    lines.push_back(fmt::format("These links need at least {}: the last peer took {:.2f} times that.", text(bound),
                                *quantile(1) / bound));
  }
  if (received > 0) {
    lines.push_back(fmt::format("Of the packets that arrived, {:.1f}% were useful and {:.0f}% were recoded.",
                                100 * innovative / received, 100 * recoded / received));
  }
  if (job.shared && received > 0) {
    lines.push_back(fmt::format("{:.0f}% came from a cast, which sends one packet for all.", 100 * cast / received));
  }
  if (cores_busy_share() > kBusyShare) {
    lines.push_back(fmt::format("The peers kept this machine's {} busy: try fewer peers or a lower --rate.",
                                counted(host::core_count(), "core")));
  }
  return lines;
}

}  // namespace kestrel::cli
