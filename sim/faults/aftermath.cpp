#include "sim/faults/aftermath.hpp"

#include "core/code/decoder.hpp"
#include "core/code/encoder.hpp"
#include "sim/faults/store_probe.hpp"

namespace kestrel::sim {

namespace {

std::shared_ptr<const code::Layout> layout_of(const RealContent::Truth& truth, std::uint32_t segment,
                                              bundle::Form form) {
  return form.layout(truth.head->geometry, truth.index.segments[segment].blob);
}

// The plain bytes that a segment's packets stand for, by their joint rank.
std::uint64_t worth(const RealContent::Truth& truth, const store::Recalled& recalled) {
  code::Decoder decoder(layout_of(truth, recalled.segment, recalled.form), true);
  for (const code::Packet& packet : recalled.packets) {
    if (decoder.fits(packet.view())) decoder.add(packet.view());
  }
  const bundle::Segment& segment = truth.index.segments[recalled.segment];
  const std::uint64_t blob_bytes = std::uint64_t{decoder.rank()} * decoder.layout().symbol_bytes();
  return std::min<std::uint64_t>(segment.plain.bytes, divide_up(blob_bytes * segment.plain.bytes, segment.blob.bytes));
}

}  // namespace

bool is_true_mix(const RealContent::Truth& truth, std::uint32_t segment, bundle::Form form,
                 const code::Packet& packet) {
  if (segment >= truth.blobs.size()) return false;
  const auto layout = layout_of(truth, segment, form);
  return packet.group < layout->groups() && packet.coefficients.size() == layout->members(packet.group).size() &&
         packet.payload.size() == layout->symbol_bytes() &&
         code::is_true_mix(*layout, *truth.blobs[segment], packet.view());
}

std::unique_ptr<DiskStorage> after_power_cut(DiskStorage& storage, Random& random) {
  auto copy = std::make_unique<DiskStorage>(0, random.next());
  copy->config = storage.config;
  copy->disk.options().exchanges = storage.disk.options().exchanges;
  if (!storage.disk.options().links) copy->disk.options().lack_links();
  copy->disk.options().modes = storage.disk.options().modes;
  copy->disk.restore(storage.disk.snapshot());
  copy->disk.advance_clock(24h * 365);
  copy->halt(true);
  return copy;
}

std::string check_recovery(DiskStorage& copy, const RealContent::Truth& truth, const store::Progress& reported,
                           bool polluted) {
  StoreProbe probe(copy, Time{});
  if (!probe.started()) return "the store does not start";
  const auto is_older_target = [&](const store::Opened& opened) {
    return opened.target && opened.head->name == truth.head->name && truth.head.supersedes(opened.head);
  };
  if (std::ranges::any_of(probe.all<store::Opened>(), is_older_target)) {  // it was waiting for that one
    probe.submit(store::Adopt{truth.head});
    probe.settle();
  }
  for (const auto& opened : probe.all<store::Opened>()) {
    if (opened.target && opened.head->name == truth.head->name && opened.head.supersedes(truth.head)) return "";
  }
  const bool planned = probe.await_plan(truth);  // a peer reads no segment before that
  for (const auto& discarded : probe.all<store::Discarded>()) {
    if (discarded.version == reported.version) return "it discards: " + discarded.reason;
  }
  if (!planned && reported.saved_bytes > 0) return "it makes no plan";
  for (std::uint32_t segment = 0; segment < truth.blobs.size(); ++segment) {
    probe.submit(store::ReadSegment{reported.version, segment, truth.index.segments[segment].blob});
  }
  probe.settle();
  const std::vector<store::BlobRead> reads = probe.all<store::BlobRead>();
  if (reads.size() != truth.blobs.size()) return "reads go unanswered";

  std::uint64_t decoded = 0;
  for (std::uint32_t segment = 0; segment < reads.size(); ++segment) {
    if (!reads[segment].bytes) {
      probe.submit(store::Recall{reported.version, segment});
    } else if (*reads[segment].bytes != *truth.blobs[segment]) {
      return fmt::format("segment {} is served wrong", segment);
    } else {
      decoded += truth.index.segments[segment].plain.bytes;
    }
  }
  if (decoded < reported.decoded_bytes) return fmt::format("{} of {} decoded bytes", decoded, reported.decoded_bytes);
  probe.settle();
  std::uint64_t saved = decoded;
  for (const auto& recalled : probe.all<store::Recalled>()) {
    const auto sound = [&](const code::Packet& packet) {
      return is_true_mix(truth, recalled.segment, recalled.form, packet);
    };
    if (!polluted && !std::ranges::all_of(recalled.packets, sound)) return "a saved packet is wrong";
    saved += worth(truth, recalled);
  }
  return saved < reported.saved_bytes ? fmt::format("{} of {} saved bytes", saved, reported.saved_bytes) : "";
}

}  // namespace kestrel::sim
