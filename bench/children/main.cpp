// Usage: bench-children FLEET_FILE HUB_STATE HUB_PORT FIRST COUNT MBIT [spread]
// The load for bench/hub: many peers in one thread, which hear only the hub. Each is a real Node with a socket of its
// own and the real cipher, that keeps ranks but no payloads and has no disk. The index comes from the hub's state
// folder. Ten times a second it prints how many of its peers have decoded a segment. With `spread`, each
// has already got to a place of its own in the bundle.
#include <sys/epoll.h>

#include <deque>
#include <thread>

#include "app/cli/papers.hpp"
#include "app/host/clock.hpp"
#include "app/host/posix_file_system.hpp"
#include "app/host/system.hpp"
#include "app/host/udp_receiver.hpp"
#include "app/host/udp_sender.hpp"
#include "app/node/node.hpp"
#include "bundle/pages.hpp"
#include "sim/hollow_coder.hpp"
#include "sim/must.hpp"
#include "store/records/page_file.hpp"
#include "store/serving/server.hpp"

namespace kestrel {
namespace {

using sim::must;

constexpr Duration kRest = 2ms, kPrintEvery = 100ms;
constexpr std::size_t kTurnDatagramsMax = 512;
constexpr std::uint32_t kLoopback = 0x7f000001;

class Hub {
 public:
  Hub(std::string state, std::uint16_t port) : address(link::Address::v4(kLoopback, port)), state_(std::move(state)) {}

  const store::Planned& plan_of(const bundle::SignedHead& head) {
    if (plan_) return *plan_;
    host::PosixFileSystem disk;
    const bundle::Index index =
        must(bundle::load_index(*head, must(records::read_pages(disk, state_, head.id())).pages));
    return plan_.emplace(store::only_served(head.id(), index, Bitmap(head->segment_count)));
  }

  link::Address address;
  bool spread = false;

 private:
  std::string state_;
  std::optional<store::Planned> plan_;
};

class Child final : node::Ports {
 public:
  // Each has a subnet and a site to itself, as a lone station would.
  Child(std::uint32_t number, node::Config config, Hub& hub)
      : hub_(hub), socket_(must(host::UdpSocket::open(link::Address::v4(kLoopback + (number << 8), 0)))) {
    config.name = config.link.site = fmt::format("child{}", number);
    config.link.identity = host::random_secret();
    config.link.entropy = host::random_secret();
    config.seed = host::random_seed();
    node_.emplace(config, static_cast<node::Ports&>(*this));
    node_->set_contacts(now_, {hub.address});
  }

  void take_turn() {
    const auto deliver = [&](Time at, const link::Address& from, ByteSpan datagram, const link::Local& /*local*/) {
      if (from == hub_.address) node_->receive(now_ = std::max(now_, at), from, datagram);
    };
    const Time started_at = host::now();
    if (receiver_.receive(kTurnDatagramsMax, deliver) < kTurnDatagramsMax) now_ = std::max(now_, started_at);
    for (const store::Notice& notice : std::exchange(notices_, {})) node_->notify(now_, notice);
    due = node_->poll(now_);
    if (!notices_.empty()) due = now_;
    sender_.flush(now_);
  }
  [[nodiscard]] int fd() const { return socket_.fd.get(); }

  Time due = kLongAgo;
  bool served = false;

 private:
  void send(const link::Address& to, ByteView datagram) override {
    if (to == hub_.address) sender_.send(to, datagram, {});
  }
  void multicast(cast::Scope /*scope*/, const link::Address& /*towards*/, ByteView /*datagram*/) override {}
  void listen(bool /*on*/) override {}
  void emit(node::Event /*event*/) override {}
  void submit(store::Request request) override {
    if (const auto* heard = std::get_if<store::Remember>(&request)) {
      notices_ = {store::Opened{heard->head}, store::Indexed{heard->head.id()}, hub_.plan_of(heard->head)};
      Bitmap& held = std::get<store::Planned>(notices_.back()).held;
      if (hub_.spread) held.set_range(0, host::random_seed() % divide_up(held.size() * 9, 10), true);
    } else if (const auto* put = std::get_if<store::PutSegment>(&request)) {
      served = true;
      notices_.emplace_back(store::Stored{put->version, put->segment});
    } else if (const auto* save = std::get_if<store::SavePackets>(&request)) {
      notices_.emplace_back(store::Logged{save->version, save->segment});
    } else if (const auto* recall = std::get_if<store::Recall>(&request)) {
      notices_.emplace_back(store::Recalled{recall->version, recall->segment});
    }
  }

  Hub& hub_;
  host::UdpSocket socket_;
  host::UdpReceiver receiver_{socket_, false};
  host::UdpSender sender_{socket_, [](const std::string&) {}};
  std::optional<node::Node> node_;
  std::vector<store::Notice> notices_;
  Time now_ = host::now();
};

[[noreturn]] void run(std::deque<Child>& children) {
  const host::Fd poller(::epoll_create1(0));
  for (std::uint32_t i = 0; i < children.size(); ++i) {
    epoll_event event{.events = EPOLLIN, .data = {.u32 = i}};
    ::epoll_ctl(poller.get(), EPOLL_CTL_ADD, children[i].fd(), &event);
  }
  std::vector<epoll_event> events(children.size());
  for (Time printed_at = kLongAgo;;) {
    const Time now = host::now();
    const int ready = ::epoll_wait(poller.get(), events.data(), static_cast<int>(events.size()), 0);
    for (int i = 0; i < ready; ++i) children[events[i].data.u32].take_turn();
    for (Child& child : children) {
      if (child.due <= now) child.take_turn();
    }
    if (now >= printed_at + kPrintEvery) {
      printed_at = now;
      fmt::print("{}\n", std::ranges::count(children, true, &Child::served));
      std::ignore = std::fflush(stdout);
    }
    std::this_thread::sleep_for(now + kRest - host::now());
  }
}

}  // namespace
}  // namespace kestrel

int main(int count, char** words) {
  using namespace kestrel;
  const std::vector<std::string> arguments(words + 1, words + count);
  if (arguments.size() < 6) return fmt::print(stderr, "bench/hub runs this program\n"), 2;
  const cli::Fleet fleet = must(cli::Fleet::read(arguments[0]));
  Hub hub(arguments[1], std::stoi(arguments[2]));
  hub.spread = arguments.back() == "spread";
  node::Config config;
  config.link.fleet_secret = fleet.secret;
  config.publisher = fleet.publisher;
  config.papers = cli::read_papers(fleet, arguments[1]);
  config.down_bits_per_second = 1e6 * std::stod(arguments[5]);
  config.coder = std::make_shared<sim::HollowCoder>();
  config.casts.lan = false;
  std::deque<Child> children;
  for (int i = 0; i < std::stoi(arguments[4]); ++i) children.emplace_back(std::stoi(arguments[3]) + i, config, hub);
  run(children);
}
