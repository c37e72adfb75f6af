#include "app/cli/audience_options.hpp"
#include "app/cli/cast_options.hpp"
#include "app/cli/commands.hpp"
#include "app/cli/completion_hook.hpp"
#include "app/cli/file_service.hpp"
#include "app/cli/fleet_file.hpp"
#include "app/cli/fleet_service.hpp"
#include "app/cli/hook_hold.hpp"
#include "app/cli/knobs.hpp"
#include "app/cli/link_options.hpp"
#include "app/cli/papers.hpp"
#include "app/cli/peer_report.hpp"
#include "app/cli/places.hpp"
#include "app/cli/publication_watch.hpp"
#include "app/cli/restart_watch.hpp"
#include "app/cli/state_trace.hpp"
#include "app/cli/stream_options.hpp"
#include "app/cli/trust_service.hpp"
#include "app/cli/withdrawn_files.hpp"
#include "app/hooks/finish_line.hpp"
#include "app/host/clock.hpp"
#include "app/host/heap.hpp"
#include "app/host/hung_path.hpp"
#include "app/host/patience.hpp"
#include "app/host/share_guard.hpp"
#include "app/host/signal_watch.hpp"
#include "app/host/system.hpp"
#include "app/host/waiter.hpp"
#include "bundle/names.hpp"
#include "net/trust/gate.hpp"
#include "store/claim.hpp"
#include "store/publish/spare_room.hpp"
#include "store/records/passed.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"
#include "store/records/state_folder.hpp"
#include "store/records/versions.hpp"
#include "store/shared/originals.hpp"
#include "store/sideline.hpp"
#include "store/sticks/sealed_seeds.hpp"

namespace kestrel::cli {
namespace {

constexpr std::size_t kLabelBytesMax = link::kSiteBytesMax;
constexpr Duration kReaderHoldsStop = 2s, kReaderHoldsExit = 1min;  // without reading a byte
constexpr Duration kRestartPatience = 2min;                         // for its own port and state folder
constexpr std::array kNotForVisitors{"relay-only", "exit-when-complete", "on-complete", "http", "serve-files",
                                     "serve",      "listen-tcp",         "broadcast",   "json"};

Result<link::Address> parse_listen(std::string_view text) {
  return parse_local_address(text, "::", host::kDefaultPort);
}

// Fails unless programs find each installed version by its bundle's name.
Status check_names_in_reach(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& fleet) {
  const records::Report report = KESTREL_TRY(records::read_report(disk, state, fleet));
  for (const records::BundleStatus& status : report.bundles) {
    const records::VersionStatus& version = status.newest;
    if (version.place != records::VersionStatus::Place::installed || version.head->withdrawn) continue;
    const records::Ledger ledger = KESTREL_TRY(records::read_saved_ledger(disk, state, to_hex(version.head.id())));
    const auto reached = disk.resolve(records::name_for_programs(disk, version.path));
    if (!reached || *reached != disk.resolve(ledger.top()).value_or("")) {
      return failure(Error::Kind::damaged, "{} no longer leads to its files. The next start puts that right",
                     bundle::shown(records::name_for_programs(disk, version.path)));
    }
  }
  return {};
}

class Run final : public Command, private host::Observer {
 public:
  Run() : Command("run", "Be a peer: fetch the newest version of each bundle, and serve others, until stopped") {
    config_.listen.port = host::kDefaultPort;
    config_.node.name = host::machine_name().substr(0, kLabelBytesMax);
  }

