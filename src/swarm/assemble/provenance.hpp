// Who supplied each of a decoder's packets.
#pragma once

#include <cstring>

#include "core/code/decoder.hpp"
#include "net/link/endpoint.hpp"

namespace kestrel::assemble {

// A sender that can be held to a packet.
struct Origin {
  link::PeerId peer;
  link::Address address;
  std::uint64_t connection_salt;
  bool recoded;                   // it mixed the packet from others, and so could not check it
  std::uint64_t offers_made = 0;  // by then, on that connection
};

class Provenance {
 public:
  // Records the next packet. One from the disk has no origin.
  void add(const std::optional<Origin>& origin) {
    if (!origin) return of_packet_.push_back(kNobody);
    const auto same = [&](const Origin& known) {
      return known.recoded == origin->recoded && std::memcmp(&known.peer, &origin->peer, sizeof known.peer) == 0;
    };
    const auto index = std::ranges::find_if(origins_, same) - origins_.begin();
    if (index == std::ssize(origins_)) origins_.push_back(*origin);
    of_packet_.push_back(static_cast<std::uint16_t>(index));
  }

  void forget(std::uint32_t packet) { of_packet_.erase(of_packet_.begin() + packet); }

  [[nodiscard]] std::size_t packets() const { return of_packet_.size(); }
  [[nodiscard]] const std::vector<Origin>& origins() const { return origins_; }
  // An index into origins(), if the packet has one.
  [[nodiscard]] std::optional<std::size_t> origin_of(std::uint32_t packet) const {
    return of_packet_[packet] == kNobody ? std::nullopt : std::optional<std::size_t>(of_packet_[packet]);
  }
  [[nodiscard]] bool has_one_origin() const {
    return origins_.size() == 1 && std::ranges::count(of_packet_, kNobody) == 0;
  }

 private:
  static constexpr std::uint16_t kNobody = UINT16_MAX;
  std::vector<Origin> origins_;
  std::vector<std::uint16_t> of_packet_;
};

// A decoding that failed its hash. It is kept until the true bytes show who sent the wrong packets.
struct Evidence {
  code::Decoder decoder;
  Provenance provenance;
};

}  // namespace kestrel::assemble
