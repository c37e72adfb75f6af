// The keys of the casts that this peer hears. They travel only over connections: a peer that hears a cast asks its
// neighbours, keeps what comes meanwhile, and passes the key on to those who ask it in turn.
#pragma once

#include <functional>

#include "swarm/cast/cipher.hpp"
#include "swarm/cast/outputs.hpp"
#include "swarm/fetch/parent.hpp"

namespace kestrel::cast {

class Keyring {
 public:
  // Takes an authentic message, and the time at which it arrived.
  using Deliver = std::function<void(Time at, const Invitation&, const link::Address& from, const Envelope&, ByteView)>;

  Keyring(const link::Suite& suite, const fetch::Parents& neighbours, Random& random, Outputs& outputs)
      : suite_(suite), neighbours_(neighbours), random_(random), outputs_(outputs) {}

  // A datagram from a caster. It is decrypted in place. Returns false for a forgery.
  bool receive(Time now, const link::Address& from, const Envelope& envelope, ByteSpan datagram,
               const Deliver& deliver);
  // It counts only once it has opened a datagram, so a false one does no harm.
  void on_invitation(Time now, const Invitation& invitation, const Deliver& deliver);
  // A call has shown that the cast is this fleet's, so its key is worth asking for often.
  void urge(Time now, CastId id);
  void on_query(Time now, link::ConnectionId from, CastId id);
  // Returns when to call again.
  Time poll(Time now);

  [[nodiscard]] bool knows(CastId id) const { return casts_.contains(id); }
  // Whether its neighbours have had the time to pass that key on, and have not.
  [[nodiscard]] bool is_overdue(Time now, CastId id) const;
  [[nodiscard]] bool has_key(CastId id) const { return knows(id) && casts_.at(id).proven; }

 private:
  struct Kept {
    Time at;
    link::Address from;
    Bytes datagram;
  };
  struct Key {
    Invitation invitation;
    Cipher cipher;
  };
  struct Cast {
    Time heard_at{}, since;
    std::optional<Key> key;
    bool proven = false;
    // Until it is:
    std::deque<Kept> kept;
    std::vector<link::ConnectionId> askers;
    Time ask_at = kLongAgo;
    Duration ask_gap{};
  };

  // Null if there is no room.
  Cast* entry(Time now, CastId id);
  bool open(Time now, Time at, Cast& cast, const link::Address& from, ByteSpan datagram, const Deliver& deliver);
  void ask(Time now, CastId id, Cast& cast);

  const link::Suite& suite_;
  const fetch::Parents& neighbours_;
  Random& random_;
  Outputs& outputs_;
  std::map<CastId, Cast> casts_;
  std::size_t kept_ = 0;
  Time asked_at_ = kLongAgo;
};

}  // namespace kestrel::cast
