// All of a peer's encrypted connections, over one UDP port. No I/O and no clock.
#pragma once

#include <map>
#include <optional>
#include <queue>
#include <unordered_map>

#include "core/base/bytes.hpp"
#include "core/base/time.hpp"
#include "core/crypto/signature.hpp"
#include "net/link/address.hpp"
#include "net/link/burst.hpp"
#include "net/link/up_cap.hpp"

namespace kestrel::link {

constexpr std::size_t kDatagramBytesMax = 1452;                                  // fits a 1,500-byte IPv6 path
constexpr std::size_t kNarrowDatagramBytes = 1172;                               // fits a 1,200-byte IPv4 path
constexpr std::size_t kOverheadBytes = 22;                                       // what sealing adds to a message
constexpr std::size_t kDataBytesMax = kDatagramBytesMax - kOverheadBytes;        // of a message on Channel::data
constexpr std::size_t kMessageBytesMax = kNarrowDatagramBytes - kOverheadBytes;  // of any other
constexpr std::size_t kGreetingBytesMax = 352;
constexpr std::size_t kAdviceBytesMax = 256;
constexpr std::size_t kSiteBytesMax = 64;  // a longer label is cut to this
constexpr Duration kDialTime = 5s;         // a dial sends copies for so long, and then only listens
constexpr Duration kRoundTripMax = 8s;     // with queues
constexpr Duration kKeepaliveGap = 28s;    // NATs forget a quiet port after 30 s or more
constexpr unsigned kWireVersion = 5;

// Names one connection within one Endpoint. Never reused.
enum class ConnectionId : std::uint32_t {};
// A peer's lasting identity: its Ed25519 public key.
using PeerId = crypto::PublicKey;
// Of a peer's program: major, minor and patch.
using Release = std::array<std::uint8_t, 3>;
// What a peer can do, as bits. A feature that not every release of this wire has takes the next one.
using Capabilities = std::uint64_t;
constexpr Capabilities kHasAes = 1;    // in hardware
constexpr Capabilities kOnlooker = 2;  // it is a command, whose identity ends with it
// The bit 4 stays unset. An earlier release that saw it would pass on sources that it has only guessed.

// The top four bits of a message's first byte say which part of the peer it is for. The rest are that part's.
enum class Channel : std::uint8_t {
  link,
  data,
  report,
  membership,
  site,
  census,
  repeats,
  cast,
  search = 12,
  spending,
  trust = 15
};
constexpr Channel channel_of(std::uint8_t first_byte) { return static_cast<Channel>(first_byte >> 4); }
constexpr std::uint8_t first_byte(Channel channel, std::uint8_t low_bits = 0) {
  return static_cast<std::uint8_t>(static_cast<unsigned>(channel) << 4 | low_bits);
}

// What the host knows of the link that carries the traffic with an address.
struct Carrier {
  enum class Reach : std::uint8_t {
    lan,
    routed,  // to a private address, which may be in this machine's site
    beyond,  // by a tunnel, or by a router to a public address
  };
  bool metered = false;
  Reach reach = Reach::lan;
  std::size_t route = 0;  // changes when either end moves to another network. Zero while there is no route
};

// Where datagrams leave.
class Wire {
 public:
  virtual ~Wire() = default;
  virtual void send(const Address& to, ByteView datagram) = 0;
  // For a wire with more than one address or port. It is not called with the default Local.
  virtual void send_from(const Local& /*from*/, const Address& to, ByteView datagram) { send(to, datagram); }
  // The bytes that it has taken for a stream, and that still wait for room there.
  [[nodiscard]] virtual std::size_t backlog(Way /*way*/) const { return 0; }
  virtual void send_burst(const Local& from, const Address& to,
                          Burst datagrams) {  // NOLINT(*-value-param): some keep it
    datagrams.for_each(
        [&](ByteView datagram) { from == Local{} ? send(to, datagram) : send_from(from, to, datagram); });
  }
  // A multicast address stands for the group of routed casts.
  [[nodiscard]] virtual Carrier carrier(const Local& /*from*/, const Address& /*to*/) const { return {}; }
  // The largest datagram that the way there is not known to refuse.
  [[nodiscard]] virtual std::size_t datagram_bytes_max(const Address& /*to*/) const { return kDatagramBytesMax; }
};

// How closely one end watches a connection. Every end answers pings.
enum class Vigil : std::uint8_t {
  active,   // it pings when the other end is silent
  passive,  // it sends nothing, so the connection lasts only as long as the other end cares for it
  quiet,    // both ends send a keepalive, which is not answered, and ping only after three have been missed
  sole,     // the same, but after one
  dormant,  // nothing is sent or expected, and the connection never times out
};

constexpr unsigned kPathShift = 4;  // the top bits of a note are the link's

struct Remote {
  PeerId id{};
  Address address;
  std::string site;                // its --site label, or empty
  std::uint64_t salt = 0;          // the same at both ends, and fresh for each connection
  Duration rtt{};                  // from the handshake; an upper bound
  bool dialled = false;            // by this end
  Time heard_at{};                 // its latest authentic datagram
  Time unanswered_since = kNever;  // the first ping since then
  std::uint8_t note = 0;           // from its DialOptions, if it dialled
  Release release{};
  Capabilities capabilities = 0;
  bool stopped = false;            // its goodbye said that it is stopping, and not only closing this connection
  std::optional<Address> seen_as;  // this peer's own port, as the end that it dialled saw it
  Vigil vigil = Vigil::active;     // this end's
  Time woken_at = kLongAgo;        // when that last changed. Earlier silence means nothing
  Bytes credentials;               // from its hello, for trust::Gate
  std::optional<bool> narrow;      // whether the path from it is too narrow for kDatagramBytesMax, once that is known
  bool loses_long = false;         // none of the long datagrams that it last asked about had arrived
  Time answered_at = kLongAgo;     // a ping of this end's, which shows that the way there works too

