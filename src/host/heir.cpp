#include "host/heir.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <cstdio>
#include <thread>

#include "host/fd.hpp"

namespace kestrel::host {
namespace {

class Process final : public disk::Heir {
 public:
  explicit Process(pid_t id) : id_(id) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  // It may be stuck in closing a file of a share that hangs.
  ~Process() override {
    constexpr Duration kPause = 200us;
    ::kill(id_, SIGKILL);
    for (Duration left = 1s; ::waitpid(id_, nullptr, WNOHANG) == 0 && left > 0s; left -= kPause)
      std::this_thread::sleep_for(kPause);
  }

 private:
  pid_t id_;
};

// Whatever is aimed at the parent's name, group or terminal passes this process by.
void outlive(pid_t parent, std::span<const int> kept) {
  sigset_t signals;
  ::sigfillset(&signals);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  ::setsid();
  ::prctl(PR_SET_NAME, "lease-heir");
  ::prctl(PR_SET_PDEATHSIG, SIGRTMIN);
  std::ignore = close_all_but(kept);
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGRTMIN);
  if (::getppid() == parent) uninterrupted([&] { return ::sigwaitinfo(&signals, nullptr); });
}

void carry_out(const disk::Heir::Will& will) {
  std::array<char, PATH_MAX> text{};
  if (::readlink(will.link.c_str(), text.data(), text.size() - 1) < 0 || will.new_text != text.data()) return;
  std::ignore = ::symlink(will.old_text.c_str(), will.spare.c_str());  // an exchange has left it there
  std::ignore = std::rename(will.spare.c_str(), will.link.c_str());
}

}  // namespace

std::unique_ptr<disk::Heir> appoint_heir(std::vector<int> fds, const std::function<bool(int)>& waits,
                                         const disk::Heir::Will& will) {
  std::ranges::sort(fds);
  const pid_t parent = ::getpid(), child = ::fork();
  if (child != 0) return child < 0 ? nullptr : std::make_unique<Process>(child);
  outlive(parent, fds);
  if (std::ranges::none_of(fds, std::cref(waits))) std::this_thread::sleep_for(disk::kOpenGrace);
  if (std::ranges::any_of(fds, std::cref(waits))) carry_out(will);
  ::_exit(0);
}

}  // namespace kestrel::host
