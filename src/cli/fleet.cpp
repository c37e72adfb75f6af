#include <future>

#include "cli/commands.hpp"
#include "cli/fleet_file.hpp"
#include "cli/fleet_service.hpp"
#include "cli/fleet_table.hpp"
#include "cli/places.hpp"
#include "cli/screen.hpp"
#include "console/json.hpp"
#include "console/onlooker.hpp"
#include "console/roster_file.hpp"
#include "host/clock.hpp"
#include "host/posix_file_system.hpp"
#include "store/report.hpp"

namespace kestrel::cli {
namespace {

constexpr Duration kRequestEvery = 500ms;
constexpr Duration kLookEvery = 250ms, kPrintEvery = 2s, kSaveEvery = 30s, kCheckDiskEvery = 5ms;
constexpr Duration kSearchFor = 15s, kAwaitTurnFor = 90s;  // for a first answer
constexpr std::size_t kRowsMax = 30, kLiveRowsMax = 8;

Result<link::Address> parse_listen(std::string_view text) { return parse_local_address(text, "::", 0); }

class ShowFleet final : public Command {
 public:
  ShowFleet() : Command("fleet", "Go or no-go: show which peers hold a verified copy, and why the others do not") {}

  void describe(Options& options) override {
    options.fleet(fleet_path_);
    options.state(state_);
    options
        .list("peer", "HOST:PORT", contacts_, parse_contact,
              "A first contact, besides those in fleet.toml. May be repeated")
        .configurable = true;
    options.value("expect", "COUNT", goal_.expected, parse_count,
                  "Go needs this many peers with a verified copy, the publisher's included. Without it there is no go");
    options.flag("wait", wait_, "Keep watching until the answer is go. It needs --expect");
    options.value("timeout", "TIME", timeout_, parse_seconds, "Give up after this long, such as 30min");
    options.value("bundle", "NAME", goal_.bundle, parse_text, "Look at this bundle alone");
    options.value("min-version", "NUMBER", goal_.version, parse_version_number, "Count no version below this one");
    options.value("forget", "TIME", goal_.forget_after, parse_seconds,
                  "Leave out peers that have been silent for longer, such as 48h");
    options.flag("all", all_, "List every site and peer");
    options.value("listen", "ADDR:PORT", listen_, parse_listen,
                  "This command's own UDP port (default: any that is free)");
    options.json(json_);
  }

  Result<Exit> run() override {
    if (wait_ && goal_.expected == 0) {
      return failure(Error::Kind::bad_input, "--wait needs --expect COUNT, since a peer that is off may not be listed");
    }
    const Fleet fleet = KESTREL_TRY(Fleet::read(fleet_path_));
    KESTREL_TRY(gather_contacts(fleet));
    publisher_ = fleet.publisher;
    KESTREL_TRY(read_state());
    host::StopSignals signals;
    Screen screen(json_);
    console::Onlooker onlooker(KESTREL_TRY(host::UdpSocket::open(listen_.value_or(own_address()))), fleet.secret,
                               contacts_, [&](const std::string& message) { screen.warn(message); });
    // Not in the state folder: this machine may have none, or it may be the service's.
    roster_path_ = roster_path(default_places().cache, fleet);
    for (const std::string& path : {roster_path(state_, fleet), kept_cards_path(state_, fleet), roster_path_}) {
      console::SavedRoster(path).restore_to(onlooker.census(), host::now());
    }

    const console::Assessment last = KESTREL_TRY(watch(onlooker, signals, screen));
    screen.show({});
    if (json_) {
      print_json(last, SIZE_MAX);
    } else {
      for (const std::string& line : fleet_table(last, all_ ? SIZE_MAX : kRowsMax)) screen.say(line);
    }
    if (const Status saved = console::write_roster(roster_path_, onlooker.census().save(host::now())); !saved)
      screen.warn(saved.error().message);
    return last.verdict == console::Verdict::go ? Exit::done : Exit::incomplete;
  }

 private:
  Status gather_contacts(const Fleet& fleet) {
    contacts_.insert(contacts_.end(), fleet.contacts.begin(), fleet.contacts.end());
    if (const auto local = running_peer(state_)) contacts_.push_back(*local);
    if (!contacts_.empty()) return {};
    return failure(Error::Kind::not_found,
                   "nobody to ask: no peer runs on {}, and {} has no contacts. Give one with --peer", state_,
                   fleet_path_);
  }

  // Opens no port to the network if every contact is on loopback.
  [[nodiscard]] link::Address own_address() const {
    link::Address own = host::literal_address(contacts_.front()).value_or(link::Address{});
    own.port = 0;
    const bool local = std::ranges::all_of(contacts_, [&](const host::HostPort& contact) {
      const auto address = host::literal_address(contact);
      return address && address->is_loopback() && address->is_v4() == own.is_v4();
    });
    return local ? own : link::Address{};
  }

