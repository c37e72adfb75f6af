#include "app/host/child.hpp"

#include <fcntl.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <sstream>

#include "app/host/system.hpp"

namespace kestrel::host {
namespace {

std::vector<char*> pointers_to(std::vector<std::string>& texts) {
  std::vector<char*> pointers;
  pointers.reserve(texts.size() + 1);
  for (std::string& text : texts) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

std::vector<std::string> environment_with(const std::vector<std::string>& extra) {
  std::vector<std::string> all = extra;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view inherited = *entry;
    const std::string_view name = inherited.substr(0, inherited.find('=') + 1);
    const bool replaced = std::ranges::any_of(extra, [&](const std::string& own) { return own.starts_with(name); });
    if (!replaced && name != "NOTIFY_SOCKET=") all.emplace_back(inherited);
  }
  return all;
}

// Returns an error number, or zero.
int spawn(const Child::Launch& launch, const Fd& input, int output_fd, pid_t& id) {
  posix_spawn_file_actions_t files;
  ::posix_spawn_file_actions_init(&files);
  if (input) {
    ::posix_spawn_file_actions_adddup2(&files, input.get(), STDIN_FILENO);
  } else {
    ::posix_spawn_file_actions_addopen(&files, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  }
  ::posix_spawn_file_actions_adddup2(&files, launch.log_fd, STDERR_FILENO);
  if (!launch.error_file.empty()) {
    ::posix_spawn_file_actions_addopen(&files, STDERR_FILENO, launch.error_file.c_str(), O_WRONLY | O_CREAT | O_TRUNC,
                                       0644);
  }
  ::posix_spawn_file_actions_adddup2(&files, output_fd, STDOUT_FILENO);

  posix_spawnattr_t attributes;
  ::posix_spawnattr_init(&attributes);
  sigset_t signals;
  ::sigemptyset(&signals);
  ::posix_spawnattr_setsigmask(&attributes, &signals);
  ::sigfillset(&signals);
  ::posix_spawnattr_setsigdefault(&attributes, &signals);
  ::posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETSID);

  std::vector<std::string> arguments = launch.arguments, variables = environment_with(launch.environment);
  const int code = ::posix_spawn(&id, arguments.front().c_str(), &files, &attributes, pointers_to(arguments).data(),
                                 pointers_to(variables).data());
  ::posix_spawnattr_destroy(&attributes);
  ::posix_spawn_file_actions_destroy(&files);
  return code;
}

struct Pipe {
  Fd reading, writing;
};

Result<Pipe> pipe_for(const Child::Launch& launch, bool wanted, int flags) {
  std::array ends{-1, -1};
  if (wanted && ::pipe2(ends.data(), O_CLOEXEC | flags) < 0) return system_failure("start", launch.arguments.front());
  return Pipe{Fd(ends[0]), Fd(ends[1])};
}

// From a file in /proc that has lines such as "VmHWM: 123 kB".
std::optional<std::int64_t> number_after(std::string_view label, const std::string& path) {
  const std::string text = read_input(path, 1 << 16).value_or("");
  const std::size_t at = text.find(label);
  if (at == std::string::npos) return std::nullopt;
  return std::strtoll(&text[at + label.size()], nullptr, 10);
}

Duration duration_of(const timeval& time) { return std::chrono::seconds(time.tv_sec) + Duration(time.tv_usec); }

}  // namespace

Result<Child> Child::start(const Launch& launch) {
  Pipe input = KESTREL_TRY(pipe_for(launch, launch.awaits_line, 0));
  Pipe output = KESTREL_TRY(pipe_for(launch, launch.capture_output, O_NONBLOCK));
  pid_t id = 0;
  const int code = spawn(launch, input.reading, output.writing ? output.writing.get() : STDERR_FILENO, id);
  if (code != 0) return system_failure("start", launch.arguments.front(), code);
  return Child(id, std::move(input.writing), std::move(output.reading));
}

Child::Child(Child&& other) noexcept
    : id_(std::exchange(other.id_, 0)),
      input_(std::move(other.input_)),
      output_(std::move(other.output_)),
      partial_line_(std::move(other.partial_line_)) {}

Child::~Child() {
  if (id_ == 0) return;
  ::kill(id_, SIGKILL);
  wait();
}

std::vector<std::string> Child::read_lines() {
  std::array<char, 4096> piece{};
  const ssize_t count = ::read(output_.get(), piece.data(), piece.size());
  if (count == 0) output_ = {};
  if (count > 0) partial_line_.append(piece.data(), static_cast<std::size_t>(count));
  std::vector<std::string> lines;
  for (std::size_t end = 0; (end = partial_line_.find('\n')) != std::string::npos; partial_line_.erase(0, end + 1)) {
    lines.push_back(partial_line_.substr(0, end));
  }
  return lines;
}

void Child::send_line() {
  std::ignore = uninterrupted([&] { return ::write(input_.get(), "\n", 1); });  // if it has ended, wait says how
  input_ = {};
}

// /proc may be that of an outer namespace, in which this process's numbers belong to strangers.
int Child::id() const {
  const Fd handle(static_cast<int>(::syscall(SYS_pidfd_open, id_, 0)));
  return static_cast<int>(number_after("\nPid:", fmt::format("/proc/self/fdinfo/{}", handle.get())).value_or(id_));
}

std::uint64_t Child::peak_resident_bytes() const {
  // Not wait4's ru_maxrss, which starts from the parent's size.
  return static_cast<std::uint64_t>(number_after("VmHWM:", fmt::format("/proc/{}/status", id())).value_or(0)) * 1024;
}

void Child::ask_to_stop() const {
  if (id_ != 0) ::kill(id_, SIGTERM);
}

Child::Ending Child::wait() {
  int status = 0;
  rusage usage{};
  uninterrupted([&] { return ::wait4(id_, &status, 0, &usage); });
  id_ = 0;
  return {.code = WIFSIGNALED(status) ? 128 + WTERMSIG(status) : WEXITSTATUS(status),
          .cpu = duration_of(usage.ru_utime) + duration_of(usage.ru_stime)};
}

bool Child::has_ended() const {
  siginfo_t ending{};
  return ::waitid(P_PID, static_cast<id_t>(id_), &ending, WEXITED | WNOHANG | WNOWAIT) < 0 || ending.si_signo != 0;
}

// See proc(5). The fields that count follow the program's name, which may hold any letters.
std::optional<std::uint64_t> start_of_process(std::uint32_t id) {
  constexpr int kFieldsBetween = 18;
  const std::string line = read_input(fmt::format("/proc/{}/stat", id), 1 << 12).value_or("");
  std::istringstream in(line.substr(line.rfind(')') + 1));
  std::string state, skipped;
  in >> state;
  for (int field = 0; field < kFieldsBetween; ++field) in >> skipped;
  std::uint64_t start = 0;
  return in >> start && state != "Z" ? std::optional(start) : std::nullopt;
}

Time time_of_ticks(std::uint64_t ticks) {
  return Time(Duration(1s) / ::sysconf(_SC_CLK_TCK) * static_cast<std::int64_t>(ticks));
}

}  // namespace kestrel::host
