#include "app/host/lanes.hpp"

#include <netinet/tcp.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/ip/v6_only.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/ssl.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <boost/beast/websocket.hpp>
#include <boost/beast/websocket/ssl.hpp>
#include <charconv>
#include <map>

#include "app/host/clock.hpp"
#include "app/host/fd.hpp"
#include "app/host/nat64.hpp"
#include "app/host/threads.hpp"
#include "core/crypto/handle.hpp"
#include "net/link/endpoint.hpp"

namespace kestrel::host {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
namespace http = beast::http;
namespace websocket = beast::websocket;
using asio::use_awaitable;
using asio::ip::tcp;
using Code = boost::system::error_code;
using Task = asio::awaitable<void>;

constexpr std::string_view kBbr = "bbr";
constexpr const char* kTicketField = "Kestrel-Stream";
constexpr const char* kShareField = "Kestrel-Lanes";
// What is in the kernel is tied to one lane, which may stall.
constexpr int kUnsentBytesMax = 4096;
// TCP doubles its wait after each loss of one segment, so a lane that has long been stalled is better replaced.
constexpr Duration kOpeningTime = 20s, kUnacknowledgedMax = 12s, kIdleMax = 150s;
// Callers that have shown no ticket yet. Each holds under 150 kB.
constexpr std::size_t kStrangersMax = 256, kHeaderBytesMax = 8192;
constexpr Duration kTicketTime = 3s;
constexpr int kWaitingCallsMax = 1024;  // in the kernel. They get a place within kOpeningTime

bool use_bbr(int fd) { return ::setsockopt(fd, IPPROTO_TCP, TCP_CONGESTION, kBbr.data(), kBbr.size()) == 0; }

tcp::endpoint endpoint_of(const link::Address& address) {
  tcp::endpoint endpoint;
  const SocketAddress raw = SocketAddress::of(address, address.is_v4() ? AF_INET : AF_INET6);
  std::memcpy(endpoint.data(), &raw, raw.size());
  return endpoint;
}

link::Address address_of(const tcp::endpoint& endpoint) {
  SocketAddress raw;
  std::memcpy(&raw.v6, endpoint.data(), endpoint.size());
  return raw.address();
}

void make_certificate(asio::ssl::context& tls) {
  constexpr long kLifeSeconds = 10L * 365 * 24 * 3600;
  const auto key = crypto::own(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"));
  const std::unique_ptr<X509, decltype(&X509_free)> own(X509_new(), X509_free);
  crypto::require(own != nullptr);
  X509_NAME* name = X509_get_subject_name(own.get());
  crypto::require(X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, as_bytes("kestrel").data(), -1, -1, 0) == 1 &&
                  X509_set_issuer_name(own.get(), name) == 1 && X509_set_pubkey(own.get(), key.get()) == 1 &&
                  X509_gmtime_adj(X509_getm_notBefore(own.get()), 0) != nullptr &&
                  X509_gmtime_adj(X509_getm_notAfter(own.get()), kLifeSeconds) != nullptr &&
                  X509_sign(own.get(), key.get(), EVP_sha256()) > 0 &&
                  SSL_CTX_use_cert_and_key(tls.native_handle(), own.get(), key.get(), nullptr, 1) == 1);
}

std::string base64(std::string_view text) {
  Bytes encoded(4 * divide_up(text.size(), 3) + 1);
  encoded.resize(EVP_EncodeBlock(encoded.data(), as_bytes(text).data(), static_cast<int>(text.size())));
  return std::string(as_text(encoded));
}

// A web server that passes a call on names the caller last.
link::Address caller_of(const link::Address& from, std::string_view forwarded_for) {
  const auto named = literal_address({std::string(forwarded_for.substr(forwarded_for.find_last_of(", ") + 1))});
  return named && !named->is_loopback() && from.scope() != link::Address::Scope::world ? *named : from;
}

class Socket final : public Lane, public std::enable_shared_from_this<Socket> {
 public:
  Socket(tcp::socket socket, asio::ssl::context& tls, Lanes::Owner& owner, link::Way way = 0, Course course = {})
      : stream_(std::move(socket), tls),
        timer_(stream_.get_executor(), kOpeningTime),
        owner_(owner),
        way_(way),
        ends_{.course = course} {
    stream_.read_message_max(link::kDatagramBytesMax);
    stream_.binary(true);
    stream_.auto_fragment(false);
  }

