// Streams: datagrams over TCP, for networks that pass no UDP. A stream is a pool of lanes to one peer, since one lost
// segment holds up a whole lane. See docs/internals/formats/streams.md.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>

#include "app/host/lanes.hpp"
#include "app/host/resolver.hpp"
#include "core/base/random.hpp"
#include "core/crypto/signature.hpp"

namespace kestrel::host {

struct StreamSettings {
  std::optional<link::Address> listen;
  std::vector<StreamUrl> urls;
  std::optional<Proxy> proxy;
};

// Nothing is dialled, and no thread runs, until a datagram is sent to a stream.
class Streams final : private Lanes::Owner {
 public:
  using Deliver = std::function<void(const link::Address& from, ByteSpan datagram)>;

  // Arrivals are delivered through `mailbox`, which must not be run once this is gone.
  Streams(const crypto::Secret& fleet_secret, std::uint16_t udp_port, std::shared_ptr<Mailbox> mailbox, Deliver deliver,
          Warn warn);
  ~Streams() override;

  // Once, before any other call. Gives the address at which it listens, if it does.
  Result<std::optional<link::Address>> open(const StreamSettings& settings, const std::vector<HostPort>& contacts);
  // One for each URL, and for each first contact's host. The second kind has that contact's address, once it is known.
  [[nodiscard]] std::vector<link::Address> addresses(const Resolver& resolver) const;

  // Gives the interface to tie a dial to, or zero, after so many others have failed. It runs on the lanes' thread.
  using Chooser = std::function<link::Way(const link::Address& to, std::size_t failed)>;
  // Lanes that it would tie otherwise are closed.
  void set_chooser(Chooser chooser, std::size_t uplinks);
  // Of the lane that opened last, if there is one.
  [[nodiscard]] std::optional<Lane::Ends> ends(link::Way way) const;

  void send(const link::Address& to, ByteView datagram);
  // The bytes that wait for a lane.
  [[nodiscard]] std::size_t backlog(link::Way way) const;
  // Where the latest dial failed and why, unless a lane has opened since.
  [[nodiscard]] std::string trouble() const;

 private:
  struct Pool {
    link::Address address;
    std::string ticket;                        // of one that was called
    std::vector<std::shared_ptr<Lane>> lanes;  // the oldest first
    std::size_t turn = 0;
    bool queued = false;  // its segments meet a queue
    Time timed_at = kLongAgo;
    std::deque<Bytes> queue;
    Time sent_at = kLongAgo, dial_at = kLongAgo;
    Lane::Course course;  // of all its open lanes
    link::Address far;    // likewise, since a name may stand for several machines
    Time failing_since = kNever, tried_better_at = kLongAgo;
    Duration dial_gap{}, rtt_min = 1h;
    std::size_t share = SIZE_MAX;  // of the other end's lanes
    Time share_at = kLongAgo;
    unsigned received = 0;  // in this second
    bool opened = false;    // some lane is open
  };

  std::optional<Welcome> on_call(std::shared_ptr<Lane> lane, const link::Address& from,
                                 std::string_view ticket) override;
  void on_share(link::Way way, std::size_t share) override;
  link::Way uplink_for(const Lane::Course& course, const link::Address& to) override;
  void on_open(link::Way way, const Lane& lane) override;
  void on_free(link::Way way) override;
  void on_message(link::Way way, ByteView message) override;
  void on_closed(link::Way way, const Lane& lane, const std::string& failure) override;
  void on_second() override;

  [[nodiscard]] std::string ticket_for(std::string_view claim) const;
  [[nodiscard]] const Lanes::Route* route_of(link::Way way) const;
  void enqueue(const link::Address& to, Bytes datagram);
  Bytes dequeue(Pool& pool);
  static void time_lanes(Pool& pool);
  static Lane* choose_lane(Pool& pool);
  void pump(Pool& pool);
  void widen(Pool& pool);
  void try_better_course(Pool& pool, const Lanes::Route& route);
  void close_strays(Pool& pool);
  bool take_back_lane(std::size_t from_over);
  void forget(Pool& pool, const Lane& lane);

  crypto::Secret fleet_secret_;
  std::uint16_t udp_port_;
  std::shared_ptr<Mailbox> mailbox_;
  Deliver deliver_;
  Warn warn_;
  std::vector<Lanes::Route> routes_;  // from link::kFirstStream on
  std::vector<HostPort> contacts_;    // to which the first of those lead

  mutable std::mutex mutex_;  // for the next four
  Chooser chooser_;
  std::map<link::Way, Lane::Ends> ends_;
  std::map<link::Way, std::size_t> backlogs_;
  std::string trouble_;
  std::atomic<std::size_t> undelivered_ = 0, uplinks_ = 1;

  std::unique_ptr<Lanes> lanes_;  // and these belong to its thread:
  std::map<link::Way, Pool> pools_;
  std::map<std::string, link::Way, std::less<>> callers_;  // by ticket
  std::size_t called_lanes_ = 0, queued_ = 0;              // the second counts datagrams
  link::Way last_way_ = 0;
  Time full_at_ = kLongAgo;
  Random random_;
};

}  // namespace kestrel::host
