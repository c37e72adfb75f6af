// Where a stream leads, and the HTTP proxy on the way there, as people write them.
#pragma once

#include "app/host/socket_address.hpp"

namespace kestrel::host {

constexpr std::uint16_t kStreamPort = 443;

struct StreamUrl {
  HostPort place;
  std::string path = "/kestrel";
};

struct Proxy {
  HostPort place;
  std::string login;                    // USER:PASSWORD, or empty
  std::vector<std::string> exceptions;  // hosts, domains and ranges of addresses, as in NO_PROXY

  [[nodiscard]] bool is_for(const std::string& host) const;
};

// Takes [https://|wss://]HOST[:PORT][/PATH].
Result<StreamUrl> parse_stream_url(std::string_view text);
// Takes [http://][USER:PASSWORD@]HOST[:PORT]. An error never repeats the text.
Result<Proxy> parse_proxy(std::string_view text);

}  // namespace kestrel::host
