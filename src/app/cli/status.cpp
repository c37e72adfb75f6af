#include <set>

#include "app/cli/cast_report.hpp"
#include "app/cli/commands.hpp"
#include "app/cli/fleet_file.hpp"
#include "app/cli/last_contact.hpp"
#include "app/cli/papers.hpp"
#include "app/cli/peer_word.hpp"
#include "app/cli/screen.hpp"
#include "app/cli/text.hpp"
#include "app/cli/trust_service.hpp"
#include "app/cli/withdrawn_files.hpp"
#include "app/hooks/records.hpp"
#include "app/host/control_socket.hpp"
#include "app/host/patience.hpp"
#include "app/host/posix_file_system.hpp"
#include "bundle/audience.hpp"
#include "bundle/names.hpp"
#include "bundle/target.hpp"
#include "fleet/verdict/causes.hpp"
#include "store/records/leftovers.hpp"
#include "store/records/pointer.hpp"
#include "store/records/protests.hpp"
#include "store/records/report.hpp"
#include "store/records/stuck_list.hpp"

namespace kestrel::cli {
namespace {

std::string place_text(records::VersionStatus::Place place) {
  constexpr std::array kTexts{"staged", "installed", "published", "seed"};
  return kTexts.at(static_cast<std::size_t>(place));
}

JsonValue or_null(const std::string& text) { return text.empty() ? JsonValue{} : JsonValue{text}; }

// What is said of the peer, with each bundle.
struct Peer {
  bool running = false;
  LastContact contact;
  host::control::Causes causes;
  CastReport casts;
  bool answers = false, cloned = false;

