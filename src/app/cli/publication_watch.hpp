// Drives a hooks::PublicationWatch off the peer's loop.
#pragma once

#include <atomic>

#include "app/hooks/publication_watch.hpp"
#include "app/host/clock.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/worker.hpp"

namespace kestrel::cli {

class PublicationWatch {
 public:
  // Is called first in the constructor, and then on another thread.
  using Deliver = std::function<void(hooks::PublicationWatch::Findings)>;

  PublicationWatch(std::string state, const crypto::PublicKey& publisher, Deliver deliver)
      : watch_(disk_, std::move(state), publisher), deliver_(std::move(deliver)) {
    deliver_({.records = watch_.read_all()});
  }

  // Reviews must not pile up while the disk hangs.
  void on_tick(const node::NodeStatus& peer) {
    if (queued_ == 2) return;
    ++queued_;
    worker_.post([this, peer] {
      if (auto findings = watch_.review(host::now(), peer)) deliver_(std::move(*findings));
      --queued_;
    });
  }

 private:
  host::PosixFileSystem disk_;
  hooks::PublicationWatch watch_;
  Deliver deliver_;
  std::atomic<unsigned> queued_ = 0;
  host::Worker worker_;  // last: its thread uses the rest
};

}  // namespace kestrel::cli
