// Says why a peer is slow or stuck: once a cause has lasted a while, and rarely again. No I/O and no clock.
#pragma once

#include <map>

#include "app/cli/last_contact.hpp"
#include "app/host/daemon.hpp"

namespace kestrel::cli {

// Two or three words.
std::string_view phase_text(census::Phase phase);

class Diagnosis {
 public:
  static constexpr Duration kPatience = 8s, kRemindEvery = 10min;

  Diagnosis(std::vector<host::HostPort> contacts, std::string fingerprint)
      : contacts_(std::move(contacts)), fingerprint_(std::move(fingerprint)) {}

  // Call about once a second. Returns what to log now.
  std::vector<node::LogEvent> review(Time now, const host::Health& health, const LastContact& contact = {});
  // What has been logged and still stands, or has taken its place, as of the last review. `kestrel status` shows these.
  [[nodiscard]] const std::vector<node::Cause>& causes() const { return standing_; }

 private:
  struct Episode {
    Time since;
    Time told_at = kLongAgo;
  };

  [[nodiscard]] std::string why_alone(Time now) const;
  // It still has connections, but no data can come over them.
  [[nodiscard]] std::string why_unreached(Time now) const;

  std::vector<host::HostPort> contacts_;
  std::string fingerprint_;
  std::map<std::string, Episode> episodes_;
  std::vector<node::Cause> standing_;
  std::string refusal_, routed_outlet_, stream_trouble_, uplink_note_;
  node::WayIn way_in_ = node::WayIn::udp;
  Time refused_at_ = kLongAgo, stranger_at_ = kLongAgo, reviewed_at_ = kLongAgo;
  std::uint64_t strangers_ = 0;
  bool connected_ = false, paused_ = false;
};

}  // namespace kestrel::cli