  void describe(Options& options) override {
    node::Config& node = config_.node;
    options.fleet(fleet_path_);
    options.state(config_.store.state);
    options.out(config_.store.out);
    options.links(config_.store.links);
    options.value("listen", "ADDR:PORT", config_.listen, parse_listen,
                  "The UDP port, and perhaps one address (default: 7400 on all, IPv4 and IPv6)");
    options.list("peer", "HOST:PORT", config_.contacts, parse_contact,
                 "A first contact, besides those in fleet.toml. May be repeated");
    describe_streams(options, config_.streams);
    options.value("site", "LABEL", node.link.site, parse_site,
                  "Machines that share one link to the outside share a label");
    options.value("name", "NAME", node.name, parse_label, "This machine in the fleet's view (default: its host name)");
    options
        .list("seed-from", "PATH", config_.store.seed_from, parse_path,
              "A local copy of a bundle, to check and serve in place. May be repeated")
        .is_path = true;
    describe_only(options, node.only);
    options.flag("relay-only", relay_only_, "Pass bundles on through memory, and install nothing");
    options.value("up", "RATE", node.up_bits_per_second, parse_rate, "A cap on sending, such as 20mbit");
    options.value("down", "RATE", node.down_bits_per_second, parse_rate, "A cap on receiving");
    options.list("metered", "INTERFACE", config_.metered, parse_interface,
                 "Use this uplink only when the site has no other that answers. May be repeated");
    describe_knobs(options, node.options);
    options.flag("exempt-site", node.caps_exempt_site, "Traffic inside this site does not count against the caps");
    options.flag("no-lan", no_lan_, "Do not look for peers on the local network by broadcast");
    options.flag("no-database-wait", no_database_wait_,
                 "Do not let an open database hold up an update. Safe if all its programs have SQLite 3.39 or later");
    casts_.describe(options);
    options.flag("exit-when-complete", exit_when_complete_,
                 "Exit once every bundle is here and verified, and another machine has what was published here");
    options.value("on-complete", "COMMAND", hook_command_, parse_text,
                  "Run by sh for each installed version until it succeeds, with KESTREL_NAME, KESTREL_VERSION and "
                  "KESTREL_PATH set");
    options.value("http", "[ADDR:]PORT", http_, parse_http,
                  "Serve the fleet's page and metrics. A port alone is on loopback");
    files_.describe(options);
    options.json(json_);
    describe_link(options, "link-", config_.impairment);
    options.path("link-channel", "FILE", channel_path_,
                 "Emulated link: share the outward rate, as one radio channel, with all who give this file");
    for (Option& option : options.all()) {
      option.configurable = true;
      // The command line is applied first, with --visit last. So this passes over only what the file says.
      if (std::ranges::count(kNotForVisitors, option.name) > 0)
        option.set = [this, set = option.set](std::string_view text) { return visits_ ? Status{} : set(text); };
    }

    options.flag("no-recode", no_recode_, "Serve only decoded segments, to measure what recoding gains").hidden = true;
    options.flag("visit", visits_, "Stay out of the fleet's view, for publish --push").hidden = true;
    options.value("stop-with", "PID", parent_, parse_count, "Stop when the parent process ends").hidden = true;
  }

  Result<Exit> run() override {
    host::Heap::set_up();
    const Time started_at = host::now();
    const Fleet fleet = KESTREL_TRY(Fleet::read(fleet_path_));
    KESTREL_TRY(casts_.apply());
    if (relay_only_) KESTREL_TRY(become_relay());
    if (host::Impairment& link = config_.impairment; !channel_path_.empty()) {
      const double rate = std::exchange(link.up_bits_per_second, 0);
      link.postdates = false;  // a cast's socket takes no marks
      link.channel = KESTREL_TRY(host::SharedChannel::open(channel_path_, rate, link.queue));
    }
    KESTREL_TRY(check_folders());
    config_.node.publisher = config_.store.publisher = fleet.publisher;
    config_.node.link.fleet_secret = fleet.secret;
    config_.store.machine = config_.node.name;
    config_.store.visits = visits_;
    KESTREL_TRY(trace_.emplace(config_.store.state, fleet).restore_replacements());
    config_.node.papers = read_papers(fleet, config_.store.state);
    config_.node.papers.replacements = fleet.basis.replacements;
    config_.lan = !no_lan_;
    config_.store.database_wait = !no_database_wait_;
    config_.node.recode = !no_recode_;
    config_.contacts.insert(config_.contacts.end(), fleet.contacts.begin(), fleet.contacts.end());

    host::StopSignals signals;
    if (parent_ != 0) host::stop_with_parent(static_cast<int>(parent_));
    screen_.emplace(json_, Screen::Mode::daemon);
    screen_->count_uptime_from(started_at);
    if (config_.store.hung_out) {
      screen_->warn(fmt::format("--out: {} does not answer: check its drive or share. Bundles wait until it does",
                                bundle::shown(config_.store.out)));
    }
    KESTREL_TRY(files_.start(config_.store, *screen_));
    if (const auto warning = take_proxy_from_environment(config_.streams)) screen_->warn(*warning);
    KESTREL_TRY(drop_missing_seeds(fleet));
    if (http_) KESTREL_TRY(check_http(*http_));
    config_.node.has_hook = !hook_command_.empty();
    if (config_.node.has_hook) {
      config_.store.switch_lock = hold_;
      hold_->take_over(hooks::Records(disk_, config_.store.state));
    }
    hooks::Records(disk_, config_.store.state).upgrade(host::birth_ns);
    for (;;) {
      if (const std::optional<Exit> exit = KESTREL_TRY(serve(fleet, signals))) return *exit;
      restarted_at_ = host::now();
      config_.store.hung_out.reset();
      config_.store.sealed_seeds.clear();
      KESTREL_TRY(drop_missing_seeds(fleet));
    }
  }

