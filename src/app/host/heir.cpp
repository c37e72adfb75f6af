#include "app/host/heir.hpp"

#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <cstdio>
#include <thread>

#include "app/host/fence.hpp"

namespace kestrel::host {
namespace {

// The lower number is delivered first.
int dismissed() { return SIGRTMIN; }
int orphaned() { return SIGRTMIN + 1; }

class Process final : public disk::Heir {
 public:
  explicit Process(pid_t id) : id_(id) {}
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;
  // It may be stuck in closing a file of a share that hangs.
  ~Process() override {
    constexpr Duration kPause = 200us;
    ::kill(id_, dismissed());
    for (Duration left = 5s; ::waitpid(id_, nullptr, WNOHANG) == 0 && left > 0s; left -= kPause)
      std::this_thread::sleep_for(kPause);
  }

 private:
  pid_t id_;
};

// Whatever is aimed at the parent's name, group or terminal passes this process by. Returns whether the parent died.
bool outlive(pid_t parent, std::span<const int> kept) {
  ::setsid();
  ::prctl(PR_SET_NAME, "lease-heir");
  ::prctl(PR_SET_PDEATHSIG, orphaned());
  std::ignore = close_all_but(kept);
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal : {dismissed(), orphaned()}) ::sigaddset(&signals, signal);
  return ::getppid() != parent || uninterrupted([&] { return ::sigwaitinfo(&signals, nullptr); }) == orphaned();
}

bool is_switched(const disk::Heir::Will& will) {
  std::array<char, PATH_MAX> text{};
  return ::readlink(will.link.c_str(), text.data(), text.size() - 1) >= 0 && will.new_text == text.data();
}

void switch_back(const disk::Heir::Will& will) {
  std::ignore = ::symlink(will.old_text.c_str(), will.spare.c_str());  // an exchange has left it there
  std::ignore = std::rename(will.spare.c_str(), will.link.c_str());
}

// Returns as soon as that is seen to, which may take a process that outlives this one and the peer.
void hold_strays(std::span<const int> fds, std::vector<Fence>& fences, const disk::Heir::Will& will) {
  constexpr Duration kLookEvery = 20ms;
  for (Fence& fence : fences) fence.end_switch();
  std::this_thread::sleep_for(disk::kOpenGrace);
  const auto any_stands = [&] {
    std::erase_if(fences, [&](const Fence& it) {
      return !it.is_needed() || (is_switched(will) && !it.sees_switch() && is_switched(will));
    });
    return !fences.empty();
  };
  if (!any_stands() || ::fork() > 0) return;
  for (const int fd : fds) ::close(fd);
  while (any_stands()) std::this_thread::sleep_for(kLookEvery);
}

}  // namespace

std::unique_ptr<disk::Heir> appoint_heir(const std::vector<int>& fds, const std::function<bool(int)>& waits,
                                         const disk::Heir::Will& will) {
  std::vector<Fence> fences;
  std::vector<int> kept = fds;
  for (const disk::Heir::Successor& database : will.successors) {
    if (auto fence = Fence::raise(database)) kept.push_back(fences.emplace_back(std::move(*fence)).fd());
  }
  std::ranges::sort(kept);
  sigset_t all, before;
  ::sigfillset(&all);
  ::pthread_sigmask(SIG_BLOCK, &all, &before);
  const pid_t parent = ::getpid(), child = ::fork();
  if (child != 0) {
    ::pthread_sigmask(SIG_SETMASK, &before, nullptr);
    return child < 0 ? nullptr : std::make_unique<Process>(child);
  }
  if (outlive(parent, kept)) {
    if (std::ranges::none_of(fds, std::cref(waits))) std::this_thread::sleep_for(disk::kOpenGrace);
    if (std::ranges::any_of(fds, std::cref(waits)) && is_switched(will)) switch_back(will);
  }
  if (!is_switched(will)) hold_strays(fds, fences, will);
  ::_exit(0);
}

}  // namespace kestrel::host
