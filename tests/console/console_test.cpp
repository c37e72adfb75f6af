#include "app/console/console.hpp"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "app/console/csv.hpp"
#include "app/console/metrics.hpp"
#include "tests/verdict/views.hpp"

namespace kestrel::console {
namespace {

using testing::HasSubstr;
using verdict::fetching, verdict::peer, verdict::settled, verdict::verified;

struct ConsoleTest : testing::Test, Source {
  std::optional<node::NodeStatus> status() override { return node::NodeStatus{.neighbours = 7}; }
  std::optional<census::View> view(bool /*live*/) override { return ++views, fleet; }

  Response get(std::string path, std::multimap<std::string, std::string> query = {}) {
    return console.respond(now += 1s, {std::move(path), std::move(query)});
  }
  nlohmann::json json(std::multimap<std::string, std::string> query = {}) {
    return nlohmann::json::parse(get("/fleet.json", std::move(query)).body);
  }

  std::optional<census::View> fleet = settled(
      {peer("Alpha", {verified()}, 0s, "east"), peer("beta", {fetching(0.5, 0, census::Phase::disk_full)}, 0s, "")});
  Console console{*this};
  Time now{};
  int views = 0;
};

TEST_F(ConsoleTest, ASearchNarrowsTheListButNeverTheVerdict) {
  for (const auto& filter : {std::pair("search", "aLP"), {"search", "verified"}}) {
    const auto answer = json({filter});
    EXPECT_EQ(answer["peers"].size(), 1);
    EXPECT_EQ(answer["peers"][0]["name"], "Alpha");
    EXPECT_EQ(answer["verdict"], "no_go");
  }
  EXPECT_EQ(json({{"search", "disk full"}})["peers"][0]["name"], "beta");
  EXPECT_EQ(json({{"limit", "1"}})["matching"], 2);
  EXPECT_EQ(json({{"limit", "1"}, {"skip", "1"}})["peers"][0]["name"], "Alpha");
}

TEST_F(ConsoleTest, ASiteIsJudgedByItself) {
  EXPECT_EQ(json({{"expect", "1"}, {"site", "East"}})["verdict"], "go");
  EXPECT_EQ(json({{"expect", "2"}, {"site", "east"}})["verdict"], "no_go");
  EXPECT_EQ(json({{"expect", "1"}, {"site", ""}})["verdict"], "no_go");
  fleet->rows[0].unheard_for = 1min;
  EXPECT_EQ(json({{"expect", "1"}, {"site", "east"}})["off_longest_s"], 60);
  EXPECT_EQ(json({{"expect", "1"}, {"site", "east"}, {"live", "1"}})["verdict"], "no_go");
}

TEST_F(ConsoleTest, EveryFormSaysWhyThereIsNoGo) {
  EXPECT_EQ(json({{"expect", "1"}})["reasons"][0], "peer_not_ready");
  EXPECT_THAT(get("/metrics/fleet", {{"expect", "1"}}).body,
              AllOf(HasSubstr("_fleet_go 0"), HasSubstr(R"({reason="peer_not_ready"} 1)"),
                    HasSubstr(R"({state="disk_full"} 1)")));
}

TEST_F(ConsoleTest, RefusesAGoalThatItDoesNotUnderstand) {
  EXPECT_EQ(get("/fleet.json", {{"expect", "5k"}}).status, 400);
  EXPECT_EQ(get("/fleet.json", {{"expect", "-1"}}).status, 400);
  EXPECT_EQ(get("/fleet.json", {{"expected", "5"}}).status, 400);
  EXPECT_EQ(get("/fleet.json", {{"state", "stuck"}}).status, 400);
}

TEST_F(ConsoleTest, GivesNoOldAnswerWhenThePeerHasStopped) {
  EXPECT_EQ(get("/fleet.json").status, 200);
  fleet.reset();
  EXPECT_EQ(get("/fleet.json").status, 503);
}

TEST_F(ConsoleTest, OwnMetricsDoNotMakeTheFleetReport) {
  EXPECT_THAT(get("/metrics").body, HasSubstr("\nkestrel_neighbours 7\n"));
  EXPECT_EQ(views, 0);
}

TEST_F(ConsoleTest, AnyTextStaysText) {
  fleet =
      settled({peer("\"\n\xff", {verified()}, 0s, "a\"} 1\nx\\\xff"), peer("b", {verified()}, 0s, "a\"} 1\nx\\\xfe")});
  EXPECT_EQ(json()["peers"][1]["name"], "\"\n\uFFFD");
  const std::string metrics = get("/metrics/fleet").body;
  EXPECT_THAT(metrics, HasSubstr(R"(kestrel_site_peers{site="a\\\"} 1\\nx\\\\\\xff"} 1)"));
  EXPECT_THAT(metrics, HasSubstr(R"(kestrel_site_peers{site="a\\\"} 1\\nx\\\\\\xfe"} 1)"));
}

TEST(Metrics, AStalledSiteHasNoTimeLeft) {
  const verdict::Assessment all =
      verdict::assess(settled({peer("a", {verified()}, 0s, "base"),
                               peer("b", {fetching(0.5, 0, census::Phase::no_holder)}, 0s, "camp")}),
                      {});
  EXPECT_THAT(fleet_metrics(all),
              AllOf(HasSubstr("left_seconds{site=\"base\"} 0\n"), HasSubstr("left_seconds{site=\"camp\"} nan\n")));
}

TEST(History, StaysBoundedAndKeepsItsStart) {
  History history;
  for (Time now{}; now < Time{48h}; now += 2s) history.add(now, {.peers = 1});
  EXPECT_LE(history.points().size(), History::kPointsMax);
  EXPECT_EQ(history.points().front().at, Time{});
  EXPECT_GT(history.points().back().at, Time{47h});
}

TEST(Csv, ANameStaysText) {
  const verdict::Goal goal{.roster = {{"=1+1"}, {"a,\"b"}}};
  EXPECT_THAT(to_csv(verdict::assess(settled({peer("=1+1", {verified()})}), goal)),
              AllOf(HasSubstr(R"("a,""b","",missing,)"), HasSubstr(R"("'=1+1","camp",verified,100,0,)")));
}

TEST(Csv, OnlyANameThatASpreadsheetWouldChangeIsMarkedAndARosterReadsItBack) {
  const auto check = [](const std::string& name, const std::string& mark) {
    const std::string csv = to_csv(verdict::assess(settled({peer(name, {verified()})}), {}));
    EXPECT_THAT(csv, HasSubstr("\n\"" + mark + name + "\","));
    EXPECT_EQ(verdict::parse_roster(as_bytes(csv)).value().machines.at(0).name, name);
  };
  for (const char* name : {"007", "3.10", "12e3", "1-2", "MAR1", "sept-2", "True", "8:30 pm", "@x", "-a", "'t"})
    check(name, "'");
  for (const char* name : {"laptop-7", "7th-camp", "marta", "h\u00f4pital"}) check(name, "");
}

TEST_F(ConsoleTest, WhoeverWillFinishLastComesFirst) {
  fleet = settled({peer("sooner", {fetching(0.1, 7500)}, 0s, "a"), peer("later", {fetching(0.4, 3300)}, 0s, "b")});
  EXPECT_EQ(json()["peers"][0]["name"], "later");
  EXPECT_EQ(json()["sites"][0]["name"], "b");
}

TEST(OwnHost, IsNeverANameThatAStrangerControls) {
  const std::vector<std::string> names{"hq-laptop"};
  for (const char* host : {"127.0.0.1:8080", "[::1]:8080", "10.1.2.3", "localhost:1", "LOCALHOST", "HQ-laptop:80"}) {
    EXPECT_TRUE(is_own_host(host, names)) << host;
  }
  for (const char* host :
       {"", "evil.example", "localhost.evil.example", "127.0.0.1.evil.example:80", "hq-laptop.example"}) {
    EXPECT_FALSE(is_own_host(host, names)) << host;
  }
}

}  // namespace
}  // namespace kestrel::console