 private:
  // Nothing if the peer is to start again, with another site or other patterns.
  Result<std::optional<Exit>> serve(const Fleet& fleet, host::StopSignals& signals) {
    placement_ = config_.node.placement(records::read_own_id(disk_, config_.store.state).value_or(link::PeerId{}));
    config_.store.only = placement_.only;
    find_dropped_bundles();
    config_.node.witness_role = {exit_when_complete_ || visits_,
                                 !config_.contacts.empty() || !config_.streams.urls.empty(),
                                 count_stored_bundles(),
                                 visits_,
                                 trace_->was_wiped(),
                                 trace_->had_only_dropped()};
    report_.emplace(*screen_, config_.store.state, Diagnosis(config_.contacts, fleet.fingerprint()));
    daemon_ = KESTREL_TRY(open_once_there_is_room(signals));
    if (!daemon_) return exit_when_complete_ ? Exit::incomplete : Exit::done;
    if (limits_) daemon_->idle_node().set_limits(host::now(), *limits_);
    start_helpers();
    files_.on_start(daemon_->poster());

    trust_.emplace(*daemon_, config_.store.state, fleet, *trace_, *screen_);
    page_.emplace(*daemon_, config_.store, fleet, *screen_);
    host::SignalWatch watch(signals,
                            [this, post = daemon_->poster()] { post([this](node::Node&, Time) { on_signal(); }); });
    // Only now, when the peer has all the threads that it cannot do without.
    report_->on_listening(daemon_->address(), daemon_->tcp_address(), fleet.fingerprint());
    if (const Status served = http_ ? page_->serve(*http_) : Status{}; !served) {
      if (!restarted_at_) return tl::unexpected(served.error());
      screen_->warn(served.error().message);
    }
    host::notify_service_manager("READY=1");
    daemon_->run();
    report_->await_output();
    page_.reset();
    trust_.reset();
    if (!watch.signalled() && !restarts_) host::notify_service_manager("STOPPING=1");
    config_.node.papers.records = daemon_->idle_node().gate().records();  // a full disk may not have taken them
    limits_ = daemon_->idle_node().limits();
    config_.listen = daemon_->address();
    report_->on_stopping();
    publications_.reset();
    if (!restarts_ || watch.signalled()) hook_.reset();
    daemon_.reset();  // last, since it keeps the state folder locked
    if (restarts_) watch.end();
    if (std::exchange(restarts_, false) && !watch.signalled()) {
      std::tie(finish_, handover_, stopping_) = std::tuple(hooks::FinishLine{}, hooks::Handover{}, false);
      return std::nullopt;
    }
    const bool succeeded =
        !exit_when_complete_ || (finish_.succeeded() && has_no_withdrawn_files() && shows_every_bundle());
    if (!screen_->drain_while_read([&] { return watch.signalled() ? kReaderHoldsStop : kReaderHoldsExit; })) {
      screen_->warn("standard output did not take all the events");
      if (exit_when_complete_) return Exit::incomplete;
    }
    return succeeded ? Exit::done : Exit::incomplete;
  }