  // Which of the dialler's uplinks the connection is tied to, as a number that both ends know. Zero for none.
  [[nodiscard]] unsigned path() const { return note >> kPathShift; }
  [[nodiscard]] bool is_quiet() const { return vigil == Vigil::quiet || vigil == Vigil::sole; }
  [[nodiscard]] bool is_onlooker() const { return (capabilities & kOnlooker) != 0; }
};

// A dial sends spaced copies of one datagram, each gap about twice the last.
struct DialOptions {
  Duration gap_first = 25ms, gap_max = 1s;
  std::uint8_t note = 0;  // for the other end's Remote
  bool spare_port = false;
};

// What to do about a dial, before it has cost a key agreement.
struct Reception {
  enum class Kind : std::uint8_t { answer, defer, ignore };
  Kind kind = Kind::answer;
  Duration wait{};  // a deferral says "come back in so long"
  Bytes advice;     // and carries up to kAdviceBytesMax, which any holder of the fleet's secret can read
};

// Byte counts include IP and UDP headers.
struct Counters {
  std::uint64_t data_bytes_sent = 0;     // Channel::data
  std::uint64_t control_bytes_sent = 0;  // all else, handshakes included
  std::uint64_t census_bytes_sent = 0;   // those of them on Channel::census
  std::uint64_t bytes_received = 0;
  std::uint64_t data_packets_sent = 0, data_packets_received = 0;
  std::uint64_t datagrams_dropped = 0;    // not authentic, malformed, replayed or for no connection
  std::uint64_t foreign_initiations = 0;  // those of them that look like a dial with another fleet's secret
};

// Calls come only from within Endpoint::receive and Endpoint::poll, and may call send, dial and close.
class Listener {
 public:
  virtual ~Listener() = default;
  // Up to kGreetingBytesMax for the handshake's reply, so that the dialler can act one round trip sooner.
  // It is left out if the reply would be larger than the dial.
  virtual Bytes greeting() = 0;
  // Only the holder of the caller's identity can read the reply.
  virtual bool may_greet(const Remote& /*caller*/) { return true; }
  virtual bool is_worth_dialling(const Address& /*address*/) { return true; }
  // For each copy of a dial. The caller holds the fleet's secret, but nothing that it says is proved yet.
  virtual Reception screen(Time /*now*/, const Remote& /*caller*/) { return {}; }
  // The dial to this address has ended with a deferral.
  virtual void on_deferred(Time /*now*/, const Address& /*address*/, Duration /*wait*/, ByteView /*advice*/) {}
  // A dial to this address was answered by this peer, which may already be connected under another.
  virtual void on_reached(const Address& /*address*/, const PeerId& /*peer*/) {}
  // The other end holds the fleet's secret and receives at its address. Only a dialler gets a greeting.
  virtual void on_connected(Time now, ConnectionId connection, ByteView greeting) = 0;
  // Authentic, never empty and never a repeat, but perhaps out of order.
  virtual void on_message(Time now, ConnectionId connection, ByteView message) = 0;
  // Once for each on_connected, whichever end closed it.
  virtual void on_closed(Time now, ConnectionId connection) = 0;
  // Two running peers have its identity.
  virtual void on_cloned(Time /*now*/, const Remote& /*remote*/) {}
  // Something at this address dials as another version of the wire does. That is not authenticated, so it is said of
  // only a few addresses in an hour.
  virtual void on_other_wire(Time /*now*/, const Address& /*address*/, unsigned /*version*/) {}
};

class Suite;
struct EndpointConfig;
std::unique_ptr<Suite> noise_suite(const EndpointConfig& config);

// How a peer protects its links, and signs what it says of itself. Only simulations replace these.
struct Cryptography {
  decltype(&noise_suite) suite = noise_suite;
  decltype(&crypto::sign) sign = crypto::sign;
  decltype(&crypto::verify) verify = crypto::verify;
};

struct EndpointConfig {
  crypto::Secret fleet_secret{};
  crypto::Secret identity{};  // this peer's lasting private key
  crypto::Secret entropy{};   // fresh for each start: the static key derives from it
  // The system's generator, asked for each ephemeral key. Null only in simulations, where those derive from `entropy`.
  crypto::Secret (*draw_secret)() = nullptr;
  std::string site;
  Cryptography cryptography;
  bool is_onlooker = false;
};

class Connection;
class Handshaker;
class Sender;
struct Agreement;

// Keeps at most one connection to each running peer by each path, alive until either end closes it or it has long been
// silent. Two of one path share a PeerId only if a state folder was cloned, or briefly after a restart at a new
// address.
class Endpoint {
 public:
  Endpoint(const EndpointConfig& config, Wire& wire, Listener& listener);
  ~Endpoint();

