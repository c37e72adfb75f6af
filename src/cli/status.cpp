#include "cli/commands.hpp"
#include "cli/fleet_file.hpp"
#include "cli/hook_records.hpp"
#include "cli/last_contact.hpp"
#include "cli/screen.hpp"
#include "cli/text.hpp"
#include "host/posix_file_system.hpp"
#include "store/publications.hpp"
#include "store/report.hpp"

namespace kestrel::cli {
namespace {

std::string place_text(store::VersionStatus::Place place) {
  constexpr std::array kTexts{"staged", "installed", "published", "seed"};
  return kTexts.at(static_cast<std::size_t>(place));
}

JsonValue or_null(const std::string& text) { return text.empty() ? JsonValue{} : JsonValue{text}; }

// What is said of the peer, with each bundle.
struct Peer {
  bool running = false;
  LastContact contact;

  [[nodiscard]] bool in_touch() const { return running && contact.in_touch; }
  [[nodiscard]] JsonFields after(JsonFields fields) const {
    const bool dated = !in_touch() && contact.unix_s > 0;
    fields.insert(fields.end(), {{"running", running},
                                 {"in_touch", in_touch()},
                                 {"out_of_touch_since", dated ? JsonValue{contact.unix_s} : JsonValue{}}});
    return fields;
  }
  [[nodiscard]] std::string text() const {
    const std::string_view state = running ? "The peer is running" : "The peer is not running";
    if (in_touch()) return fmt::format("{}.", state);
    if (contact.unix_s == 0) return fmt::format("{}. It has no record of hearing from any other peer.", state);
    return fmt::format("{}. It has been {} the fleet {}, so there may be newer versions.", state,
                       running ? "cut off from" : "out of touch with", contact.since_text());
  }
};

// Why a complete copy does not count for a go. Empty if nothing is known against it.
std::string obstacle_text(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head) {
  const auto published = store::read_publication(disk, state, head->name);
  if (published && bundle::SignedHead::parse(head.bytes(), published->publisher) && published->ignored_for(*head)) {
    return fmt::format("the fleet ignored v{} as it was published here. Publish again", published->number);
  }
  const HookRecords hooks(disk, state);
  const bool unfinished = disk.stat(hooks.attempts_path(head->name)) && !hooks.succeeded(head);
  return unfinished ? "its --on-complete command has not succeeded yet" : "";
}

void show(Screen& screen, const store::BundleStatus& bundle, const std::string& obstacle, const Peer& peer) {
  const store::VersionStatus& newest = bundle.newest;
  const bundle::Head& head = *newest.head;
  const JsonFields fields{{"content_hash", content_hash(head)},
                          {"complete", newest.complete},
                          {"saved_bytes", newest.saved_bytes},
                          {"decoded_bytes", newest.decoded_bytes},
                          {"total_bytes", head.total_bytes},
                          {"place", place_text(newest.place)},
                          {"path", or_null(newest.path)},
                          {"problem", or_null(newest.problem)},
                          {"older_version", bundle.installed ? JsonValue{bundle.installed->head->number} : JsonValue{}},
                          {"obstacle", or_null(obstacle)}};
  const std::string progress = newest.complete
                                   ? "complete, " + size_text(head.total_bytes)
                                   : "incomplete " + progress_text(newest.saved_bytes, head.total_bytes, 0, 20);
  screen.result(version_event("status", head, peer.after(fields)), fmt::format("{}: {}", version_text(head), progress));
  if (!newest.path.empty()) screen.say(fmt::format("  {}: {}", place_text(newest.place), newest.path));
  if (!newest.problem.empty()) screen.say(fmt::format("  problem: {}", newest.problem));
  if (!obstacle.empty()) screen.say(fmt::format("  no go: {}", obstacle));
  if (const auto& older = bundle.installed) {
    screen.say(fmt::format("  v{} stays installed until then: {}", older->head->number, older->path));
  }
}

void show(Screen& screen, const store::DamagedRecord& record, const Peer& peer) {
  const bundle::Head head{.name = record.name, .number = record.number};
  const JsonFields fields{{"content_hash", nullptr},
                          {"complete", false},
                          {"saved_bytes", std::uint64_t{0}},
                          {"decoded_bytes", std::uint64_t{0}},
                          {"total_bytes", std::uint64_t{0}},
                          {"place", nullptr},
                          {"path", nullptr},
                          {"problem", record.problem},
                          {"older_version", nullptr},
                          {"obstacle", nullptr}};
  screen.result(version_event("status", head, peer.after(fields)),
                fmt::format("{}: {}", record.name.empty() ? "A bundle" : version_text(head), record.problem));
}

class ShowStatus final : public Command {
 public:
  ShowStatus() : Command("status", "Show this machine's bundles and progress, whether or not its peer is running") {}

  void describe(Options& options) override {
    options.fleet(fleet_path_);
    options.state(state_);
    options.json(json_);
  }

  Result<Exit> run() override {
    host::PosixFileSystem disk;
    if (const auto found = disk.resolve(state_); !found) {
      return failure(found.error().kind, "{}. Give the peer's --state, or use sudo for the service's",
                     found.error().message);
    }
    const auto publisher = KESTREL_TRY(choose_publisher(disk));
    const store::Report report = KESTREL_TRY(store::read_report(disk, state_, publisher));
    const Peer peer{store::peer_is_running(disk, state_), LastContact::read(disk, state_)};
    Screen screen(json_);
    for (const store::BundleStatus& bundle : report.bundles) {
      show(screen, bundle, bundle.newest.complete ? obstacle_text(disk, state_, bundle.newest.head) : "", peer);
    }
    for (const store::DamagedRecord& record : report.damaged) show(screen, record, peer);
    const bool none = report.bundles.empty() && report.damaged.empty();
    if (none) screen.say("No bundles yet.");
    screen.say(peer.text());
    if (!peer.running && !none) screen.say("This is as of the last check. kestrel verify reads the files again.");
    return Exit::done;
  }

 private:
  // Only a machine that has been in several fleets needs the fleet file, to tell which records still count.
  Result<std::optional<crypto::PublicKey>> choose_publisher(disk::FileSystem& disk) const {
    if (!KESTREL_TRY(store::has_several_publishers(disk, state_))) return std::nullopt;
    const Result<Fleet> fleet = Fleet::read(fleet_path_);
    if (fleet) return fleet->publisher;
    return failure(fleet.error().kind, "{} has the bundles of several fleets, so give the present one's --fleet: {}",
                   state_, fleet.error().message);
  }

  std::string fleet_path_, state_;
  bool json_ = false;
};

}  // namespace

std::unique_ptr<Command> status_command() { return std::make_unique<ShowStatus>(); }

}  // namespace kestrel::cli
