// What casting needs from the peer around it.
#pragma once

#include "store/messages.hpp"
#include "swarm/cast/messages.hpp"

namespace kestrel::cast {

// They must not call back into the part.
class Outputs : public Medium {
 public:
  virtual void tell(Time now, link::ConnectionId connection, const Notice& notice) = 0;
  virtual void unicast(const link::Address& to, ByteView datagram) = 0;
  // A broadcast has announced these bytes as a head.
  virtual void on_announced(Time now, const link::Address& from, ByteView head, bool has_pass) = 0;
  // Of a broadcast, for a trust::BulletinReader. Gives the key that it seals for this peer, if any.
  virtual std::optional<crypto::Secret> on_bulletin(Time /*now*/, ByteView /*bulletin*/) { return std::nullopt; }
  // That peer has been heard on the LAN's group, perhaps with a word for the site.
  virtual void on_heard(Time now, const link::Address& peer, ByteView word) = 0;
  // As in link::Wire.
  [[nodiscard]] virtual std::size_t datagram_bytes_max(const link::Address& /*to*/) const { return SIZE_MAX; }
  // Null unless this peer has it in memory.
  virtual SharedBytes cached(const bundle::BlobRef& /*blob*/) { return nullptr; }
  virtual void submit(store::Request request) = 0;
};

}  // namespace kestrel::cast
