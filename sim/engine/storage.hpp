// What stands behind a simulated peer's store requests, and what the fleet has to fetch.
#pragma once

#include "core/base/random.hpp"
#include "core/base/time.hpp"
#include "sim/engine/scenario.hpp"
#include "store/messages.hpp"

namespace kestrel::sim {

// One host's disk, and its store while the peer runs.
class Storage {
 public:
  virtual ~Storage() = default;

  // Starts the store, and gives the peer's lasting identity. Nothing if it cannot start now.
  virtual std::optional<crypto::Secret> boot(Time now, const crypto::Secret& fresh_identity) = 0;
  virtual void halt(bool power_cut) = 0;
  // Whether a planned power cut or kill has struck since boot().
  [[nodiscard]] virtual bool crashed() const { return false; }

  virtual void submit(Time now, store::Request request) = 0;
  [[nodiscard]] virtual Time next() const = 0;
  // Does what is due, and appends the notices that are ready.
  virtual void step(Time now, std::vector<store::Notice>& notices) = 0;

  virtual void remember() = 0;
  // These three need a halted store.
  virtual void roll_back() = 0;  // to the last remember()
  virtual void wipe() = 0;
  virtual void rot(Random& random) = 0;  // damages each file, and keeps its times
};

struct Release {
  bundle::SignedHead head;
  std::uint64_t fresh_bytes = 0;  // that no earlier version had
};

// The publisher's side.
class Content {
 public:
  virtual ~Content() = default;

  static crypto::Secret publisher_key() { return crypto::sha256(as_bytes("simulated publisher")); }
  static const crypto::PublicKey& publisher() {
    static const crypto::PublicKey key = crypto::public_key(publisher_key());
    return key;
  }
  // A source's comes with a copy of the first version to seed from.
  virtual std::unique_ptr<Storage> make_storage(const HostSpec& host, std::uint64_t seed) = 0;
  // Publishes the first or next version on a storage that this Content made.
  virtual Release publish(Time now, Storage& on) = 0;
};

}  // namespace kestrel::sim
