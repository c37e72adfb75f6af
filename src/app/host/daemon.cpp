#include "app/host/daemon.hpp"
#include "app/host/lock_holder.hpp"
#include "core/base/spacing.hpp"

#include <unistd.h>

#include <future>

#include "app/host/clock.hpp"
#include "app/host/lineage_file.hpp"
#include "app/host/parallel.hpp"
#include "app/host/waiter.hpp"
#include "core/disk/files.hpp"
#include "fleet/census/census.hpp"
#include "net/link/datagram.hpp"

namespace kestrel::host {
namespace {

constexpr Duration kCableEvery = 30s;
constexpr Duration kTickEvery = 1s, kSaveContactsEvery = 1min;
constexpr Duration kLastLookMax = 30s;  // for a peer that was told to stop
constexpr std::uint32_t kCrowd = 64;
constexpr Duration kAnnounceTimeMax = 2s;  // a loop that is held up must not stop the store for longer
constexpr std::uint64_t kSpendingBytesMax = 1 << 20;

std::string spending_path(const std::string& state) { return disk::join(state, "spending"); }

}  // namespace

Result<std::unique_ptr<Daemon>> Daemon::open(DaemonConfig config, Observer& observer) {
  auto daemon = std::make_unique<Daemon>(KESTREL_TRY(UdpSocket::open(config.listen)), config, observer);
  daemon->tcp_address_ = KESTREL_TRY(daemon->streams_.open(config.streams, config.contacts));
  const auto on_notice = [self = daemon.get()](store::Notice notice) { self->on_notice(std::move(notice)); };
  config.store.fresh_identity = random_secret();
  config.store.open_files_max = static_cast<std::size_t>(::sysconf(_SC_OPEN_MAX));
  config.store.parallel = parallel_for;
  daemon->current_mark_ = mark_as_current(daemon->state_);  // before the store takes the peer's locks
  daemon->store_ = KESTREL_TRY(StoreThreads::start(std::make_shared<PosixFileSystem>(), config.store, on_notice));

  config.node.link.identity = daemon->store_->store().identity();
  const link::PeerId id = crypto::public_key(config.node.link.identity);
  config.node.lineage = count_start(daemon->disk_, daemon->state_, id);
  config.node.link.entropy = random_secret();
  config.node.link.draw_secret = random_secret;
  config.node.seed = random_seed();
  cast::Settings& casts = config.node.casts;
  if (!casts.lan && !casts.group) daemon->cast_mode_ = control::CastStatus::Mode::off;
  if (casts.broadcast_bits_per_second > 0) daemon->cast_mode_ = control::CastStatus::Mode::broadcasts;
  casts.lan = casts.lan && (!config.listen.is_loopback() || config.impairment.channel);
  casts.port = daemon->address().port;
  daemon->network_.groups().emplace(
      Groups::Settings{config.listen, config.node.link.fleet_secret, casts.group, config.multicast_interface});
  if (core_count() > 1) config.node.offload = std::bind_front(&Daemon::offload, daemon.get());
  node::Ports& ports = *daemon;
  daemon->node_.emplace(config.node, ports);
  daemon->node_->census().set_lineage_listener([self = daemon.get(), id](const census::Lineage& lineage) {
    self->saver_.post([=] { save_lineage(self->disk_, self->state_, id, lineage); });
  });
  daemon->restore_spending(id);
  daemon->node_->add_saved(daemon->reader_.now(), read_addresses(daemon->disk_, daemon->state_, AddressFile::peers));
  // Not in the background, since `kestrel fleet` may look as soon as the peer says that it listens.
  std::ignore = write_addresses(daemon->disk_, daemon->state_, AddressFile::own, {daemon->address()});
  if (config.lan) daemon->open_lan(config.node.link.fleet_secret);
  daemon->open_control();
  return daemon;
}

Daemon::Daemon(UdpSocket socket, const DaemonConfig& config, Observer& observer)
    : observer_(observer),
      state_(config.store.state),
      network_(std::move(socket), config.impairment, random_seed(), warner()),
      cadence_(config.impairment, network_.socket().buffer_bytes),
      resolver_(config.contacts, mailbox_, warner()),
      uplinks_(config.metered, config.listen),
      streams_(
          config.node.link.fleet_secret, address().port, mailbox_,
          [this](const link::Address& from, ByteSpan datagram) {
            if (!left_) node_->receive(reader_.now(), from, datagram);
          },
          warner()),
      space_(config.store.out,
             [post = poster()](std::optional<double> bytes) {
               post([bytes](node::Node& node, Time) { node.set_free_bytes(bytes); });
             }),
      reader_(network_, now()) {}

void Daemon::open_lan(const crypto::Secret& fleet_secret) {
  Result<Lan> lan = Lan::open(network_.socket(), fleet_secret, random_seed());
  if (lan) {
    lan_ = std::move(*lan);
  } else {
    warner()(fmt::format("{}. Peers on this LAN will be found only through contacts", lan.error().message));
  }
}

void Daemon::open_control() {
  if (!current_mark_) current_mark_ = mark_as_current(state_);  // the store may have made the folder
  const control::Sources sources{.causes = std::bind_front(&Observer::causes, &observer_),
                                 .casts =
                                     [this] {
                                       return control::CastStatus{cast_mode_, network_.groups()->routed_outlet()};
                                     },
                                 .contact = std::bind_front(&Observer::contact, &observer_)};
  auto server =
      control::Server::open(state_, control::make_handler(poster(), std::bind_front(&Daemon::submit, this), sources));
  if (server) {
    control_ = std::move(*server);
  } else {
    warner()(fmt::format("{}. Other commands will not be able to ask this peer anything", server.error().message));
  }
}

void Daemon::run() {
  if (const auto advice = network_.socket().buffer_advice()) emit(node::LogEvent{node::LogEvent::Level::info, *advice});
  const int socket_fd = network_.socket().fd.get();
  Waiter waiter;
  const auto datagrams = waiter.add(socket_fd), mail = waiter.add(mailbox_->fd());
  const auto lan = waiter.add(lan_ ? lan_->fd() : -1), spare = waiter.add(-1), routes = waiter.add(uplinks_.fd());
  std::array<Waiter::Slot, Groups::kCount> groups{};
  for (Waiter::Slot& slot : groups) slot = waiter.add(-1);
  Cadence::Rest rest{reader_.now()};
  const auto turn = [&] {
    rest.listen &= network_.unread_from() == kNever;
    waiter.set(datagrams, rest.listen ? socket_fd : -1);
    waiter.set(spare, rest.listen ? network_.spare_fd() : -1);
    for (std::size_t i = 0; i < groups.size(); ++i)
      waiter.set(groups.at(i), rest.listen ? network_.groups()->fd(i) : -1);
    waiter.set(mail, rest.takes_mail ? mailbox_->fd() : -1);
    const Time slept_at = host::now();
    waiter.wait(rest.until);
    const Time ready_at = std::min(host::now(), std::max(rest.until, slept_at));
    rest = cadence_.after(take_turn(waiter.ready(lan), waiter.ready(routes)));
    const Duration busy = host::now() - ready_at;
    node_->add_busy_time(reader_.now(), busy);
    network_.load().add_turn(busy);
  };
  while (!stopping_) turn();
  node_->look_again();
  const Time look_until = stopping_ == store::Pruning::finish ? kNever : host::now() + kLastLookMax;
  while (node_->is_looking() && host::now() < look_until) turn();
  control_.reset();
  save_contacts();  // while it still has them
  node_->part(reader_.advance(host::now()));
  for (rest = {reader_.now()}; !node_->has_parted(reader_.now());) turn();
  shut_down();
}

void Daemon::shut_down() {
  const Time now = reader_.advance(host::now());
  node_->census().leave(now);
  node_->leave(now);
  left_ = true;
  node_->poll(now);
  network_.flush(now);
  saves_spending_ = false;
  spending_saved_at_ = kLongAgo;
  save_spending(0);

  // The store's last commit may complete a bundle or announce a loss.
  bool closed = false;
  saver_.post([this, &closed, pruning = stopping_.value_or(store::Pruning::leave)] {
    store_->close(pruning);
    mailbox_->post([&closed] { closed = true; });
  });
  Waiter waiter;
  waiter.add(mailbox_->fd());
  while (!closed) {  // NOLINT(bugprone-infinite-loop): the mailbox sets it
    waiter.wait(kNever);
    mailbox_->run();
    if (!events_.empty()) report();
  }
  tick_at_ = kLongAgo;
  report();
}

void Daemon::on_notice(store::Notice notice) {
  const bool is_loss = std::holds_alternative<store::Discarded>(notice);
  post([held = std::move(notice)](node::Node& node, Time now) { node.notify(now, held); });
  if (!is_loss) return;
  // The store is about to save lower totals. If a kill came between that and the announcement, they would fall
  // silently.
  const auto reported = std::make_shared<std::promise<void>>();
  const std::future<void> future = reported->get_future();
  mailbox_->post([this, reported] {
    report();
    reported->set_value();
  });
  if (future.wait_for(kAnnounceTimeMax) == std::future_status::ready) observer_.await_output();
}

Cadence::Turn Daemon::take_turn(bool lan_ready, bool routes_changed) {
  Cadence::Turn turn{.started_at = host::now()};
  if (uplinks_.poll(turn.started_at, routes_changed)) {
    node_->set_uplinks(uplinks_.all());
    streams_.set_chooser(uplinks_.chooser(), uplinks_.all().size());
  }
  // Datagrams go first: their times lie in the past, and the Node's time never goes back.
  turn.received = reader_.read(turn.started_at, std::bind_front(&node::Node::receive, &*node_));
  const Time now = reader_.now();

  mailbox_->run();
  if (lan_ready) {
    for (const link::Address& nearby : lan_->receive(now)) node_->add_nearby(nearby);
  }
  if (now - cable_seen_at_ > kCableEvery) {
    cable_seen_at_ = now;
    node_->set_cabled(is_cabled(list_interfaces().value_or(std::vector<Interface>{})));
  }
  if (resolver_.take_change()) {
    node_->census().witnesses().set_names(resolver_.by_name());
    std::vector<link::Address> contacts = resolver_.addresses();
    std::ranges::copy(streams_.addresses(resolver_), std::back_inserter(contacts));
    node_->set_contacts(now, contacts, resolver_.has_unresolved());
  }
  const Time lan_due = lan_ ? lan_->poll(now) : kNever;
  if (lan_ && lan_->take_change()) node_->set_own_addresses(lan_->own_addresses());
  const Time node_due = node_->poll(now);
  turn.next_beat = node_->next_beat();
  turn.sleep_max = node_->sleep_max();
  const Time link_due = network_.flush(now, turn.next_beat);
  if (now >= tick_at_ || (!events_.empty() && now >= events_at_)) report();

  turn.sent = std::exchange(sent_, 0);
  heap_.on_traffic(now, turn.received + turn.sent);
  turn.deadline = std::min({node_due <= now + 1us ? turn.started_at : node_due, link_due, lan_due, tick_at_,
                            events_.empty() ? kNever : events_at_});
  return turn;
}

bool Daemon::offload(std::function<void()> task) {
  if (!network_.load().busy(reader_.now())) return false;
  solvers_.post([held = std::move(task), mailbox = mailbox_] {
    held();
    mailbox->post([] {});
  });
  return true;
}

void Daemon::report() {
  const Time now = reader_.now();
  node::NodeStatus status = node_->status(now);
  events_at_ = now + spacing_of_looks(status.bundles.size());
  for (const node::Event& event : std::exchange(events_, {})) {
    if (std::holds_alternative<node::CompleteEvent>(event)) tick_at_ = now;
    observer_.on_event(now, event, status);
  }
  if (now < tick_at_) return;
  tick_at_ = now + kTickEvery;
  const auto is_stuck = [](const node::BundleStatus& bundle) {
    return bundle.phase == census::Phase::no_holder || bundle.phase == census::Phase::no_peers;
  };
  resolver_.poll(now, status.neighbours == 0 || std::ranges::any_of(status.bundles, is_stuck));
  // A hub that restarts would otherwise wait for most of its crowd to notice.
  const bool has_grown = status.neighbours > kCrowd && status.neighbours > 2 * saved_among_;
  if (!stopping_ && status.neighbours > 0 && (has_grown || now >= saved_at_ + kSaveContactsEvery)) {
    saved_among_ = status.neighbours;
    save_contacts();
  }
  if (!left_) save_spending(status.passage.spent);
  uplinks_.set_wary(status.passage.allowance.has_value());
  ::tzset();  // localtime_r would keep the zone of the start
  space_.poll(now, !stopping_ && node_->census().is_watched());
  const Groups& groups = *network_.groups();
  observer_.on_tick(now, {std::move(status), network_.take_refusal(), groups.trouble(), groups.routed_outlet(),
                          streams_.trouble(), uplinks_.note()});
}

void Daemon::save_contacts() {
  saved_at_ = reader_.now();
  std::vector<link::Address> contacts = node_->worth_saving();
  if (contacts.empty() || contacts == saved_contacts_) return;
  saved_contacts_ = contacts;
  // These are only hints, and the store reports a full or failing disk.
  saver_.post(
      [this, held = std::move(contacts)] { std::ignore = write_addresses(disk_, state_, AddressFile::peers, held); });
}

void Daemon::restore_spending(const link::PeerId& id) {
  const std::optional<std::uint64_t> allowance = node_->status(reader_.now()).passage.allowance;
  uplinks_.set_wary(allowance.has_value());
  const std::vector<Bytes> spares = spare_spending_.emplace(fmt::format("spending {}", to_hex(id)), ::geteuid()).read();
  for (const Bytes& spare : spares) node_->restore_spending(reader_.now(), spare);
  const Result<Bytes> saved = disk::read_file(disk_, spending_path(state_), kSpendingBytesMax);
  if (saved) return node_->restore_spending(reader_.now(), *saved);
  if (saved.error().kind == Error::Kind::not_found || !spares.empty() || !allowance) return;
  warner()(fmt::format("{}. So the allowance counts as spent for a day, unless it is raised", saved.error().message));
  node_->add_spending(reader_.now(), *allowance);
}

void Daemon::save_spending(std::uint64_t spent) {
  if (saves_spending_ || (spent == saved_spent_ && reader_.now() < spending_saved_at_ + kSaveContactsEvery)) return;
  Bytes bytes = node_->save_spending(reader_.now());
  if (bytes.empty()) return;
  std::tie(saved_spent_, spending_saved_at_, saves_spending_) = std::tuple(spent, reader_.now(), true);
  saver_.post([this, held = std::move(bytes)] {
    const bool saved = disk::replace_file(disk_, spending_path(state_), held).has_value();
    spare_spending_->remove();
    if (!saved) spare_spending_->append(held);
    saves_spending_ = false;
  });
}

node::Ports::Calendar Daemon::calendar() const {
  const auto seconds = static_cast<std::time_t>(calendar_seconds());
  std::tm local{};
  ::localtime_r(&seconds, &local);
  return {seconds, local.tm_gmtoff};
}

void Daemon::post(std::function<void(node::Node&, Time)> task) { poster()(std::move(task)); }

// Only this Daemon runs the mailbox, so a task that is posted after its end is never called.
control::PostToLoop Daemon::poster() {
  return [this, mailbox = mailbox_](std::function<void(node::Node&, Time)> task) {
    mailbox->post([this, held = std::move(task)] { held(*node_, reader_.now()); });
  };
}

void Daemon::send(const link::Address& to, ByteView datagram) { send_from({}, to, datagram); }

void Daemon::send_from(const link::Local& from, const link::Address& to, ByteView datagram) {
  ++sent_;
  if (to.is_stream()) return streams_.send(to, datagram);
  if (link::is_of_handshake(datagram) && uplinks_.holds_back(reader_.now(), from, to)) return;
  if (const auto steered = uplinks_.steer(from, to)) network_.send(reader_.now(), *steered, datagram, from);
}

link::Carrier Daemon::carrier(const link::Local& from, const link::Address& to) const {
  if (to.is_multicast()) return uplinks_.carrier_by(network_.groups()->routed_outlet());
  if (!to.is_stream()) return uplinks_.carrier(from, uplinks_.steer(from, to).value_or(to));
  const Lane::Ends ends = streams_.ends(to.way).value_or(Lane::Ends{kAnywhere[0]});
  link::Carrier found = uplinks_.carrier({ends.own.ip}, ends.far);
  if (ends.by_proxy) found.reach = link::Carrier::Reach::beyond;  // even if the proxy is on this LAN
  return found;
}

void Daemon::use_uplink(link::Way way) {
  uplinks_.use(way);
  streams_.set_chooser(uplinks_.chooser(), uplinks_.all().size());
}

void Daemon::send_burst(const link::Local& from, const link::Address& to, link::Burst datagrams) {
  if (to.is_stream()) return Wire::send_burst(from, to, std::move(datagrams));
  sent_ += datagrams.count;
  if (const auto steered = uplinks_.steer(from, to)) network_.send(reader_.now(), *steered, std::move(datagrams), from);
}

void Daemon::multicast(cast::Scope scope, const link::Address& towards, ByteView datagram) {
  send(network_.groups()->aim(scope, towards), datagram);
}

void Daemon::multicast_data(cast::Scope scope, const link::Address& towards, const link::Burst& datagrams) {
  send_burst({}, network_.groups()->aim(scope, towards), datagrams);
}

Warn Daemon::warner() {
  return [this](std::string message) { emit(node::LogEvent{node::LogEvent::Level::warning, std::move(message)}); };
}

}  // namespace kestrel::host
