// A complete holder of a random segment, for the codec's tests and benchmarks.
#pragma once

#include "core/base/random.hpp"
#include "core/code/decoder.hpp"
#include "core/code/encoder.hpp"

namespace kestrel::code {

class Holder {
 public:
  Holder(const Geometry& geometry, std::uint32_t bytes, std::uint64_t seed)
      : random_(seed), layout_(Layout::of(geometry, bytes)), segment_(bytes) {
    for (std::uint8_t& byte : segment_) byte = static_cast<std::uint8_t>(random_.next());
  }
  // A segment of that many full groups.
  static Holder of_groups(const Geometry& geometry, std::uint32_t groups, std::uint64_t seed) {
    return {geometry, groups * geometry.own * geometry.symbol_bytes, seed};
  }

  [[nodiscard]] const Layout& layout() const { return *layout_; }
  [[nodiscard]] ByteView segment() const { return segment_; }
  [[nodiscard]] Decoder decoder(bool with_payloads = true) const { return {layout_, with_payloads}; }
  [[nodiscard]] ByteView symbol(std::uint32_t i) const {
    const ByteView rest = segment().subspan(std::size_t{i} * layout_->symbol_bytes());
    return rest.first(std::min<std::size_t>(rest.size(), layout_->symbol_bytes()));
  }

  [[nodiscard]] Packet mix(std::uint32_t group, Bytes coefficients) const {
    Packet packet{group, std::move(coefficients), Bytes(layout_->symbol_bytes())};
    encode(*layout_, segment_, group, packet.coefficients, packet.payload);
    return packet;
  }
  Packet mix(std::uint32_t group) {
    Bytes coefficients(layout_->members(group).size());
    coefficients_from_seed(random_.next(), coefficients);
    return mix(group, std::move(coefficients));
  }
  // A mix of at most `terms` members.
  Packet sparse_mix(std::uint32_t group, std::uint32_t terms) {
    Bytes coefficients(layout_->members(group).size());
    for (std::uint32_t i = 0; i < terms; ++i) coefficients[random_.below(coefficients.size())] = 1 + random_.below(255);
    return mix(group, std::move(coefficients));
  }

  // Whether `solved` is the segment, padded with zeros to whole symbols.
  [[nodiscard]] bool matches(ByteView solved) const {
    return solved.size() == std::size_t{layout_->symbols()} * layout_->symbol_bytes() &&
           std::ranges::equal(solved.first(segment_.size()), segment_) &&
           std::ranges::all_of(solved.subspan(segment_.size()), [](std::uint8_t byte) { return byte == 0; });
  }

 private:
  Random random_;
  std::shared_ptr<const Layout> layout_;
  Bytes segment_;
};

inline std::vector<std::uint16_t> shortfall_of(const Decoder& decoder) {
  std::vector<std::uint16_t> need(decoder.layout().groups());
  decoder.shortfall(need);
  return need;
}

inline Packet recoded(const Decoder& decoder, std::uint32_t group, Random& random) {
  Packet packet{group, Bytes(decoder.layout().members(group).size()), Bytes(decoder.layout().symbol_bytes())};
  decoder.recode(group, random, packet.coefficients, packet.payload);
  return packet;
}

}  // namespace kestrel::code
