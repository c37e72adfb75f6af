// Measures what arrives on each side of the site's link, and shares the downlink out among the parents as grants.
#pragma once

#include "fetch/link_rate.hpp"
#include "fetch/parent.hpp"
#include "rate/intake.hpp"
#include "site/caps.hpp"
#include "site/sides.hpp"

namespace kestrel::fetch {

class Downlink {
 public:
  explicit Downlink(const site::Caps& caps) : caps_(caps) {}

  void set_caps(const site::Caps& caps) { caps_ = caps; }
  void on_datagram(Time now, std::size_t bytes) { link_rate_.on_datagram(now, bytes); }
  // For each packet, whether or not it is still wanted.
  void on_arrival(Time now, Parent& parent, const wire::DataHeader& header, std::uint32_t packet_bytes);
  // Reports count against a cap too.
  void on_report(bool near, std::uint32_t packet_bytes);
  void on_useful_packet(Time now, bool near) { gained_at_[near] = now; }
  void update_grants(Time now, Parents& parents);

  [[nodiscard]] const rate::Intake& intake(bool near) const { return intakes_[near]; }
  [[nodiscard]] double through() const { return intake(true).through() + intake(false).through(); }
  [[nodiscard]] double cap() const { return caps_.down; }
  [[nodiscard]] const LinkRate& link_rate() const { return link_rate_; }
  // Of the busier side.
  [[nodiscard]] rate::Loss loss() const { return intake(intake(true).through() > intake(false).through()).loss(); }
  // The latest useful packet.
  [[nodiscard]] Time gained_at(bool near) const { return gained_at_[near]; }
  [[nodiscard]] std::uint64_t bytes_received() const { return bytes_received_; }

 private:
  site::Caps caps_;
  site::Sides<rate::Intake> intakes_;
  LinkRate link_rate_;
  site::Sides<Time> gained_at_{kLongAgo, kLongAgo};
  std::uint64_t bytes_received_ = 0;
  double report_bytes_ = 0, report_rate_ = 0;  // before loss
  double unused_seconds_ = 0;                  // of the cap
  Time updated_at_ = kLongAgo;
};

}  // namespace kestrel::fetch
