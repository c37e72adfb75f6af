// One pass of one version for sites that cannot answer: its head, its index and its data, at a rate that the operator
// has given. Nobody says what is lost, so every blob goes with a surplus, and the head and the index are repeated.
#pragma once

#include "bundle/pages.hpp"
#include "cast/emitter.hpp"
#include "cast/stock.hpp"

namespace kestrel::cast {

// Seals the announcements of a fleet's broadcasts. `salt` is random for each.
Cipher announcement_cipher(const link::Suite& suite, const crypto::Secret& fleet_secret, std::uint64_t salt);

class Broadcast {
 public:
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
  };

  Broadcast(Time now, const Settings& settings, const link::Suite& suite, const assemble::Assembler& assembler,
            Outputs& outputs);
  Broadcast(const Broadcast&) = delete;
  Broadcast& operator=(const Broadcast&) = delete;
  ~Broadcast() = default;

  void on_read(const store::BlobRead& read);
  // Returns when to call again: kNever once the pass is over.
  Time poll(Time now);

  [[nodiscard]] const Invitation& invitation() const { return settings_.invitation; }
  [[nodiscard]] wire::Slot slot() const { return settings_.slot; }
  // Packets of segments since the last call.
  std::uint64_t take_packets() { return std::exchange(packets_, 0); }

 private:
  void announce(Time now);
  // Keeps the Plan supplied, as a member that needs everything would.
  void order(Time now);
  void read_pages(std::span<const bundle::BlobRef> pages);

  Settings settings_;
  const bundle::SignedHead& head_;
  Outputs& outputs_;
  Emitter emitter_;
  Cipher announcer_;
  Stock stock_;
  Plan plan_{stock_};
  rate::Bucket bucket_;

  bundle::IndexAssembler index_;
  std::vector<bundle::BlobRef> pages_;  // those that have been read, from the top down
  std::size_t reading_ = 0, pages_ordered_ = 0;
  double index_bytes_ = 0;
  std::uint32_t segments_ordered_ = 0;
  Counter announcements_ = 0;
  Time began_at_, announce_at_, index_at_;
  std::uint64_t packets_ = 0;
};

}  // namespace kestrel::cast
