#include "app/host/control_socket.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <atomic>

#include "app/host/clock.hpp"
#include "core/disk/files.hpp"

namespace kestrel::host::control {
namespace {

constexpr std::string_view kName = "control";
constexpr Duration kClientPatience = 5s, kAcceptPause = 200ms, kRoomPause = 1s;
// Counted apart for the peer's own user and for all others, so that the others cannot crowd it out.
constexpr int kConnectionsMax = 16;

Fd make_socket() { return Fd(::socket(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0)); }

// Binds or connects. An address holds only 107 bytes, so a longer path goes by way of a descriptor of its folder.
template <class Call>
bool at_address(const Fd& socket, const std::string& state, Call call) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::string path = disk::join(state, kName);
  Fd folder;
  if (path.size() >= sizeof address.sun_path) {
    folder = Fd(::open(state.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
    if (!folder) return false;
    path = fmt::format("/proc/self/fd/{}/{}", folder.get(), kName);
  }
  path.copy(address.sun_path, path.size());
  return socket && call(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
}

Result<Fd> listen_in(const std::string& state) {
  const std::string path = disk::join(state, kName);
  ::unlink(path.c_str());
  Fd listener = make_socket();
  // Whoever can enter the state folder may connect. Each request is then judged by who sent it.
  if (!at_address(listener, state, ::bind) || ::chmod(path.c_str(), 0666) < 0 ||
      ::listen(listener.get(), SOMAXCONN) < 0) {
    return system_failure("make the socket", path);
  }
  return listener;
}

// For a call that has just failed: waits until it is worth repeating.
Status await(const Fd& socket, short event, Time deadline) {
  if (errno != EAGAIN && errno != EINTR) return system_failure("talk to", "the peer");
  if (now() >= deadline) return failure(Error::Kind::busy, "the peer does not answer");
  pollfd watched{.fd = socket.get(), .events = event};
  ::poll(&watched, 1, static_cast<int>(sleep_towards(deadline) / 1ms) + 1);
  return {};
}

// A message ends where its direction of the stream does.
Status send_message(const Fd& socket, ByteView bytes, Time deadline) {
  while (!bytes.empty()) {
    const ssize_t count = ::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
    if (count < 0) KESTREL_TRY(await(socket, POLLOUT, deadline));
    if (count > 0) bytes = bytes.subspan(count);
  }
  ::shutdown(socket.get(), SHUT_WR);
  return {};
}

Result<Bytes> receive_message(const Fd& socket, std::size_t bytes_max, Time deadline) {
  Bytes bytes;
  std::array<std::uint8_t, 16 << 10> piece{};
  while (bytes.size() <= bytes_max) {
    const ssize_t count = ::recv(socket.get(), piece.data(), piece.size(), 0);
    if (count == 0) return bytes;
    if (count < 0) KESTREL_TRY(await(socket, POLLIN, deadline));
    if (count > 0) Writer(bytes).raw(ByteView(piece).first(count));
  }
  return failure(Error::Kind::bad_input, "a control message is over {} bytes long", bytes_max);
}

bool is_own_user_or_root(const Fd& socket) {
  ucred other{};
  socklen_t size = sizeof other;
  return ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &other, &size) == 0 &&
         (other.uid == 0 || other.uid == ::geteuid());
}

Result<Answer> answer(const Fd& socket, bool trusted, const Server::Handler& handler) {
  const Bytes bytes = KESTREL_TRY(receive_message(socket, kRequestBytesMax, now() + kClientPatience));
  const Request request = KESTREL_TRY(parse_request(bytes));
  if (trusted || is_public(request)) return handler(request);
  return failure(Error::Kind::denied, "only the peer's own user and root may ask that of it");
}

}  // namespace

struct Server::Shared {
  explicit Shared(Handler request_handler) : handler(std::move(request_handler)) {}
  const Handler handler;
  std::atomic<int> trusted_connections = 0, other_connections = 0;
};

Result<std::unique_ptr<Server>> Server::open(const std::string& state, Handler handler) {
  Result<Fd> listener = listen_in(state);
  if (!listener && listener.error().kind != Error::Kind::no_space) return tl::unexpected(listener.error());
  return std::make_unique<Server>(std::move(listener).value_or(Fd()), state, std::move(handler));
}

Server::Server(Fd listener, std::string state, Handler handler)
    : listener_(std::move(listener)),
      state_(std::move(state)),
      shared_(std::make_shared<Shared>(std::move(handler))),
      thread_([this] { accept_all(); }) {}

Server::~Server() {
  stop_.post([] {});
  thread_.join();
  ::unlink(disk::join(state_, kName).c_str());
}

void Server::accept_all() {
  for (pollfd stop{.fd = stop_.fd(), .events = POLLIN}; !listener_; listener_ = listen_in(state_).value_or(Fd())) {
    if (::poll(&stop, 1, static_cast<int>(kRoomPause / 1ms)) > 0) return;
  }
  std::array<pollfd, 2> watched{{{.fd = stop_.fd(), .events = POLLIN}, {.fd = listener_.get(), .events = POLLIN}}};
  while (::poll(watched.data(), watched.size(), -1) < 0 || watched[0].revents == 0) {
    Fd socket(::accept4(listener_.get(), nullptr, nullptr, SOCK_CLOEXEC | SOCK_NONBLOCK));
    if (!socket) {  // out of descriptors, most likely, and the connection is still waiting
      std::this_thread::sleep_for(kAcceptPause);
      continue;
    }
    const bool trusted = is_own_user_or_root(socket);
    std::atomic<int>& connections = trusted ? shared_->trusted_connections : shared_->other_connections;
    if (connections >= kConnectionsMax) continue;
    ++connections;
    try {
      std::thread([shared = shared_, &connections, trusted, held = std::move(socket)] {
        const Bytes bytes = encode_answer(answer(held, trusted, shared->handler));
        std::ignore = send_message(held, bytes, now() + kClientPatience);
        --connections;
      }).detach();
    } catch (const std::system_error&) {  // out of threads: the command sees its connection close
      --connections;
    }
  }
}

Result<Result<Answer>> converse(const std::string& state, const Request& request, Duration patience) {
  const Time deadline = now() + patience;
  const Fd socket = make_socket();
  if (!at_address(socket, state, ::connect)) {
    return system_failure("reach the peer on", state, errno == ECONNREFUSED ? ENOENT : errno);
  }
  KESTREL_TRY(send_message(socket, encode_request(request), deadline));
  const Bytes answer = KESTREL_TRY(receive_message(socket, kAnswerBytesMax, deadline));
  if (answer.empty()) return failure(Error::Kind::not_found, "the peer has hung up");
  return Result<Result<Answer>>(tl::in_place, parse_answer(answer));
}

Result<Answer> ask(const std::string& state, const Request& request, Duration patience) {
  return KESTREL_TRY(converse(state, request, patience));
}

}  // namespace kestrel::host::control