  [[nodiscard]] bool is_open() const override { return open_; }
  [[nodiscard]] bool is_free() const override { return open_ && outgoing_.empty(); }
  [[nodiscard]] const Ends& ends() const override { return ends_; }
  [[nodiscard]] bool is_stranger() const { return way_ == 0 && !closed_; }
  [[nodiscard]] Load load() override {
    tcp_info info{};
    socklen_t size = sizeof info;
    ::getsockopt(socket().native_handle(), IPPROTO_TCP, TCP_INFO, &info, &size);
    return {info.tcpi_unacked, info.tcpi_retransmits > 0, 1us * info.tcpi_rtt};
  }

  void write(Bytes message) override {
    outgoing_ = std::move(message);
    stream_.async_write(asio::buffer(outgoing_), [self = shared_from_this()](Code failed, std::size_t) {
      if (failed) return self->close();
      // The kernel takes writes past the mark, but calls the socket writable only below it.
      self->socket().async_wait(tcp::socket::wait_write, [self](Code) {
        self->outgoing_.clear();
        if (self->open_) self->owner_.on_free(self->way_);
      });
    });
  }

  void close() override {
    Code ignored;
    open_ = false;
    closed_ = true;
    timer_.cancel();
    std::ignore = socket().close(ignored);
  }

  // Carries messages from when `opening` is done until either end closes it.
  void run(Task opening) {
    timer_.async_wait([self = shared_from_this()](Code cancelled) {
      if (!cancelled) self->close();
    });
    asio::co_spawn(stream_.get_executor(), live(std::move(opening)), [self = shared_from_this()](const auto&) {});
  }

  Task dial(Lanes::Route route, std::weak_ptr<asio::io_context> loop, std::size_t attempt) {
    std::vector<link::Address> found(1, route.address);
    if (route.address.port == 0) found = co_await find(route.proxy ? route.proxy->place : route.url.place, loop);
    ends_.by_proxy = route.proxy.has_value();
    ends_.far = found.at(attempt % found.size());
    const tcp::endpoint endpoint = endpoint_of(ends_.far);
    socket().open(endpoint.protocol());
    tune();
    const int uplink = ends_.far.way = owner_.uplink_for(ends_.course, ends_.far);
    if (uplink != 0 && ::setsockopt(socket().native_handle(), SOL_SOCKET, SO_BINDTOIFINDEX, &uplink, sizeof uplink) < 0)
      throw std::runtime_error("before Linux 5.7, TCP can take only the uplink that the system prefers");
    co_await socket().async_connect(endpoint, use_awaitable);
    ends_.own = address_of(socket().local_endpoint());
    if (route.proxy) co_await tunnel(route.url.place.text(), route.proxy->login);
    const HostPort& place = route.url.place;
    if (!literal_address(place)) SSL_set_tlsext_host_name(stream_.next_layer().native_handle(), place.host.c_str());
    co_await stream_.next_layer().async_handshake(asio::ssl::stream_base::client, use_awaitable);
    stream_.set_option(websocket::stream_base::decorator(
        [ticket = route.ticket](websocket::request_type& request) { request.set(kTicketField, ticket); }));
    websocket::response_type response;
    Code failed;
    const std::string host = place.text();
    co_await stream_.async_handshake(response, host, route.url.path, asio::redirect_error(use_awaitable, failed));
    const std::string_view told = response[kShareField];
    std::size_t share = 0;
    const bool is_peer = std::from_chars(told.begin(), told.end(), share).ec == std::errc{};
    if (is_peer) owner_.on_share(way_, share);
    if (failed == websocket::error::upgrade_declined) {
      throw std::runtime_error(
          is_peer ? "it is full, and has no room for another caller by TCP"
                  : fmt::format("it answers HTTP {}, so it is no peer of this fleet", response.result_int()));
    }
    if (failed) throw boost::system::system_error(failed);
  }

  Task answer(link::Address from) {
    ends_ = {from, address_of(socket().local_endpoint())};
    tune();
    co_await stream_.next_layer().async_handshake(asio::ssl::stream_base::server, use_awaitable);
    beast::flat_buffer buffer(kHeaderBytesMax);
    http::request_parser<http::empty_body> parser;
    co_await http::async_read(stream_.next_layer(), buffer, parser, use_awaitable);
    auto& request = parser.get();
    std::optional<Lanes::Owner::Welcome> welcome;
    if (websocket::is_upgrade(request) && !closed_)
      welcome = owner_.on_call(shared_from_this(), caller_of(from, request["X-Forwarded-For"]), request[kTicketField]);
    if (welcome && welcome->way != 0) {
      way_ = welcome->way;
      stream_.set_option(websocket::stream_base::decorator(
          [share = std::to_string(welcome->share)](websocket::response_type& response) {
            response.set(kShareField, share);
          }));
      co_return co_await stream_.async_accept(request, use_awaitable);
    }
    const std::string refusal = fmt::format(
        "HTTP/1.1 {}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n",
        welcome ? fmt::format("503 Service Unavailable\r\n{}: {}", kShareField, welcome->share) : "403 Forbidden");
    co_await asio::async_write(stream_.next_layer(), asio::buffer(refusal), use_awaitable);
    throw std::runtime_error("refused");
  }

