#include "sim/engine/sites.hpp"

#include <cassert>
#include <utility>

#include "sim/engine/airtime.hpp"

namespace kestrel::sim {

namespace {

constexpr std::uint32_t kNoSite = Datagram::Position::kNoSite;
constexpr std::uint64_t kFirstForkOrder = std::uint64_t{1} << 63;  // above any that a sender gives

void add_delay(Datagram& datagram, Site& site) {
  datagram.flight += netem::Delay{from_ms(site.spec.delay_ms), from_ms(site.spec.jitter_ms)}.draw(site.random);
}

// An access point that turns multicast into unicast pays for each copy instead.
bool cast_on_medium(Datagram& datagram, Site& site) {
  return site.spec.multicast_to_unicast || site.medium.pass(datagram, site.spec.multicast_mbit * 1e6);
}

bool dozes(const Site& site) { return site.spec.dtim_ms > 0 && !site.spec.multicast_to_unicast; }

bool await_beacon(Datagram& datagram, Site& site) {
  datagram.at = site.beacons.release(datagram.at);
  if (std::exchange(site.next_beacon, datagram.at) != datagram.at) site.awaiting_beacon = 0;
  if (++site.awaiting_beacon > kPacketsPerBeacon)
    return site.medium.traffic.dropped_bytes += datagram.wire_bytes, false;
  datagram.position.leg = Datagram::Position::Leg::after_beacon;
  return true;
}

}  // namespace

Sites::Sites(const Scenario& scenario, std::uint64_t seed, Arrive arrive)
    : scenario_(scenario), arrive_(std::move(arrive)), sites_(scenario.sites.size()), branches_(sites_.size()) {
  Random seeds(seed);
  for (std::uint32_t site = 0; site < sites_.size(); ++site) {
    const SiteSpec& spec = scenario.sites[site];
    assert(!spec.region || *spec.region < site);
    branches_[site].region = spec.region.value_or(kTop);
    (spec.region ? branches_[*spec.region] : top_).sites.push_back(site);
    sites_[site].prepare(seeds.next(), spec.recording);
    sites_[site].beacons.phase = netem::Delay{.jitter = 1s}.draw(seeds);
    set_link(site, spec.link);
  }
  for (const HostSpec& host : scenario.hosts) {
    branches_[host.site].hosts.push_back(members_.size());
    members_.push_back({host.site});
  }
}

void Sites::set_link(std::uint32_t site, const LinkSpec& spec) {
  sites_[site].configure(spec);
  sites_[site].medium.set({.bits_per_second = spec.medium_mbit * 1e6,
                           .depth = from_ms(spec.queue_ms),
                           .packet_time = netem::ExactTime{spec.packet_us}});
  sites_[site].outbound_loss.set(spec.loss_percent / 100, spec.burst);
  sites_[site].beacons.period = from_ms(spec.dtim_ms);
}

void Sites::start_clock(Time now) {
  for (Site& site : sites_) {
    site.start_clock(now);
    site.medium.reset_meters();
  }
}

bool Sites::shares_nothing(const Datagram& datagram) const {
  const std::uint32_t home = members_[datagram.from].site;
  return !datagram.destination.is_multicast() && members_[datagram.to].site == home &&
         sites_[home].spec.medium_mbit == 0;
}

void Sites::post(DatagramPtr datagram) {
  datagram->position = {.site = members_[datagram->from].site};
  mailbox_.post(std::move(datagram));
}

void Sites::run_until(Time end) {
  mailbox_.empty_into(waiting_);
  while (waiting_.next() < end) carry(waiting_.pop());
}

// A queue with a rate must be given its datagrams in order of time. Any other leg can be taken early.
void Sites::carry(DatagramPtr datagram) {
  const Time now = datagram->at;
  for (bool goes_on = true; goes_on;) {
    if (datagram->at > now && next_queue(*datagram).bits_per_second() > 0) {
      return waiting_.push(DatagramHeap::Entry(std::move(datagram)));
    }
    switch (datagram->position.leg) {
      case Leg::near_medium:
        goes_on = cross_near_medium(datagram);
        break;
      case Leg::up:
        goes_on = cross_up(*datagram);
        break;
      case Leg::down:
        goes_on = cross_down(*datagram);
        break;
      case Leg::far_medium:
        goes_on = cross_far_medium(datagram);
        break;
      case Leg::after_beacon:
        goes_on = cross_after_beacon(*datagram);
        break;
    }
  }
  if (datagram) recycle(std::move(datagram));
}

const MeteredQueue& Sites::next_queue(const Datagram& datagram) const {
  const Site& site = sites_[datagram.position.site];
  return datagram.position.leg == Leg::up ? site.up : datagram.position.leg == Leg::down ? site.down : site.medium;
}

bool Sites::cross_near_medium(DatagramPtr& datagram) {
  const std::uint32_t home = datagram->position.site;
  Site& site = sites_[home];
  const bool from_station = site.spec.access_point && !members_[datagram->from].wired;
  if (datagram->destination.is_multicast()) {
    const bool leaves = scenario_.multicast == Multicast::routed && datagram->hop_limit > 1;
    if (site.spec.access_point || dozes(site)) {  // the access point sends it out, as if it had come from elsewhere
      if (from_station && !site.medium.pass(*datagram)) return false;
      send_copy(*datagram, Leg::far_medium, home);
      return leaves && route(*datagram, home);
    }
    if (!cast_on_medium(*datagram, site)) return false;
    spread(*datagram, home);
    return leaves && (!site.spec.multicast_to_unicast || site.medium.pass(*datagram)) && route(*datagram, home);
  }
  if (members_[datagram->to].site != home) {
    return (members_[datagram->from].wired || site.medium.pass(*datagram)) && route(*datagram, home);
  }
  if (!site.medium.pass(*datagram)) return false;
  if (from_station) return route(*datagram, home);
  arrive_(std::move(datagram));
  return false;
}

bool Sites::cross_up(Datagram& datagram) {
  const std::uint32_t index = datagram.position.site;
  Site& site = sites_[index];
  if (site.spec.one_way || !site.up.pass(datagram)) return false;
  add_delay(datagram, site);
  datagram.position.just_left = index;
  if (branches_[index].region != kTop && !site.up.survives(datagram, site.outbound_loss, site.random)) return false;
  return route(datagram, branches_[index].region);
}

bool Sites::cross_down(Datagram& datagram) {
  Site& site = sites_[datagram.position.site];
  const std::uint32_t left = std::exchange(datagram.position.just_left, kNoSite);
  const bool left_is_worse =
      left != kNoSite && branches_[left].region == kTop && sites_[left].loss.share() > site.loss.share();
  netem::Loss& loss = left_is_worse ? sites_[left].outbound_loss : site.loss;
  if (!site.down.pass(datagram) || !site.down.survives(datagram, loss, site.random)) return false;
  add_delay(datagram, site);
  return route(datagram, datagram.position.site);
}

bool Sites::cross_far_medium(DatagramPtr& datagram) {
  Site& site = sites_[datagram->position.site];
  if (datagram->destination.is_multicast()) {
    if (dozes(site)) return await_beacon(*datagram, site);
    if (cast_on_medium(*datagram, site)) spread(*datagram, datagram->position.site);
  } else if (members_[datagram->to].wired || site.medium.pass(*datagram)) {
    arrive_(std::move(datagram));
  }
  return false;
}

// It has had a buffer of its own, so a full queue does not stop it.
bool Sites::cross_after_beacon(Datagram& datagram) {
  Site& site = sites_[datagram.position.site];
  if (site.medium.pass(datagram, site.spec.multicast_mbit * 1e6, site.beacons.period))
    spread(datagram, datagram.position.site);
  return false;
}

bool Sites::route(Datagram& datagram, std::uint32_t site) {
  if (datagram.destination.is_multicast()) return branch_out(datagram, site), false;
  const std::uint32_t goal = members_[datagram.to].site;
  std::uint32_t below = goal;  // becomes the site directly in this one that has the goal in it, if there is one
  while (below != kTop && branches_[below].region != site) below = branches_[below].region;
  datagram.position.leg = site == goal ? Leg::far_medium : below != kTop ? Leg::down : Leg::up;
  datagram.position.site = below != kTop ? below : site;
  return true;
}

void Sites::branch_out(const Datagram& datagram, std::uint32_t site) {
  const Leg came_by = datagram.position.leg;
  const Branch& branch = site == kTop ? top_ : branches_[site];
  for (const std::uint32_t inner : branch.sites) {
    if (inner != datagram.position.just_left) send_copy(datagram, Leg::down, inner);
  }
  if (came_by != Leg::near_medium && !branch.hosts.empty()) send_copy(datagram, Leg::far_medium, site);
  if (came_by != Leg::down && site != kTop) send_copy(datagram, Leg::up, site);
}

void Sites::spread(const Datagram& datagram, std::uint32_t site) {
  Site& here = sites_[site];
  const std::vector<std::uint32_t>& hosts = branches_[site].hosts;
  const bool converts = here.spec.multicast_to_unicast;
  const std::size_t first = converts ? here.random.below(hosts.size()) : 0;  // so that a full queue spares nobody
  for (std::size_t i = 0; i < hosts.size(); ++i) {
    const std::uint32_t host = hosts[(first + i) % hosts.size()];
    const bool missed = converts ? scenario_.hosts[host].role == Role::bystander
                                 : here.random.chance(here.spec.multicast_loss_percent / 100);
    if (host == datagram.from || missed) continue;
    DatagramPtr copy = fork(datagram);
    copy->to = host;
    if (!converts || here.medium.pass(*copy)) arrive_(std::move(copy));
  }
}

void Sites::send_copy(const Datagram& datagram, Leg leg, std::uint32_t site) {
  DatagramPtr copy = fork(datagram);
  copy->position.leg = leg;
  copy->position.site = site;
  waiting_.push(DatagramHeap::Entry(std::move(copy)));
}

DatagramPtr Sites::fork(const Datagram& datagram) {
  DatagramPtr copy = copy_of(datagram);
  copy->order = kFirstForkOrder + forks_++;
  return copy;
}

}  // namespace kestrel::sim
