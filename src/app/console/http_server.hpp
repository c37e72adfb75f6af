// A small read-only web server on a thread of its own, over libevent.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "core/base/result.hpp"
#include "net/link/address.hpp"

namespace kestrel::console {

struct Request {
  std::string path;
  std::multimap<std::string, std::string> query;  // decoded
};

struct Response {
  int status = 200;
  std::string type = "text/plain; charset=utf-8";
  std::string body;
};

// Whether a Host header is a literal address, localhost or one of `names`. Any other name could be one that a foreign
// web site has pointed at this machine, so as to read the page through the operator's browser (DNS rebinding).
[[nodiscard]] bool is_own_host(std::string_view header, std::span<const std::string> names);

class HttpServer {
 public:
  // Called on the server's thread, for GET and HEAD alone.
  using Handler = std::function<Response(const Request&)>;

  static Result<std::unique_ptr<HttpServer>> start(const link::Address& address, std::vector<std::string> host_names,
                                                   Handler handler);
  virtual ~HttpServer() = default;

  [[nodiscard]] virtual link::Address address() const = 0;
};

}  // namespace kestrel::console