 private:
  tcp::socket& socket() { return beast::get_lowest_layer(stream_); }

  void tune() {
    const int fd = socket().native_handle();
    use_bbr(fd);
    ::fcntl(fd, F_SETFD, FD_CLOEXEC);
    for (const auto& [name, value] : {std::pair{TCP_NODELAY, 1},
                                      {TCP_NOTSENT_LOWAT, kUnsentBytesMax},
                                      {TCP_USER_TIMEOUT, static_cast<int>(kUnacknowledgedMax / 1ms)}})
      ::setsockopt(fd, IPPROTO_TCP, name, &value, sizeof value);
  }

  // A look-up cannot be cancelled, so it runs on a thread that nobody waits for.
  asio::awaitable<std::vector<link::Address>> find(HostPort place, std::weak_ptr<asio::io_context> loop) {
    if (const auto address = literal_address(place); address && !needs_nat64(*address)) co_return std::vector{*address};
    const auto found = std::make_shared<std::optional<Result<std::vector<link::Address>>>>();
    const bool asks = try_detach([=] {
      auto answer = look_up_for_this_network(place);
      if (const auto alive = loop.lock()) asio::post(*alive, [=] { *found = answer; });
    });
    if (!asks) throw std::runtime_error("this machine has no thread to spare for looking up a name");
    for (asio::steady_timer pause(stream_.get_executor()); !*found && !closed_;) {
      pause.expires_after(20ms);
      co_await pause.async_wait(use_awaitable);
    }
    if (closed_ || !**found) throw std::runtime_error(closed_ ? "" : (*found)->error().message);
    co_return ***found;
  }

  Task tunnel(std::string place, std::string login) {
    std::string request = fmt::format("CONNECT {0} HTTP/1.1\r\nHost: {0}\r\n", place);
    if (!login.empty()) request += fmt::format("Proxy-Authorization: Basic {}\r\n", base64(login));
    request += "\r\n";
    co_await asio::async_write(socket(), asio::buffer(request), use_awaitable);
    beast::flat_buffer buffer(kHeaderBytesMax);
    http::response_parser<http::empty_body> parser;
    parser.skip(true);
    co_await http::async_read(socket(), buffer, parser, use_awaitable);
    const unsigned status = parser.get().result_int();
    if (status / 100 != 2)
      throw std::runtime_error(
          fmt::format("the proxy answers HTTP {}{}", status, status == 407 ? ": it wants another USER:PASSWORD" : ""));
  }

  Task live(Task opening) {
    std::string failure;
    try {
      co_await std::move(opening);
    } catch (const boost::system::system_error& error) {
      failure = error.code().message();
    } catch (const std::runtime_error& error) {
      failure = error.what();
    }
    if (closed_) failure = "no answer";
    if (failure.empty()) co_await carry();
    close();
    if (way_ != 0) owner_.on_closed(way_, *this, failure);
  }

  Task carry() {
    timer_.cancel();
    stream_.set_option(websocket::stream_base::timeout{kOpeningTime, kIdleMax, false});
    open_ = true;
    owner_.on_open(way_, *this);
    owner_.on_free(way_);
    beast::flat_buffer buffer;
    for (Code failed;; buffer.clear()) {
      co_await stream_.async_read(buffer, asio::redirect_error(use_awaitable, failed));
      if (failed) co_return;
      owner_.on_message(way_, {static_cast<const std::uint8_t*>(buffer.data().data()), buffer.size()});
    }
  }

  websocket::stream<asio::ssl::stream<tcp::socket>, false> stream_;
  asio::steady_timer timer_;  // for the opening
  Lanes::Owner& owner_;
  link::Way way_;
  Ends ends_;
  Bytes outgoing_;
  bool open_ = false, closed_ = false;
};

class Loop final : public Lanes {
 public:
  explicit Loop(Owner& owner) : owner_(owner) {
    SSL_CTX_set_min_proto_version(tls_.native_handle(), TLS1_2_VERSION);
    SSL_CTX_set_session_cache_mode(tls_.native_handle(), SSL_SESS_CACHE_OFF);
    SSL_CTX_set_num_tickets(tls_.native_handle(), 0);
    asio::co_spawn(*loop_, tick(), asio::detached);
    thread_ = std::thread([this] { loop_->run(); });
  }

  void stop() override {
    loop_->stop();
    thread_.join();
  }

