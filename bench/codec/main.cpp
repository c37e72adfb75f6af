// The codec's speed on one core. Usage: kestrel-codec-bench [speed|cold|yardstick|cliff|density|ranks]...
// Every decode is compared with its source. MB are 10^6 bytes, and each time is a median.
#include <fmt/core.h>
#include <malloc.h>

#include <functional>
#include <stdexcept>

#include "bench/codec/cpu_time.hpp"
#include "core/field/field.hpp"
#include "tests/code/holder.hpp"
#ifdef KESTREL_HAVE_ISAL
#include "bench/codec/gauss_jordan.hpp"
#endif

namespace kestrel::bench {
namespace {

using code::Decoder;
using code::Geometry;
using code::Holder;
using code::Packet;

constexpr double kLoss = 0.3;
constexpr std::uint32_t kTypicalGroups = 12;

void require(bool decoded_right) {
  if (!decoded_right) throw std::logic_error("a decoded segment differs from its source");
}

double median(std::vector<double> values) {
  std::ranges::sort(values);
  return values[values.size() / 2];
}

template <class Work>
double median_seconds(Work&& work) {
  std::vector<double> times;
  double spent = 0;
  while (times.size() < 5 || spent < 0.1) spent += times.emplace_back(cpu_seconds(work));
  return median(times);
}

double mb_per_s(const Holder& holder, double seconds) {
  return 1e-6 * static_cast<double>(holder.segment().size()) / seconds;
}

using Source = std::function<Packet(std::uint32_t group)>;

// Adds to `packets` what arrives when a sender interleaves the groups, a little past the shortfall, over a lossy link.
std::vector<Packet> arrivals(const Holder& holder, const Source& source, std::vector<Packet> packets = {}) {
  Random random(1);
  Decoder decoder = holder.decoder();
  for (const Packet& packet : packets) decoder.add(packet.view());
  while (!decoder.full()) {
    const std::vector<std::uint16_t> need = code::shortfall_of(decoder);
    for (std::uint32_t turn = 0; turn * (1 - kLoss) < std::ranges::max(need); ++turn) {
      for (std::uint32_t g = 0; g < need.size() && !decoder.full(); ++g) {
        if (turn * (1 - kLoss) >= need[g] || random.chance(kLoss)) continue;
        decoder.add(packets.emplace_back(source(g)).view());
      }
    }
  }
  return packets;
}

Source dense(Holder& holder) {
  return [&holder](std::uint32_t group) { return holder.mix(group); };
}

Decoder fed(const Holder& holder, const std::vector<Packet>& packets) {
  Decoder decoder = holder.decoder();
  for (const Packet& packet : packets) decoder.add(packet.view());
  return decoder;
}

// From a new decoder to the segment's bytes.
double decode_speed(const Holder& holder, const std::vector<Packet>& packets) {
  require(holder.matches(fed(holder, packets).solve()));
  return mb_per_s(holder, median_seconds([&] { require(!fed(holder, packets).solve().empty()); }));
}

double encode_speed(Holder& holder, std::uint32_t rows) {
  const code::Layout& layout = holder.layout();
  Bytes coefficients(rows * layout.members(0).size());
  Bytes payloads(std::size_t{rows} * layout.symbol_bytes());
  code::coefficients_from_seed(1, coefficients);
  return mb_per_s(holder, median_seconds([&] {
                    for (std::uint32_t g = 0; g < layout.groups(); ++g) {
                      for (std::uint32_t i = 0; i < layout.owned(g); i += rows) {
                        code::encode(layout, holder.segment(), g, coefficients, payloads);
                      }
                    }
                  }));
}

double recode_speed(const Holder& holder, const Decoder& decoder) {
  Random random(1);
  Packet out = code::recoded(decoder, 0, random);
  return mb_per_s(holder, median_seconds([&] {
                    for (std::uint32_t i = 0; i < decoder.rank(); ++i) {
                      decoder.recode(i % decoder.layout().groups(), random, out.coefficients, out.payload);
                    }
                  }));
}

void head(std::string_view title, const std::vector<std::string_view>& columns) {
  fmt::print("\n{}\n\n|", title);
  for (const std::string_view column : columns) fmt::print(" {} |", column);
  fmt::print("\n|");
  for (std::size_t i = 0; i < columns.size(); ++i) fmt::print("--:|");
  fmt::print("\n");
}

void cost_table(std::string_view title, const std::vector<std::pair<Geometry, std::uint32_t>>& cases) {
  head(title, {"group", "groups", "encode 1 row MB/s", "encode 8 rows MB/s", "recode MB/s", "decode MB/s",
               "row operations a symbol", "inactivations", "memory / bytes"});
  for (const auto& [geometry, groups] : cases) {
    Holder holder = Holder::of_groups(geometry, groups, 1);
    const std::vector<Packet> packets = arrivals(holder, dense(holder));
    const Decoder decoder = fed(holder, packets);
    const code::Solution solution = decoder.solution();
    fmt::print("| {}+{} | {} | {:.0f} | {:.0f} | {:.0f} | {:.0f} | {:.1f} | {} | {:.2f} |\n", geometry.own,
               geometry.borrowed, groups, encode_speed(holder, 1), encode_speed(holder, 8),
               recode_speed(holder, decoder), decode_speed(holder, packets),
               static_cast<double>(solution.row_operations) / decoder.rank(), solution.inactivations,
               static_cast<double>(decoder.memory_bytes()) / static_cast<double>(solution.bytes.size()));
  }
}

void speed() {
  const Geometry disjoint{.borrowed = 0};
  cost_table("By length of segment",
             {{{}, 1}, {{}, 4}, {{}, 12}, {{}, 20}, {{}, 32}, {{}, 45}, {{}, 64}, {disjoint, 12}});
}

void cliff() {
  std::vector<std::pair<Geometry, std::uint32_t>> cases;
  for (const std::uint32_t own : {16, 32, 64, 96, 128, 256, 512}) {
    cases.emplace_back(Geometry{.own = own, .borrowed = own / 4}, kTypicalGroups);
  }
  cost_table("By size of group", cases);
}

#ifdef KESTREL_HAVE_ISAL
// Disjoint groups of `size`, one decoder each.
double gauss_jordan_speed(std::uint32_t size, std::uint32_t groups, GaussJordan::Tables tables) {
  const Geometry geometry{.own = size, .borrowed = 0};
  Holder holder = Holder::of_groups(geometry, groups, 1);
  const std::vector<Packet> packets = arrivals(holder, dense(holder));
  std::vector<GaussJordan> decoders;
  const double seconds = median_seconds([&] {
    decoders.clear();
    for (std::uint32_t g = 0; g < groups; ++g) decoders.emplace_back(size, geometry.symbol_bytes, tables);
    for (const Packet& packet : packets) {
      if (!decoders[packet.group].full()) decoders[packet.group].add(packet.view());
    }
    GaussJordan::clean_registers();
  });
  for (std::uint32_t i = 0; i < size * groups; ++i) {
    require(std::ranges::equal(decoders[i / size].symbol(i % size, geometry.symbol_bytes), holder.symbol(i)));
  }
  return mb_per_s(holder, seconds);
}

void yardstick() {
  head("Dense mixes against Gauss-Jordan elimination with ISA-L, on groups with as many members",
       {"group", "ISA-L's tables", "Kestrel MB/s", "Gauss-Jordan MB/s", "ratio", "lowest of 7", "highest"});
  for (const auto& [own, borrowed] : {std::pair{32U, 8U}, {40U, 0U}, {64U, 16U}}) {
    Holder holder = Holder::of_groups({.own = own, .borrowed = borrowed}, kTypicalGroups, 1);
    const std::vector<Packet> packets = arrivals(holder, dense(holder));
    for (const auto tables : {GaussJordan::Tables::documented, GaussJordan::Tables::cached}) {
      std::vector<double> ours;
      std::vector<double> theirs;
      std::vector<double> ratios;
      for (int pass = 0; pass < 7; ++pass) {
        ours.push_back(decode_speed(holder, packets));
        theirs.push_back(gauss_jordan_speed(own + borrowed, kTypicalGroups, tables));
        ratios.push_back(ours.back() / theirs.back());
      }
      fmt::print("| {}+{} | {} | {:.0f} | {:.0f} | {:.2f} | {:.2f} | {:.2f} |\n", own, borrowed,
                 tables == GaussJordan::Tables::cached ? "cached" : "documented", median(ours), median(theirs),
                 median(ratios), std::ranges::min(ratios), std::ranges::max(ratios));
    }
  }
}
#else
void yardstick() { fmt::print("\nNo comparison with Gauss-Jordan: install libisal-dev and build again.\n"); }
#endif

// The symbols that survive being sent once each, in the plain.
std::vector<Packet> plain_symbols(const Holder& holder, double share) {
  Random random(2);
  Decoder decoder = holder.decoder();
  std::vector<Packet> packets;
  for (std::uint32_t i = 0; i < holder.layout().symbols(); ++i) {
    if (random.chance(share) && decoder.add_symbol(i, holder.symbol(i))) {
      packets.push_back(Packet::copy(decoder.packet(decoder.rank() - 1)));
    }
  }
  return packets;
}

void density() {
  head("Sparser mixes and plain symbols, 32+8 in 12 groups at 30% loss",
       {"packets", "terms to encode a packet", "useless %", "decode MB/s"});
  const auto row = [](std::string_view name, std::uint32_t draws, double plain_share) {
    double terms = 0;
    double received = 0;
    double symbols = 0;
    double speed = 0;
    for (std::uint64_t seed = 0; seed < 50; ++seed) {
      Holder holder = Holder::of_groups({}, kTypicalGroups, seed);
      const Source sparse = [&](std::uint32_t group) { return holder.sparse_mix(group, draws); };
      const auto packets = arrivals(holder, draws > 0 ? sparse : dense(holder), plain_symbols(holder, plain_share));
      for (const Packet& packet : packets)
        terms += std::ssize(packet.coefficients) - std::ranges::count(packet.coefficients, 0);
      received += std::ssize(packets);
      symbols += holder.layout().symbols();
      if (seed == 0) speed = decode_speed(holder, packets);
    }
    fmt::print("| {} | {:.1f} | {:.2f} | {:.0f} |\n", name, terms / received, 100 * (1 - symbols / received), speed);
  };
  row("dense", 0, 0);
  for (const std::uint32_t draws : {28, 12, 6, 3}) row("sparse", draws, 0);
  row("an uncoded first pass, then dense", 0, 1 - kLoss);
  row("95% known, as in an update", 0, 0.95);
}

// A serving peer's groups are rarely in the cache.
void cold() {
  constexpr std::size_t kSegments = 600;
  constexpr int kCalls = 2000;
  head("Encoding groups drawn from 265 MB", {"rows a call", "MB/s"});
  const Holder holder = Holder::of_groups({}, kTypicalGroups, 1);
  const std::vector<Bytes> copies(kSegments, to_bytes(holder.segment()));
  const code::Layout& layout = holder.layout();
  Random random(1);
  for (const std::size_t rows : {1, 4, 8, 32}) {
    Bytes coefficients(rows * layout.members(0).size());
    Bytes payloads(rows * layout.symbol_bytes());
    code::coefficients_from_seed(1, coefficients);
    const double seconds = median_seconds([&] {
      for (int i = 0; i < kCalls; ++i) {
        code::encode(layout, copies[random.below(kSegments)], random.below(kTypicalGroups), coefficients, payloads);
      }
    });
    fmt::print("| {} | {:.0f} |\n", rows, 1e-6 * kCalls * std::ssize(payloads) / seconds);
  }
}

void ranks() {
  head("Coefficients alone, as in the simulator", {"groups", "ns a packet", "KB at half rank", "most KB"});
  for (const std::uint32_t groups : {1, 4, 12, 20, 32}) {
    Holder holder = Holder::of_groups({}, groups, 1);
    const std::vector<Packet> packets = arrivals(holder, dense(holder));
    const double seconds = median_seconds([&] {
      Decoder decoder = holder.decoder(false);
      for (const Packet& packet : packets) decoder.add({packet.group, packet.coefficients, {}});
    });
    std::vector<double> kilobytes;
    Decoder decoder = holder.decoder(false);
    for (const Packet& packet : packets) {
      decoder.add({packet.group, packet.coefficients, {}});
      kilobytes.push_back(1e-3 * static_cast<double>(decoder.memory_bytes()));
    }
    fmt::print("| {} | {:.0f} | {:.1f} | {:.1f} |\n", groups, 1e9 * seconds / std::ssize(packets),
               kilobytes[kilobytes.size() / 2], std::ranges::max(kilobytes));
  }
}

int run(std::vector<std::string_view> chosen) {
  // As in a long-running peer, freed memory is used again. Otherwise page faults would dominate every contestant.
  constexpr int kKeptBytes = 1 << 25;
  mallopt(M_MMAP_THRESHOLD, kKeptBytes);
  mallopt(M_TRIM_THRESHOLD, 8 * kKeptBytes);

  const std::vector<std::pair<std::string_view, void (*)()>> tables{{"speed", speed},         {"cold", cold},
                                                                    {"yardstick", yardstick}, {"cliff", cliff},
                                                                    {"density", density},     {"ranks", ranks}};
  if (chosen.empty()) {
    for (const auto& table : tables) chosen.push_back(table.first);
  }
  fmt::print("Kernel: {}\n", field::kernel().name);
  for (const std::string_view name : chosen) {
    const auto table = std::ranges::find_if(tables, [&](const auto& entry) { return entry.first == name; });
    if (table == tables.end()) {
      fmt::print(stderr, "There is no table '{}': choose speed, cold, yardstick, cliff, density or ranks.\n", name);
      return 2;
    }
    table->second();
  }
  return 0;
}

}  // namespace
}  // namespace kestrel::bench

int main(int argc, char** argv) { return kestrel::bench::run({argv + 1, argv + argc}); }
