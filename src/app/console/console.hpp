// What a peer serves with --http: the fleet's page, its JSON, and metrics.
#pragma once

#include "app/console/history.hpp"
#include "app/console/http_server.hpp"
#include "app/node/events.hpp"

namespace kestrel::console {

constexpr int kRosterBytesMax = 1 << 20;  // as the body of a request for the fleet's view

// How the console sees its peer. Each call may block briefly, and gives nothing if the peer does not answer.
class Source {
 public:
  virtual ~Source() = default;
  virtual std::optional<node::NodeStatus> status() = 0;
  // Also starts or prolongs the watching, so the fleet pays only while someone looks.
  virtual std::optional<census::View> view(bool live) = 0;
};

// For one thread at a time.
class Console {
 public:
  explicit Console(Source& source) : source_(source) {}

  Response respond(Time now, const Request& request);

 private:
  Response fleet(Time now, const Request& request);

  Source& source_;
  History history_;
};

}  // namespace kestrel::console