  // The store has closed, so all that it can remove has gone.
  bool has_no_withdrawn_files() {
    const auto found = find_withdrawn_files(config_.store.state, config_.store.publisher, config_.store.out);
    if (!found) screen_->warn(found.error().message);
    for (const auto& [bundle, left] : found.value_or(WithdrawnFiles{})) screen_->warn(left);
    return found && found->empty();
  }

  // A command may have taken a name away since the store last looked at it.
  bool shows_every_bundle() {
    const auto check = [state = config_.store.state, fleet = config_.store.publisher] {
      host::PosixFileSystem own;
      return check_names_in_reach(own, state, fleet);
    };
    const Status shown = host::within(store::kDiskPatience, check)
                             .value_or(failure(Error::Kind::io, "the output folder does not answer"));
    if (!shown) screen_->warn(shown.error().message);
    return shown.has_value();
  }

  Status become_relay() {
    for (const auto& [given, option] : {std::pair{!config_.node.only.empty(), "only"},
                                        {!config_.store.seed_from.empty(), "seed-from"},
                                        {exit_when_complete_, "exit-when-complete"},
                                        {!hook_command_.empty(), "on-complete"},
                                        {config_.node.casts.broadcast_bits_per_second > 0, "broadcast"}}) {
      if (given) return failure(Error::Kind::bad_input, "--relay-only holds no bundle, so leave out --{}", option);
    }
    config_.node.only = bundle::relay_patterns();
    return {};
  }

  Status check_folders() {
    host::PosixFileSystem disk;
    const store::Config& folders = config_.store;
    KESTREL_TRY(enter_state(disk, folders.state));
    if (records::peer_is_running(disk, folders.state)) {
      return failure(Error::Kind::busy,
                     "another kestrel is already running on {}. Stop it, or give this one its own --state",
                     folders.state);
    }
    publish::set_room_aside_for_all(disk, records::paths::publisher(folders.state));
    const auto checked = host::within(store::kDiskPatience, [folders]() -> Status {
      host::PosixFileSystem own;
      store::probe(own, folders.out);
      if (store::Claim::waits_for_out(own, folders)) return {};
      return check_writable(own, folders.out, "--out");
    });
    if (!checked) config_.store.hung_out = host::locate_hung_folder(folders.out);
    return checked.value_or(Status{});
  }

  [[nodiscard]] std::size_t count_stored_bundles() const {
    host::PosixFileSystem disk;
    return std::ranges::count_if(records::read_standing_heads(disk, config_.store.state, config_.store.publisher).all(),
                                 &bundle::SignedHead::is_trusted);
  }

  // The state folder may have been lost, so the output folder is asked too.
  void find_dropped_bundles() {
    const store::Config& store = config_.store;
    config_.node.dropped.clear();
    if (store.only.empty()) return;
    const bundle::Choice choice({}, {}, store.only);
    const auto list = [out = store.out] {
      host::PosixFileSystem own;
      return store::bundles_in(own, out);
    };
    if (const auto found = store.hung_out ? std::nullopt : host::within(store::kDiskPatience, list))
      std::ranges::remove_copy_if(*found, std::back_inserter(config_.node.dropped),
                                  std::bind_front(&bundle::Choice::asks_for, &choice));
    const auto versions = records::read_versions(disk_, store.state, store.publisher);
    for (const records::Ledger& ledger : versions.value_or(records::Versions{}).ledgers) {
      if (!choice.asks_for(ledger.head->name) && !(ledger.head->withdrawn && ledger.complete))
        config_.node.dropped.push_back(ledger.head->name);
    }
  }

