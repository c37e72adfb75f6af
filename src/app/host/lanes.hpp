// Lanes: WebSocket connections over TLS, dialled or taken, and the thread that they run on. No certificate is checked,
// since each datagram is sealed already. So a wrong clock or an intercepting proxy does no harm.
#pragma once

#include <functional>
#include <memory>

#include "app/host/stream_url.hpp"
#include "core/base/time.hpp"

namespace kestrel::host {

// Only for the lanes' thread.
class Lane {
 public:
  struct Load {
    unsigned unacknowledged = 0;  // segments
    bool stalled = false;         // it waits for a timeout
    Duration rtt{};
  };

  // The lesser is preferred.
  struct Course {
    std::size_t failed_uplinks = 0;
    bool past_proxy = false;  // there is one, and the lane does not go through it
    auto operator<=>(const Course&) const = default;
  };

  struct Ends {
    link::Address far, own;  // the first has the way of the interface that the lane is tied to, if any
    Course course;
    bool by_proxy = false;
  };

  virtual ~Lane() = default;
  // Their ports are zero until it has begun to connect.
  [[nodiscard]] virtual const Ends& ends() const = 0;
  virtual void close() = 0;
  [[nodiscard]] virtual bool is_open() const = 0;
  // Whether it is open, and has next to nothing that waits to be sent.
  [[nodiscard]] virtual bool is_free() const = 0;
  [[nodiscard]] virtual Load load() = 0;
  // Requires is_free.
  virtual void write(Bytes message) = 0;
};

class Lanes {
 public:
  static constexpr std::size_t kFirstLanes = 3;  // that a caller dials at once

  // Each lane is given a way, which these calls repeat. They come on the lanes' thread.
  class Owner {
   public:
    struct Welcome {
      link::Way way = 0;      // zero if there is no room for the lane
      std::size_t share = 0;  // how many lanes that caller should keep at most
    };

    virtual ~Owner() = default;
    // Nothing if the caller is a stranger. Its port in `from` means nothing.
    virtual std::optional<Welcome> on_call(std::shared_ptr<Lane> lane, const link::Address& from,
                                           std::string_view ticket) = 0;
    // The other end has answered a dial with that.
    virtual void on_share(link::Way way, std::size_t share) = 0;
    // The interface to tie a dial to that address to, or zero.
    virtual link::Way uplink_for(const Lane::Course& course, const link::Address& to) = 0;
    virtual void on_open(link::Way way, const Lane& lane) = 0;
    virtual void on_free(link::Way way) = 0;
    virtual void on_message(link::Way way, ByteView message) = 0;
    // `failure` is empty if the lane had been open.
    virtual void on_closed(link::Way way, const Lane& lane, const std::string& failure) = 0;
    virtual void on_second() = 0;
  };
  struct Route {
    StreamUrl url;
    std::optional<Proxy> proxy;
    std::string ticket;     // for the other end's on_call
    link::Address address;  // of the proxy, or else of the host. With no port, the name is looked up
  };

  // Fails if the system has no thread or descriptor to spare.
  static Result<std::unique_ptr<Lanes>> start(Owner& owner);
  // Whether this process may use BBR. With other congestion control, loss brings a lane almost to a stop.
  static bool has_bbr();

  // Call stop first, and let go of every lane.
  virtual ~Lanes() = default;
  // Returns once the thread has ended.
  virtual void stop() = 0;
  // Gives the address, with the port that the system chose if it was asked to.
  virtual Result<link::Address> listen(const link::Address& address) = 0;
  virtual void post(std::function<void()> task) = 0;
  // Only on the lanes' thread.
  virtual std::shared_ptr<Lane> dial(link::Way way, Route route, Lane::Course course) = 0;
};

}  // namespace kestrel::host