  Result<console::Assessment> watch(console::Onlooker& onlooker, host::StopSignals& signals, Screen& screen) {
    const Time started_at = host::now();
    Time printed_at = started_at;
    Time saved_at = started_at;
    for (bool warned = false;;) {
      interrupted_ |= !onlooker.run_until(host::now() + kLookEvery, signals);
      console::Assessment fleet = KESTREL_TRY(assess(onlooker, signals));
      const Time now = host::now();
      const bool counting = fleet.verdict == console::Verdict::counting;
      const bool over = interrupted_ || now - started_at >= timeout_;
      const bool refused = counting && !fleet.reached && onlooker.census().view(now).refused;
      const bool alone =
          counting && !fleet.reached && (over || now - started_at >= (refused ? kAwaitTurnFor : kSearchFor));
      if (alone && !std::exchange(warned, true)) {
        screen.warn(
            refused ? fmt::format("the fleet is in reach but has not answered: it serves {} watchers at a time",
                                  census::kWatchersMax)
                    : fmt::format(
                          "no answer from {}. Check that a peer runs there, that UDP gets through, and that it has the "
                          "same fleet.toml",
                          contacts_.size() == 1 ? contacts_[0].text() : "any contact"));
      }
      if (over || (wait_ ? fleet.verdict == console::Verdict::go : !counting || alone)) return fleet;

      screen.show(fleet_table(fleet, kLiveRowsMax));
      if (wait_ && json_ && now - printed_at >= kPrintEvery) {
        printed_at = now;
        print_json(fleet, 0);
      }
      if (now - saved_at >= kSaveEvery) {
        saved_at = now;
        // The last try reports a failure.
        std::ignore = while_watching(onlooker, signals, [this, saved = onlooker.census().save(now)] {
          return console::write_roster(roster_path_, saved);
        });
      }
    }
  }

  // The disk gets another thread. If this one waited for it, the watch would count as paused, and begin again.
  Status while_watching(console::Onlooker& onlooker, host::StopSignals& signals, std::function<Status()> disk_work) {
    std::future<Status> done = std::async(std::move(disk_work));
    while (done.wait_for(0s) == std::future_status::timeout) {
      interrupted_ |= !onlooker.run_until(host::now() + kCheckDiskEvery, signals);
    }
    return done.get();
  }

  // A version may have been published here since the watch began, so a go takes a fresh look at the state folder.
  Result<console::Assessment> assess(console::Onlooker& onlooker, host::StopSignals& signals) {
    census::Census& census = onlooker.census();
    const Time now = host::now();
    for (const Bytes& bytes : census.take_heads()) {
      if (const auto head = bundle::SignedHead::parse(bytes, publisher_)) hear(*head);
    }
    console::Assessment fleet = console::assess(census.view(now), goal_);
    const bool in_doubt =
        request_successors(census, now, fleet) || std::ranges::any_of(goal_.publications, &store::Publication::lost);
    if (fleet.verdict != console::Verdict::go && !in_doubt) return fleet;
    KESTREL_TRY(while_watching(onlooker, signals, [this] { return read_state(); }));
    return console::assess(census.view(host::now()), goal_);
  }

  void hear(const bundle::SignedHead& head) { goal_.heads.try_emplace(census::short_id(head.id()), head); }

  // Only its head tells whether another version has replaced one that was published here. Returns whether there is one.
  bool request_successors(census::Census& census, Time now, const console::Assessment& fleet) {
    const bool due = now - requested_at_ >= kRequestEvery;
    bool any = false;
    for (const console::Version& version : fleet.versions) {
      const auto own = std::ranges::find(goal_.publications, version.bundle, &store::Publication::bundle);
      if (!version.newest || own == goal_.publications.end() || census::short_id(own->id) == version.id) continue;
      any = true;
      if (!due || goal_.heads.contains(version.id)) continue;
      requested_at_ = now;
      census.request_head(now, version.bundle);
    }
    return any;
  }

  // What was published here counts from that moment, and not only once a peer has passed it on.
  Status read_state() {
    host::PosixFileSystem disk;
    KESTREL_TRY(check_state_is_mounted(disk, state_));  // a bare mount point would pass for one that published nothing
    const auto report = store::read_report(disk, state_, publisher_);
    if (!report && report.error().kind == Error::Kind::not_found) return {};  // a machine that only watches
    if (!report) return tl::unexpected(report.error());  // a go might be for an older version than is published here
    goal_.publications = store::read_publications(disk, state_, publisher_);
    goal_.known.clear();
    for (const store::BundleStatus& status : report->bundles) {
      const bundle::SignedHead& head = status.newest.head;
      goal_.known.push_back(
          {head->name, head->number, census::short_id(head.id()), head->total_bytes, head->withdrawn});
      hear(head);
    }
    for (const store::Publication& own : goal_.publications) {  // its ledger may be damaged or lost
      const auto known = std::ranges::find(goal_.known, own.bundle, &console::Version::bundle);
      if (own.damaged || (known != goal_.known.end() && known->number >= own.number)) continue;
      goal_.known.push_back({own.bundle, own.number, census::short_id(own.id), own.total_bytes,
                             own.kind == store::Publication::Kind::withdrawal});
    }
    return {};
  }

  static void print_json(const console::Assessment& fleet, std::size_t peers_max) {
    std::ignore = host::write_to(host::Stream::out, to_json(host::now(), fleet, {.limit = peers_max}) + '\n');
  }

  std::string fleet_path_, state_, roster_path_;
  std::vector<host::HostPort> contacts_;
  std::optional<link::Address> listen_;
  crypto::PublicKey publisher_{};
  console::Goal goal_;
  Time requested_at_ = kLongAgo;
  Duration timeout_ = Duration::max();
  bool wait_ = false, all_ = false, json_ = false, interrupted_ = false;
};

}  // namespace

std::unique_ptr<Command> fleet_command() { return std::make_unique<ShowFleet>(); }

}  // namespace kestrel::cli
