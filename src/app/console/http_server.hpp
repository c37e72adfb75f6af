// A small read-only web server on a thread of its own, over libevent.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "core/base/result.hpp"
#include "net/link/address.hpp"

namespace kestrel::console {

struct Request {
  std::string path;                               // decoded
  std::multimap<std::string, std::string> query;  // likewise
  std::map<std::string, std::string> headers;     // by their names in lower case
  link::Address from;
  std::optional<std::string> body;  // of a POST

  [[nodiscard]] std::string_view header(const std::string& name) const {
    const auto found = headers.find(name);
    return found != headers.end() ? found->second : std::string_view();
  }
};

struct Response {
  int status = 200;
  std::string type = "text/plain; charset=utf-8";
  std::string body;
  std::map<std::string, std::string> headers;  // beside the server's own, or in their place
  // In place of `body`: gives each piece once the visitor has taken the last. An empty one ends the reply.
  std::function<Bytes()> next_piece;
};

// One part of a path, as it stands in a link.
std::string url_encoded(std::string_view name);

// Whether a Host header is a literal address, localhost or one of `names`. Any other name could be one that a foreign
// web site has pointed at this machine, so as to read the page through the operator's browser (DNS rebinding).
[[nodiscard]] bool is_own_host(std::string_view header, std::span<const std::string> names);

class HttpServer {
 public:
  // Called on the server's thread, for GET, HEAD and, if a body may have any bytes, POST.
  using Handler = std::function<Response(const Request&)>;

  // `what` says what it serves, for an error.
  static Result<std::unique_ptr<HttpServer>> start(std::string_view what, const link::Address& address,
                                                   std::vector<std::string> host_names, Handler handler,
                                                   int body_bytes_max = 0);
  virtual ~HttpServer() = default;

  [[nodiscard]] virtual link::Address address() const = 0;
};

}  // namespace kestrel::console
