#include "app/cli/far_readers.hpp"

#include <future>
#include <thread>

#include "net/trust/gate.hpp"

namespace kestrel::cli {
namespace {

constexpr Duration kPeerAnswersWithin = 10s;
constexpr std::size_t kPacketBytes = 1400, kPacketHeaderBytes = 72, kHeadingBytes = 600;

}  // namespace

void FarReaders::charge_to(host::control::PostToLoop peer) {
  const std::scoped_lock lock(mutex_);
  peer_ = std::move(peer);
}

// It pays first and waits after. Peers, who are served on the loop's own thread, would win every race for the cap.
std::size_t FarReaders::pay(const Ends& ends, std::size_t bytes) {
  using Paid = std::pair<std::size_t, Duration>;
  std::this_thread::sleep_for(std::min(std::exchange(owed_, {}), kPeerAnswersWithin));
  const auto promise = std::make_shared<std::promise<Paid>>();
  std::future<Paid> answer = promise->get_future();
  std::unique_lock lock(mutex_);
  if (!peer_) return 0;
  peer_([promise, ends, bytes](node::Node& node, Time now) {
    const auto burst = static_cast<std::size_t>(link::UpCap::kBurstSecondsMax * static_cast<double>(node.limits().up));
    const std::size_t part = node.limits().up == 0 ? bytes : std::min(bytes, std::max(burst / 2, kPacketBytes));
    const std::size_t cost = part + (part + kPacketBytes - 1) / kPacketBytes * kPacketHeaderBytes;
    if (!node.pass_outside({ends.at.ip}, ends.from, cost)) return promise->set_value({});
    link::UpCap& cap = node.gate().endpoint().up_cap();
    cap.spend(now, static_cast<double>(cost));
    promise->set_value({part, std::max(cap.data_ready_at(now), now) - now});
  });
  lock.unlock();
  if (answer.wait_for(kPeerAnswersWithin) != std::future_status::ready) return 0;
  const Paid paid = answer.get();
  owed_ = paid.second;
  return paid.first;
}

std::function<void(console::Give)> FarReaders::metered(const Ends& ends,
                                                       std::function<void(console::Give)> next_piece) {
  return [self = shared_from_this(), ends, next = std::move(next_piece),
          rest = std::make_shared<Bytes>()](const console::Give& give) {
    const auto give_part = [self, ends, rest, give] {
      const auto paid = static_cast<std::ptrdiff_t>(self->pay(ends, rest->size()));
      Bytes part(rest->begin(), rest->begin() + paid);
      rest->erase(rest->begin(), rest->begin() + paid);
      give(paid > 0 ? std::optional(std::move(part)) : std::nullopt);
    };
    const auto queue = [self, give_part, give] {
      if (!self->lane_->post(give_part)) give(std::nullopt);
    };
    if (!rest->empty()) return queue();
    next([rest, queue, give](std::optional<Bytes> piece) {
      if (!piece || piece->empty()) return give(std::move(piece));
      *rest = std::move(*piece);
      queue();
    });
  };
}

console::Reply FarReaders::metered(const console::Request& request, console::Reply reply) {
  return [self = shared_from_this(), ends = Ends{request.at, request.from},
          send = std::move(reply)](console::Response response) {
    if (response.status == 503) return send(std::move(response));
    if (response.next_piece) response.next_piece = self->metered(ends, std::move(response.next_piece));
    const auto pass = [self, ends, send, held = std::move(response)] {
      for (std::size_t left = kHeadingBytes + held.body.size(), paid = 0; left > 0; left -= paid) {
        paid = self->pay(ends, left);
        if (paid > 0) continue;
        return send(console::unavailable(
            "This machine serves only its own LAN just now, because of its hours or its allowance."));
      }
      send(held);
    };
    if (!self->lane_->post(pass)) send(console::unavailable("This machine is busy."));
  };
}

}  // namespace kestrel::cli
