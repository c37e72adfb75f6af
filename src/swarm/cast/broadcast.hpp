// One pass of one version for sites that cannot answer: its head, its index and its data, at a rate that the operator
// has given. Nobody says what is lost, so the head and the index are repeated, and the data goes round and round.
#pragma once

#include "bundle/pages.hpp"
#include "swarm/cast/broadcast_round.hpp"
#include "swarm/cast/emitter.hpp"

namespace kestrel::cast {

// Seals a broadcast's announcements, or its bulletins. `salt` is random for each pass.
Cipher announcement_cipher(const link::Suite& suite, const crypto::Secret& key, std::uint64_t salt);

class Broadcast {
 public:
  // Packets for each symbol, in one pass. At 35% loss that is about enough, and another version can have its turn.
  static constexpr double kSurplus = 1.75;
  static constexpr Duration kPassMin = 2s, kAnnounceEvery = 100ms, kRest = 4ms;
  static constexpr double kAnnouncementShare = 0.01;

  struct Medium {
    link::Address group;
    double rate;
    crypto::Secret fleet_secret;
  };
  struct Settings {
    Medium medium;
    Invitation invitation;
    wire::Slot slot;
    std::uint64_t salt;
    crypto::Secret announcement_key;
    double share_done = 0;                 // of a pass that was interrupted, and that this one completes
    std::vector<std::uint32_t> corrected;  // segments that are sent by themselves, early in the pass
  };

  Broadcast(Time now, const Settings& settings, const link::Suite& suite, const assemble::Assembler& assembler,
            Outputs& outputs);
  Broadcast(const Broadcast&) = delete;
  Broadcast& operator=(const Broadcast&) = delete;
  ~Broadcast() = default;

  void on_read(const store::BlobRead& read);
  // Something else has taken that much of the rate.
  void spend(double bytes) { bucket_.spend(bytes); }
  // Returns when to call again: kNever once the pass is over.
  Time poll(Time now);

  [[nodiscard]] const Invitation& invitation() const { return settings_.invitation; }
  [[nodiscard]] wire::Slot slot() const { return settings_.slot; }
  [[nodiscard]] double share_done() const;
  [[nodiscard]] bool is_correcting() const { return correction_left_ > 0 && share_done() < 1; }
  // Packets of segments since the last call.
  std::uint64_t take_packets() { return std::exchange(packets_, 0); }

 private:
  struct Page {
    Blob blob;
    std::shared_ptr<const code::Layout> layout;
    SharedBytes bytes;
  };

  void read_pages(std::span<const bundle::BlobRef> pages);
  void announce(Time now);
  // Each returns the size of the IP packet, or zero if it has none to send yet.
  double send_index(Time now);
  double send_data(Time now);
  double send(Time now, const Plan::Choice& choice, const SharedBytes& blob);
  [[nodiscard]] bool is_over(Time now) const;

  Settings settings_;
  const bundle::SignedHead& head_;
  Outputs& outputs_;
  Emitter emitter_;
  Cipher announcer_;
  std::optional<BroadcastRound> round_;  // unless the version has no segment
  std::optional<BroadcastRound> correction_;
  double correction_left_ = 0;  // packets
  rate::Bucket bucket_;

  bundle::IndexAssembler index_;
  std::vector<Page> pages_;  // those that have been read, from the top down
  std::size_t reading_ = 0;
  double index_bytes_ = 0;          // on the wire, for all pages once
  std::size_t page_ = 0;            // that is being sent
  std::uint32_t page_packets_ = 0;  // sent of it
  bool index_sent_ = false;         // once
  double index_credit_ = 0;         // in bytes. Data earns it

  Counter announcements_ = 0;
  Time began_at_, announce_at_;
  double data_bytes_ = 0, data_bytes_sent_ = 0;
  std::uint64_t packets_ = 0;
};

}  // namespace kestrel::cast
