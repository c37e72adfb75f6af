#include "app/console/http_server.hpp"

#include <event2/buffer.h>
#include <event2/bufferevent.h>
#include <event2/event.h>
#include <event2/http.h>
#include <event2/keyvalq_struct.h>
#include <event2/listener.h>
#include <linux/tcp.h>
#include <sys/resource.h>

#include <atomic>
#include <chrono>
#include <list>
#include <thread>

#include "app/host/mailbox.hpp"
#include "app/host/socket_address.hpp"
#include "bundle/letter_case.hpp"

namespace kestrel::console {
namespace {

constexpr int kTimeoutSeconds = 20, kHeaderBytesMax = 16 << 10;
// While others wait for a place, a visitor that holds things up keeps its own for this long.
constexpr std::chrono::seconds kTurn{2}, kTurnOfPiece{10};
// For a whole request to arrive, for each answer of the handler, and for a reply that is not in pieces to be taken.
constexpr std::chrono::seconds kRequestWithin{60}, kAnswerWithin{30}, kTakenWithin{600};
constexpr std::size_t kQueuedBytesMax = 32 << 20,
                      kSmallReplyBytes = 256 << 10;  // the first is for all visitors, each way
constexpr std::size_t kBareRequestBytesMax = std::size_t{2} * kHeaderBytesMax;
constexpr timeval kTick{.tv_sec = 1, .tv_usec = 0}, kPieceTimeout{.tv_sec = 120, .tv_usec = 0};
constexpr int kUnsentBytesMax = 128 << 10;  // in the kernel, for each visitor

// Visitors must not use up the descriptors that the store needs.
std::size_t count_places() {
  constexpr rlim_t kPlacesMax = 128, kShare = 8;
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<rlim_t>(limit.rlim_cur / kShare, 1, kPlacesMax);
}

constexpr std::array<std::pair<const char*, const char*>, 5> kSafetyHeaders{{
    {"Content-Security-Policy",
     "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; img-src data:; base-uri 'none'; "
     "form-action 'none'; frame-ancestors 'none'"},
    {"X-Content-Type-Options", "nosniff"},
    {"Cross-Origin-Resource-Policy", "same-origin"},
    {"Referrer-Policy", "no-referrer"},
    {"Cache-Control", "no-store"},
}};

template <auto Free>
struct Freer {
  void operator()(auto* object) const { Free(object); }
};
template <class T, auto Free>
using Owned = std::unique_ptr<T, Freer<Free>>;

using Clock = std::chrono::steady_clock;

tcp_info state_of_socket(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

std::string_view or_empty(const char* text) { return text != nullptr ? text : ""; }

Request read_request(evhttp_request* raw) {
  const evhttp_uri* uri = evhttp_request_get_evhttp_uri(raw);
  std::size_t size = 0;
  const Owned<char, free> path(evhttp_uridecode(std::string(or_empty(evhttp_uri_get_path(uri))).c_str(), 0, &size));
  Request request{.path = std::string(path.get(), size)};
  for (const evkeyval* one = evhttp_request_get_input_headers(raw)->tqh_first; one != nullptr; one = one->next.tqe_next)
    request.headers.emplace(bundle::fold_case(one->key), one->value);
  request.is_head = evhttp_request_get_command(raw) == EVHTTP_REQ_HEAD;
  if (evhttp_request_get_command(raw) == EVHTTP_REQ_POST) {
    evbuffer* input = evhttp_request_get_input_buffer(raw);
    std::string& body = request.body.emplace(evbuffer_get_length(input), '\0');
    evbuffer_remove(input, body.data(), body.size());
  }
  evkeyvalq pairs{};
  // The library drops every pair if one is malformed. As a single name, the query gets refused and not passed over.
  const char* query = evhttp_uri_get_query(uri);
  if (evhttp_parse_query_str(query, &pairs) != 0) request.query.emplace(query, "");
  for (const evkeyval* pair = pairs.tqh_first; pair != nullptr; pair = pair->next.tqe_next) {
    request.query.emplace(pair->key, pair->value);
  }
  evhttp_clear_headers(&pairs);
  return request;
}

class EventServer final : public HttpServer {
 public:
  EventServer(std::vector<std::string> host_names, Handler handler, int body_bytes_max)
      : host_names_(std::move(host_names)), handler_(std::move(handler)), body_bytes_max_(body_bytes_max) {}
  ~EventServer() override {
    if (!thread_.joinable()) return;
    stopping_ = true;
    mailbox_->post([] {});
    thread_.join();
  }

  Status listen(std::string_view what, const link::Address& address) {
    if (!base_ || !http_ || !mail_ || !tick_) return host::system_failure("start", "the web server");
    auto place = host::SocketAddress::of(address, address.is_v4() ? AF_INET : AF_INET6);
    listener_ = evconnlistener_new_bind(base_.get(), nullptr, nullptr,
                                        LEV_OPT_CLOSE_ON_FREE | LEV_OPT_CLOSE_ON_EXEC | LEV_OPT_REUSEABLE, SOMAXCONN,
                                        &place.any, static_cast<int>(place.size()));
    if (listener_ == nullptr && errno == EAFNOSUPPORT && !address.is_v4() && host::is_wildcard(address))
      return listen(what, link::Address::v4(INADDR_ANY, address.port));
    if (listener_ == nullptr) return host::system_failure(fmt::format("serve {} on", what), address.text());
    evhttp_bind_listener(http_.get(), listener_);
    socklen_t size = sizeof place;
    getsockname(evconnlistener_get_fd(listener_), &place.any, &size);
    address_ = place.address();

    evhttp_set_allowed_methods(http_.get(),
                               EVHTTP_REQ_GET | EVHTTP_REQ_HEAD | (body_bytes_max_ > 0 ? EVHTTP_REQ_POST : 0));
    evhttp_set_timeout(http_.get(), kTimeoutSeconds);
    evhttp_set_max_headers_size(http_.get(), kHeaderBytesMax);
    evhttp_set_max_body_size(http_.get(), body_bytes_max_);
    evhttp_set_gencb(
        http_.get(), [](evhttp_request* request, void* self) { static_cast<EventServer*>(self)->serve(request); },
        this);
    evhttp_set_bevcb(
        http_.get(), [](event_base*, void* self) { return static_cast<EventServer*>(self)->admit(); }, this);
    // With no descriptor left, the next try would fail at once. The tick makes it.
    evconnlistener_set_error_cb(listener_, [](evconnlistener* listener, void*) { evconnlistener_disable(listener); });
    event_add(mail_.get(), nullptr);
    event_add(tick_.get(), &kTick);
    thread_ = std::thread([this] { run(); });
    return {};
  }

  [[nodiscard]] link::Address address() const override { return address_; }

 private:
  struct Visitor {
    std::uint64_t number;
    Owned<bufferevent, bufferevent_decref> stream;
    Clock::time_point turn_ends_at, due_at;
    std::size_t sent_bytes = 0;
    bool has_asked = false, awaits_handler = false;
    evhttp_request* request = nullptr;  // until all of its reply has been handed over
    std::function<void(Give)> next_piece;

    [[nodiscard]] int socket() const { return bufferevent_getfd(stream.get()); }
    [[nodiscard]] std::size_t unread_bytes() const { return has_asked ? 0 : sent_bytes; }
    [[nodiscard]] std::size_t untaken_bytes() const {
      return evbuffer_get_length(bufferevent_get_output(stream.get()));
    }
    void cut() const { shutdown(socket(), SHUT_RDWR); }
    // The library reads after each write, and takes a half-closed connection for one that has gone.
    void stop_reading() const { bufferevent_disable(stream.get(), EV_READ); }
    // The library clears the callbacks when it is done with a connection.
    [[nodiscard]] bool has_left() const {
      bufferevent_event_cb on_event = nullptr;
      bufferevent_getcb(stream.get(), nullptr, nullptr, &on_event, nullptr);
      return on_event == nullptr;
    }
    // One that is only on a slow link leaves room in its window.
    [[nodiscard]] bool holds_things_up() const {
      const tcp_info info = state_of_socket(socket());
      return !has_asked || (!awaits_handler && info.tcpi_snd_wnd < info.tcpi_snd_mss);
    }
  };

  void run() {
    this_threads_server = this;
    while (!stopping_ && event_base_loop(base_.get(), EVLOOP_ONCE) == 0) {
      if (visitors_.remove_if(std::mem_fn(&Visitor::has_left)) > 0) evconnlistener_enable(listener_);
    }
  }

  bufferevent* admit() {
    bufferevent* stream = bufferevent_socket_new(base_.get(), -1, BEV_OPT_CLOSE_ON_FREE);
    if (stream == nullptr) return nullptr;
    bufferevent_incref(stream);
    visitors_.push_back(
        {++admitted_, decltype(Visitor::stream)(stream), Clock::now() + kTurn, Clock::now() + kRequestWithin});
    evbuffer_add_cb(bufferevent_get_input(stream), count_input, &visitors_.back());
    if (visitors_.size() >= places_) evconnlistener_disable(listener_);
    return stream;
  }

  // The library's own limits leave out a chunk's first line, and what follows a request. At a watermark it would spin.
  static void count_input(evbuffer* /*input*/, const evbuffer_cb_info* change, void* whom) {
    Visitor& visitor = *static_cast<Visitor*>(whom);
    visitor.sent_bytes += change->n_added;
    if (change->n_added == 0 || visitor.sent_bytes <= kBareRequestBytesMax) return;
    const EventServer& server = *this_threads_server;
    if (visitor.sent_bytes > kBareRequestBytesMax + server.body_bytes_max_ ||
        server.holds_too_much(&Visitor::unread_bytes))
      visitor.cut();
  }

  // Ends what is overdue, and frees a place for each newcomer that waits.
  void review() {
    if (visitors_.size() < places_) evconnlistener_enable(listener_);
    // Of a listening socket, that is the length of its queue.
    std::size_t waiting =
        visitors_.size() < places_ ? 0 : state_of_socket(evconnlistener_get_fd(listener_)).tcpi_unacked;
    const auto now = Clock::now();
    for (Visitor& visitor : visitors_) {
      if (visitor.has_left()) continue;
      if (now >= visitor.due_at && visitor.awaits_handler) {
        if (visitor.next_piece) {
          send_piece(visitor, std::nullopt);
        } else {
          send_response(visitor, unavailable("This machine is busy, or its drive does not answer."));
        }
      } else if (now >= visitor.due_at || (waiting > 0 && now >= visitor.turn_ends_at && visitor.holds_things_up())) {
        visitor.cut();
        waiting -= std::min<std::size_t>(waiting, 1);
      }
    }
  }

  [[nodiscard]] bool holds_too_much(std::size_t (Visitor::*bytes_of)() const) const {
    std::size_t bytes = 0;
    for (const Visitor& visitor : visitors_) bytes += (visitor.*bytes_of)();
    return bytes > kQueuedBytesMax;
  }

  // The way by which the handler answers, from any thread. What comes after the visitor or the server has gone is
  // dropped.
  template <class Answer>
  std::function<void(Answer)> await(Visitor& visitor, void (EventServer::*send)(Visitor&, Answer)) {
    visitor.awaits_handler = true;
    visitor.due_at = Clock::now() + kAnswerWithin;
    return [this, send, mailbox = mailbox_, number = visitor.number](Answer answer) {
      auto deliver = [this, send, number, held = std::move(answer)]() mutable {
        const auto found = std::ranges::find(visitors_, number, &Visitor::number);
        if (found == visitors_.end() || !found->awaits_handler || found->request == nullptr) return;
        (this->*send)(*found, std::move(held));
      };
      this_threads_server == this ? deliver() : mailbox->post(std::move(deliver));
    };
  }

  void serve(evhttp_request* raw) {
    evhttp_connection* connection = evhttp_request_get_connection(raw);
    bufferevent* stream = evhttp_connection_get_bufferevent(connection);
    const auto visitor = std::ranges::find(visitors_, stream, [](const Visitor& one) { return one.stream.get(); });
    host::SocketAddress from, at;
    socklen_t size = sizeof from;
    if (stopping_ || visitor == visitors_.end() || getpeername(visitor->socket(), &from.any, &size) != 0 ||
        getsockname(visitor->socket(), &at.any, &size) != 0)
      return evhttp_send_error(raw, HTTP_SERVUNAVAIL, nullptr);
    Request request = read_request(raw);
    request.from = from.address();
    request.at = at.address();
    visitor->has_asked = true;
    visitor->request = raw;
    evhttp_connection_set_closecb(connection, abandon_reply, &*visitor);
    if (!is_own_host(request.header("host"), host_names_))
      return send_response(*visitor, {.status = 403, .body = "Use this machine's address, or its own name.\n"});
    // The library does not read it, and the answer without it would be to another question.
    if (!request.body && (request.headers.contains("transfer-encoding") ||
                          request.header("content-length").find_first_not_of('0') != std::string_view::npos))
      return send_response(*visitor, {.status = 400, .body = "Only a POST may have a body, such as a roster.\n"});
    if (request.body && holds_too_much(&Visitor::untaken_bytes)) return send_response(*visitor, unavailable(kTooMuch));
    handler_(request, await(*visitor, &EventServer::send_response));
  }

  void send_response(Visitor& visitor, Response response) {
    evhttp_request* raw = visitor.request;
    visitor.awaits_handler = false;
    visitor.turn_ends_at = Clock::now() + kTurn;
    visitor.due_at = Clock::now() + kTakenWithin;
    if (response.body.size() > kSmallReplyBytes && holds_too_much(&Visitor::untaken_bytes))
      response = unavailable(kTooMuch);
    response.headers.insert(kSafetyHeaders.begin(), kSafetyHeaders.end());
    // It closes, so that a visitor takes no place between its requests.
    response.headers.insert({{"Content-Type", response.type}, {"Connection", "close"}});
    for (const auto& [name, value] : response.headers)
      evhttp_add_header(evhttp_request_get_output_headers(raw), name.c_str(), value.c_str());
    setsockopt(visitor.socket(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kUnsentBytesMax, sizeof kUnsentBytesMax);
    bufferevent_set_max_single_write(visitor.stream.get(), kUnsentBytesMax);
    const bool is_head = evhttp_request_get_command(raw) == EVHTTP_REQ_HEAD;
    if (!is_head) evbuffer_add(evhttp_request_get_output_buffer(raw), response.body.data(), response.body.size());
    if (is_head || !response.next_piece)
      return evhttp_send_reply(std::exchange(visitor.request, nullptr), response.status, {}, {});

    visitor.next_piece = std::move(response.next_piece);
    bufferevent_set_timeouts(visitor.stream.get(), nullptr, &kPieceTimeout);
    evhttp_send_reply_start(raw, response.status, nullptr);
    visitor.stop_reading();
    visitor.next_piece(await(visitor, &EventServer::send_piece));
  }

  void send_piece(Visitor& visitor, std::optional<Bytes> piece) {
    visitor.awaits_handler = false;
    visitor.turn_ends_at = Clock::now() + kTurnOfPiece;
    visitor.due_at = Clock::now() + kTakenWithin;
    if (!piece) visitor.cut();
    if (!piece || piece->empty()) return evhttp_send_reply_end(std::exchange(visitor.request, nullptr));
    const Owned<evbuffer, evbuffer_free> buffer(evbuffer_new());
    evbuffer_add(buffer.get(), piece->data(), piece->size());
    const auto on_taken = [](evhttp_connection*, void* whom) {
      Visitor& it = *static_cast<Visitor*>(whom);
      if (!it.awaits_handler) it.next_piece(this_threads_server->await(it, &EventServer::send_piece));
    };
    evhttp_send_reply_chunk_with_cb(visitor.request, buffer.get(), on_taken, &visitor);
    visitor.stop_reading();
  }

  // The library does not free an unfinished request whose visitor has gone.
  static void abandon_reply(evhttp_connection* /*connection*/, void* whom) {
    evhttp_request* request = std::exchange(static_cast<Visitor*>(whom)->request, nullptr);
    if (request != nullptr && evhttp_request_get_connection(request) == nullptr) evhttp_request_free(request);
  }

  static constexpr const char* kTooMuch = "Others have not taken their answers yet.";
  static inline thread_local EventServer* this_threads_server = nullptr;

  std::vector<std::string> host_names_;
  Handler handler_;
  int body_bytes_max_;
  std::shared_ptr<host::Mailbox> mailbox_ = std::make_shared<host::Mailbox>();
  Owned<event_base, event_base_free> base_{event_base_new()};
  std::size_t places_ = count_places();
  std::list<Visitor> visitors_;
  Owned<evhttp, evhttp_free> http_{evhttp_new(base_.get())};
  Owned<event, event_free> mail_{event_new(
      base_.get(), mailbox_->fd(), EV_READ | EV_PERSIST,
      [](int, short, void* mailbox) { static_cast<host::Mailbox*>(mailbox)->run(); }, mailbox_.get())};
  Owned<event, event_free> tick_{event_new(
      base_.get(), -1, EV_PERSIST, [](int, short, void* self) { static_cast<EventServer*>(self)->review(); }, this)};
  evconnlistener* listener_ = nullptr;  // http_ owns it
  link::Address address_;
  std::uint64_t admitted_ = 0;
  std::atomic<bool> stopping_ = false;
  std::thread thread_;
};

}  // namespace

Response unavailable(std::string reason) {
  return {.status = 503, .body = std::move(reason) + " Try again later.\n", .headers = {{"Retry-After", "10"}}};
}

std::string url_encoded(std::string_view name) {
  return Owned<char, free>(evhttp_encode_uri(std::string(name).c_str())).get();
}

bool is_own_host(std::string_view header, std::span<const std::string> names) {
  const auto place = host::parse_host_port(header);
  if (!place) return false;
  const auto is = [&](const std::string& name) {
    return evutil_ascii_strcasecmp(place->host.c_str(), name.c_str()) == 0;
  };
  return host::literal_address(*place) || is("localhost") || std::ranges::any_of(names, is);
}

Result<std::unique_ptr<HttpServer>> HttpServer::start(std::string_view what, const link::Address& address,
                                                      std::vector<std::string> host_names, Handler handler,
                                                      int body_bytes_max) {
  auto server = std::make_unique<EventServer>(std::move(host_names), std::move(handler), body_bytes_max);
  KESTREL_TRY(server->listen(what, address));
  return server;
}

}  // namespace kestrel::console