  Result<link::Address> listen(const link::Address& address) override {
    const tcp::endpoint endpoint = endpoint_of(address);
    tcp::acceptor acceptor(*loop_);
    Code failed, ignored;
    std::ignore = acceptor.open(endpoint.protocol(), failed);
    if (failed.value() == EAFNOSUPPORT && !address.is_v4() && is_wildcard(address))
      return listen(link::Address::v4(INADDR_ANY, address.port));
    ::fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
    std::ignore = acceptor.set_option(tcp::acceptor::reuse_address(true), ignored);
    std::ignore = acceptor.set_option(asio::ip::v6_only(false), ignored);
    if (!failed) std::ignore = acceptor.bind(endpoint, failed);
    if (!failed) std::ignore = acceptor.listen(kWaitingCallsMax, failed);
    if (failed) return system_failure("listen on TCP", address.text(), failed.value());
    make_certificate(tls_);
    const link::Address bound = address_of(acceptor.local_endpoint());
    asio::co_spawn(*loop_, take_calls(std::move(acceptor)), asio::detached);
    return bound;
  }

  void post(std::function<void()> task) override { asio::post(*loop_, std::move(task)); }

  std::shared_ptr<Lane> dial(link::Way way, Route route, Lane::Course course) override {
    if (course.past_proxy) route.proxy.reset();
    const auto lane = std::make_shared<Socket>(tcp::socket(*loop_), tls_, owner_, way, course);
    lane->run(lane->dial(std::move(route), loop_, dials_[{way, course}]++));
    return lane;
  }

 private:
  struct Stranger {
    std::shared_ptr<Socket> lane;
    link::Address from;
    Time since;
  };

  Task tick() {
    while (true) {
      second_.expires_after(1s);
      co_await second_.async_wait(use_awaitable);
      std::erase_if(strangers_, [](const Stranger& it) { return !it.lane->is_stranger(); });
      owner_.on_second();
    }
  }

  Task take_calls(tcp::acceptor acceptor) {
    for (asio::steady_timer pause(*loop_);;) {
      tcp::socket socket(*loop_);
      tcp::endpoint from;
      Code failed;
      co_await acceptor.async_accept(socket, from, asio::redirect_error(use_awaitable, failed));
      if (failed) {  // most likely for want of descriptors
        pause.expires_after(100ms);
        co_await pause.async_wait(use_awaitable);
        continue;
      }
      while (!make_room()) {
        pause.expires_after(10ms);
        co_await pause.async_wait(use_awaitable);
      }
      strangers_.push_back({std::make_shared<Socket>(std::move(socket), tls_, owner_), address_of(from), now()});
      strangers_.back().lane->run(strangers_.back().lane->answer(strangers_.back().from));
    }
  }

  // The oldest call of whoever has most goes, so a flood from one address or IPv6 network displaces only itself. But in
  // a crowd of members none would then get to its ticket, so a few young calls stay, and the newcomers wait.
  bool make_room() {
    std::erase_if(strangers_, [](const Stranger& it) { return !it.lane->is_stranger(); });
    if (strangers_.size() < kStrangersMax) return true;
    const auto origin = [](const Stranger& it) {
      return as_text(ByteView(it.from.ip).first(it.from.is_v4() ? 16 : 8));
    };
    std::map<std::string_view, std::size_t> calls;
    for (const Stranger& stranger : strangers_) ++calls[origin(stranger)];
    const auto excess = [&](const Stranger& it) { return std::max(calls[origin(it)], kFirstLanes); };
    const Stranger& first = *std::ranges::max_element(strangers_, {}, excess);
    if (excess(first) == kFirstLanes && now() < first.since + kTicketTime) return false;
    first.lane->close();
    return true;
  }

  Owner& owner_;
  asio::ssl::context tls_{asio::ssl::context::tls};
  std::shared_ptr<asio::io_context> loop_ = std::make_shared<asio::io_context>(1);
  asio::steady_timer second_{*loop_};  // this opens the loop's descriptors, so it must not be left to the thread
  std::vector<Stranger> strangers_;
  std::map<std::pair<link::Way, Lane::Course>, std::size_t> dials_;  // a name's addresses take turns
  std::thread thread_;
};

}  // namespace

Result<std::unique_ptr<Lanes>> Lanes::start(Owner& owner) {
  try {
    return std::make_unique<Loop>(owner);
  } catch (const boost::system::system_error& error) {
    return system_failure("open", "a descriptor for TCP", error.code().value());
  } catch (const std::system_error& error) {
    return system_failure("start", "a thread for TCP", error.code().value());
  }
}

bool Lanes::has_bbr() { return use_bbr(Fd(::socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0)).get()); }

}  // namespace kestrel::host
