#include "fleet/verdict/roster.hpp"

#include <set>

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace kestrel::verdict;
  const auto roster = parse_roster({data, size});
  if (!roster) return 0;
  std::set<std::string> names;
  for (const Machine& machine : roster->machines) {
    if (machine.name.empty() || !names.insert(key_of(machine.name)).second) __builtin_trap();
  }
  if (names.empty()) __builtin_trap();
  return 0;
}
