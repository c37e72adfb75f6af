// Solves and hashes full pieces on other cores, while this one goes on reading packets.
#pragma once

#include <atomic>
#include <deque>
#include <functional>

#include "swarm/assemble/coder.hpp"
#include "swarm/assemble/piece.hpp"

namespace kestrel::assemble {

class Solvers {
 public:
  // Runs the task on another thread, and then has the peer polled. Or it declines, by false.
  using Offload = std::function<bool(std::function<void()> task)>;
  struct Job {
    std::shared_ptr<Piece> piece;
    std::optional<Decoded> decoded;
    std::atomic<bool> done = false;
  };

  Solvers(Offload offload, std::shared_ptr<const Coder> coder)
      : offload_(std::move(offload)), coder_(std::move(coder)) {}

  // Requires a full piece, whose decoder therefore no longer changes. Returns false if the caller must decode it.
  bool start(const std::shared_ptr<Piece>& piece, const bundle::BlobRef& blob) {
    if (!offload_ || jobs_.size() == kJobsMax) return false;
    const auto job = std::make_shared<Job>();
    job->piece = piece;
    const bool taken = offload_([job, blob, coder = coder_] {
      job->decoded = coder->decode(job->piece->decoder(), blob);
      job->done = true;
    });
    if (taken) jobs_.push_back(job);
    return taken;
  }
  // The oldest job if it is done, or null.
  std::shared_ptr<Job> take_done() {
    if (jobs_.empty() || !jobs_.front()->done) return nullptr;
    std::shared_ptr<Job> job = std::move(jobs_.front());
    jobs_.pop_front();
    return job;
  }

 private:
  static constexpr std::size_t kJobsMax = 6;  // beyond that, this core shares the work

  Offload offload_;
  std::shared_ptr<const Coder> coder_;
  std::deque<std::shared_ptr<Job>> jobs_;
};

}  // namespace kestrel::assemble
