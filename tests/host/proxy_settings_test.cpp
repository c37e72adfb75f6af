// A proxy's settings, as people write them.
#include <gtest/gtest.h>

#include "app/host/stream_url.hpp"

namespace kestrel::host {
namespace {

TEST(ProxySettings, ExemptRangesOfAddresses) {
  Proxy proxy = parse_proxy("proxy").value();
  proxy.exceptions = {"10.0.0.0/8", "172.16.0.0/12", "2001:db8::/33", "[fd00::0:1]", "192.0.2.0/33", "192.0.2.0/"};
  for (const char* host : {"10.1.2.3", "172.31.255.255", "2001:db8:7fff::1", "fd00::1"})
    EXPECT_FALSE(proxy.is_for(host)) << host;
  for (const char* host : {"192.0.2.0", "172.32.0.0", "2001:db8:8000::1", "fd00::2", "ten.example"})
    EXPECT_TRUE(proxy.is_for(host)) << host;
  proxy.exceptions = {"::/0"};
  EXPECT_TRUE(proxy.is_for("192.0.2.1"));
}

TEST(ProxySettings, TakeAPasswordAsItIsTyped) {
  for (const std::string password : {"1234#ward", "12/34", "a?b", "a@b", "a://b", "a\\b^", "100%", "caf\u00e9"}) {
    for (const char* scheme : {"http://", ""}) {
      const Result<Proxy> proxy = parse_proxy(fmt::format("{}nurse:{}@proxy:3128/", scheme, password));
      ASSERT_TRUE(proxy) << password;
      EXPECT_EQ(proxy->place.text(), "proxy:3128");
      EXPECT_EQ(proxy->login, "nurse:" + password);
    }
  }
  EXPECT_EQ(parse_proxy("nurse:a%40b@proxy").value().login, "nurse:a@b");
  EXPECT_FALSE(parse_proxy("socks5://nurse:a@proxy"));
  EXPECT_FALSE(parse_stream_url("https://nurse:a@hq.example"));
}

}  // namespace
}  // namespace kestrel::host
