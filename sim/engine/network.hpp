// The links between the hosts. A datagram's path is:
//
//   sender's up queue -> its site's medium -> [sites differ: its site's up queue -> the other site's down queue ->
//   site loss -> the other site's medium] -> delay -> receiver's down queue -> receiver's loss
//
// Time moves in windows no longer than lookahead(), so nothing that is sent in a window arrives within it. In a window,
// each host's thread calls begin_window, then send and receive, for that host alone. Then one thread calls end_window.
// Links may be changed only between windows.
#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <unordered_map>

#include "sim/engine/meters.hpp"
#include "sim/engine/scenario.hpp"

namespace kestrel::sim {

// What goes wrong with a host's datagrams. The chances apply to those that it sends.
struct Mischief {
  int cuts = 0;  // while above zero, nothing goes in or out
  double garble = 0, duplicate = 0;
  double reorder = 0;  // held back for up to half a second
  double replay = 0;   // sent again up to half a minute later
};

class Network {
 public:
  struct Access {
    LinkSpec spec;
    MeteredQueue up, down;
    netem::Loss loss;
    Mischief mischief;
    DelayHistogram delays;  // of delivered datagrams, in all queues on their way
  };
  struct Site : Access {
    MeteredQueue medium;
    netem::Loss outbound_loss;
  };

  explicit Network(const Scenario& scenario);

  // ---- Between windows ----

  [[nodiscard]] Access& access(std::uint32_t host) { return ports_[host]; }
  [[nodiscard]] Site& site(std::uint32_t site) { return sites_[site]; }
  void set_host_link(std::uint32_t host, const LinkSpec& spec);
  void set_site_link(std::uint32_t site, const LinkSpec& spec);
  // The host's old address stops working.
  void readdress(std::uint32_t host);
  [[nodiscard]] Duration lookahead() const;
  [[nodiscard]] Time next_site_event() const;
  // Carries datagrams over the sites' links up to that time.
  void end_window(Time end);

  // If set, datagrams for which it is false vanish at their sender. Called from any thread.
  std::function<bool(std::uint32_t from, std::uint32_t to)> reaches;

  // ---- For one host ----

  [[nodiscard]] link::Address address(std::uint32_t host) const { return address_of(ports_[host].ip); }
  static link::Address address_of(std::uint32_t ip);
  void begin_window(std::uint32_t host, Time end);
  void send(Time now, std::uint32_t from, const link::Address& to, DatagramPtr datagram);
  // Within a window: when receive() has more.
  [[nodiscard]] Time next_delivery(std::uint32_t host) const;
  // Between windows: when anything next reaches the host or its down queue.
  [[nodiscard]] Time next_event(std::uint32_t host) const;
  DatagramPtr receive(Time now, std::uint32_t host);

 private:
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
  struct Port : Access {
    Random random{0};
    std::uint64_t sent = 0;
    DatagramHeap arriving;
    std::deque<DatagramPtr> delivering;
    std::unordered_map<std::uint32_t, Time> sent_to;  // by IP address, behind a NAT
    // Other hosts' threads read these.
    alignas(64) std::uint32_t ip = 0;
    std::uint32_t site = 0;
    netem::Delay delay;
    netem::Stalls stalls;
    Mailbox mailbox;
  };
  enum Stage : std::uint8_t { kNearMedium, kSiteUp, kSiteDown, kFarMedium, kStages };

  void misbehave(Port& sender, Datagram& datagram);
  void launch(Port& sender, DatagramPtr datagram);
  void cross(Stage stage, DatagramPtr datagram);
  void fly(DatagramPtr datagram);
  [[nodiscard]] bool admits(const Port& receiver, const Datagram& datagram) const;

  const Scenario& scenario_;
  std::vector<Port> ports_;
  std::vector<Site> sites_;
  Mailbox site_mailbox_;
  std::array<DatagramHeap, kStages> stages_;
  Random site_random_;
};

}  // namespace kestrel::sim