  void start_helpers() {
    publications_.emplace(config_.store.state, config_.store.publisher, [this](auto findings) {
      for (const std::string& warning : findings.warnings) screen_->warn(warning);
      trace_->note_heads(!findings.heads.empty());
      daemon_->post([this, found = std::move(findings)](node::Node& node, Time) {
        node.set_publications(found.records);
        finish_.on_publications(found.any_ignored);
        handover_.on_publications(found);
      });
    });
    if (visits_) return;
    if (hook_command_.empty()) return hooks::Records(disk_, config_.store.state).forget_command();
    if (!hook_) hook_.emplace(hook_command_, config_.store.state, *hold_, *screen_);
    const bundle::Choice choice({}, {}, placement_.only);
    hook_->attach(choice, [post = daemon_->poster()](const auto& head, census::Obstacle outcome) {
      post([head, outcome](node::Node& node, Time) { node.set_hook(head, outcome); });
    });
  }

  // A full disk may have no room for the peer's folders or its identity. Null if a signal came first.
  Result<std::unique_ptr<host::Daemon>> open_once_there_is_room(host::StopSignals& signals) {
    host::Waiter waiter;
    waiter.add(signals.fd());
    for (bool said = false; !signals.take(); waiter.wait(host::now() + 1s)) {
      auto opened = host::Daemon::open(config_, *this);
      if (opened && said) host::notify_service_manager("STATUS=");
      if (opened) return opened;
      if (opened.error().kind != Error::Kind::no_space) {
        if (restarted_at_ > host::now() - kRestartPatience) continue;
        return opened;
      }
      if (std::exchange(said, true)) continue;
      screen_->warn(fmt::format("{}. Waiting for room", opened.error().message));
      host::notify_service_manager("READY=1\nSTATUS=Waiting for room on the disk");
    }
    return nullptr;
  }

  // False if the seed stops answering.
  bool unseal(const std::string& seed, const sticks::FleetKeys& keys) {
    static auto* const disk = new host::PosixFileSystem;  // never destroyed, since a read may hang for good
    const auto one = std::make_shared<store::Config>(store::Config{.seed_from = {seed}});
    if (!host::while_it_answers(seed, [one, keys](disk::FileSystem&) { sticks::unseal_seeds(*disk, keys, *one); })) {
      return false;
    }
    std::ranges::move(one->sealed_seeds, std::back_inserter(config_.store.sealed_seeds));
    return true;
  }

  // At the first start a missing seed is most likely a typing mistake. Later it is a stick that has been unplugged,
  // which must not keep the service from running.
  Status drop_missing_seeds(const Fleet& fleet) {
    host::PosixFileSystem disk;
    std::vector<std::string> present;
    for (const std::string& seed : config_.store.seed_from) {
      const auto answer = host::within(store::kDiskPatience, [seed] {
        host::PosixFileSystem own;
        store::probe(own, seed);
        return own.resolve(seed);
      });
      if (!answer || (*answer && !unseal(seed, stick_keys(fleet, config_.store.state)))) {
        screen_->warn(fmt::format("--seed-from: {} does not answer. Carrying on without it", bundle::shown(seed)));
        config_.store.hung_seeds.push_back(host::locate_hung_folder(seed).out);
        continue;
      }
      const Result<std::string>& found = *answer;
      if (found) {
        present.push_back(seed);
      } else if (records::peer_has_run(disk, config_.store.state)) {
        screen_->warn(fmt::format("--seed-from: {}. Carrying on without it", found.error().message));
      } else {
        return failure(Error::Kind::not_found, "--seed-from: {}", found.error().message);
      }
    }
    config_.store.seed_from = std::move(present);
    return {};
  }

  void on_event(Time now, const node::Event& event, const node::NodeStatus& status) override {
    if (visits_ && std::holds_alternative<node::DiscardedEvent>(event)) return;  // edits for the next version
    files_.on_event(event, status);
    report_->on_event(now, event, status);
    if (std::holds_alternative<node::LogEvent>(event)) trust_->review(status);
    review_placement(status);
    const auto* done = std::get_if<node::CompleteEvent>(&event);
    if (done != nullptr && hook_) hook_->on_complete(*done);
    if (const auto* loss = std::get_if<node::DiscardedEvent>(&event); loss != nullptr && hook_)
      hook_->on_damage(loss->head);
    review_finish(status);  // there may be no further tick
  }

