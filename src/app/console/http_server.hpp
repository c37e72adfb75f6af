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
  link::Address from, at;
  std::optional<std::string> body;  // of a POST
  bool is_head = false;

  [[nodiscard]] std::string_view header(const std::string& name) const {
    const auto found = headers.find(name);
    return found != headers.end() ? found->second : std::string_view();
  }
};

// From any thread, once. An empty piece ends the reply, and none breaks it off.
using Give = std::function<void(std::optional<Bytes> piece)>;

struct Response {
  int status = 200;
  std::string type = "text/plain; charset=utf-8";
  std::string body;
  std::map<std::string, std::string> headers;  // beside the server's own, or in their place
  // In place of `body`: is asked for each piece once the visitor has taken the last.
  std::function<void(Give)> next_piece;
};

// A refusal that will pass.
Response unavailable(std::string reason);

// From any thread, once. A visitor waits only so long for it, or for a piece.
using Reply = std::function<void(Response)>;

// One part of a path, as it stands in a link.
std::string url_encoded(std::string_view name);

// Whether a Host header is a literal address, localhost or one of `names`. Any other name could be one that a foreign
// web site has pointed at this machine, so as to read the page through the operator's browser (DNS rebinding).
[[nodiscard]] bool is_own_host(std::string_view header, std::span<const std::string> names);

class HttpServer {
 public:
  // Called on the server's thread, for GET, HEAD and, if a body may have any bytes, POST.
  using Handler = std::function<void(const Request&, Reply)>;

  // `what` says what it serves, for an error.
  static Result<std::unique_ptr<HttpServer>> start(std::string_view what, const link::Address& address,
                                                   std::vector<std::string> host_names, Handler handler,
                                                   int body_bytes_max = 0);
  virtual ~HttpServer() = default;

  [[nodiscard]] virtual link::Address address() const = 0;
};

}  // namespace kestrel::console
