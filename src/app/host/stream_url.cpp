#include "app/host/stream_url.hpp"

#include <event2/http.h>
#include <event2/util.h>

#include <algorithm>
#include <charconv>
#include <memory>

namespace kestrel::host {
namespace {

constexpr std::uint16_t kProxyPort = 80;

struct Url {
  HostPort place;
  std::string path;
};

std::string or_empty(const char* text) { return text != nullptr ? text : ""; }
bool same_word(const char* a, const char* b) { return evutil_ascii_strcasecmp(a, b) == 0; }

// The first of `schemes` may be left out.
std::optional<Url> parse_url(std::string_view text, std::initializer_list<const char*> schemes, std::uint16_t port) {
  const std::string whole =
      text.find("://") == std::string_view::npos ? fmt::format("{}://{}", *schemes.begin(), text) : std::string(text);
  const std::unique_ptr<evhttp_uri, decltype(&evhttp_uri_free)> uri(evhttp_uri_parse(whole.c_str()), evhttp_uri_free);
  if (!uri || evhttp_uri_get_port(uri.get()) == 0 || evhttp_uri_get_userinfo(uri.get()) != nullptr) return std::nullopt;
  const std::string scheme = or_empty(evhttp_uri_get_scheme(uri.get()));
  if (std::ranges::none_of(schemes, [&](const char* it) { return same_word(it, scheme.c_str()); })) return std::nullopt;
  if (const int given = evhttp_uri_get_port(uri.get()); given > 0) port = static_cast<std::uint16_t>(given);
  const Result<HostPort> place = parse_host_port(or_empty(evhttp_uri_get_host(uri.get())), port);
  if (!place) return std::nullopt;
  Url url{*place, or_empty(evhttp_uri_get_path(uri.get()))};
  if (const char* query = evhttp_uri_get_query(uri.get())) url.path += fmt::format("?{}", query);
  return url;
}

// `range` is an address, with or without a number of bits, as in 10.0.0.0/8.
bool is_in_range(const link::Address& address, std::string_view range) {
  const std::size_t slash = std::min(range.find('/'), range.size());
  const Result<HostPort> place = parse_host_port(range.substr(0, slash));
  const std::optional<link::Address> first = place ? literal_address(*place) : std::nullopt;
  if (!first || first->is_v4() != address.is_v4()) return false;
  const std::size_t skipped = first->is_v4() ? 96 : 0;
  std::size_t bits = 128 - skipped;
  if (slash < range.size() && std::from_chars(range.begin() + slash + 1, range.end(), bits).ec != std::errc{})
    return false;
  if (bits > 128 - skipped) return false;
  for (std::size_t bit = skipped; bit < skipped + bits; ++bit) {
    if (((address.ip.at(bit / 8) ^ first->ip.at(bit / 8)) & (0x80 >> bit % 8)) != 0) return false;
  }
  return true;
}

}  // namespace

bool Proxy::is_for(const std::string& host) const {
  const std::string dotted = "." + host;
  const std::optional<link::Address> address = literal_address({host});
  return std::ranges::none_of(exceptions, [&](const std::string& exception) {
    if (address && is_in_range(*address, exception)) return true;
    const std::string domain = exception.starts_with('.') ? exception : "." + exception;
    return exception == "*" ||
           (dotted.size() >= domain.size() && same_word(&dotted[dotted.size() - domain.size()], domain.c_str()));
  });
}

Result<StreamUrl> parse_stream_url(std::string_view text) {
  const std::optional<Url> url = parse_url(text, {"https", "wss"}, kStreamPort);
  if (!url || url->path.starts_with('?'))
    return failure(Error::Kind::bad_input, "give a URL such as https://hq.example.org/kestrel");
  return url->path.size() > 1 ? StreamUrl{url->place, url->path} : StreamUrl{url->place};
}

Result<Proxy> parse_proxy(std::string_view text) {
  // People leave a password as it is, so all up to the last @ is the login, whatever it would mean in a URL.
  std::string rest(text), login;
  if (const std::size_t end = rest.rfind('@'); end != std::string::npos) {
    const std::size_t colon = rest.find(':'),
                      begin = colon < end && text.substr(colon).starts_with("://") ? colon + 3 : 0;
    const std::unique_ptr<char, decltype(&std::free)> plain(
        evhttp_uridecode(rest.substr(begin, end - begin).c_str(), 0, nullptr), std::free);
    login = or_empty(plain.get());
    rest.erase(begin, end + 1 - begin);
  }
  const std::optional<Url> url = parse_url(rest, {"http"}, kProxyPort);
  if (!url || url->path.size() > 1)
    return failure(Error::Kind::bad_input,
                   "give an HTTP proxy, such as http://proxy:3128 or http://USER:PASSWORD@proxy:3128");
  return Proxy{url->place, login};
}

}  // namespace kestrel::host
