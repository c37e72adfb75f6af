// Judges which neighbours are in this peer's site.
//
// A label is a hint. Without one, round trips decide; and peers that are not much closer than outsiders share no link.
#pragma once

#include <string>

#include "base/time.hpp"

namespace kestrel::site {

class Locality {
 public:
  explicit Locality(std::string label) : label_(std::move(label)) {}

  [[nodiscard]] bool labelled() const { return !label_.empty(); }
  [[nodiscard]] bool shares_label(const std::string& label) const { return labelled() && label == label_; }

  // Records the shortest round trip to a peer with that label.
  void add_sample(const std::string& label, Duration rtt_min);
  // `vouched_for` says that the peer takes this one for a member, or that members take it for one.
  [[nodiscard]] bool is_near(const std::string& label, Duration rtt_min, bool vouched_for) const;
  // Whether a peer that is not near may only seem so because queues have hidden how close it is.
  [[nodiscard]] bool may_be_near(const std::string& label, Duration rtt_min) const;

 private:
  std::string label_;
  Duration outside_rtt_ = 1h;  // to the closest peer with another label that it has met
  Duration member_rtt_ = 1h;   // and to the closest with its own
};

}  // namespace kestrel::site
