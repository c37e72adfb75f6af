#include "bench/layouts/transfer.hpp"

#include <cmath>
#include <stdexcept>
#include <utility>

#include "bench/codec/cpu_time.hpp"
#include "net/netem/link.hpp"
#include "tests/code/holder.hpp"

namespace kestrel::bench {
namespace {

// The first round stops a little short, so that luck is not waste. Later rounds ask for it all.
constexpr double kFirstRoundShare = 0.95;
constexpr std::size_t kPacketsBetweenMemorySamples = 64;

class Transfer {
 public:
  Transfer(const Trial& trial, std::uint64_t seed)
      : trial_(trial), seed_(seed), random_(seed), loss_(trial.loss, trial.burst) {}

  // Segments meet only on the link. So a blind run draws the link's history first, as far as any segment needs it,
  // and each segment then takes its part in turn: one is open at a time.
  Outcome run() {
    const std::uint32_t segment_symbols = trial_.segment_groups * trial_.geometry.own;
    for (std::uint32_t first = 0; first < kFileSymbols; first += segment_symbols) {
      const std::uint32_t bytes = std::min(segment_symbols, kFileSymbols - first) * trial_.geometry.symbol_bytes;
      code::Holder holder(trial_.geometry, bytes, Random::mix(seed_ * kFileSymbols + first + 1));
      const std::unique_ptr<Receiver> receiver = Receiver::make(trial_.method, trial_.geometry, bytes);
      if (trial_.schedule == Schedule::feedback) {
        send_in_rounds(holder, *receiver);
      } else {
        send_blind(holder, *receiver, first / trial_.geometry.own);
      }
      if (!holder.matches(receiver->bytes())) throw std::logic_error("a decoded segment differs from its source");
      outcome_.row_operations += static_cast<double>(receiver->row_operations()) / kFileSymbols;
      ++segments_;
    }
    return summary();
  }

 private:
  struct Arrival {
    std::uint64_t time;
    std::uint32_t group;
  };

  void send(std::uint32_t group) {
    ++sent_;
    if (!loss_.strikes(random_)) arrivals_.push_back({sent_, group});
  }

  void send_blind(code::Holder& holder, Receiver& receiver, std::uint32_t first_group) {
    const std::uint32_t file_groups = divide_up(kFileSymbols, trial_.geometry.own);
    std::vector<Arrival> batch;
    for (std::size_t next = 0; !receiver.done(); ++next) {
      while (next == arrivals_.size()) {
        send(trial_.schedule == Schedule::random ? random_.below(file_groups) : sent_ % file_groups);
      }
      const Arrival arrival = arrivals_[next];
      if (arrival.group < first_group || arrival.group >= first_group + holder.layout().groups()) continue;
      batch.push_back({arrival.time, arrival.group - first_group});
      if (batch.size() == kPacketsBetweenMemorySamples) deliver(holder, receiver, std::exchange(batch, {}));
    }
  }

  void send_in_rounds(code::Holder& holder, Receiver& receiver) {
    for (double share = kFirstRoundShare; !receiver.done(); share = 1, ++rounds_) {
      std::vector<double> quota;
      for (const std::uint16_t need : receiver.need()) quota.push_back(std::ceil(share * need / (1 - trial_.loss)));
      const std::size_t first = arrivals_.size();
      const auto turns = static_cast<std::uint32_t>(std::ranges::max(quota));
      for (std::uint32_t turn = 0; turn < turns; ++turn) {
        for (std::uint32_t g = 0; g < quota.size(); ++g) {
          if (turn < quota[g]) send(g);
        }
      }
      for (auto rest = std::span(arrivals_).subspan(first); !rest.empty();) {
        const std::size_t count = std::min(rest.size(), kPacketsBetweenMemorySamples);
        deliver(holder, receiver, rest.first(count));
        rest = rest.subspan(count);
      }
    }
  }

  // In batches, because reading the CPU clock costs more than a packet does.
  void deliver(code::Holder& holder, Receiver& receiver, std::span<const Arrival> batch) {
    std::vector<code::Packet> packets;
    for (const Arrival& arrival : batch) packets.push_back(holder.mix(arrival.group));
    cpu_seconds_ += cpu_seconds([&] {
      for (std::size_t i = 0; i < batch.size() && !receiver.done(); ++i) {
        const std::uint32_t solved = receiver.solved();
        if (receiver.add(packets[i].view())) useful_at_.push_back(batch[i].time);
        decoded_at_.insert(decoded_at_.end(), receiver.solved() - solved, batch[i].time);
      }
    });
    const double held = static_cast<double>(receiver.memory_bytes()) / static_cast<double>(holder.segment().size());
    outcome_.segment_memory = std::max(outcome_.segment_memory, held);
  }

  Outcome summary() {
    std::ranges::sort(decoded_at_);
    std::ranges::sort(useful_at_);
    // A blind sender stops when the file is done. With feedback it cannot recall the rest of a round.
    const std::uint64_t end = trial_.schedule == Schedule::feedback ? sent_ : decoded_at_.back();
    const auto received = std::ranges::count_if(arrivals_, [&](const Arrival& arrival) { return arrival.time <= end; });
    const auto tail = [](const std::vector<std::uint64_t>& times) {
      return 1 - static_cast<double>(times[times.size() * 99 / 100 - 1]) / static_cast<double>(times.back());
    };
    outcome_.waste = static_cast<double>(received) / kFileSymbols - 1;
    outcome_.tail_decoded = tail(decoded_at_);
    outcome_.tail_rank = tail(useful_at_);
    outcome_.rounds = static_cast<double>(rounds_) / segments_;
    outcome_.cpu_ms_per_mb = 1e9 * cpu_seconds_ / kFileSymbols / trial_.geometry.symbol_bytes;
    constexpr std::uint32_t kStep = kFileSymbols / 1000;
    for (std::uint32_t i = kStep; i <= kFileSymbols; i += kStep)
      outcome_.sent_by_permille.push_back(decoded_at_[i - 1]);
    return outcome_;
  }

  Trial trial_;
  std::uint64_t seed_;
  Random random_;  // for the link alone, so that blind trials of one seed see the same losses
  netem::Loss loss_;
  std::uint64_t sent_ = 0;
  std::vector<Arrival> arrivals_;
  std::vector<std::uint64_t> useful_at_;
  std::vector<std::uint64_t> decoded_at_;  // one for each symbol
  std::uint32_t segments_ = 0;
  std::uint32_t rounds_ = 0;
  double cpu_seconds_ = 0;
  Outcome outcome_;
};

}  // namespace

Outcome run(const Trial& trial, std::uint64_t seed) { return Transfer(trial, seed).run(); }

}  // namespace kestrel::bench