  void review_placement(const node::NodeStatus& status) {
    if (stopping_ || status.placement == placement_) return static_cast<void>(restart_ = {});
    const auto ask_again = [this, post = daemon_->poster()] {
      post([this](node::Node& node, Time now) { review_placement(node.status(now)); });
    };
    if (!restart_.is_safe(host::now(), config_.store, daemon_->store_is_held_up(), ask_again)) {
      if (restart_.has_become_late(host::now()))
        screen_->warn(
            "a new site or only waits for a drive or share that does not answer. The peer carries on as it was");
      return;
    }
    report_->on_event(host::now(),
                      node::LogEvent{node::LogEvent::Level::info, "starts again, to apply a new site or only"}, status);
    restarts_ = stopping_ = true;
    daemon_->stop(store::Pruning::leave);  // a command that runs is not waited for, and goes on
  }

  void review_finish(const node::NodeStatus& status) {
    if (stopping_ && finish_.review(status)) screen_->warn(finish_.doubt());
  }

  void await_output() override { report_->await_output(); }
  [[nodiscard]] std::vector<node::Cause> causes() const override { return report_->diagnosis().causes(); }
  [[nodiscard]] host::control::Contact contact() const override { return report_->contact(); }

  void on_tick(Time now, const host::Health& health) override {
    files_.on_tick(health.node);
    report_->on_tick(now, health);
    publications_->on_tick(health.node);
    trust_->review(health.node);
    if (hook_) hook_->on_tick(health.node.bundles);
    review_placement(health.node);
    review_finish(health.node);
    if (!exit_when_complete_ || stopping_) return;
    stopping_ = finish_.observe(now, health.node, handover_.review(now, health.node, daemon_->idle_node().census()));
    if (!stopping_) return;
    if (!finish_.doubt().empty()) screen_->warn(finish_.doubt());
    daemon_->stop(store::Pruning::finish);
  }

  void on_signal() {
    if (!stopping_ || restarts_) host::notify_service_manager("STOPPING=1");
    stop();
  }

  // The peer stays in the fleet until it can tell how its command has ended. Pruning can take minutes, so it is left
  // for the next start.
  void stop() {
    if (std::exchange(stopping_, true)) return;
    if (!hook_) return daemon_->stop(store::Pruning::leave);
    hook_->wind_down([this] { daemon_->post([this](node::Node&, Time) { daemon_->stop(store::Pruning::leave); }); });
  }

  host::PosixFileSystem disk_;
  host::DaemonConfig config_;
  CastOptions casts_{config_};
  std::string fleet_path_, hook_command_, channel_path_;
  std::optional<host::HostPort> http_;
  std::uint32_t parent_ = 0;
  bool json_ = false, exit_when_complete_ = false, no_lan_ = false, no_database_wait_ = false, no_recode_ = false;
  bool relay_only_ = false, visits_ = false;
  bool stopping_ = false;  // after a signal, or at the finish line
  bool restarts_ = false;
  RestartWatch restart_;
  std::optional<Time> restarted_at_;
  node::Placement placement_;
  std::optional<census::Limits> limits_;  // from before it started again

  std::shared_ptr<HookHold> hold_ = std::make_shared<HookHold>();  // a hung thread of the store may outlive this
  std::optional<Screen> screen_;
  std::optional<StateTrace> trace_;
  std::optional<PeerReport> report_;
  hooks::Handover handover_;
  hooks::FinishLine finish_;
  std::unique_ptr<host::Daemon> daemon_;
  std::optional<PublicationWatch> publications_;
  std::optional<CompletionHook> hook_;
  std::optional<TrustService> trust_;
  std::optional<FleetService> page_;
  FileService files_;
};

}  // namespace

std::unique_ptr<Command> run_command() { return std::make_unique<Run>(); }

}  // namespace kestrel::cli
