#include "app/cli/fleet_file.hpp"
#include "app/cli/json.hpp"
#include "app/cli/text.hpp"
#include "app/cli/values.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace kestrel::cli;
  const std::string text(kestrel::as_text({data, size}));
  if (const auto file = SettingsFile::parse(text, "fleet.toml")) {
    std::ignore = Fleet::from(*file);
    std::ignore = RecoveryKey::from(*file);
  }
  std::ignore = parse_rate(text);
  std::ignore = parse_seconds(text);
  std::ignore = parse_local_address(text, "::", 1);
  const auto is_control = [](unsigned char c) { return c < 0x20 || c == 0x7f; };
  if (std::ranges::any_of(printable(text), is_control)) __builtin_trap();
  if (JsonObject(json_text({{"text", text}})).text("text").empty() != text.empty()) __builtin_trap();
  return 0;
}
