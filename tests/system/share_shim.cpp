// Preloaded into a peer to stand for a network share whose server goes away: while the file SHIM_SHARE.away exists,
// sync(2) and calls that open something beneath the folder SHIM_SHARE do not return. Each that waits makes
// SHIM_SHARE.waiting. While SHIM_SHARE.frail exists, the server goes away as soon as a file is to be read.
// It also goes away as soon as something with the name "trap" is opened.
// While SHIM_SHARE.cold exists, no name is cached, so resolving a path asks the server too.
#include <dlfcn.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <string>
#include <string_view>

namespace {

bool is_cold() {
  const char* const share = std::getenv("SHIM_SHARE");
  return share != nullptr && ::access((std::string(share) + ".cold").c_str(), F_OK) == 0;
}

void wait_for_answer(std::string_view name, const char* path) {
  const char* const share = std::getenv("SHIM_SHARE");
  if (share != nullptr && std::string_view(path).starts_with(share)) {
    if (std::string_view(path).ends_with("/trap") ||
        (name == "open" && ::access((std::string(share) + ".frail").c_str(), F_OK) == 0)) {
      ::mkdir((std::string(share) + ".away").c_str(), 0700);
    }
    while (::access((std::string(share) + ".away").c_str(), F_OK) == 0) {
      ::mkdir((std::string(share) + ".waiting").c_str(), 0700);
      ::usleep(20'000);
    }
  }
}

long call_once_it_answers(const char* name, const char* path, long flags, long mode) {
  wait_for_answer(name, path);
  return reinterpret_cast<long (*)(const char*, long, long)>(::dlsym(RTLD_NEXT, name))(path, flags, mode);
}

}  // namespace

extern "C" long open(const char* path, long flags, long mode) {
  return call_once_it_answers("open", path, flags, mode);
}
// The library declares it with any number of arguments.
extern "C" long shim_syscall(long, long, const char*, long, long, long, long) __asm__("syscall");
long shim_syscall(long number, long a, const char* path, long c, long d, long e, long f) {
  if (number == SYS_openat2) wait_for_answer("open", path);
  return reinterpret_cast<decltype(&shim_syscall)>(::dlsym(RTLD_NEXT, "syscall"))(number, a, path, c, d, e, f);
}
extern "C" long opendir(const char* path) { return call_once_it_answers("opendir", path, 0, 0); }
extern "C" void sync() noexcept { call_once_it_answers("sync", std::getenv("SHIM_SHARE"), 0, 0); }
extern "C" char* realpath(const char* name, char* resolved) noexcept {
  if (is_cold()) wait_for_answer("realpath", name);
  return reinterpret_cast<char* (*)(const char*, char*)>(::dlsym(RTLD_NEXT, "realpath"))(name, resolved);
}
