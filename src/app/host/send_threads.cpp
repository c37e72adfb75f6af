#include "app/host/send_threads.hpp"

#include <pthread.h>

#include <system_error>

#include "app/host/clock.hpp"

namespace kestrel::host {
namespace {

constexpr std::size_t kWorthWaking = 64;  // datagrams

}  // namespace

link::Burst made_portable(link::Burst burst) {
  if (burst.portable) return burst;
  Bytes made(burst.count * burst.bytes);
  burst.write({made, burst.bytes});
  return {burst.count, burst.bytes, true, [all = std::move(made)](const link::Slots& slots) {
            for (std::size_t i = 0; i < slots.size(); ++i)
              std::copy_n(&all[i * slots[i].size()], slots[i].size(), slots[i].begin());
          }};
}

SendThreads::~SendThreads() {
  {
    const std::scoped_lock lock(mutex_);
    closing_ = true;
  }
  has_work_.notify_all();
  for (std::thread& thread : threads_) thread.join();
}

void SendThreads::send(Time now, const link::Address& to, link::Burst datagrams, const link::Local& from,
                       std::shared_ptr<UdpSender> outlet) {
  if (gathered_.empty() || gathered_.back().to != to || gathered_.back().from != from ||
      gathered_.back().outlet != outlet)
    gathered_.push_back({now, to, from, std::move(outlet)});
  gathered_.back().datagrams += datagrams.count;
  gathered_datagrams_ += datagrams.count;
  gathered_.back().bursts.push_back(made_portable(std::move(datagrams)));
  if (gathered_datagrams_ >= kWorthWaking) hand_over();
}

Duration SendThreads::flush(bool wanted) {
  if (!in_use_) {
    in_use_ = wanted && (!threads_.empty() || add_thread());
    return {};
  }
  hand_over();
  const std::scoped_lock lock(mutex_);
  in_use_ = wanted || backlog_ > 0;
  if (!in_use_) done_.clear();
  return std::exchange(worked_, {});
}

void SendThreads::hand_over() {
  std::unique_lock lock(mutex_);
  has_room_.wait(lock, [&] { return backlog_ <= kBacklogMax * std::max<std::size_t>(sending_to_.size(), 1); });
  std::ranges::move(gathered_, std::back_inserter(waiting_));
  backlog_ += std::exchange(gathered_datagrams_, 0);
  spent_.swap(done_);
  const std::size_t working = sending_to_.size();
  const bool wakes = needs_another();
  lock.unlock();
  if (wakes) working < threads_.size() ? has_work_.notify_one() : void(add_thread());
  gathered_.clear();
  spent_.clear();
}

bool SendThreads::add_thread() {
  if (threads_.size() == threads_max_) return false;
  try {
    threads_.emplace_back(&SendThreads::run, this);
    return true;
  } catch (const std::system_error&) {
    threads_max_ = threads_.size();  // the user is at its limit of processes
    return false;
  }
}

std::deque<SendThreads::Job>::iterator SendThreads::next_job() {
  return std::ranges::find_if(waiting_, [&](const Job& job) { return std::ranges::count(sending_to_, job.to) == 0; });
}

// Those at work will soon get to a short backlog.
bool SendThreads::needs_another() {
  return backlog_ > 2 * kWorthWaking * sending_to_.size() && next_job() != waiting_.end();
}

void SendThreads::run() {
  ::pthread_setname_np(::pthread_self(), "kestrel-send");
  UdpSender own(socket_, [](const std::string&) {});  // the loop's own meets the same routes, and speaks of them
  std::unique_lock lock(mutex_);
  while (!closing_) {
    const auto next = next_job();
    if (next == waiting_.end()) {
      has_work_.wait(lock);
      continue;
    }
    Job job = std::move(*next);
    waiting_.erase(next);
    sending_to_.push_back(job.to);
    const bool calls_help = needs_another();
    lock.unlock();
    if (calls_help) has_work_.notify_one();

    const Time began_at = now();
    UdpSender& sender = job.outlet ? *job.outlet : own;
    for (const link::Burst& burst : job.bursts) sender.send(job.to, burst, job.from);
    sender.flush(job.given_at);
    const Duration took = now() - began_at;

    lock.lock();
    std::erase(sending_to_, job.to);
    backlog_ -= job.datagrams;
    worked_ += took;
    done_.push_back(std::move(job));
    has_room_.notify_one();
  }
}

}  // namespace kestrel::host
