#include "host/heir.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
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
  if (!close_all_but(kept)) ::_exit(1);
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGRTMIN);
  if (::getppid() == parent) uninterrupted([&] { return ::sigwaitinfo(&signals, nullptr); });
}

}  // namespace

std::unique_ptr<disk::Heir> appoint_heir(const std::vector<int>& leases, const std::function<void()>& will) {
  std::vector<int> kept = leases;
  std::ranges::sort(kept);
  const pid_t parent = ::getpid(), child = ::fork();
  if (child != 0) return child < 0 ? nullptr : std::make_unique<Process>(child);
  outlive(parent, kept);
  for (const Duration pause : {Duration{}, disk::kOpenGrace}) {
    std::this_thread::sleep_for(pause);
    will();
  }
  ::_exit(0);
}

}  // namespace kestrel::host
