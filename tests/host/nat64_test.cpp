#include "app/host/nat64.hpp"

#include <gtest/gtest.h>

namespace kestrel::host {
namespace {

link::Address at(const char* host, std::uint16_t port = 7400) { return literal_address({host, port}).value(); }

// The results are the examples of RFC 6052, section 2.4.
TEST(Nat64, TakesThePrefixOfAnyLengthFromTheSample) {
  for (const auto& [sample, result] : {std::pair{"2001:db8:c000:aa::", "2001:db8:c000:221::"},
                                       {"2001:db8:1c0:0:aa::", "2001:db8:1c0:2:21::"},
                                       {"2001:db8:122:c000:0:aa00::", "2001:db8:122:c000:2:2100::"},
                                       {"2001:db8:122:3c0:0:aa::", "2001:db8:122:3c0:0:221::"},
                                       {"2001:db8:122:344:c0:0:aa00:0", "2001:db8:122:344:c0:2:2100::"},
                                       {"64:ff9b::192.0.0.170", "64:ff9b::192.0.2.33"}}) {
    EXPECT_EQ(through_nat64(at("192.0.2.33"), at(sample, 53)), at(result)) << sample;
  }
}

TEST(Nat64, IsNotFoundInAnyOtherAnswer) {
  for (const char* sample : {"192.0.0.170", "2001:db8::1"})
    EXPECT_EQ(through_nat64(at("192.0.2.33"), at(sample)), std::nullopt) << sample;
}

}  // namespace
}  // namespace kestrel::host
