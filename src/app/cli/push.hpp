// What `publish --push` does before and after the signing. See journal/design/fleet/push.md.
#pragma once

#include "app/cli/command.hpp"
#include "app/cli/fleet_file.hpp"
#include "app/cli/signing.hpp"
#include "app/host/child.hpp"
#include "store/records/state_folder.hpp"

namespace kestrel::cli {

// It works through the peer on the state folder, and starts a *visitor* if none runs there. That one reads the
// machine's configuration for its name and its limits on the network. Without --push, each step succeeds at once.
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
  // Whether the signing has failed for want of a last word from the first contacts.
  [[nodiscard]] bool has_lost_touch() const { return has_lost_touch_; }
  // Waits until another machine holds a verified copy, has the setting if one was signed, and the first contacts know
  // of no rival.
  Result<Exit> hand_over(Screen& screen, const bundle::SignedHead& head, bool with_setting);

 private:
  using Footing = host::control::Footing;

  Status start_peer();
  Status await_peer(Screen& screen);
  [[nodiscard]] Result<Footing> ask(Time since, ByteView head = {}) const;
  // Empty once the first contacts have confirmed this peer's heads. Otherwise it is the reason why nothing is signed.
  Result<std::string> await_backing();
  // Whether the peer has taken up all that was signed here.
  [[nodiscard]] bool peer_has_own_records() const;
  // Empty while that version stands.
  [[nodiscard]] std::string fate_of(const bundle::SignedHead& head, const Footing& footing, bool is_held) const;
  [[nodiscard]] std::vector<records::BundleStatus> read_bundles() const;

  Signing& signing_;
  publish::PublishRequest& request_;
  bool wanted_ = false, has_lost_touch_ = false, is_backed_ = false;
  Duration patience_ = 1min;
  census::Backing enough_at_end_ = census::Backing::wiped;
  Fleet fleet_;
  const Options* options_ = nullptr;
  std::unique_ptr<Command> run_;  // only to check the options that are passed on to it
  std::vector<std::string> passed_on_;
  std::optional<host::Child> peer_;
};

}  // namespace kestrel::cli
