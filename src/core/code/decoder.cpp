#include "core/code/decoder.hpp"

#include "core/field/field.hpp"

namespace kestrel::code {

Decoder::Decoder(std::shared_ptr<const Layout> layout, bool with_payloads)
    : layout_(std::move(layout)), joint_(*layout_), kept_(*layout_, with_payloads ? layout_->symbol_bytes() : 0) {}

bool Decoder::fits(PacketView packet) const {
  return packet.group < layout_->groups() && packet.coefficients.size() == layout_->members(packet.group).size() &&
         packet.payload.size() == kept_.payload_bytes();
}

bool Decoder::add(PacketView packet) {
  kept_.prepare(packet.group);
  if (full() || !joint_.add(*layout_, packet.group, packet.coefficients)) return false;
  kept_.add(packet);
  return true;
}

bool Decoder::add_symbol(std::uint32_t symbol, ByteView payload) {
  const std::uint32_t group = layout_->owner(symbol);
  const auto members = layout_->members(group);
  Packet plain{group, Bytes(members.size()), to_bytes(payload)};
  plain.coefficients[symbol - members.front()] = 1;
  plain.payload.resize(kept_.payload_bytes());  // the segment's last symbol may come unpadded
  return add(plain.view());
}

void Decoder::shortfall(std::span<std::uint16_t> need) const { std::ranges::copy(joint_.need(), need.begin()); }

void Decoder::recode(std::uint32_t group, Random& random, ByteSpan coefficients, ByteSpan payload) const {
  thread_local Bytes factors;
  thread_local std::vector<const std::uint8_t*> sources;
  thread_local std::vector<std::uint8_t*> targets;
  sources.resize(rank(group));
  targets.resize(coefficients.size() / layout_->members(group).size());
  factors.resize(sources.size() * targets.size());
  coefficients_from_seed(random.next(), factors);
  const auto mix = [&](ByteView PacketView::*part, ByteSpan out) {
    const std::size_t length = (kept_.packet(group, 0).*part).size();
    for (std::uint32_t i = 0; i < sources.size(); ++i) sources[i] = (kept_.packet(group, i).*part).data();
    for (std::size_t i = 0; i < targets.size(); ++i) targets[i] = &out[i * length];
    field::multiply(factors.data(), sources, targets, length);
  };
  mix(&PacketView::coefficients, coefficients);
  if (kept_.payload_bytes() > 0) mix(&PacketView::payload, payload);
}

Solution Decoder::solution() const { return kept_.payload_bytes() == 0 ? Solution{} : code::solve(*layout_, kept_); }

}  // namespace kestrel::code
