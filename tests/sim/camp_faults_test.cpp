// Once the faults have stopped, every machine that can reach a holder by any path finishes. All times are virtual.
#include "sim/faults/patching.hpp"
#include "tests/sim/camp.hpp"

namespace kestrel::sim {
namespace {

// Machines are killed, frozen, cut off, paused and capped, while three bundles are published again and again.
class Upheaval {
 public:
  Upheaval(Camp& camp, Random& random) : camp_(camp), random_(random) {
    trees_[RealContent::kName] = camp.trial.content.first();
    trees_["software"] = make_tree({.bytes = 1'600'000, .files = 4, .compressible_percent = 40}, random);
    trees_["records"] = make_tree({.bytes = 80'000, .files = 4}, random);
    for (const auto& [name, tree] : trees_) publish(name);
  }

  void run_for(Duration duration) {
    for (const Time end = camp_.fleet.now() + duration; camp_.fleet.now() < end;) {
      camp_.fleet.run_for(from_seconds(3 * random_.uniform()));
      random_.chance(0.25) ? publish(std::next(trees_.begin(), static_cast<int>(random_.below(3)))->first) : strike();
    }
    camp_.fleet.run_for(kLongest);
  }

 private:
  static constexpr Duration kLongest = 8s;

  void publish(const std::string& name) {
    FileTree& tree = trees_.at(name);
    std::uint64_t bytes = 0;
    for (const auto& [path, item] : tree) bytes += item.bytes.size();
    random_.chance(0.5) ? change_tree(tree, bytes / 4, random_) : void(tree = sprinkled(tree, random_, bytes / 20));
    camp_.publish(name, tree, std::array{0, 0, 1, 5}.at(random_.below(4)));
  }

  void strike() {
    Simulation& fleet = camp_.fleet;
    const auto host = static_cast<std::uint32_t>(random_.below(fleet.hosts().size() + 2) % fleet.hosts().size());
    if (fleet.now() <= well_at_[host]) return;
    const double seconds = random_.uniform() * to_seconds(kLongest);
    well_at_[host] = fleet.now() + from_seconds(seconds) + 1s;
    if (const std::uint64_t kind = random_.below(5); kind < 3) {
      fleet.apply(
          {.action = std::array{Action::kill, Action::pause, Action::cut}.at(kind), .for_s = seconds, .hosts = {host}});
    } else {
      const std::uint64_t cap = std::array{8'000, 25'000, 125'000}.at(random_.below(3));
      steer(fleet, host,
            kind == 3             ? census::Limits{.paused = true}
            : random_.chance(0.5) ? census::Limits{.up = cap}
                                  : census::Limits{.down = cap});
      fleet.at(fleet.now() + from_seconds(seconds), [&fleet, host] { steer(fleet, host, {}); });
    }
  }

  Camp& camp_;
  Random& random_;
  std::map<std::string, FileTree> trees_;
  std::map<std::uint32_t, Time> well_at_;
};

class ACamp : public testing::TestWithParam<int> {};

// One copy of everything takes the link under 25 s.
TEST_P(ACamp, FinishesSoonAfterItsFaultsHaveStopped) {
  Random random(Random::mix(GetParam()));
  Camp camp({.seed = random.next(),
             .box = random.chance(0.7) ? Role::relay : Role::peer,
             .laptops = std::array{3U, 5U, 8U}.at(random.below(3)),
             .loss_percent = std::array{0.0, 20.0, 30.0}.at(random.below(3)),
             .mb = 4});
  Upheaval(camp, random).run_for(40s);
  expect_settles(camp.trial, 90s);
}

INSTANTIATE_TEST_SUITE_P(Seed, ACamp, testing::Range(0, 12));

}  // namespace
}  // namespace kestrel::sim
