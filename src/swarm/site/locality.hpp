// Judges which neighbours are in this peer's site.
//
// A label is a hint, and machines that were cloned from one image share it wherever they are. So round trips decide. A
// label only lets a member be further away, and only if the outsiders are much further still. A visitor
// with another label is a member while it is on the same LAN, since nothing that it sends or takes crosses the link.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>

#include "core/base/time.hpp"
#include "net/link/address.hpp"

namespace kestrel::site {

class Locality {
 public:
  struct Sample {
    const std::string& label;
    Duration rtt_min;
  };

  explicit Locality(std::string label) : label_(std::move(label)) {}

  [[nodiscard]] const std::string& label() const { return label_; }
  [[nodiscard]] bool labelled() const { return !label_.empty(); }
  [[nodiscard]] bool shares_label(const std::string& label) const { return labelled() && label == label_; }

  // Records the shortest round trip to a peer with that label.
  void add_sample(const std::string& label, Duration rtt_min);
  // `vouched_for` says that the peer takes this one for a member, or that members take it for one.
  [[nodiscard]] bool is_near(const std::string& label, Duration rtt_min, bool vouched_for) const;
  // Takes all the neighbours. In a town whose peers are at all distances, the closest share no link with this one.
  void find_edge(std::span<const Sample> neighbours);
  // Whether anything sets the near ones apart: another label, a gap in round trips, or that nobody is further.
  [[nodiscard]] bool has_edge() const { return has_edge_; }
  // A beacon has come from that address.
  void add_nearby(const link::Address& address);
  // Whether it is on this LAN, whatever its label. A bridge over a long link carries beacons too, but more slowly.
  [[nodiscard]] bool is_on_lan(const link::Address& address, Duration rtt_min) const;
  void add_heard(const link::Address& address);
  // A namesake that is heard on the group is a member, even if a full channel makes every round trip long.
  [[nodiscard]] bool shares_channel(const std::string& label, const link::Address& address, Duration rtt_min) const {
    return may_be_near(label, rtt_min) && heard_.contains(address);
  }
  // Whether a peer that is not near may only seem so because queues have hidden how close it is.
  [[nodiscard]] bool may_be_near(const std::string& label, Duration rtt_min) const;

 private:
  [[nodiscard]] Duration unlabelled_limit() const;

  std::string label_;
  std::set<link::Address> nearby_, heard_;
  std::optional<Duration> outside_rtt_;  // to the closest peer with another label that it has met
  std::optional<Duration> member_rtt_;   // and to the closest with its own
  bool met_distant_namesake_ = false, has_edge_ = true;
};

}  // namespace kestrel::site
