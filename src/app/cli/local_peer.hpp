// The peer that runs on a state folder, as a command that signs versions needs it.
#pragma once

#include "app/host/control_protocol.hpp"
#include "store/publish/publish.hpp"

namespace kestrel::cli {

// Nothing unless a peer of this release answers there.
std::optional<host::control::Footing> ask_footing(const std::string& state, const host::control::AskFooting& question);
std::vector<bundle::SignedHead> heads_in(const host::control::Footing& footing, const crypto::PublicKey& publisher);

class LocalPeer final : public publish::RunningPeer {
 public:
  // Finds out whether it answers. One that is frozen, or has no control socket, is not asked again.
  LocalPeer(std::string state, const crypto::PublicKey& publisher, const std::string& name);

  std::vector<bundle::SignedHead> heads(const std::string& name) override;
  std::vector<bundle::Repeat> exchange(const std::string& name, std::span<const bundle::Repeat> own) override;
  bool is_in_touch() override;
  Status serve_from(const bundle::SignedHead& head, const std::string& top) override;

  // Nothing if it does not answer.
  [[nodiscard]] std::optional<host::control::Footing> footing() const;

  // Fails if it may be of a release that cannot read what this one records, and so would vouch for the old version.
  Status check_is_current();

  // The peer may be another user, or have other mounts, than this command. Fails too if that leaves it in doubt.
  Status check_can_read(const publish::Input& input);

  struct Confirmation {
    bool serving = false;
    bool alone = false;                        // it has no neighbour
    std::optional<bundle::SignedHead> winner;  // a version that the fleet will prefer
  };
  // Waits a moment for the peer to take up a version that has just been recorded.
  Confirmation confirm(const bundle::SignedHead& head);

 private:
  std::optional<host::control::PeerStatus> status(const std::string& name);
  Status check_answers_or_sees_the_same(const std::string& top);

  std::string state_, name_;
  crypto::PublicKey publisher_;
  bool answers_ = true;
};

}  // namespace kestrel::cli
