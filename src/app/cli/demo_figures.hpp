// What the demo measures, and how it shows that.
#pragma once

#include <span>

#include "app/cli/json.hpp"
#include "app/host/child.hpp"
#include "app/host/impaired_link.hpp"
#include "app/host/output.hpp"

namespace kestrel::cli {

struct DemoMember {
  std::string name, log_path;
  std::string address;      // once it listens
  std::string url;          // of its fleet page, if it serves one
  JsonObject progress{""};  // its latest
  std::optional<Time> completed_at;
  std::string path;  // once it is complete
  std::uint64_t peak_resident_bytes = 0;
  host::Child::Ending ending;
};

struct DemoJob {
  std::uint32_t peers = 12, sources = 1;
  host::Impairment link{.up_bits_per_second = 50e6, .down_bits_per_second = 50e6, .loss = 0.3, .round_trip = 50ms};
  bool shared = false;  // the link's rate is that of one channel for all
  std::uint64_t total_bytes = 0, wire_bytes = 0;

  // The time that the tightest cut needs at (1 - loss) of its rate, with nothing allowed for headers or delay. Zero
  // if no link has a limit.
  [[nodiscard]] double bound_seconds() const;
  [[nodiscard]] std::vector<std::string> description() const;
};

// A bar for each peer if they fit, and otherwise a character.
std::vector<std::string> demo_picture(const DemoJob& job, std::span<const DemoMember> peers, Time started_at, Time now,
                                      host::TerminalSize room);

struct DemoFigures {
  // `members` are the sources and then the peers, after they have stopped.
  DemoFigures(const DemoJob& done, std::span<const DemoMember> members, Time started_at);

  [[nodiscard]] JsonFields fields() const;
  [[nodiscard]] std::vector<std::string> sentences() const;
  // The time by which this share of the peers had completed, if they did.
  [[nodiscard]] std::optional<double> quantile(double share) const;
  [[nodiscard]] double cores_busy_share() const;

  DemoJob job;
  std::vector<double> seconds;  // of the peers that completed, in order
  double received = 0, innovative = 0, recoded = 0, cast = 0, cpu_seconds = 0;
  std::uint64_t peak_resident_bytes = 0;
};

}  // namespace kestrel::cli
