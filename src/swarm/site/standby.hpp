// Finds out whether a member is wired to the site's link while its gateway is on the air.
//
// Such a gateway takes the channel twice, to fetch and to cast. Its round trips to the outside then meet the channel's
// queue, and so do those of every other member on the air. One that meets it only on the way to other members is not on
// the air. If it meets none there either, the queue is at the gateway's own link, and would follow the job.
#pragma once

#include "swarm/wire/neighbour.hpp"

namespace kestrel::site {

class Standby {
 public:
  // The gateway's round trip to the outside: at present, and at its shortest.
  // `loss_gap` is as in Casting. Its own proof that it is `wired` may have been luck, so a longer one overturns that.
  void on_gateway(Time now, Duration rtt, Duration rtt_min, double loss_gap, bool wired) {
    told_at_ = now, rtt_ = rtt, rtt_min_ = rtt_min, loss_gap_ = wired ? 0 : loss_gap;
    passes_needed_ = wired ? kPassesAgainstWired : kPasses;
  }
  // Call often while this member follows the gateway's cast. The `mate` is any other member that does.
  void review(Time now, wire::Neighbour& outsider, wire::Neighbour* mate, bool hears_well);
  // To lose nothing of a cast, where the others do, is proof too.
  void add_hearing(const wire::Neighbour::Hearing& more);
  // Whether it should take the job now. That is so ever more seldom, in case several have the proof.
  bool claims_office(Time now);
  [[nodiscard]] bool is_wired() const { return std::max(passes_, cabled_ ? kPasses : 0) >= passes_needed_; }
  // That needs no proof, unless the gateway is wired too.
  void set_cabled(bool cabled) { cabled_ = cabled; }

 private:
  static constexpr int kPasses = 6, kPassesAgainstWired = 18;  // in a row

  Time told_at_ = kLongAgo, asked_at_ = kNever, due_ = kLongAgo;
  Duration rtt_{}, rtt_min_{}, pause_ = 1s;
  Time claim_due_ = kLongAgo;
  Duration claim_gap_ = 2s;
  wire::Neighbour::Hearing streak_;
  double loss_gap_ = 0, own_run_ = 0;  // the most that it has lost at a time
  bool cabled_ = false;
  int met_inside_ = 0;  // of the passes, those in which the way to a mate had the queue
  int passes_ = 0, passes_needed_ = kPasses;
};

}  // namespace kestrel::site
