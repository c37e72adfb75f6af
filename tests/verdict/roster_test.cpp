// Rosters as people save them.
#include "fleet/verdict/roster.hpp"

#include <gmock/gmock.h>

namespace kestrel::verdict {
namespace {

using namespace std::string_view_literals;
using testing::HasSubstr;

// The names with their sites, or the error.
std::string read(std::string_view file) {
  const auto roster = parse_roster(as_bytes(file));
  if (!roster) return roster.error().message;
  std::string text;
  for (const Machine& machine : roster->machines)
    text +=
        machine.name + (machine.site ? '@' + *machine.site : "") + (machine.id.empty() ? "" : '=' + machine.id) + '/';
  return text;
}

TEST(Roster, IsTheSameHoweverItWasSaved) {
  for (const std::string_view file :
       {"c1\nc2\n"sv, "c1\r\nc2"sv, "c1\rc2\r"sv, "\ufeffc1\r\n\r\n c2\u00a0\r\n"sv, "\"c1\"\n\"c2\"\n"sv,
        "# The convoy, \"north\nc1\n#\nc2\n"sv, "c1,,\nc2,,\n,,\n"sv, ";c1\n;c2\n"sv, "\"c1\",\n\"c2\",\n"sv,
        "Host Name\nc1\nc2\n"sv, "MACHINES\nc1\nc2\n"sv, "name,owner\nc1,\"Doe, J\"\nc2,\"two\n# lines\"\n"sv,
        "#;Laptop;Owner\n1;c1;Doe, J\n2;c2;Jos\xe9\n"sv, "owner\tcomputer_name\n\tc1\n15\" screen\tc2\n"sv,
        "sep=;\r\n\"Name\";\"Owner\"\r\n\"c1\";\"a;b\"\r\n\"c2\";\"\"\r\n"sv, "# Convoy,,\n\nname,a,b\nc1\nc2,,x\n"sv,
        "\xff\xfe"
        "c\0001\0\r\0\n\0c\0002\0"sv,
        "\xfe\xff\0c\0001\0\n\0c\0002"sv}) {
    EXPECT_EQ(read(file), "c1/c2/") << file;
  }
}

TEST(Roster, LeavesOutACommentThatASpreadsheetHasQuoted) {
  for (const char* file :
       {"\"# North, convoy\",\nname,owner\nc1,\nc2,\"Doe, J\"\n", "\"# North, convoy\"\nc1\nc2\n",
        "\"# North; \"\"A\"\"\nconvoy\";\r\nname;owner\r\nc1;\r\nc2;x\r\n", "\"# North, convoy\",\nc1,\n\"c2\"\n",
        "\"#\",\"Name\"\n\"1\",\"c1\"\n\"#\"\n# lost,c9\n\"2\",\"c2\"\n"}) {
    EXPECT_EQ(read(file), "c1/c2/") << file;
  }
}

TEST(Roster, TakesIdsFromAColumnThatHasSome) {
  for (const char* file : {"name,id\nc1,00112233445566aa\nc2\n", "Name; Kestrel ID\nc1; '00112233445566AA \nc2;\n",
                           "ID,name,id\n100234,c1,00112233445566aa\n100235,c2,\n"}) {
    EXPECT_EQ(read(file), "c1=00112233445566aa/c2/") << file;
  }
  const std::string_view numbered = "ID,name\n100234,c1\n100235,c2\n";
  EXPECT_EQ(read(numbered), "c1/c2/");
  EXPECT_TRUE(parse_roster(as_bytes(numbered)).value().has_idle_ids);
  EXPECT_THAT(read("name,id\nc1,00112233445566aa\nc2,1.23457E+15\n"), HasSubstr("line 3, which is not an id"));
  EXPECT_THAT(read("name,id,id\nc1,00112233445566aa,00112233445566bb\n"), HasSubstr("two columns of ids"));
}

TEST(Roster, HasANameTwiceOnlyWithDifferentIds) {
  const std::string first = "name,id\npc,00112233445566aa\n";
  EXPECT_EQ(read(first + "pc,00112233445566bb"), "pc=00112233445566aa/pc=00112233445566bb/");
  for (const std::string& file : {first + "pc", first + "pc,00112233445566aa77", "name,id\npc\n" + first.substr(8)})
    EXPECT_THAT(read(file), HasSubstr("twice")) << file;
}

TEST(Roster, KeepsWhatMayBeAName) {
  EXPECT_EQ(read("laptop\nhost\n#3\nWard 2\n\"a,b\"\n007"), "laptop/host/#3/Ward 2/a,b/007/");
  EXPECT_EQ(read("\xff\xfe\xe9\0\x3d\xd8\x9a\xde"sv), "\u00e9\U0001f69a/");
}

TEST(Roster, TakesNoLetteredMachineForAHeading) {
  for (const std::string first : {"laptop-s", "pc_s", "Host S", "host-", "#host", "de-vice", "LaptopS"})
    EXPECT_EQ(read(first + "\nLaptopT"), first + "/LaptopT/");
  EXPECT_THAT(read("laptop-s,north\nlaptop-t,north"), HasSubstr("no heading"));
}

TEST(Roster, MayHaveATitleThatIsLongerThanAnyName) {
  for (const char* file :
       {"Convoy roster,\n,\nName,Owner\nc1,Ada\nc2,\n", "Convoy roster\nAs of May 3\n\nName\nc1\nc2"})
    EXPECT_EQ(read(file), "c1/c2/") << file;
  EXPECT_THAT(read("Base Camp\nName\nTruck 8"), HasSubstr("line 1 may name a machine"));
  EXPECT_THAT(read("Triage tent,\n,\nName,Owner\nSupply tent,Ada\n"), HasSubstr("line 1 may name a machine"));
}

TEST(Roster, SaysWhatItPassedOver) {
  EXPECT_THAT(parse_roster(as_bytes("The convoy\n\nHostname\n# 3\n\"# 4\"\nc1"sv)).value().passed_over,
              testing::ElementsAre("# 3", "# 4", "hostname", "the convoy"));
}

TEST(Roster, MayGiveSites) {
  for (const std::string heading : {"Site", "Site #", "_site:"})
    EXPECT_EQ(read(heading + ",Name\neast,c1\n,c2\n"), "c1@east/c2/");
}

TEST(Roster, IsRefusedWithTheCause) {
  const std::vector<std::pair<std::string_view, const char*>> cases{
      {"", "names no machine"},
      {"name\n\n", "names no machine"},
      {"c1\n\n\u00c9cole\ne\u0301COLE\n", "twice, in lines 3 and 4"},
      {"Name,Hostname\nAda,c1\n", "ambiguous: the machines' names could be in the column"},
      {"c1,east\nhost,west\nc3,west\n", "ambiguous: line 1 has several columns"},
      {"c0,,\nname,a,b\nc1\n", "ambiguous: line 1 may name a machine"},
      {"Truck 8,\nname,site\nc1,\n", "ambiguous: line 1 may name a machine"},
      {"name,site\n\"# 3\",east\nc1,\n", "line 2 could be a comment or a machine"},
      {"c1 ; c2\n", "ambiguous: line 1"},
      {"name,site,Site\nc1,a,b\n", "two columns of sites"},
      {"name,owner\nc1,Ada\n,Bo\n", "no machine's name in line 3"},
      {"owner,name\nDoe, J,c1\n", "more cells in line 2"},
      {"name,note\nc1,\"open\nc2,x\n", "never closed"},
      {"name,driver\nc1,Ada\nc2,\"\nc3,\"\n", "never closed"},
      {"site;name\neast;c1\n\";c2\n\";c3\n", "never closed"},
      {"c1\n\xc9"
       "cole\n",
       "line 2, which is not one line of UTF-8"},
      {"PK\3\4\0\0"sv, "not plain text"},
      {"\xff\xfe\0\xdc"sv, "not plain text"}};
  for (const auto& [file, cause] : cases) EXPECT_THAT(read(file), HasSubstr(cause)) << file;
}

}  // namespace
}  // namespace kestrel::verdict
