// Which machine the operator means, and which machines a revocation lists.
#include "app/cli/known_machines.hpp"

#include <gmock/gmock.h>

#include "tests/trust/office.hpp"

namespace kestrel::cli {
namespace {

using namespace trust::testing;
using enum trust::Standing;

KnownMachines known(const Machines& machines, std::set<trust::Key> answering = {}) {
  trust::Acquaintances met;
  for (const trust::Acquaintance& machine : machines) met.add(machine);
  return {met, after(fresh(), {.join = id("join"), .listed = {id("member")}, .revoked = {id("thief")}}),
          std::move(answering)};
}

TEST(KnownMachines, AWaitingOneIsMeantByAMembersNameOnlyWhileThatMemberIsSilent) {
  const Machines twins{{id("member"), "laptop"}, {id("other"), "Laptop"}};
  EXPECT_EQ(ids_of(known(twins).find({"laptop"}, admitted).value()), trust::Keys{id("other")});
  EXPECT_FALSE(known(twins, {id("member")}).find({"laptop"}, admitted));
  EXPECT_FALSE(known({{id("thief"), "laptop"}, {id("other"), "laptop"}}).find({"laptop"}, admitted));
}

TEST(KnownMachines, ANameCannotPassForAnothersId) {
  const std::string whole = to_hex(id("member")), start = whole.substr(0, 8);
  const KnownMachines machines = known({{id("one"), whole}, {id("two"), start}});
  EXPECT_EQ(ids_of(machines.find({whole}, revoked).value()), trust::Keys{id("member")});
  EXPECT_FALSE(machines.find({start}, revoked));
}

TEST(KnownMachines, OnlyTheCurrentJoinKeyMakesANewcomer) {
  Machines machines{{id("no ticket")}};
  for (const char* voucher : {"join", "earlier join", "member", "thief"}) {
    const std::string name = std::string("by ") + voucher;
    machines.push_back({id(name), name, ticket(name, voucher)});
  }
  EXPECT_EQ(ids_of(known(machines).newcomers()), trust::Keys{id("by join")});
}

}  // namespace
}  // namespace kestrel::cli
