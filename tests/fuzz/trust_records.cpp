// Trust records. The input is also cut into entries that the fleet's keys sign, so that the rules behind the signatures
// run. What follows from those must not depend on their order.
#include <cstdlib>

#include "fleet/verdict/terms.hpp"
#include "tests/trust/office.hpp"

using namespace kestrel;
using namespace trust::testing;

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static const std::array keys{secret("first"), secret("branch"), secret("recovery"), secret("laptop")};
  static const std::array ids{id("first"), id("branch"), id("recovery"), id("laptop")};
  static const trust::SharedRecords start = recovered(fresh(), {.publisher = ids[1]});
  static const crypto::Signature charter = trust::sign_charter(keys[0], ids[2]);
  std::ignore = start->merged({data, size});

  Reader raw({data, size});
  if (const trust::Settings settings = trust::read_settings(raw); raw.ok()) {
    const Bytes bytes = trust::encode_settings(settings);
    if (Reader again(bytes); trust::read_settings(again) != settings) std::abort();
    const auto records = start->after({.settings = settings}, keys[0]).value_or(start);
    std::ignore = verdict::Terms::of(*records, "a", ids[3], "b").mark();
  }

  std::vector<trust::SharedRecords> made{start};
  for (Reader in({data, size}); in.left() > 0 && made.size() < 8;) {
    const auto any = [&] { return ids.at(in.u8() % ids.size()); };
    const unsigned bits = in.u8(), signer = bits % keys.size();
    trust::Decision decision{.listed = {any()}};
    if ((bits & 4) != 0) decision.join = any();
    if ((bits & 8) != 0) decision.revoked = {any()};
    if (signer == 2) decision.charter = charter;
    if ((bits & 16) != 0) decision.retired = any();
    if ((bits & 32) != 0) decision = {.settings = {{{.knob = trust::Knob{in.u8()}}, trust::Value{bits}}}};
    made.push_back(made[in.u8() % made.size()]->after(decision, keys.at(signer)).value_or(start));
  }
  trust::SharedRecords forwards = start, backwards = start;
  for (const auto& one : made) forwards = forwards->merged(one->bytes()).value();
  std::reverse(made.begin(), made.end());
  for (const auto& one : made) backwards = backwards->merged(one->bytes()).value();
  if (forwards->summary() != backwards->summary()) std::abort();
  for (const auto& one : made) {
    if (!forwards->covers(one->basis())) std::abort();
  }
  return 0;
}
