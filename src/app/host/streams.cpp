#include "app/host/streams.hpp"

#include <unistd.h>

#include <charconv>

#include "app/host/clock.hpp"
#include "app/host/routes.hpp"
#include "app/host/system.hpp"
#include "core/crypto/hash.hpp"

namespace kestrel::host {
namespace {

constexpr std::size_t kContactsMax = 8;
// A stream starts with a few lanes. Once it is in use, it has a share of some more, and more again as it speeds up:
// at heavy loss most lanes are stalled at any moment, but each keeps four segments in flight however thin the link.
constexpr std::size_t kIdleLanes = Lanes::kFirstLanes, kSharedLanes = 16, kBusyLanesMax = 24;
constexpr unsigned kBusyDatagrams = 4, kDatagramsForLane = 24;     // a second
constexpr std::size_t kLanesMax = 64;                              // of one caller, with those that it has given up
constexpr std::size_t kCalledLanesMax = 4096;                      // of all callers
constexpr std::size_t kQueueMax = 2048, kQueueWithoutLaneMax = 8;  // datagrams
constexpr std::size_t kQueuedMax = 16384;  // of all streams. Past it, each keeps only its even part
constexpr std::size_t kUndeliveredMax = 8192;
constexpr Duration kWantedFor = 5s, kQueueTime = 40ms, kTimeEvery = 10ms;
constexpr Duration kDialGapMin = 1s, kDialGapMax = 30s;
constexpr Duration kUplinkFails = 10s, kUplinkRetry = 5min, kFullLasts = 5min;
constexpr std::size_t kClaimLetters = 20;  // the UDP port and a random number, in hex

std::size_t called_lanes_max() { return std::min<std::size_t>(kCalledLanesMax, ::sysconf(_SC_OPEN_MAX) / 4); }

}  // namespace

Streams::Streams(const crypto::Secret& fleet_secret, std::uint16_t udp_port, std::shared_ptr<Mailbox> mailbox,
                 Deliver deliver, Warn warn)
    : fleet_secret_(fleet_secret),
      udp_port_(udp_port),
      mailbox_(std::move(mailbox)),
      deliver_(std::move(deliver)),
      warn_(std::move(warn)),
      random_(random_seed()) {}

Streams::~Streams() {
  if (!lanes_) return;
  lanes_->stop();
  pools_.clear();
}

std::string Streams::ticket_for(std::string_view claim) const {
  return std::string(claim) + to_hex(crypto::hmac(fleet_secret_, as_bytes(fmt::format("kestrel stream 1 {}", claim))));
}

Result<std::optional<link::Address>> Streams::open(const StreamSettings& settings,
                                                   const std::vector<HostPort>& contacts) {
  const auto add = [&](const StreamUrl& url) {
    routes_.push_back({url, settings.proxy && settings.proxy->is_for(url.place.host) ? settings.proxy : std::nullopt,
                       ticket_for(fmt::format("{:04x}{:016x}", udp_port_, random_seed()))});
  };
  for (const HostPort& contact : contacts) {
    const auto host_of = [](const StreamUrl& url) { return url.place.host; };
    if (std::ranges::count(contacts_, contact.host, &HostPort::host) > 0 || contacts_.size() == kContactsMax ||
        std::ranges::count(settings.urls, contact.host, host_of) > 0)
      continue;
    contacts_.push_back(contact);
    add({{contact.host, kStreamPort}});
  }
  std::ranges::for_each(settings.urls, add);
  if (!settings.listen) return std::nullopt;
  lanes_ = KESTREL_TRY(Lanes::start(*this));
  return lanes_->listen(*settings.listen);
}

std::vector<link::Address> Streams::addresses(const Resolver& resolver) const {
  std::vector<link::Address> found;
  for (std::size_t i = 0; i < routes_.size(); ++i) {
    const link::Address known = i < contacts_.size() ? resolver.first_address(contacts_[i]) : link::Address{};
    // Nothing blocks UDP within one machine, and only a proxy can know a name that this machine does not.
    if (i < contacts_.size() && (known.is_loopback() || (known.port == 0 && !routes_[i].proxy))) continue;
    found.push_back(known.by(static_cast<link::Way>(link::kFirstStream + i)));
  }
  return found;
}

const Lanes::Route* Streams::route_of(link::Way way) const {
  const std::size_t index = way - link::kFirstStream;
  return index < routes_.size() ? &routes_[index] : nullptr;
}

void Streams::set_chooser(Chooser chooser, std::size_t uplinks) {
  const std::scoped_lock lock(mutex_);
  chooser_ = std::move(chooser);
  uplinks_ = std::max<std::size_t>(uplinks, 1);
  if (!lanes_) return;
  lanes_->post([this] {
    for (auto& [way, pool] : pools_) close_strays(pool);
  });
}

std::optional<Lane::Ends> Streams::ends(link::Way way) const {
  const std::scoped_lock lock(mutex_);
  const auto found = ends_.find(way);
  return found == ends_.end() ? std::nullopt : std::optional(found->second);
}

void Streams::send(const link::Address& to, ByteView datagram) {
  const std::scoped_lock lock(mutex_);
  if (!lanes_) {
    Result<std::unique_ptr<Lanes>> started = Lanes::start(*this);
    trouble_ = started ? "" : "the fleet: " + started.error().message;
    if (!started) return;  // like any other loss
    lanes_ = std::move(*started);
  }
  backlogs_[to.way] += datagram.size();
  lanes_->post([this, to, held = to_bytes(datagram)]() mutable { enqueue(to, std::move(held)); });
}

std::size_t Streams::backlog(link::Way way) const {
  const std::scoped_lock lock(mutex_);
  const auto found = backlogs_.find(way);
  return found == backlogs_.end() ? 0 : found->second;
}

std::string Streams::trouble() const {
  const std::scoped_lock lock(mutex_);
  return trouble_;
}

// ---- On the lanes' thread ----

void Streams::enqueue(const link::Address& to, Bytes datagram) {
  Pool& pool = pools_[to.way];
  if (pool.ticket.empty()) pool.address = to;
  pool.queue.push_back(std::move(datagram));
  ++queued_;
  pool.sent_at = now();
  if (pool.lanes.empty()) widen(pool);
  pump(pool);
  while (pool.queue.size() > (pool.opened ? kQueueMax : kQueueWithoutLaneMax) ||
         (queued_ > kQueuedMax && pool.queue.size() > kQueuedMax / pools_.size()))
    dequeue(pool);
}

Bytes Streams::dequeue(Pool& pool) {
  Bytes datagram = std::move(pool.queue.front());
  pool.queue.pop_front();
  --queued_;
  const std::scoped_lock lock(mutex_);
  const auto backlog = backlogs_.find(pool.address.way);
  backlog->second -= datagram.size();
  if (backlog->second == 0) backlogs_.erase(backlog);
  return datagram;
}

// A lost acknowledgment lengthens one lane's round trips, and a queue lengthens those of all that are in use.
void Streams::time_lanes(Pool& pool) {
  pool.timed_at = now();
  Duration least = 1h;
  for (const auto& lane : pool.lanes) {
    const Lane::Load load = lane->load();
    if (load.unacknowledged > 0 && load.rtt > 0s) least = std::min(least, load.rtt);
  }
  pool.rtt_min = std::min(pool.rtt_min, least);
  pool.queued = least != 1h && least - pool.rtt_min > kQueueTime + pool.rtt_min / 8;
}

// Many lanes get past loss, but they would overflow a link that is full. So while there is a queue, all but the first
// few only tick over.
Lane* Streams::choose_lane(Pool& pool) {
  if (now() > pool.timed_at + kTimeEvery) time_lanes(pool);
  Lane* best = nullptr;
  std::pair<bool, unsigned> least;
  for (std::size_t left = pool.lanes.size(); left > 0 && (best == nullptr || least.second > 0); --left) {
    const std::size_t index = ++pool.turn % pool.lanes.size();
    Lane& lane = *pool.lanes[index];
    if (!lane.is_free()) continue;
    const auto [unacknowledged, stalled, rtt] = lane.load();
    if (index >= kIdleLanes && unacknowledged > 0 && pool.queued) continue;
    if (best == nullptr || std::pair(stalled, unacknowledged) < least) {
      best = &lane;
      least = {stalled, unacknowledged};
    }
  }
  return best;
}

void Streams::pump(Pool& pool) {
  while (Lane* lane = pool.queue.empty() ? nullptr : choose_lane(pool)) lane->write(dequeue(pool));
}

void Streams::widen(Pool& pool) {
  const Lanes::Route* route = route_of(pool.address.way);
  if (route == nullptr || now() < pool.dial_at || now() > pool.sent_at + kWantedFor) return;
  std::size_t wanted = kIdleLanes;
  if (pool.opened && pool.received >= kBusyDatagrams) {
    const auto is_open = [&](const auto& it) { return it.second.opened && route_of(it.first) != nullptr; };
    const std::size_t share = std::max(kIdleLanes, kSharedLanes / std::ranges::count_if(pools_, is_open));
    wanted = std::min(kBusyLanesMax, share + pool.received / kDatagramsForLane);
  }
  // A crowd may have come or gone since it was told its share, so one more lane finds out first.
  if (pool.lanes.size() < wanted && now() > pool.share_at + kDialGapMax)
    on_share(pool.address.way, std::max(pool.lanes.size() + 1, std::min(pool.share, kIdleLanes)));
  if (!pool.opened) pool.failing_since = std::min(pool.failing_since, now());
  const std::size_t least = route->proxy && !pool.opened ? 2 : 1;
  // One that tries a dead uplink takes long to fail.
  const auto counts = [&](const auto& lane) {
    return lane->ends().course.failed_uplinks >= pool.course.failed_uplinks;
  };
  while (std::cmp_less(std::ranges::count_if(pool.lanes, counts), std::clamp(pool.share, least, wanted))) {
    // A laptop may have left its proxy behind. So after a failure it dials both ways.
    const auto is_direct = [](const auto& lane) { return lane->ends().course.past_proxy; };
    Lane::Course course = pool.course;
    Lanes::Route taken = *route;
    if (pool.opened) {
      taken.address = pool.far;
    } else {
      course.past_proxy = route->proxy && (course.past_proxy || pool.dial_gap > 0s) && !pool.lanes.empty() &&
                          std::ranges::none_of(pool.lanes, is_direct);
    }
    pool.lanes.push_back(lanes_->dial(pool.address.way, std::move(taken), course));
  }
  if (pool.opened) try_better_course(pool, *route);
}

// The failure that drove it from an earlier uplink or the proxy may have been brief, or the other end's.
void Streams::try_better_course(Pool& pool, const Lanes::Route& route) {
  if (pool.course == Lane::Course{} || now() < pool.tried_better_at + kUplinkFails) return;
  pool.tried_better_at = now();
  for (std::size_t failed = 0; failed <= pool.course.failed_uplinks; ++failed) {
    for (const Lane::Course course : {Lane::Course{failed, false}, Lane::Course{failed, true}}) {
      if (course < pool.course && (route.proxy || !course.past_proxy))
        pool.lanes.push_back(lanes_->dial(pool.address.way, route, course));
    }
  }
}

link::Way Streams::uplink_for(const Lane::Course& course, const link::Address& to) {
  const std::scoped_lock lock(mutex_);
  return chooser_ ? chooser_(to, course.failed_uplinks) : 0;
}

// A stream is weighed as one, so all its lanes must take the same link to the same machine.
void Streams::close_strays(Pool& pool) {
  if (route_of(pool.address.way) == nullptr) return;
  for (const auto& lane : pool.lanes) {
    const auto& [far, own, course, by_proxy] = lane->ends();
    if (far.port == 0) continue;
    const Lane::Course& due = lane->is_open() ? pool.course : std::min(course, pool.course);
    const bool leads_elsewhere = course.past_proxy != pool.course.past_proxy || far.by(0) != pool.far;
    if (far.way != uplink_for(due, far) || (lane->is_open() && leads_elsewhere)) lane->close();
  }
}

// The newest lane of the caller that has most, if that is over so many.
bool Streams::take_back_lane(std::size_t from_over) {
  const auto lanes_of = [](const auto& it) { return it.second.ticket.empty() ? 0 : it.second.lanes.size(); };
  const auto richest = std::ranges::max_element(pools_, {}, lanes_of);
  if (richest == pools_.end() || lanes_of(*richest) <= from_over) return false;
  const std::shared_ptr<Lane> lane = richest->second.lanes.back();
  lane->close();
  forget(richest->second, *lane);
  return true;
}

std::optional<Lanes::Owner::Welcome> Streams::on_call(std::shared_ptr<Lane> lane, const link::Address& from,
                                                      std::string_view ticket) {
  if (!crypto::same_secret(as_bytes(ticket), as_bytes(ticket_for(ticket.substr(0, kClaimLetters)))))
    return std::nullopt;
  const auto known = callers_.find(ticket);
  const std::size_t own = known == callers_.end() ? 0 : pools_.at(known->second).lanes.size();
  if (own >= kLanesMax || (called_lanes_ >= called_lanes_max() && !take_back_lane(own + 1))) {
    if (own == 0 && now() > std::exchange(full_at_, now()) + kFullLasts) {
      mailbox_->post([this, callers = callers_.size()] {
        warn_(fmt::format("this peer is full with {} callers by TCP, and turns more away. Add a first contact{}",
                          callers, callers < kCalledLanesMax ? ", or raise its limit of open files" : ""));
      });
    }
    return Welcome{0, own};
  }
  if (own == 0) {
    while (last_way_ < link::kFirstStream + routes_.size() || pools_.contains(last_way_)) ++last_way_;
    Pool& pool = pools_[last_way_] = {.address = from.by(last_way_), .ticket = std::string(ticket)};
    std::from_chars(pool.ticket.data(), pool.ticket.data() + 4, pool.address.port, 16);
    callers_.emplace(ticket, last_way_++);
  }
  Pool& pool = pools_.at(callers_.find(ticket)->second);
  pool.lanes.push_back(std::move(lane));
  ++called_lanes_;
  // Half of the room is left for those who have yet to come.
  return Welcome{pool.address.way, divide_up(called_lanes_max() / 2, callers_.size())};
}

void Streams::on_share(link::Way way, std::size_t share) {
  Pool& pool = pools_.at(way);
  pool.share = std::min(share, kLanesMax);
  pool.share_at = now();
}

void Streams::on_open(link::Way way, const Lane& lane) {
  Pool& pool = pools_.at(way);
  if (!pool.opened || lane.ends().course < pool.course) {
    pool.course = lane.ends().course;
    pool.far = lane.ends().far.by(0);
  }
  close_strays(pool);
  if (!lane.is_open()) return;
  const std::scoped_lock lock(mutex_);
  Lane::Ends& ends = ends_[way] = lane.ends();
  // A proxy, tunnel or web server on this machine passes it on.
  if (ends.far.is_loopback()) ends = {route_of(way) == nullptr ? pool.address.by(0) : kAnywhere[0]};
}

void Streams::on_free(link::Way way) {
  Pool& pool = pools_.at(way);
  if (!std::exchange(pool.opened, true) && route_of(way) != nullptr) {
    pool.dial_gap = {};
    pool.dial_at = kLongAgo;
    pool.failing_since = kNever;
    const std::scoped_lock lock(mutex_);
    trouble_.clear();
  }
  pump(pool);
}

void Streams::on_message(link::Way way, ByteView message) {
  Pool& pool = pools_.at(way);
  if (++pool.received == kBusyDatagrams) widen(pool);
  pump(pool);
  if (undelivered_ >= kUndeliveredMax) return;
  ++undelivered_;
  mailbox_->post([this, from = pool.address, datagram = to_bytes(message)]() mutable {
    --undelivered_;
    deliver_(from, datagram);
  });
}

void Streams::forget(Pool& pool, const Lane& lane) {
  if (std::erase_if(pool.lanes, [&](const auto& it) { return it.get() == &lane; }) == 0) return;
  pool.opened = std::ranges::any_of(pool.lanes, &Lane::is_open);
  if (pool.ticket.empty()) return;
  --called_lanes_;
  if (pool.lanes.empty()) callers_.erase(pool.ticket);
}

void Streams::on_closed(link::Way way, const Lane& lane, const std::string& failure) {
  Pool& pool = pools_.at(way);
  forget(pool, lane);
  const Lanes::Route* route = route_of(way);
  if (route == nullptr) return;
  if (failure.empty()) {
    pool.share_at = kLongAgo;  // it may have been taken back
    return;
  }
  if (now() >= pool.dial_at) {
    pool.dial_gap = std::clamp(2 * pool.dial_gap, kDialGapMin, pool.opened ? kDialGapMin : kDialGapMax);
    // A crowd that has failed together must not come back together.
    pool.dial_at = now() + from_seconds(to_seconds(pool.dial_gap) * (1 - random_.uniform() / 2));
    if (!pool.opened && pool.failing_since < now() - kUplinkFails) {
      pool.course.failed_uplinks = (pool.course.failed_uplinks + 1) % uplinks_;
      pool.failing_since = kNever;
    }
  }
  if (pool.opened || lane.ends().course.past_proxy) return;
  const std::scoped_lock lock(mutex_);
  trouble_ = fmt::format("{}{}: {}", route->url.place.text(),
                         route->proxy ? " through the proxy " + route->proxy->place.text() : "", failure);
}

void Streams::on_second() {
  for (auto at = pools_.begin(); at != pools_.end();) {
    Pool& pool = at->second;
    const bool dials = route_of(at->first) != nullptr;
    if (pool.lanes.empty() && now() > pool.sent_at + kUplinkRetry) pool.course.failed_uplinks = 0;
    if (pool.lanes.empty() && now() > pool.sent_at + kDialGapMax) pool.failing_since = kNever;
    widen(pool);
    pool.received = 0;
    pool.rtt_min += 1ms;  // in case the path has become longer
    while (!dials && pool.lanes.empty() && !pool.queue.empty()) dequeue(pool);
    if (!dials && pool.lanes.empty()) {
      const std::scoped_lock lock(mutex_);
      ends_.erase(at->first);
    }
    at = !dials && pool.lanes.empty() ? pools_.erase(at) : std::next(at);
  }
}

}  // namespace kestrel::host