  [[nodiscard]] bool in_touch() const { return answers && contact.in_touch; }
  [[nodiscard]] JsonFields after(JsonFields fields, const std::string& bundle) const {
    std::ranges::move(casts.fields(bundle), std::back_inserter(fields));
    const bool dated = !in_touch() && contact.unix_s > 0;
    fields.insert(fields.end(), {{"running", running},
                                 {"in_touch", in_touch()},
                                 {"out_of_touch_since", dated ? JsonValue{contact.unix_s} : JsonValue{}}});
    return fields;
  }
  [[nodiscard]] std::string text() const {
    const std::string_view state = running ? "The peer is running" : "The peer is not running";
    if (in_touch()) return fmt::format("{}.", state);
    if (running && !answers) return fmt::format("{}, but does not answer, so there may be newer versions.", state);
    if (contact.unix_s == 0) return fmt::format("{}. It has no record of being in touch with the fleet.", state);
    return fmt::format("{}. It has been {} the fleet {}, so there may be newer versions.", state,
                       running ? "cut off from" : "out of touch with", contact.since_text());
  }
};

// Nothing if the peer does not answer.
template <class Answer>
std::optional<Answer> ask(const std::string& state, const host::control::Request& request) {
  constexpr Duration kPatience = 2s;
  const auto answer = host::control::ask(state, request, kPatience);
  const auto* expected = answer ? std::get_if<Answer>(&*answer) : nullptr;
  return expected != nullptr ? std::optional(*expected) : std::nullopt;
}

Peer describe_peer(disk::FileSystem& disk, const std::string& state) {
  namespace control = host::control;
  const auto status = ask<control::PeerStatus>(state, control::AskStatus{"/"});  // which names no bundle
  const auto causes = status ? ask<control::Causes>(state, control::AskCauses{}) : std::nullopt;
  const auto casts = status ? ask<control::CastStatus>(state, control::AskCasts{}) : std::nullopt;
  // The record may be stale, as on a disk that takes no writes.
  LastContact contact = LastContact::read(disk, state);
  if (const auto said = status ? status->contact : std::nullopt)
    contact = {said->in_touch, said->unix_s > 0 ? said->unix_s : contact.unix_s};
  return {records::peer_is_running(disk, state),
          contact,
          causes.value_or(control::Causes{}),
          CastReport(casts.value_or(control::CastStatus{})),
          status.has_value(),
          status && status->cloned};
}

// The records go first, since they name the path and the error. Empty if nothing holds it up.
std::string problem_text(const records::BundleStatus& bundle, const Peer& peer) {
  const records::VersionStatus& newest = bundle.newest;
  if (!newest.problem.empty()) return newest.problem;
  if (bundle.fetching && !bundle.fetching->problem.empty()) return bundle.fetching->problem;
  const auto cause = std::ranges::find(peer.causes, newest.head->name, &node::Cause::bundle);
  return newest.complete || cause == peer.causes.end() ? "" : cause->message;
}

bool has_version(const records::Report& report, const std::string& name) {
  return std::ranges::any_of(report.bundles, [&](const auto& it) { return it.newest.head->name == name; });
}

// Empty unless this machine knows that the fleet ignored a publication or a withdrawal of that bundle.
std::string ignored_text(disk::FileSystem& disk, const std::string& state, const std::string& name,
                         const records::Report& report, std::span<const records::Publication> publications) {
  for (const records::Publication& own : publications) {
    const bundle::SignedHead* winner = own.bundle == name ? own.ignored_among(report.standing.of(name)) : nullptr;
    if (winner != nullptr && (own.damaged || bundle::SignedHead::parse_any_signer(winner->bytes(), own.publisher)))
      return own.complaint() + ". Publish again";
  }
  for (const records::Protest& protest : records::read_protests(disk, state)) {
    if (protest.loser.bundle == name && !protest.is_own &&
        protest.prevents_go(report.standing.of(name), records::read_heard(disk, state, name).of(name)))
      return protest.complaint();
  }
  return "";
}

// Why a copy does not count for a go, even once it is complete. Empty if nothing is known against it.
std::string obstacle_text(disk::FileSystem& disk, const std::string& state, const records::VersionStatus& version,
                          const records::Report& report, std::span<const records::Publication> publications,
                          const std::string& withdrawn_files) {
  const bundle::SignedHead& head = version.head;
  if (!head.is_trusted()) return fmt::format("it {}", bundle::kUntrustedText);
  for (const records::Publication& own : publications) {
    // A bundle of which no version is left keeps every other from counting.
    if (own.lost && (own.bundle == head->name ? own.ignored_for(head) : !has_version(report, own.bundle)))
      return own.complaint() + ". Publish again";
  }
  if (std::string ignored = ignored_text(disk, state, head->name, report, publications); !ignored.empty())
    return ignored;
  if (!withdrawn_files.empty() && withdrawn_files != version.problem) return withdrawn_files;
  if (!version.complete) return "";
  return hooks::Records(disk, state).owed(head) ? "its --on-complete command has not succeeded yet" : "";
}

// A lost publication of which no version is left stands by itself.
std::vector<records::DamagedRecord> damaged_or_lost(const records::Report& report,
                                                    std::span<const records::Publication> publications) {
  std::vector<records::DamagedRecord> records = report.damaged;
  for (const records::Publication& own : publications) {
    if (own.lost && !has_version(report, own.bundle) &&
        std::ranges::count(records, own.bundle, &records::DamagedRecord::name) == 0)
      records.push_back({own.bundle, own.number, own.complaint() + ". Publish again"});
  }
  return records;
}

void show_passed(Screen& screen, const records::Report& report,
                 const std::function<std::string(const std::string&)>& obstacle_of) {
  for (const bundle::SignedHead& head : report.for_others) {
    screen.result(version_event("skipped", *head, {{"reason", "to"}, {"to", head->audience}}),
                  fmt::format("{}: only for {}", version_text(*head), bundle::text_of(head->audience)));
  }
  for (const bundle::SignedHead& head : report.left_out) {
    const std::string obstacle = obstacle_of(head->name);
    if (head->withdrawn && obstacle.empty()) continue;
    screen.result(
        version_event(
            "skipped", *head,
            {{"reason", report.is_relay ? "relay" : "only"}, {"to", head->audience}, {"obstacle", or_null(obstacle)}}),
        fmt::format("{}: {}", version_text(*head), report.is_relay ? "passed on by this relay" : "left out by --only"));
    if (!obstacle.empty()) screen.say(fmt::format("  no go: {}", obstacle));
  }
}

struct Leftovers {
  std::vector<std::string> kept, aside;
  std::string name;  // by which programs find the bundle
  Status shown;      // whether it leads to the version that the records have there
  bool lacks_name = false;
};

// A swapped card may have the recorded version in another folder than the one that this machine's link leads to.
Status check_name(disk::FileSystem& disk, const std::string& state, const records::BundleStatus& bundle) {
  KESTREL_TRY(records::check_drive(disk, state, bundle));
  const records::VersionStatus& newest = bundle.newest;
  const std::string path = disk::join(bundle.out, newest.head->name);
  if (!newest.complete || newest.place != records::Place::installed || newest.head->withdrawn ||
      records::shown_top(disk, path) == path || records::is_in_reach(disk, path) != false)
    return {};
  return failure(Error::Kind::damaged, "{} does not lead to its files until the peer has mended it",
                 bundle::shown(records::name_for_programs(disk, path)));
}

// Nothing if the output folder lies on a share that has stopped answering.
std::optional<Leftovers> find_leftovers(const std::string& state, const records::BundleStatus& bundle) {
  constexpr Duration kPatience = 5s;
  if (bundle.out.empty()) return Leftovers{};
  const auto look_in = [&](const std::string& out) {
    return host::within(kPatience, [state, out, bundle] {
      host::PosixFileSystem disk;
      const std::string &name = bundle.newest.head->name, path = disk::join(out, name);
      return Leftovers{records::list_kept(disk, out, name), records::list_aside(disk, out, name),
                       records::name_for_programs(disk, path), check_name(disk, state, bundle),
                       records::has_name(disk, path) == false};
    });
  };
  std::optional<Leftovers> found = look_in(bundle.out);
  for (const std::string& out : found ? bundle.former_outs : std::set<std::string>{})
    std::ranges::copy(look_in(out).value_or(Leftovers{}).kept, std::back_inserter(found->kept));
  return found;
}

// The drive's own record outranks the state folder's, which may have been restored, or be about another drive.
void defer_to_drive(records::BundleStatus& bundle, const Error& difference) {
  bundle.installed.reset();
  bundle.newest.complete = false;
  if (bundle.newest.problem.empty()) bundle.newest.problem = difference.message;
}

// A version whose name has gone, as in a switch that was cut short, does not stay installed.
void drop_unnamed_version(records::BundleStatus& bundle) {
  const auto& older = bundle.installed;
  if (older && older->place == records::VersionStatus::Place::installed && older->head.is_trusted() &&
      !bundle.newest.head->withdrawn)
    bundle.installed.reset();
}

JsonValue number_or_null(const std::optional<records::VersionStatus>& version) {
  return version && version->head.is_trusted() ? JsonValue{version->head->number} : JsonValue{};
}

std::string state_text(const records::VersionStatus& version) {
  const bundle::Head& head = *version.head;
  if (head.withdrawn) return version.complete ? "withdrawn" : "withdrawn, and its files are still to be removed";
  if (version.complete) return "complete, " + size_text(head.total_bytes);
  if (!version.modified.empty()) return "modified on this machine";
  return "incomplete " + progress_text(version.saved_bytes, head.total_bytes, 0, 20);
}

void show(Screen& screen, const records::BundleStatus& bundle, const std::string& obstacle, const Leftovers& leftovers,
          const Peer& peer) {
  const auto& [kept, aside, name, shown, lacks_name] = leftovers;
  const auto for_programs = [&](const records::VersionStatus& it) {
    return it.path == disk::join(bundle.out, it.head->name) && !leftovers.name.empty() ? leftovers.name : it.path;
  };
  const records::VersionStatus& newest = bundle.newest;
  const bundle::Head& head = *newest.head;
  const std::string path = head.withdrawn ? "" : for_programs(newest);
  const std::string problem = problem_text(bundle, peer);
  const std::string& modified = bundle.installed ? bundle.installed->modified : newest.modified;
  const JsonFields fields{{"content_hash", content_hash(head)},
                          {"complete", newest.complete},
                          {"saved_bytes", newest.saved_bytes},
                          {"decoded_bytes", newest.decoded_bytes},
                          {"total_bytes", head.total_bytes},
                          {"place", place_text(newest.place)},
                          {"path", or_null(path)},
                          {"problem", or_null(problem)},
                          {"older_version", number_or_null(bundle.installed)},
                          {"fetching_version", number_or_null(bundle.fetching)},
                          {"withdrawn", head.withdrawn},
                          {"modified", or_null(modified)},
                          {"kept", kept},
                          {"aside", or_null(aside.empty() ? "" : aside.back())},
                          {"aside_folders", std::uint64_t{aside.size()}},
                          {"obstacle", or_null(obstacle)}};
  screen.result(version_event("status", head, peer.after(fields, head.name)),
                fmt::format("{}: {}", version_text(head), state_text(newest)));
  if (!path.empty()) screen.say(fmt::format("  {}: {}", place_text(newest.place), path));
  if (const std::string cast = peer.casts.line(head.name, newest.complete); !cast.empty()) screen.say("  " + cast);
  if (!problem.empty()) screen.say(fmt::format("  problem: {}", problem));
  if (!modified.empty()) screen.say(fmt::format("  modified: {}", modified));
  if (!obstacle.empty()) screen.say(fmt::format("  no go: {}", obstacle));
  if (const auto& first = bundle.fetching) {
    screen.say(fmt::format("  v{} is fetched first: {}", first->head->number, state_text(*first)));
  }
  if (const auto& older = bundle.installed; older && !head.withdrawn) {
    const char* fate = older->head.is_trusted() ? "stays installed until then" : "is untrusted, and is only kept";
    screen.say(fmt::format("  v{} {}: {}", older->head->number, fate, for_programs(*older)));
  }
  for (const std::string& file : kept) screen.say(fmt::format("  kept: {}", file));
  for (const std::string& folder : aside) screen.say(fmt::format("  set aside: {}", folder));
}

void show(Screen& screen, const records::DamagedRecord& record, const Peer& peer) {
  const bundle::Head head{.name = record.name, .number = record.number};
  JsonFields fields{
      {"complete", false}, {"problem", record.problem}, {"withdrawn", false}, {"kept", std::vector<std::string>{}}};
  for (const char* count : {"total_bytes", "aside_folders"}) {
    fields.emplace_back(count, std::uint64_t{0});
  }
  for (const char* unknown : {"saved_bytes", "decoded_bytes", "content_hash", "place", "path", "older_version",
                              "fetching_version", "modified", "aside", "obstacle"}) {
    fields.emplace_back(unknown, nullptr);
  }
  screen.result(version_event("status", head, peer.after(fields, head.name)),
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
    const std::vector<records::Publication> publications =
        records::read_publications(disk, state_, publisher ? publisher : publisher_of_peer(disk));
    const records::Report report = KESTREL_TRY(records::read_report(disk, state_, publisher, ask_peer(state_)));
    const Peer peer = describe_peer(disk, state_);
    Screen screen(json_);
    std::set<std::string> hung;
    WithdrawnFiles withdrawn = find_withdrawn_files(state_, report, "");
    for (records::BundleStatus bundle : report.bundles) {
      // A version that is served in place is complete only once the output folder has no older one.
      if (bundle.newest.complete) bundle.installed.reset();
      const auto leftovers = hung.contains(bundle.out) ? std::nullopt : find_leftovers(state_, bundle);
      if (!leftovers) {
        hung.insert(bundle.out);
        bundle.newest.complete = false;
        bundle.newest.problem = fmt::format("{} does not answer: check its drive or share", bundle::shown(bundle.out));
      } else if (!leftovers->shown) {
        defer_to_drive(bundle, leftovers->shown.error());
      } else if (leftovers->lacks_name) {
        drop_unnamed_version(bundle);
      }
      // A peer that has to leave any files records that once it has removed the rest.
      const records::VersionStatus& newest = bundle.newest;
      if (peer.running && newest.head->withdrawn && !newest.complete && newest.problem.empty())
        withdrawn[newest.head->name] = "the peer is removing its files";
      show(screen, bundle,
           peer.cloned ? std::string(verdict::kClonedText)
                       : obstacle_text(disk, state_, newest, report, publications, withdrawn[newest.head->name]),
           leftovers.value_or(Leftovers{}), peer);
    }
    const std::vector<records::DamagedRecord> damaged = damaged_or_lost(report, publications);
    for (const records::DamagedRecord& record : damaged) show(screen, record, peer);
    for (const std::string& pattern : report.unmatched)
      show(screen, {.problem = bundle::unmatched_text(pattern)}, peer);
    show_passed(screen, report, [&](const std::string& bundle) {
      const std::string ignored = ignored_text(disk, state_, bundle, report, publications);
      return ignored.empty() ? withdrawn[bundle] : ignored;
    });
    const bool none = report.bundles.empty() && damaged.empty();
    if (none && report.left_out.empty()) screen.say("No bundles yet.");
    for (const node::Cause& cause : peer.causes) {
      if (cause.bundle.empty()) screen.say("The peer's log says: " + cause.message);
    }
    if (const std::string why = peer.running ? "" : why_shut_out_of_record(); !why.empty())
      screen.say("Its records say: " + why);
    screen.say(peer.text());
    if (!peer.running && !none) screen.say("This is as of the last check. kestrel verify reads the files again.");
    return Exit::done;
  }

 private:
  // Empty if it is admitted, or if that cannot be told.
  [[nodiscard]] std::string why_shut_out_of_record() const {
    const Result<Fleet> fleet = Fleet::read(fleet_path_);
    const auto own = fleet ? own_standing(*fleet, state_) : std::nullopt;
    return own ? why_shut_out({.id = own->id, .standing = own->standing}) : "";
  }

  // Nothing if no peer has run.
  std::optional<crypto::PublicKey> publisher_of_peer(disk::FileSystem& disk) const {
    const crypto::PublicKey key = records::StuckList::read(disk, state_).publisher;
    return key == crypto::PublicKey{} ? std::nullopt : std::optional(key);
  }

  // Only a machine that has been in several fleets needs the fleet file, to tell which records still count. One that
  // has just moved has only the old fleet's, but its peer has left the new key in the list of what is stuck.
  Result<std::optional<crypto::PublicKey>> choose_publisher(disk::FileSystem& disk) const {
    const bool several = KESTREL_TRY(records::has_several_publishers(disk, state_));
    const auto of_peer = publisher_of_peer(disk);
    if (!several && !of_peer) return std::nullopt;
    if (!several && records::peer_is_running(disk, state_)) return of_peer;
    const Result<Fleet> fleet = Fleet::read(fleet_path_);
    if (!several && (!fleet || fleet->publisher != of_peer)) return std::nullopt;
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
