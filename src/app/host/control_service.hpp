// The peer's answers to what comes over its control socket.
#pragma once

#include "app/host/control_socket.hpp"
#include "app/node/node.hpp"

namespace kestrel::host::control {

// Has a task run on the loop's thread, or drops it if the loop has ended. It may be called after that.
using PostToLoop = std::function<void(std::function<void(node::Node&, Time)>)>;

// What the program around the Node adds to the answers.
struct Sources {
  std::function<Causes()> causes = [] { return Causes{}; };
  std::function<CastStatus()> casts = [] { return CastStatus{}; };  // but for the bundles
  std::function<Contact()> contact = [] { return Contact{}; };
};

// `submit` passes a request to the store. It and the sources are called only on the loop's thread.
Server::Handler make_handler(PostToLoop post, std::function<void(store::Request)> submit, Sources sources = {});

}  // namespace kestrel::host::control
