// What `publish --push` does before and after the signing. See journal/design/fleet/push.md.
#pragma once

#include "app/cli/command.hpp"
#include "app/cli/signing.hpp"
#include "app/host/child.hpp"

namespace kestrel::cli {

// It works through the peer on the state folder, and starts one for the while if none runs there. Without --push, each
// step succeeds at once.
class Push {
 public:
  explicit Push(Signing& signing) : signing_(signing), request_(signing.request) {}
  ~Push();

  void describe(Options& options);

  // In this order. Each says why, if it gives `incomplete`.
  // Gets in touch with the fleet, whose records say which keys may sign.
  Result<Exit> join();
  // Waits for the newest version, against which the next is checked and patched.
  Result<Exit> catch_up(Screen& screen);
  // Waits until another machine holds a verified copy, and has the setting if one was signed.
  Result<Exit> hand_over(Screen& screen, const bundle::SignedHead& head, bool with_setting);

 private:
  Status start_peer();
  [[nodiscard]] Status check_peer_runs() const;
  Result<Exit> await_touch(Screen& screen) const;

  Signing& signing_;
  const publish::PublishRequest& request_;
  bool wanted_ = false;
  Duration patience_ = 1min;
  std::unique_ptr<Command> run_;  // only to check the options that are passed on to it
  std::vector<std::string> passed_on_;
  std::optional<host::Child> peer_;
};

}  // namespace kestrel::cli
