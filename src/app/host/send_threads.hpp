// Threads that mix, seal and send bursts while one core is too few. Each address has one of them at a time, so its
// datagrams stay in order. They are started as the work calls for them.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "app/host/udp_sender.hpp"

namespace kestrel::host {

// Makes a burst now, into a buffer of its own, unless it is portable already.
link::Burst made_portable(link::Burst burst);

// All calls come from one thread.
class SendThreads {
 public:
  // That may wait for each thread at work: about 2 ms. A child would take a much longer wait for loss.
  static constexpr std::size_t kBacklogMax = 1024;

  SendThreads(const UdpSocket& socket, std::size_t threads_max) : socket_(socket), threads_max_(threads_max) {}
  // Drops what is waiting.
  ~SendThreads();

  // Whether bursts are to be given to it. Only flush changes that.
  [[nodiscard]] bool in_use() const { return in_use_; }
  // Waits while the backlog is full. An `outlet` stands in for the socket. It must serve only that address, and nobody
  // else may use it while this is in use.
  void send(Time now, const link::Address& to, link::Burst datagrams, const link::Local& from,
            std::shared_ptr<UdpSender> outlet = nullptr);
  // What it has been given passes through the kernel apart from what follows.
  void hand_over();
  // Starts on all that it was given. It goes out of use, if not `wanted`, only once that has left.
  // Returns the time for which the threads have worked since the last call.
  Duration flush(bool wanted);

 private:
  struct Job {
    Time given_at;
    link::Address to;
    link::Local from;
    std::shared_ptr<UdpSender> outlet;
    std::vector<link::Burst> bursts;
    std::size_t datagrams = 0;
  };

  bool add_thread();
  // The first whose address no thread is sending to.
  std::deque<Job>::iterator next_job();
  bool needs_another();
  void run();

  const UdpSocket& socket_;
  std::size_t threads_max_;
  bool in_use_ = false;
  std::vector<Job> gathered_, spent_;
  std::size_t gathered_datagrams_ = 0;
  std::vector<std::thread> threads_;

  std::mutex mutex_;  // for all that follows
  std::condition_variable has_work_, has_room_;
  std::deque<Job> waiting_;
  std::vector<link::Address> sending_to_;
  std::vector<Job> done_;    // freed by the thread that made them, or all would queue for the heap's lock
  std::size_t backlog_ = 0;  // datagrams that wait or are being sent
  Duration worked_{};
  bool closing_ = false;
};

}  // namespace kestrel::host
