// The Unix socket in the state folder, by which commands reach the running peer. A connection carries one request and
// its answer.
#pragma once

#include <functional>
#include <thread>

#include "app/host/control_protocol.hpp"
#include "app/host/mailbox.hpp"
#include "core/base/time.hpp"

namespace kestrel::host::control {

class Server {
 public:
  // Each request has a thread of its own, which nobody waits for, so that one that hangs on a share holds up neither
  // the others nor the exit. The handler may therefore outlive the Server, and must own all that it uses.
  using Handler = std::function<Result<Answer>(const Request&)>;

  // The caller must hold the state folder's lock, since this replaces the socket that a killed peer left.
  // On a full disk it succeeds, and makes the socket once there is room.
  static Result<std::unique_ptr<Server>> open(const std::string& state, Handler handler);
  Server(Fd listener, std::string state, Handler handler);
  ~Server();

 private:
  struct Shared;
  void accept_all();

  Fd listener_;
  std::string state_;
  std::shared_ptr<Shared> shared_;
  Mailbox stop_;
  std::thread thread_;
};

// Fails with not_found if no peer listens, with `busy` if it stays silent for that long, and otherwise as the peer
// says.
Result<Answer> ask(const std::string& state, const Request& request, Duration patience);
// The same, for a caller that must tell the peer's own refusal, which is the inner failure, from its absence.
Result<Result<Answer>> converse(const std::string& state, const Request& request, Duration patience);

}  // namespace kestrel::host::control
