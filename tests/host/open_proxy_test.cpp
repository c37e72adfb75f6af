// Known issues in reading a proxy's settings.
#include <gtest/gtest-spi.h>

#include "app/host/stream_url.hpp"

namespace kestrel::host {
namespace {

TEST(ProxySettings, DoNotYetExemptARangeOfAddresses) {
  Proxy proxy = parse_proxy("proxy:3128").value();
  proxy.exceptions.emplace_back("10.0.0.0/8");
  EXPECT_TRUE(proxy.is_for("192.0.2.1"));
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(proxy.is_for("10.1.2.3")), "is_for");
}

TEST(ProxySettings, DoNotYetTakeOrRefuseAPasswordWithAHashSign) {
  const Result<Proxy> proxy = parse_proxy("http://nurse:1234#ward@proxy:3128");
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(!proxy || proxy->place.host == "proxy"), "proxy");
}

}  // namespace
}  // namespace kestrel::host
