// Prints what each class of hosts and each family of sites did in each period of a run.
#pragma once

#include "sim/engine/summary.hpp"

namespace kestrel::sim {

class Timeline {
 public:
  // Starts at once. It must outlive the run.
  Timeline(Simulation& fleet, Duration period);

 private:
  // The queues of one direction of several links.
  struct Gauge {
    std::vector<const MeteredQueue*> queues;
    Traffic traffic;  // as of the last line
    double bits = 0;

    std::string read(Time now, Duration period);
  };
  struct Row {
    std::string name;
    std::vector<std::uint32_t> hosts;  // none for sites
    Gauge up, down;
    Tally tally;
  };

  Row& row(const std::string& name);
  std::string read_peers(Row& row);
  void print();

  Simulation& fleet_;
  Duration period_;
  std::chrono::steady_clock::time_point began_ = std::chrono::steady_clock::now();
  std::vector<Row> rows_;
};

}  // namespace kestrel::sim
