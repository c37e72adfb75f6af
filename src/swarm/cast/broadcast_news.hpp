// What a broadcaster tells its listeners whether or not it has files to send: the trust records, and the heads of
// bundles that no pass carries. Either can end a version that a listener still shows.
#pragma once

#include "net/trust/bulletins.hpp"
#include "swarm/cast/broadcast.hpp"

namespace kestrel::cast {

class BroadcastNews {
 public:
  BroadcastNews(const Broadcast::Medium& medium, link::Suite& suite, Outputs& outputs);

  // Also draws a new key, unless the fleet is open.
  void set_records(const trust::SharedRecords& records);
  void set_heads(const std::vector<bundle::SignedHead>& heads);
  // Returns when to call again.
  Time poll(Time now);

  // Seals announcements. Under a policy, the bulletins give it to the members alone.
  [[nodiscard]] const crypto::Secret& key() const { return key_; }
  [[nodiscard]] CastId id() const { return id_; }
  // Sent since the last call.
  double take_bytes() { return std::exchange(bytes_, 0); }

 private:
  // Returns the time that this uses up of its kind's share of the rate.
  Duration send(link::Kind kind, const crypto::Secret& key, ByteView message);

  const Broadcast::Medium& medium_;
  link::Suite& suite_;
  Outputs& outputs_;
  CastId id_;
  std::uint64_t salt_;  // another for each datagram
  crypto::Secret key_ = medium_.fleet_secret;
  std::optional<trust::BulletinWriter> bulletins_;
  std::vector<bundle::SignedHead> heads_;  // the latest to be set first
  std::size_t heads_sent_ = 0;
  Time bulletin_at_ = kLongAgo, head_at_ = kLongAgo;
  double bytes_ = 0;
};

}  // namespace kestrel::cast
