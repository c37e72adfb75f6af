#include "app/host/system.hpp"

#include <fcntl.h>
#include <grp.h>
#include <pwd.h>
#include <sys/prctl.h>
#include <sys/random.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <cstddef>
#include <filesystem>

namespace kestrel::host {
namespace {

sigset_t stop_signals() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGINT);
  ::sigaddset(&signals, SIGTERM);
  struct sigaction hang_up {};
  ::sigaction(SIGHUP, nullptr, &hang_up);
  if (hang_up.sa_handler != SIG_IGN) ::sigaddset(&signals, SIGHUP);  // nohup keeps its meaning
  return signals;
}

}  // namespace

void prepare_process() {
  for (int fd = STDIN_FILENO; fd <= STDERR_FILENO; ++fd) {
    if (::fcntl(fd, F_GETFD) < 0) ::open("/dev/null", O_RDWR);  // takes the lowest free number
  }
  std::ignore = std::signal(SIGPIPE, SIG_IGN);
  std::ignore = std::signal(SIGXFSZ, SIG_IGN);
  std::ignore = std::signal(SIGCHLD, SIG_DFL);  // a parent that ignores it would hide children's exit codes
  given_file_limit();
  if (rlimit files{}; ::getrlimit(RLIMIT_NOFILE, &files) == 0) {
    files.rlim_cur = files.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &files);
  }
}

std::uint64_t given_file_limit() {
  static const rlimit kGiven = [] {
    rlimit files{};
    ::getrlimit(RLIMIT_NOFILE, &files);
    return files;
  }();
  return kGiven.rlim_cur;
}

std::string environment(const char* name) {
  const char* value = std::getenv(name);  // NOLINT(concurrency-mt-unsafe): nothing changes the environment
  return value == nullptr ? "" : value;
}

std::string machine_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  ::gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

std::string own_executable() { return std::filesystem::read_symlink("/proc/self/exe"); }

bool is_administrator() { return ::geteuid() == 0; }

bool can_write_in(const std::string& folder) { return ::access(folder.c_str(), W_OK | X_OK) == 0; }

Status become_owner_of(const std::string& path) {
  struct stat found {};
  if (::stat(path.c_str(), &found) < 0) return system_failure("find", path);
  if (found.st_uid == ::geteuid()) return {};
  // With the groups that a login, or systemd's User=, would give that user.
  const passwd* user = ::getpwuid(found.st_uid);  // NOLINT(concurrency-mt-unsafe): no other thread looks users up
  const int grouped = user != nullptr ? ::initgroups(user->pw_name, user->pw_gid) : ::setgroups(0, nullptr);
  if (grouped < 0 || ::setgid(user != nullptr ? user->pw_gid : found.st_gid) < 0 || ::setuid(found.st_uid) < 0) {
    return system_failure("become the owner of", path);
  }
  return {};
}

std::string home_of(const std::string& user) {
  const passwd* found = ::getpwnam(user.c_str());  // NOLINT(concurrency-mt-unsafe): no other thread looks users up
  return found != nullptr ? found->pw_dir : "";
}

Result<std::string> make_unique_folder(const std::string& prefix) {
  std::string path = prefix + "XXXXXX";
  if (::mkdtemp(path.data()) == nullptr) return system_failure("make the folder", prefix + "*");
  return path;
}

int process_id() { return ::getpid(); }

std::optional<std::int64_t> birth_ns(const std::string& path) {
  struct statx found {};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_BTIME, &found) < 0 || (found.stx_mask & STATX_BTIME) == 0) {
    return std::nullopt;
  }
  return found.stx_btime.tv_sec * 1'000'000'000 + found.stx_btime.tv_nsec;
}

crypto::Secret random_secret() {
  crypto::Secret secret{};
  if (::getentropy(secret.data(), secret.size()) < 0) {
    throw std::system_error(errno, std::generic_category(), "getentropy");
  }
  return secret;
}

std::uint64_t random_seed() { return Reader(random_secret()).fixed<std::uint64_t>(); }

Result<std::string> read_input(const std::string& path, std::size_t bytes_max) {
  const Fd fd(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOCTTY));
  if (!fd) return system_failure("read", path);
  std::string text;
  std::array<char, 4096> piece{};
  while (text.size() <= bytes_max) {
    const ssize_t count = uninterrupted([&] { return ::read(fd.get(), piece.data(), piece.size()); });
    if (count < 0) return system_failure("read", path);
    if (count == 0) return text;
    text.append(piece.data(), static_cast<std::size_t>(count));
  }
  return failure(Error::Kind::bad_input, "{} is over {} bytes long, so it is not the right file", path, bytes_max);
}

void notify_service_manager(std::string_view state) {
  const std::string path = environment("NOTIFY_SOCKET");
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.empty() || path.size() >= sizeof address.sun_path) return;
  path.copy(address.sun_path, path.size());
  if (path.front() == '@') address.sun_path[0] = '\0';
  const Fd fd(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (!fd) return;
  ::sendto(fd.get(), state.data(), state.size(), 0, reinterpret_cast<const sockaddr*>(&address),
           static_cast<socklen_t>(offsetof(sockaddr_un, sun_path) + path.size()));
}

StopSignals::StopSignals() {
  const sigset_t signals = stop_signals();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  fd_ = Fd(::signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
  if (!fd_) throw std::system_error(errno, std::generic_category(), "signalfd");
}

bool StopSignals::take() {
  signalfd_siginfo signal{};
  if (::read(fd_.get(), &signal, sizeof signal) <= 0) return false;
  const sigset_t signals = stop_signals();
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  return true;
}

void stop_with_parent(int parent_id) {
  ::prctl(PR_SET_PDEATHSIG, SIGTERM);
  if (::getppid() != parent_id) ::kill(::getpid(), SIGTERM);  // it has ended already
}

}  // namespace kestrel::host
