// A datagram on its way through the simulated network.
#pragma once

#include <mutex>

#include "core/base/bytes.hpp"
#include "core/base/time.hpp"
#include "net/link/address.hpp"
#include "sim/netem/queue.hpp"

namespace kestrel::sim {

// An IPv4 address and port.
struct Endpoint {
  std::uint32_t ip = 0;
  std::uint16_t port = 0;

  // Nothing can be reached at what an IPv6 address gives.
  static Endpoint of(const link::Address& address);
  [[nodiscard]] link::Address address() const { return link::Address::v4(ip, port); }
  [[nodiscard]] bool is_multicast() const { return ip >> 28 == 0xe; }
};

struct alignas(64) Datagram {
  // Where it is among the sites' links.
  struct Position {
    enum class Leg : std::uint8_t { near_medium, up, down, far_medium, after_beacon };
    static constexpr std::uint32_t kNoSite = UINT32_MAX;
    std::uint32_t site = 0;
    std::uint32_t just_left = kNoSite;  // a site whose uplink's loss it has yet to survive
    Leg leg = Leg::near_medium;
  };
  // A competing flow's packet or acknowledgment.
  struct FlowMark {
    std::uint32_t flow = 0, number = 0;
    Time sent_at{};
  };

  Time at{};                // when it reaches its next stage
  std::uint64_t order = 0;  // unique, and independent of threads: it breaks ties in time
  std::uint32_t from = 0, to = 0;
  Endpoint source, destination;  // as its receiver sees the one, and as its sender gave the other
  std::uint32_t wire_bytes = 0;
  std::uint8_t hop_limit = 1;  // of multicast: above 1, it may leave its site
  std::uint16_t zeros = 0;     // that are left out of `bytes`, just before the tag
  Position position;
  bool from_second = false, to_second = false;  // it leaves or arrives by that host's second uplink
  bool by_tcp = false;                          // whatever its bytes are, which a stranger may draw at random
  Duration flight{};                            // the delay that it still has to spend
  Duration queued{};                            // so far
  std::optional<FlowMark> mark;
  Bytes bytes;
};
static_assert(sizeof(Datagram) == 128, "prefetch() fetches two cache lines");
using DatagramPtr = std::unique_ptr<Datagram>;

// Each thread keeps the datagrams that it has finished with, for those that it sends next. They are still in its cache,
// and freeing them would mean locking the arena of the thread that made them.
void recycle(DatagramPtr datagram);
// If that many zeros come just before the tag, as a hollow packet's payload does, they take no memory on the way.
DatagramPtr make_datagram(ByteView bytes, std::uint32_t wire_bytes, std::uint16_t zeros = 0);
// With any such zeros put back. Valid until this thread's next call.
ByteSpan whole_bytes(Datagram& datagram);
DatagramPtr copy_of(const Datagram& datagram);

// Starts to fetch two cache lines: a Datagram, or most of a hollow one's bytes.
inline void prefetch(const void* start) {
  if (start == nullptr) return;  // the bytes of an empty one
  __builtin_prefetch(start, 1);
  __builtin_prefetch(static_cast<const char*>(start) + 64, 1);
}

// Gives datagrams back in order of time, whatever the order in which they came.
class DatagramHeap {
 public:
  // Holds the keys itself, since another core wrote the datagram and reading it is slow.
  struct Entry {
    explicit Entry(DatagramPtr from) : at(from->at), order(from->order), datagram(std::move(from)) {}
    Time at;
    std::uint64_t order;
    DatagramPtr datagram;
  };

  [[nodiscard]] Time next() const { return entries_.empty() ? kNever : entries_.front().at; }
  void push(Entry entry) {
    entries_.push_back(std::move(entry));
    std::ranges::push_heap(entries_, kLater);
  }
  DatagramPtr pop() {
    std::ranges::pop_heap(entries_, kLater);
    DatagramPtr first = std::move(entries_.back().datagram);
    entries_.pop_back();
    return first;
  }

 private:
  static constexpr auto kLater = [](const Entry& a, const Entry& b) {
    return a.at != b.at ? a.at > b.at : a.order > b.order;
  };
  std::vector<Entry> entries_;
};

// Where any thread may leave datagrams.
class alignas(64) Mailbox {
 public:
  void post(DatagramPtr datagram);
  void empty_into(DatagramHeap& heap);
  [[nodiscard]] Time next() const { return next_; }

 private:
  std::mutex mutex_;
  std::vector<DatagramHeap::Entry> entries_;
  Time next_ = kNever;
};

}  // namespace kestrel::sim
