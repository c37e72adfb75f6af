#include "sim/engine/simulation.hpp"

#include <ranges>

#include <limits>

#include "sim/engine/hollow.hpp"
#include "sim/engine/real_content.hpp"

namespace kestrel::sim {

namespace {
constexpr std::size_t kContacts = 3;
constexpr Duration kPrimingTimeMax = 1h, kRollbackAge = 5s, kSettlingTime = 5min;
constexpr double kMangledShare = 0.05;
}  // namespace

Simulation::Simulation(Scenario scenario, unsigned threads)
    : scenario_(std::move(scenario)),
      sources_(scenario_.hosts_with(Role::source)),
      members_(scenario_.sites.size()),
      network_(scenario_),
      workers_(threads),
      random_(Random::mix(scenario_.seed + 2)),
      tallies_at_zero_(scenario_.hosts.size()),
      due_(scenario_.hosts.size()) {
  if (scenario_.payloads) {
    content_ = std::make_unique<RealContent>(scenario_.bundle, random_.next());
  } else {
    content_ = make_hollow_content(scenario_.bundle, random_.next());
  }
  for (const HostSpec& spec : scenario_.hosts) {
    if (spec.role != Role::bystander) members_[spec.site].push_back(hosts_.size());
    hosts_.emplace_back(scenario_, hosts_.size(), network_, content_->make_storage(spec, random_.next()));
  }
  refresh_contacts();
  for (std::uint32_t i = 0; i < scenario_.flows.size(); ++i) {
    hosts_[scenario_.flows[i].from].flows.emplace_back(i, scenario_.flows[i], network_);
  }
}

void Simulation::refresh_contacts() {
  for (Host& host : hosts_) host.set_contacts(contacts_of(host.index()));
}

std::vector<std::uint32_t> Simulation::first_contacts(std::uint32_t host) const {
  std::vector<std::uint32_t> chosen;
  if (scenario_.chain != Chain::none) {
    const std::uint32_t place = network_.chain_place(host);
    const std::uint32_t before = scenario_.chain == Chain::sites && place == 0 ? 0 : place - 1;
    for (std::uint32_t other = 0; other < hosts_.size() && chosen.size() < kContacts; ++other) {
      if (network_.chain_place(other) == before && hosts_[other].spec().role != Role::bystander)
        chosen.push_back(other);
    }
    return chosen;
  }
  std::ranges::copy(sources_ | std::views::take(kContacts), std::back_inserter(chosen));
  const auto is_away = [&](std::uint32_t source) { return scenario_.is_away(source, scenario_.hosts[host].start_s); };
  if (std::ranges::all_of(chosen, is_away)) {  // it could never join
    std::vector<std::uint32_t> peers = scenario_.hosts_with(Role::peer);
    std::erase(peers, host);
    std::ranges::copy(peers | std::views::take(kContacts), std::back_inserter(chosen));
  }
  return chosen;
}

std::vector<link::Address> Simulation::contacts_of(std::uint32_t host) const {
  std::vector<std::uint32_t> chosen = first_contacts(host);
  const std::uint32_t site = scenario_.hosts[host].site;
  for (std::size_t i = 0; scenario_.sites[site].lan && i < std::min(kContacts, members_[site].size()); ++i) {
    chosen.push_back(members_[site][(host + 1 + i * i) % members_[site].size()]);
  }
  std::vector<link::Address> contacts;
  for (const std::uint32_t other : chosen) {
    if (other != host) contacts.push_back(network_.address(other));
  }
  return contacts;
}

void Simulation::keep_watching() {
  hosts_[sources_.front()].watch(now_);
  at(now_ + census::kWatchLease / 2, [this] { keep_watching(); });
}

bool Simulation::prime() {
  const std::vector<std::uint32_t> peers = scenario_.hosts_with(Role::peer);
  const bool update = scenario_.bundle.changed_percent.has_value();
  std::vector<std::uint32_t> primed = sources_;
  if (update) primed.insert(primed.end(), peers.begin(), peers.end());

  set_all_links(false);
  publish();
  for (const std::uint32_t host : primed) hosts_[host].start_at(now_);
  for (const std::uint32_t host : scenario_.hosts_with(Role::relay)) hosts_[host].start_at(now_);
  if (!run_until(now_ + kPrimingTimeMax, [&] { return all_complete(primed); })) return false;
  set_all_links(true);
  if (scenario_.watch) keep_watching();
  if (scenario_.idle_hours > 0) idle(from_seconds(scenario_.idle_hours * 3600));

  zero_ = now_;
  network_.start_clock(zero_);
  for (const Host& host : hosts_) tallies_at_zero_[host.index()] = host.tally();
  cargoes_.front().holders = sources_;
  if (update) {
    cargoes_.clear();
    publish();
  }
  for (const std::uint32_t peer : peers) {
    if (update && scenario_.hosts[peer].start_s == 0) continue;
    hosts_[peer].kill(now_);
    hosts_[peer].start_at(now_ + from_seconds(scenario_.hosts[peer].start_s));
  }
  schedule_scenario();
  return true;
}

void Simulation::idle(Duration duration) {
  const Duration measured = duration - std::min(duration / 2, kSettlingTime);
  run_for(duration - measured);
  const auto bytes_of = [&](const Host& host) {
    const Access& access = network_.access(host.index());
    return static_cast<double>(access.up.traffic.bytes + access.down.traffic.bytes);
  };
  for (const Host& host : hosts_) idle_rates_.push_back(-bytes_of(host) / to_seconds(measured));
  run_for(measured);
  for (const Host& host : hosts_) idle_rates_[host.index()] += bytes_of(host) / to_seconds(measured);
}

void Simulation::set_all_links(bool lossy) {
  const auto prepared = [&](LinkSpec spec) {
    if (!lossy) spec.loss_percent = 0;
    return spec;
  };
  for (const Host& host : hosts_) network_.set_host_link(host.index(), prepared(host.spec().link));
  for (std::uint32_t site = 0; site < scenario_.sites.size(); ++site) {
    network_.set_site_link(site, prepared(scenario_.sites[site].link));
  }
}

void Simulation::schedule_scenario() {
  for (Host& host : hosts_) {
    for (Flow& flow : host.flows) flow.start(zero_ + from_seconds(scenario_.flows[flow.index()].start_s));
  }
  for (const EventSpec& event : scenario_.events) {
    const Time when = zero_ + from_seconds(event.at_s);
    if (event.action == Action::rollback) {
      at(when - kRollbackAge, [this, &event] {
        for (const std::uint32_t host : event.hosts) hosts_[host].storage().remember();
      });
    }
    at(when, [this, &event] { apply(event); });
  }
}

void Simulation::publish() {
  const Release release = content_->publish(now_, hosts_[sources_.front()].storage());
  for (Host& host : hosts_) host.expect(release);
  cargoes_.push_back({release.fresh_bytes, {sources_.front()}, seconds(now_)});
}

bool Simulation::all_complete(const std::vector<std::uint32_t>& hosts) const {
  return std::ranges::none_of(hosts, [&](std::uint32_t host) { return hosts_[host].reached.completed == kNever; });
}

bool Simulation::finish() {
  const std::vector<std::uint32_t> finishers = scenario_.finishers();
  const auto publishes = std::ranges::count(scenario_.events, Action::publish, &EventSpec::action);
  return run_until(zero_ + from_seconds(scenario_.deadline_s),
                   [&] { return std::ssize(cargoes_) > publishes && all_complete(finishers); });
}

double Simulation::seconds(Time time) const {
  return time == kNever ? std::numeric_limits<double>::infinity() : to_seconds(time - zero_);
}

void Simulation::at(Time when, std::function<void()> action) { actions_.emplace(when, std::move(action)); }

bool Simulation::run_until(Time limit, const std::function<bool()>& done) {
  lookahead_ = network_.lookahead();
  while (true) {
    while (!actions_.empty() && actions_.begin()->first <= now_) {
      actions_.extract(actions_.begin()).mapped()();
      lookahead_ = network_.lookahead();
    }
    if (done && done()) return true;
    if (now_ >= limit) return false;
    run_window(actions_.empty() ? limit : std::min(limit, actions_.begin()->first));
  }
}

void Simulation::run_window(Time limit) {
  std::ranges::transform(hosts_, due_.begin(), &Host::next);
  const Time begin = std::clamp(std::min(std::ranges::min(due_), network_.next_site_event()), now_, limit);
  const Time end = std::min(limit, begin + lookahead_);
  active_.clear();
  for (std::uint32_t i = 0; i < due_.size(); ++i) {
    if (due_[i] < end) active_.push_back(&hosts_[i]);
  }
  workers_.run(active_.size(), [&](std::uint32_t i) { active_[i]->run(begin, end); });
  network_.end_window(end);
  now_ = end;
}

void Simulation::apply(const EventSpec& event) {
  if (event.action == Action::publish) publish();
  for (const std::uint32_t site : event.sites) change_link(event, site, true);
  for (const std::uint32_t host : event.hosts) strike(event, hosts_[host]);
}

void Simulation::strike(const EventSpec& event, Host& host) {
  const Time over = event.for_s ? now_ + from_seconds(*event.for_s) : kNever;
  Mischief& mischief = network_.access(host.index()).mischief;
  switch (event.action) {
    case Action::kill:
    case Action::power:
      host.kill(now_, event.action == Action::power);
      return host.start_at(over);
    case Action::wipe:
    case Action::rollback:
    case Action::rot:
      host.kill(now_);
      if (event.action == Action::wipe) host.storage().wipe();
      if (event.action == Action::rollback) host.storage().roll_back();
      if (event.action == Action::rot) host.storage().rot(random_);
      host.reached.completed = kNever;
      return host.start_at(event.for_s ? over : now_);
    case Action::pause:
      return host.pause_until(over);
    case Action::cut:
      ++mischief.cuts;
      return undo_later(event, [&mischief] { --mischief.cuts; });
    case Action::mangle:
      mischief.garble = kMangledShare;
      return undo_later(event, [&mischief] { mischief.garble = 0; });
    case Action::readdress:
      return network_.addresses().readdress(host.index());
    case Action::forget:
      return network_.addresses().forget(host.index());
    case Action::rebind:
      return network_.addresses().rebind(host.index());
    case Action::set:
      return change_link(event, host.index(), false);
    case Action::publish:
      return;
  }
}

void Simulation::change_link(const EventSpec& event, std::uint32_t index, bool site) {
  auto& changes = link_changes_[{site, index}];
  const auto renew = [this, &changes, index, site] {
    LinkSpec spec = site ? scenario_.sites[index].link : scenario_.hosts[index].link;
    for (const LinkChange& change : changes | std::views::join) change.apply(spec);
    site ? network_.set_site_link(index, spec) : network_.set_host_link(index, spec);
  };
  const auto change = changes.insert(changes.end(), event.to);
  renew();
  undo_later(event, [&changes, change, renew] { changes.erase(change), renew(); });
}

void Simulation::undo_later(const EventSpec& event, std::function<void()> undo) {
  if (event.for_s) at(now_ + from_seconds(*event.for_s), std::move(undo));
}

}  // namespace kestrel::sim
