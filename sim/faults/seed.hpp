// One trial of mixed faults, all of it drawn from one number.
#pragma once

#include <map>
#include <ostream>
#include <string>
#include <vector>

namespace kestrel::sim {

// From this seed on, bundles have symbols of the size that `publish` gives them. Lower seeds draw smaller ones.
constexpr int kFirstFullSizeSeed = 100'000;
// From this mixed seed on, every site has a channel, and every path is narrow.
constexpr int kFirstNarrowSeed = 200'000;

struct SeedOptions {
  std::vector<std::string> only;  // names from situations(). Empty lets the seed choose
  std::ostream* history = nullptr;
  bool on_channel = false;     // each site shares one, so its peers cast
  bool behind_relays = false;  // the camp is
  bool broadcast = false;      // as on_channel, and the first source broadcasts
  bool mixed = false;          // see mixed.hpp. Such a seed chooses all for itself
  bool aged = false;           // as mixed, with what ageing.hpp adds
};

struct SeedOutcome {
  std::vector<std::string> violations;
  std::map<std::string, int> struck;  // how often each situation arose
  double calm_s = 0;                  // from the end of the faults until all had finished
};

// Each kind of fault, and each kind of fleet, such as "liars" and "nats".
std::vector<std::string> situations();
SeedOutcome run_seed(std::uint64_t seed, const SeedOptions& options = {});

}  // namespace kestrel::sim
