// Takes the first stop signal on a thread of its own, so that a second ends the process whatever the others wait for.
#pragma once

#include <atomic>
#include <thread>

#include "app/host/mailbox.hpp"
#include "app/host/system.hpp"
#include "app/host/waiter.hpp"

namespace kestrel::host {

class SignalWatch {
 public:
  // `on_signal` is called on that thread.
  SignalWatch(StopSignals& signals, std::function<void()> on_signal)
      : thread_([this, &signals, on_signal = std::move(on_signal)] {
          Waiter waiter;
          waiter.add(signals.fd());
          for (const Waiter::Slot end = waiter.add(end_.fd()); !waiter.ready(end); waiter.wait(kNever)) {
            if (signals.take() && !signalled_.exchange(true)) on_signal();
          }
        }) {}
  ~SignalWatch() { end(); }

  // Later signals are left for another watch.
  void end() {
    end_.post([] {});
    if (thread_.joinable()) thread_.join();
  }

  [[nodiscard]] bool signalled() const { return signalled_; }

 private:
  Mailbox end_;
  std::atomic<bool> signalled_ = false;
  std::thread thread_;  // last: it uses the rest
};

}  // namespace kestrel::host
