#include "swarm/site/locality.hpp"

#include <gtest/gtest.h>

namespace kestrel::site {
namespace {

// The longest round trip, in whole milliseconds, at which such a peer is near. Zero if there is none.
int limit_ms(const Locality& locality, const std::string& label, bool vouched_for = false) {
  int ms = 10'000;
  while (ms > 0 && !locality.is_near(label, ms * 1ms, vouched_for)) --ms;
  return ms;
}

TEST(Locality, GoesByRoundTripAloneUnlessBothHaveLabels) {
  EXPECT_EQ(limit_ms(Locality(""), "camp", true), 24);
  EXPECT_EQ(limit_ms(Locality("camp"), "", true), 24);
  EXPECT_EQ(limit_ms(Locality("camp"), "hq", true), 0);
}

TEST(Locality, LetsALabelStretchAsFarAsTheOutsidersJustifyAndNoFurther) {
  Locality locality("camp");
  EXPECT_EQ(limit_ms(locality, "camp"), 49);
  locality.add_sample("hq", 8s);
  EXPECT_EQ(limit_ms(locality, "camp"), 149);
  locality.add_sample("hq", 300ms);
  EXPECT_EQ(limit_ms(locality, "camp"), 99);
  locality.add_sample("", 30ms);
  EXPECT_EQ(limit_ms(locality, "camp"), 49);
}

TEST(Locality, IgnoresALabelThatTheOnlyOutsidersShare) {
  Locality locality("image");
  locality.add_sample("image", 600ms);
  EXPECT_EQ(limit_ms(locality, "image", true), 24);
  locality.add_sample("hq", 600ms);
  EXPECT_EQ(limit_ms(locality, "image"), 149);
}

bool has_edge(Locality locality, const std::string& label, std::initializer_list<Duration> rtts) {
  std::vector<Locality::Sample> samples;
  for (const Duration rtt : rtts) samples.push_back({label, rtt});
  locality.find_edge(samples);
  return locality.has_edge();
}

TEST(Locality, FindsNoSiteAmongPeersAtAllDistances) {
  EXPECT_FALSE(has_edge(Locality(""), "", {12ms, 20ms, 22ms, 30ms, 70ms}));
  EXPECT_FALSE(has_edge(Locality("town"), "town", {12ms, 32ms, 46ms, 60ms}));
  EXPECT_TRUE(has_edge(Locality(""), "", {3ms, 4ms, 22ms, 30ms}));
  EXPECT_TRUE(has_edge(Locality(""), "", {20ms, 21ms, 22ms}));
  EXPECT_FALSE(has_edge(Locality(""), "", {20ms, 22ms}));
  Locality camp("camp");
  camp.add_sample("hq", 60ms);
  EXPECT_TRUE(has_edge(camp, "camp", {12ms, 32ms, 46ms, 60ms}));
}

TEST(Locality, LeavesOutAnUnlabelledPeerThatIsMuchFurtherThanTheClosest) {
  Locality locality("");
  locality.add_sample("", 12ms);
  EXPECT_EQ(limit_ms(locality, "", false), 17);
  locality.add_sample("", 1ms);
  EXPECT_EQ(limit_ms(locality, "", false), 9);
}

TEST(Locality, TakesAMembersWordOnlyWithinASiteThatItHasMeasuredAndOnlySoFar) {
  Locality locality("camp");
  locality.add_sample("camp", 100ms);
  EXPECT_EQ(limit_ms(locality, "camp", true), 49);
  locality.add_sample("camp", 2ms);
  EXPECT_EQ(limit_ms(locality, "camp", true), 299);
  EXPECT_EQ(limit_ms(locality, "camp", false), 49);
}

}  // namespace
}  // namespace kestrel::site
