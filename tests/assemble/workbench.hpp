// An Assembler with one open version, whose store is played by the test.
#pragma once

#include "core/code/encoder.hpp"
#include "swarm/assemble/assembler.hpp"
#include "swarm/catalogue/catalogue.hpp"
#include "tests/assemble/version.hpp"

namespace kestrel::assemble::testing {

// Fetch and serve are tested on top of it too.
class Workbench : public Outputs, public Accuser {
 public:
  static constexpr std::uint32_t kSegmentBytes = 8500, kSymbols = 7;

  explicit Workbench(std::uint32_t segments, std::uint32_t segment_bytes = kSegmentBytes, Solvers::Offload offload = {})
      : version(segments, segment_bytes),
        slot(catalogue.open(version.head, true)),
        assembler({.offload = std::move(offload)}, reputation, random, *this) {
    catalogue.set_stage(slot, wire::Stage::indexed);
    assembler.open(slot, version.head);
    assembler.on_planned(slot, version.plan());
  }

  // A fresh random mix of a segment of kSegmentBytes.
  code::Packet mix(std::uint32_t segment) {
    const auto layout = code::Layout::of({}, kSegmentBytes);
    code::Packet packet{0, Bytes(layout->members(0).size()), Bytes(layout->symbol_bytes())};
    code::coefficients_from_seed(++mixes_, packet.coefficients);
    code::encode(*layout, Version::content(segment, kSegmentBytes), 0, packet.coefficients, packet.payload);
    return packet;
  }
  // Hands over so many mixes that nobody requested. Returns what became of the last.
  Assembler::Outcome feed(std::uint32_t segment, std::uint32_t packets, const std::optional<Origin>& origin = {}) {
    auto outcome = Assembler::Outcome::unwanted;
    for (; packets > 0; --packets) outcome = assembler.accept(now, {slot, segment}, mix(segment).view(), origin);
    return outcome;
  }
  // The same as fresh mixes, of which the first comes twice.
  Assembler::Outcome feed_counted_twice(std::uint32_t segment, std::uint32_t packets,
                                        const std::optional<Origin>& origin = {}) {
    auto outcome = Assembler::Outcome::unwanted;
    code::Packet packet;
    for (std::uint32_t i = 0; i < packets; ++i) {
      if (i != 1) packet = mix(segment);
      outcome = assembler.accept(now, {slot, segment}, {0, packet.coefficients, packet.payload, true}, origin);
    }
    return outcome;
  }
  [[nodiscard]] SegmentState state(std::uint32_t segment) const { return assembler.at(slot).segments[segment]; }
  [[nodiscard]] std::shared_ptr<Piece> piece(std::uint32_t segment) const {
    return assembler.at(slot).pieces.at(segment);
  }
  template <class Kind>
  [[nodiscard]] std::vector<Kind> submitted() const {
    std::vector<Kind> found;
    for (const store::Request& request : requests_) {
      if (const auto* wanted = std::get_if<Kind>(&request)) found.push_back(*wanted);
    }
    return found;
  }

  void submit(store::Request request) override { requests_.push_back(std::move(request)); }

  Time now{1h};
  Random random{1};
  Version version;
  catalogue::Catalogue catalogue{crypto::public_key(kPublisherKey)};
  wire::Slot slot;
  Reputation reputation{*this};
  Assembler assembler;
  std::vector<std::uint32_t> spoilt, paused;
  std::vector<link::PeerId> accused;

 private:
  void on_decoded(Time /*now*/, const bundle::BlobRef& /*blob*/, const SharedBytes& /*bytes*/) override {}
  void on_spoilt(wire::Slot /*slot*/, std::uint32_t segment) override { spoilt.push_back(segment); }
  void on_paused(wire::Slot /*slot*/, std::uint32_t segment) override { paused.push_back(segment); }
  void accuse(Time /*now*/, const link::PeerId& peer, const link::Address& /*address*/,
              std::string /*reason*/) override {
    accused.push_back(peer);
  }

  std::vector<store::Request> requests_;
  std::uint64_t mixes_ = 0;
};

}  // namespace kestrel::assemble::testing
