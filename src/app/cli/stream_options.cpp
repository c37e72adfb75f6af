#include "app/cli/stream_options.hpp"

#include <sstream>

namespace kestrel::cli {
namespace {

// As curl does, it prefers the name in small letters.
std::string variable(const char* name) {
  const char* value = std::getenv(lower_case(name).c_str());  // NOLINT(concurrency-mt-unsafe): nothing sets any
  if (value == nullptr) value = std::getenv(name);            // NOLINT(concurrency-mt-unsafe)
  return value != nullptr ? value : "";
}

}  // namespace

void describe_streams(Options& options, host::StreamSettings& settings) {
  options.value(
      "listen-tcp", "[ADDR:]PORT", settings.listen,
      [](std::string_view text) { return parse_local_address(text, "::", host::kStreamPort); },
      "Also take peers by TLS and WebSocket. They try port 443 by themselves when UDP does not serve");
  options.list(
      "stream", "URL", settings.urls, [](std::string_view text) { return host::parse_stream_url(trimmed(text)); },
      "Another way in by TCP, such as https://hq.example.org/kestrel. May be repeated");
  options.value(
      "proxy", "URL", settings.proxy, [](std::string_view text) { return host::parse_proxy(trimmed(text)); },
      "The HTTP proxy for ways in by TCP (default: HTTPS_PROXY)");
}

std::optional<std::string> take_proxy_from_environment(host::StreamSettings& settings) {
  const std::string url = variable("HTTPS_PROXY");
  if (settings.proxy || url.empty()) return std::nullopt;
  const Result<host::Proxy> proxy = host::parse_proxy(url);
  if (!proxy) return fmt::format("HTTPS_PROXY is not used: {}", proxy.error().message);
  settings.proxy = *proxy;
  std::string exceptions = variable("NO_PROXY");
  std::ranges::replace(exceptions, ',', ' ');
  std::istringstream words(exceptions);
  settings.proxy->exceptions.assign(std::istream_iterator<std::string>(words), {});
  return std::nullopt;
}

}  // namespace kestrel::cli
