// While data flows, a peer plans, reports and sends in beats, and sleeps in between. A wake-up finds cold caches and
// costs as much as dozens of packets, and a long batch takes one pass over a group and one through the kernel.
#pragma once

#include "swarm/fetch/fetcher.hpp"
#include "swarm/serve/uploader.hpp"

namespace kestrel::node {

class Beat {
 public:
  // What one parent or child can bear.
  struct Flow {
    Duration burst;  // of its rate at once, as rate control says
    Duration round_trip;
    bool hurried = false;  // only round trips are left, as at the end of a transfer
  };

  Beat(const assemble::Assembler& assembler, const fetch::Fetcher& fetcher, const serve::Uploader& uploader)
      : assembler_(assembler), fetcher_(fetcher), uploader_(uploader) {}

  // The rest that such a flow allows a peer which moves `rate` bytes a second, and will be fetching for so long. Zero
  // if it is not worth having.
  [[nodiscard]] static Duration rest_for(const Flow& flow, double rate, double seconds_left = 0);
  [[nodiscard]] static Duration lull_for(double rate, double seconds_left);

  // The work of a beat is done, and its rest begins.
  void rest(Time now);
  // The time of the last beat if there is no rest.
  [[nodiscard]] Time next() const { return next_; }
  // The least time between two upkeeps. Where a beat has only a few packets, most beats just move those.
  [[nodiscard]] Duration lull() const { return lull_; }
  // The longest that the loop may sleep while it has something to send, or a child's queue would overflow.
  [[nodiscard]] Duration sleep_max() const { return sleep_max_; }

 private:
  const assemble::Assembler& assembler_;
  const fetch::Fetcher& fetcher_;
  const serve::Uploader& uploader_;
  Time next_ = kLongAgo;
  Duration lull_{}, sleep_max_ = Duration::max();
};

}  // namespace kestrel::node
