#include "app/cli/values.hpp"

#include <gmock/gmock.h>

#include "app/cli/fleet_file.hpp"
#include "app/cli/json.hpp"
#include "app/cli/text.hpp"

namespace kestrel::cli {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;

TEST(Values, RatesAsPeopleTypeThem) {
  for (const char* text : {"20mbit", "20Mbit", " 20 Mbit/s ", "20MBIT", "20Mbps", "20mbps", "20 Mb/s", "20mbits",
                           "20000kbit", "0.02gbit", "2.5MB/s", "2.5MBps"}) {
    EXPECT_EQ(parse_rate(text), 20e6) << text;
  }
  EXPECT_EQ(parse_rate("None"), 0.0);
  for (const char* unclear :
       {"20", "20m", "20M", "20mb", "20mb/s", "2,5mbit", "-1mbit", "nanmbit", "infbit", "", "1bit"}) {
    EXPECT_FALSE(parse_rate(unclear)) << unclear;
  }
}

TEST(Values, SizesSharesAndTimes) {
  EXPECT_EQ(parse_size("12 gb"), 12'000'000'000U);
  EXPECT_EQ(parse_size("1MiB"), 1U << 20);
  EXPECT_FALSE(parse_size("12"));
  EXPECT_EQ(parse_percent("30 %"), 0.3);
  EXPECT_FALSE(parse_percent("101"));
  EXPECT_EQ(parse_milliseconds("50"), 50ms);
  EXPECT_EQ(parse_milliseconds("0.6 S"), 600ms);
  EXPECT_EQ(parse_seconds("5"), 5s);
}

TEST(Values, LocalAddresses) {
  for (const auto& [typed, meant] : {std::pair{"80", "[::]:80"},
                                     {":80", "[::]:80"},
                                     {"::", "[::]:7"},
                                     {"::1", "[::1]:7"},
                                     {"LocalHost:0", "127.0.0.1:0"},
                                     {"0.0.0.0", "0.0.0.0:7"}}) {
    EXPECT_EQ(parse_local_address(typed, "::", 7).value().text(), meant);
  }
  EXPECT_FALSE(parse_local_address("70000", "::", 7));
  EXPECT_FALSE(parse_contact("0.0.0.0:7400"));
}

TEST(Text, AnyBytesArePrintable) {
  EXPECT_EQ(printable("caf\xc3\xa9 \"a\\b\""), "caf\xc3\xa9 \"a\\b\"");
  EXPECT_EQ(printable("a\nb\x1b[2J"), "a\\nb\\x1b[2J");
  EXPECT_EQ(printable("a\xff"
                      "bcde"),
            "a\\xffbcde");
  EXPECT_EQ(printable("caf\xe9.txt"), "caf\\xe9.txt");
  EXPECT_EQ(printable("end\xe9"), "end\\xe9");
  EXPECT_EQ(printable("\xc2\x9b"), "\\x9b");
  EXPECT_EQ(json_text({{"a", "\xc3\xa9\n"}, {"b", "\xff"}, {"c", 0.0 / std::stod("0")}}),
            R"({"a":"\u00e9\n","b":"\\xff","c":null})");
}

TEST(Text, ProgressIsFullOnlyAtTheEnd) {
  EXPECT_EQ(progress_text(999'999, 1'000'000, 0, 4), "[###.]  99% of 1.0 MB");
  EXPECT_EQ(progress_text(0, 0, 0, 4), "[####] 100% of 0 B");
  EXPECT_EQ(progress_text(0, 12'000'000'000, 12.5e6, 0), "  0% of 12.0 GB, 100 Mbit/s, 16 min 0 s left");
}

class FleetFile : public testing::Test {
 protected:
  static Result<Fleet> read(const std::string& text) {
    const SettingsFile file = KESTREL_TRY(SettingsFile::parse(text, "fleet.toml"));
    return Fleet::from(file);
  }
  [[nodiscard]] std::string edited(std::string_view from, std::string_view to) const {
    std::string text = fleet.text();
    for (std::size_t at = 0; (at = text.find(from, at)) != std::string::npos; at += to.size())
      text.replace(at, from.size(), to);
    return text;
  }
  const Fleet fleet{{0xab, 1}, {0xcd, 2}, {{"relay", 9}}};
};

TEST_F(FleetFile, SurvivesEditors) {
  for (const std::string& text : {fleet.text(), "\xef\xbb\xbf" + edited("\n", "\r\n"), edited("secret =", "SECRET\t="),
                                  edited("cd02", " CD02"), edited("peers = [\"relay:9\"]", "Peer = 'Relay:9'")}) {
    EXPECT_EQ(read(text).value().text(), fleet.text());
  }
}

TEST_F(FleetFile, DamageIsNamedAndTheSecretIsNot) {
  for (const auto& [text, cause] : {std::pair{edited("cd02", "cd03"), "damaged"},
                                    {edited("cd02", "cd0"), "line 4"},
                                    {edited("\"cd02", "cd02"), "line 4"},
                                    {edited("peers", "pears"), "pears"},
                                    {edited("peers", "[[["), "not valid TOML"},
                                    {edited("peers", "p\xc3\xa9"), "not valid TOML"},
                                    {edited("format = 1", "format = 3"), "Upgrade"},
                                    {edited("secret", "#"), "no 'secret'"},
                                    {std::string("\xff\xfe#\0", 4), "UTF-8"}}) {
    EXPECT_THAT(read(text).error().message, AllOf(HasSubstr(cause), Not(HasSubstr("cd0"))));
  }
}

}  // namespace
}  // namespace kestrel::cli
