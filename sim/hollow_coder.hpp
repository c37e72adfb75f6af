// Packets without payloads, for large fleets. Ranks are true, every blob decodes to no bytes, and no hash is checked.
#pragma once

#include "swarm/assemble/coder.hpp"

namespace kestrel::sim {

class HollowCoder final : public assemble::Coder {
 public:
  [[nodiscard]] std::uint32_t payload_bytes(std::uint32_t /*symbol_bytes*/) const override { return 0; }
  [[nodiscard]] std::optional<assemble::Decoded> decode(const code::Decoder& decoder,
                                                        const bundle::BlobRef& /*blob*/) const override {
    if (!code::Decoder(decoder).verify().empty()) return std::nullopt;
    return assemble::Decoded{std::make_shared<const Bytes>()};
  }
};

}  // namespace kestrel::sim