  // Does nothing if the address is being dialled. A peer never connects to itself.
  void dial(Time now, const Address& address, const DialOptions& options = {});
  // In bytes a second. The copies of all dials together keep to a share of it.
  void set_link_rate(double rate);
  // For each hello from now on.
  void set_credentials(Bytes credentials);
  // The dials that are under way send no more copies, but still take a reply.
  void stop_repeating_dials();
  // May decrypt in place.
  void receive(Time now, const Address& from, ByteSpan datagram, const Local& at = {});
  // Does what is due, and returns when to call again. Cheap when nothing is due.
  Time poll(Time now);
  // When to call poll. Any other call may bring it forward.
  [[nodiscard]] Time due() const;

  // Sends one message, which may be lost. One that is too long for the path goes in slices, and is lost if any is. Does
  // nothing on a closed connection.
  void send(Time now, ConnectionId connection, ByteView message);
  // The same for messages of Channel::data.
  void send(Time now, ConnectionId connection, Burst messages);
  // on_closed follows in the next poll.
  void close(Time now, ConnectionId connection);
  // Has the goodbye say that this peer is stopping.
  void set_stopping(ConnectionId connection);
  // Its upkeep does not count against --up for as long as pings are answered within `rtt_limit`. With none, it counts.
  void set_exempt(Time now, ConnectionId connection, std::optional<Duration> rtt_limit);
  // Pings until it is answered.
  void check(Time now, ConnectionId connection);
  void set_vigil(Time now, ConnectionId connection, Vigil vigil);
  // From within on_message, to use the connection as if it were new. Whatever the other end sent before this message,
  // and has yet to arrive, is dropped. The salt becomes that of `round`, which both ends must give and never repeat.
  void start_afresh(ConnectionId connection, std::uint32_t round);

  [[nodiscard]] const PeerId& id() const;
  // Valid from on_connected until on_closed returns.
  [[nodiscard]] const Remote& remote(ConnectionId connection) const;
  [[nodiscard]] Carrier carrier(ConnectionId connection) const;
  // Those between on_connected and on_closed.
  [[nodiscard]] std::vector<ConnectionId> connections_with(const PeerId& peer) const;
  [[nodiscard]] const Counters& counters() const;
  [[nodiscard]] const Wire& wire() const;
  // Those who send data or reports must wait for it, and spend it.
  UpCap& up_cap();
  // Whether a dial to this address came back to this very peer. Only a hint: an eavesdropper can cause it.
  [[nodiscard]] bool is_own(const Address& address) const;

 private:
  using Timer = std::pair<Time, ConnectionId>;

  [[nodiscard]] Connection* find(ConnectionId id) const;
  ConnectionId fresh_id();
  Connection* add(Time now, const Agreement& agreement);
  void schedule(Connection& connection);
  void attend(Time now, Connection& connection);
  bool receive_initiation(Time now, const Address& from, const Local& at, ByteView datagram);
  bool receive_reply(Time now, ByteView datagram);
  bool receive_deferral(Time now, ByteSpan datagram);
  bool receive_sealed(Time now, const Address& from, const Local& at, ByteSpan datagram);
  void notice_other_wire(Time now, const Address& from, ByteView datagram);
  [[nodiscard]] std::vector<Connection*> connections_to(const PeerId& peer) const;
  void admit(Time now, Connection& connection, ByteView greeting);
  void retire(Time now, Connection& connection);

  Listener& listener_;
  std::unique_ptr<Sender> sender_;
  std::unique_ptr<Handshaker> handshaker_;
  std::unordered_map<std::uint16_t, std::unique_ptr<Connection>> connections_;  // by the low bits of the id
  std::multimap<PeerId, ConnectionId> announced_;                               // between on_connected and on_closed
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;       // may hold outdated entries
  std::uint32_t last_id_ = 0;
  std::vector<Address> other_wires_;  // named since named_at_
  Time named_at_ = kLongAgo;
};

}  // namespace kestrel::link
