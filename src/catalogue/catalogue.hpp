// The versions that this peer knows of, and which of them it takes. Today that is the newest of each name.
#pragma once

#include "base/id_map.hpp"
#include "wire/messages.hpp"

namespace kestrel::catalogue {

// A version that the store has opened.
struct Version {
  wire::Slot slot;
  bundle::SignedHead head;
  wire::Stage stage = wire::Stage::head;
};

class Catalogue {
 public:
  struct Verified {
    bundle::SignedHead head;
    bool is_new;  // it is neither open nor being adopted
  };
  struct Opening {
    wire::Slot slot;
    std::vector<wire::Slot> closed;  // the versions that it replaces
  };

  explicit Catalogue(const crypto::PublicKey& publisher) : publisher_(publisher) {}

  // Nothing unless the bytes are a head that the publisher has signed.
  [[nodiscard]] std::optional<Verified> verify(ByteView head_bytes) const;
  // Returns whether to hand the head to the store, which answers by opening it.
  bool adopt(const bundle::SignedHead& head);
  // A slot is never used again, so nothing of a closed version can reach the one that replaces it.
  Opening open(const bundle::SignedHead& head);
  // Returns whether that changed it.
  bool set_stage(wire::Slot slot, wire::Stage stage);

  // In the order in which they were opened.
  [[nodiscard]] const IdMap<wire::Slot, Version>& versions() const { return versions_; }
  [[nodiscard]] const Version* find(const bundle::VersionId& id) const;

 private:
  crypto::PublicKey publisher_;
  IdMap<wire::Slot, Version> versions_;
  std::vector<bundle::SignedHead> adopting_;  // handed to the store, and not opened yet
  wire::Slot next_slot_ = 0;
};

}  // namespace kestrel::catalogue
