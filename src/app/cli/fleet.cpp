#include <fstream>
#include <future>
#include <system_error>

#include "app/cli/commands.hpp"
#include "app/cli/fleet_file.hpp"
#include "app/cli/fleet_table.hpp"
#include "app/cli/onlooking.hpp"
#include "app/cli/own_settings.hpp"
#include "app/cli/papers.hpp"
#include "app/cli/places.hpp"
#include "app/cli/screen.hpp"
#include "app/console/csv.hpp"
#include "app/console/json.hpp"
#include "app/console/roster_file.hpp"
#include "app/host/clock.hpp"
#include "app/host/posix_file_system.hpp"
#include "fleet/verdict/inquiry.hpp"
#include "store/records/report.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {
namespace {

constexpr Duration kLookEvery = 250ms, kPrintEvery = 2s, kSaveEvery = 30s, kCheckDiskEvery = 5ms;
constexpr std::size_t kRowsMax = 30, kLiveRowsMax = 8;

// It may be a pipe.
Result<verdict::RosterFile> read_roster(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  for (std::array<char, 1 << 16> piece{}; file && text.size() <= verdict::kRosterFileBytesMax;) {
    text.append(piece.data(), static_cast<std::size_t>(file.read(piece.data(), piece.size()).gcount()));
  }
  if (!file && !file.eof()) {
    return failure(Error::Kind::bad_input, "cannot read the roster {}: {}", path,
                   std::generic_category().message(errno));
  }
  auto roster = verdict::parse_roster(as_bytes(text));
  if (!roster) return failure(Error::Kind::bad_input, "the roster {} {}", path, roster.error().message);
  return roster;
}

struct Watch {
  verdict::Inquiry& inquiry;
  console::Onlooker& onlooker;
  host::StopSignals& signals;
  bool live;

  void run_for(Duration duration) const {
    if (!onlooker.run_until(host::now() + duration, signals, live)) inquiry.interrupt();
  }
  [[nodiscard]] verdict::Assessment look() const { return inquiry.look(host::now(), onlooker.census()); }

  // The disk gets another thread. If this one waited for it, the watch would count as paused, and begin again.
  auto run_during(auto disk_work) const {
    auto done = std::async(std::launch::async, std::move(disk_work));
    while (done.wait_for(0s) == std::future_status::timeout) run_for(kCheckDiskEvery);
    return done.get();
  }
};

struct OwnRecords {
  std::vector<bundle::SignedHead> heads;
  std::vector<records::Publication> publications;
};

Result<OwnRecords> read_own_records(const std::string& state, const crypto::PublicKey& publisher) {
  host::PosixFileSystem disk;
  KESTREL_TRY(check_state_is_mounted(disk, state));  // a bare mount point would pass for one that published nothing
  const auto report = records::read_report(disk, state, publisher);
  if (!report && report.error().kind == Error::Kind::not_found) return OwnRecords{};  // a machine that only watches
  if (!report) return tl::unexpected(report.error());  // a go might be for an older version than is published here
  return OwnRecords{report->standing.all(), records::read_publications(disk, state, publisher)};
}

class ShowFleet final : public Command {
 public:
  ShowFleet() : Command("fleet", "Go or no-go: show which peers hold a verified copy, and why the others do not") {}

  void describe(Options& options) override {
    way_.describe(options);
    options.path("roster", "FILE", roster_file_, "Judge the machines on this list or CSV of names, and no others");
    options.value("expect", "COUNT", goal_.expected, parse_count,
                  "Without a roster, go needs this many names with a verified copy, the publisher's included");
    options.value("site", "LABEL", goal_.site, parse_text, "Judge the machines of this site alone");
    options.flag("live", goal_.live, "Count only the machines that answer now");
    options.flag("wait", patience_.until_go, "Keep watching until the answer is go. It needs --roster or --expect");
    options.value("timeout", "TIME", patience_.timeout, parse_seconds, "Give up after this long, such as 30min");
    options.value("bundle", "NAME", goal_.bundle, parse_text, "Look at this bundle alone");
    options.value("min-version", "NUMBER", goal_.version, parse_version_number,
                  "Count no version below this one. It allows a go while the publisher is out of reach");
    options.value("forget", "TIME", goal_.forget_after, parse_seconds,
                  "Leave out peers that have been silent for longer, such as 48h");
    options.flag("all", all_, "List every site and peer");
    options.flag("unfinished", unfinished_, "List only the machines that are not ready. The verdict stays the same");
    options.flag("csv", csv_, "Print the machines as CSV, and the verdict on stderr");
    options.json(json_);
  }

