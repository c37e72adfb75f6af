#include "sim/faults/patching.hpp"

namespace kestrel::sim {

namespace {
constexpr std::size_t kCutsOfHostMax = 4;
constexpr double kCutChance = 0.4;
constexpr std::uint64_t kCallsMax = 30;
}  // namespace

FileTree sprinkled(FileTree tree, Random& random, std::uint64_t gap, std::size_t length) {
  for (auto& [path, file] : tree) {
    for (std::uint64_t at = random.below(gap); at < file.bytes.size(); at += gap / 2 + random.below(gap)) {
      for (std::uint8_t& byte : std::span(file.bytes).subspan(at, std::min(length, file.bytes.size() - at)))
        byte = random.next();
    }
  }
  return tree;
}

Ambush::Ambush(Trial& trial, std::uint64_t seed) : trial_(trial), random_(seed) {
  for (const std::uint32_t host : trial.honest()) trial.fleet.host(host).taps.push_back(this);
}

bool Ambush::on_notice(Time /*now*/, Host& host, store::Notice& notice) {
  const auto* stored = std::get_if<store::Stored>(&notice);
  const bool is_step = std::holds_alternative<store::Held>(notice) ||
                       (stored != nullptr && trial_.content.truth(stored->version).head->patch);
  if (!is_step || struck_.count(host.index()) == kCutsOfHostMax) return true;
  if (!random_.chance(kCutChance) || !armed_.insert(host.index()).second) return true;
  trial_.storage(host.index()).disk.cut_power_after(random_.below(kCallsMax));
  return true;
}

void publish_patches(Trial& trial, Random& random) {
  for (std::uint64_t left = 1 + random.below(3); left > 0; --left) {
    const FileTree& last = trial.content.newest(RealContent::kName).tree;
    trial.publish(0, RealContent::kName, sprinkled(last, random, 100 + random.below(1000)));
  }
}

void go_back(Trial& trial, Random& random, Duration after) {
  publish_patches(trial, random);
  trial.fleet.at(trial.fleet.now() + after, [&trial] {
    const Time now = trial.fleet.now();
    Host& source = trial.fleet.host(0);
    trial.storage(0).set_time(now);
    const Result<bundle::SignedHead> head = trial.content.roll_back(trial.storage(0), RealContent::kName);
    if (!head) return trial.history.record(now, source, "publish_refused", {{"reason", head.error().message}});
    trial.history.record(now, source, "published", version_fields(*head));
    source.kill(now, true);
    source.start_at(now);
  });
}

}  // namespace kestrel::sim
