#include "core/code/decoder.hpp"

#include <utility>

namespace kestrel::code {

Decoder::Decoder(std::shared_ptr<const Layout> layout, bool with_payloads)
    : layout_(std::move(layout)), joint_(*layout_), kept_(*layout_, with_payloads ? layout_->symbol_bytes() : 0) {}

bool Decoder::fits(PacketView packet) const {
  return packet.group < layout_->groups() && packet.coefficients.size() == layout_->members(packet.group).size() &&
         packet.payload.size() == kept_.payload_bytes();
}

bool Decoder::add(PacketView packet) {
  if (full()) return false;
  if (packet.fresh && rank() == 0 && Matching::suits(*layout_)) counted_.emplace(*layout_);
  if (!packet.fresh && counted_) {
    verify();
    counted_.reset();
  }
  const bool useful = counted_ ? counted_->add(*layout_, packet.group, strip_of(packet.coefficients))
                               : joint_.add(*layout_, packet.group, packet.coefficients);
  if (useful) kept_.add(packet);
  return useful;
}

bool Decoder::add_symbol(std::uint32_t symbol, ByteView payload) {
  const std::uint32_t group = layout_->owner(symbol);
  const auto members = layout_->members(group);
  Packet plain{group, Bytes(members.size()), to_bytes(payload)};
  plain.coefficients[symbol - members.front()] = 1;
  plain.payload.resize(kept_.payload_bytes());  // the segment's last symbol may come unpadded
  return add(plain.view());
}

std::vector<std::uint32_t> Decoder::verify() {
  std::vector<std::uint32_t> useless;
  for (; counted_ && verified_ < rank(); ++verified_) {
    const PacketView one = packet(verified_);
    if (!joint_.add(*layout_, one.group, one.coefficients)) useless.push_back(verified_);
  }
  if (useless.empty()) return useless;
  counted_.reset();
  const PacketSet all = std::exchange(kept_, PacketSet(*layout_, kept_.payload_bytes()));
  for (std::uint32_t i = 0; i < all.size(); ++i) {
    if (!std::ranges::binary_search(useless, i)) kept_.add(all.packet(i));
  }
  return useless;
}

void Decoder::shortfall(std::span<std::uint16_t> need) const {
  for (std::uint32_t g = 0; g < layout_->groups(); ++g) need[g] = counted_ ? counted_->need(g) : joint_.need()[g];
}

void Decoder::recode(std::uint32_t group, Random& random, ByteSpan coefficients, ByteSpan payload) const {
  const std::size_t members = layout_->members(group).size();
  std::vector<std::uint8_t*> rows, payloads;
  for (std::size_t i = 0; i < coefficients.size() / members; ++i) {
    rows.push_back(&coefficients[i * members]);
    payloads.push_back(payload.data() + i * kept_.payload_bytes());
  }
  recode(group, random, rows, payloads);
}

void Decoder::recode(std::uint32_t group, Random& random, field::Targets coefficients, field::Targets payloads) const {
  thread_local Bytes factors;
  thread_local std::vector<const std::uint8_t*> sources;
  sources.resize(rank(group));
  factors.resize(sources.size() * coefficients.size());
  coefficients_from_seed(random.next(), factors);
  const auto mix = [&](ByteView PacketView::*part, field::Targets targets) {
    for (std::uint32_t i = 0; i < sources.size(); ++i) sources[i] = (packet(group, i).*part).data();
    field::multiply(factors.data(), sources, targets, (packet(group, 0).*part).size());
  };
  mix(&PacketView::coefficients, coefficients);
  if (kept_.payload_bytes() > 0) mix(&PacketView::payload, payloads);
}

Solution Decoder::solution() const { return kept_.payload_bytes() == 0 ? Solution{} : code::solve(*layout_, kept_); }

}  // namespace kestrel::code