  Result<Exit> run() override {
    if (csv_ && json_) return failure(Error::Kind::bad_input, "give either --csv or --json");
    verdict::RosterFile roster;
    if (!roster_file_.empty()) roster = KESTREL_TRY(read_roster(roster_file_));
    goal_.roster = std::move(roster.machines);
    goal_.passed_over = std::move(roster.passed_over);
    if (patience_.until_go && !goal_.says_who_must_hold()) {
      return failure(Error::Kind::bad_input,
                     "--wait needs --expect COUNT or --roster FILE, since a peer that is off may not be listed");
    }
    const Fleet fleet = KESTREL_TRY(Fleet::read(way_.fleet_path));
    KESTREL_TRY(way_.gather_contacts(fleet));
    publisher_ = fleet.publisher;
    verdict::Inquiry inquiry(host::now(), goal_, patience_, publisher_);
    OwnRecords own = KESTREL_TRY(read_own_records(state_, publisher_));
    inquiry.set_own_records(own.heads, std::move(own.publications));
    host::StopSignals signals;
    Screen screen(json_ || csv_);
    for (const std::string& warning : console::warnings_of(roster)) screen.warn(warning);
    const auto joined = KESTREL_TRY(way_.join(fleet, command_papers(fleet, state_), screen));
    console::Onlooker& onlooker = *joined;
    cache_path_ = cached_roster_path(fleet);

    const Watch watch{inquiry, onlooker, signals, goal_.live};
    verdict::Assessment last = KESTREL_TRY(follow(watch, screen));
    if (unfinished_) std::erase_if(last.peers, std::mem_fn(&verdict::Peer::finished));
    screen.show({});
    if (json_) {
      print_json(last, SIZE_MAX);
    } else if (csv_) {
      if (last.has_all_rows()) std::ignore = host::write_to(host::Stream::out, console::to_csv(last));
      std::ignore = host::write_to(host::Stream::err, verdict_line(last) + '\n');
    } else {
      for (const std::string& line : fleet_table(last, all_ ? SIZE_MAX : kRowsMax)) screen.say(line);
    }
    if (const Status saved = saving_of(onlooker.census())(); !saved) screen.warn(saved.error().message);
    return Exit{verdict::exit_code(last.verdict)};
  }

 private:
  // Any thread may call it.
  std::function<Status()> saving_of(census::Census& census) const {
    return [this, cards = census.save(host::now()), lists = census.save_lists(host::now())] {
      return console::add_to_roster(cache_path_, cards, lists);
    };
  }

  Result<verdict::Assessment> follow(const Watch& watch, Screen& screen) {
    Time printed_at = host::now();
    Time saved_at = printed_at;
    for (bool warned = false;;) {
      watch.run_for(kLookEvery);
      if (watch.onlooker.gate().records() != heard_) read_own_settings(watch, screen);
      verdict::Assessment fleet = watch.look();
      if (watch.inquiry.rests_on_own_records(fleet)) {
        OwnRecords own = KESTREL_TRY(watch.run_during([this] { return read_own_records(state_, publisher_); }));
        watch.inquiry.set_own_records(own.heads, std::move(own.publications));
        read_own_settings(watch, screen);
        fleet = watch.look();
      }
      const Time now = host::now();
      const verdict::Hitch hitch = watch.inquiry.hitch(now, fleet);
      if (hitch != verdict::Hitch::none && !std::exchange(warned, true)) screen.warn(explain(hitch, watch.onlooker));
      if (watch.inquiry.is_over(now, fleet)) return fleet;

      screen.show(fleet_table(fleet, kLiveRowsMax));
      if (patience_.until_go && json_ && now - printed_at >= kPrintEvery) {
        printed_at = now;
        print_json(fleet, 0);
      }
      if (now - saved_at >= kSaveEvery) {
        saved_at = now;
        // The last try reports a failure.
        std::ignore = watch.run_during(saving_of(watch.onlooker.census()));
      }
    }
  }

  // What is signed on this machine counts at once, even if no peer passes it on.
  void read_own_settings(const Watch& watch, Screen& screen) {
    do {
      const auto [all, lost] = watch.run_during([this, heard = heard_ = watch.onlooker.gate().records(),
                                                 machines = machines_in(watch.onlooker.census().view(host::now()))] {
        host::PosixFileSystem disk;
        const trust::SharedRecords known = records::read_trust(disk, state_, heard);
        return std::pair(known, LostSettings::read(disk, state_, *known, machines));
      });
      watch.inquiry.set_trust(lost.to_judge_by(all));
      if (const std::string text = lost.text(); std::exchange(lost_text_, text) != text && !text.empty())
        screen.warn(text);
    } while (heard_ != watch.onlooker.gate().records());
  }

  [[nodiscard]] std::string explain(verdict::Hitch hitch, console::Onlooker& onlooker) const {
    if (hitch == verdict::Hitch::no_turn) {
      return fmt::format("the fleet is in reach but has not answered: it serves {} watchers at a time",
                         census::kWatchersMax);
    }
    if (hitch == verdict::Hitch::no_end) {
      return "the count has not ended within its time limit. Use --wait to go on for longer";
    }
    return way_.why_unanswered(onlooker);
  }

  static void print_json(const verdict::Assessment& fleet, std::size_t peers_max) {
    std::ignore = host::write_to(host::Stream::out, console::to_json(host::now(), fleet, {.limit = peers_max}) + '\n');
  }

  Onlooking way_;
  const std::string& state_ = way_.state;
  std::string roster_file_, cache_path_;
  crypto::PublicKey publisher_{};
  trust::SharedRecords heard_;
  std::string lost_text_;
  verdict::Goal goal_;
  verdict::Patience patience_;
  bool all_ = false, unfinished_ = false, json_ = false, csv_ = false;
};

}  // namespace

std::unique_ptr<Command> fleet_command() { return std::make_unique<ShowFleet>(); }

}  // namespace kestrel::cli
