#include "app/host/interfaces.hpp"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

namespace kestrel::host {
namespace {

TEST(Interfaces, AreCabledWithARealEthernetPortAndNoWiFi) {
  std::string top = testing::TempDir() + "interfaces-XXXXXX";
  ASSERT_NE(::mkdtemp(top.data()), nullptr);
  for (const char* folder : {"eth0/device", "virtio0/device", "veth0", "wlan0/phy80211"})
    std::filesystem::create_directories(top + "/" + folder);
  std::ofstream(top + "/eth0/speed") << "1000\n";
  std::ofstream(top + "/virtio0/speed") << "-1\n";
  std::ofstream(top + "/veth0/speed") << "10000\n";
  const auto cabled = [&](const char* first, const char* second) {
    return is_cabled(std::vector<Interface>{{.name = first}, {.name = second}}, top);
  };
  EXPECT_TRUE(cabled("eth0", "veth0"));
  EXPECT_FALSE(cabled("eth0", "wlan0"));
  EXPECT_FALSE(cabled("virtio0", "veth0"));
  std::filesystem::remove_all(top);
}

}  // namespace
}  // namespace kestrel::host
