#include "app/cli/signing.hpp"

#include <fmt/format.h>

#include "app/cli/fleet_file.hpp"
#include "app/cli/own_decisions.hpp"
#include "app/cli/papers.hpp"
#include "app/cli/places.hpp"
#include "app/cli/text.hpp"
#include "app/cli/trust_service.hpp"
#include "app/host/clock.hpp"
#include "app/host/parallel.hpp"
#include "app/host/stocked_file_system.hpp"
#include "app/host/system.hpp"
#include "bundle/audience.hpp"
#include "bundle/names.hpp"
#include "bundle/priority.hpp"
#include "core/disk/files.hpp"
#include "store/publish/own_salt.hpp"
#include "store/records/paths.hpp"
#include "store/records/state_folder.hpp"
#include "store/records/trust_files.hpp"

namespace kestrel::cli {
namespace {

constexpr std::size_t kPathsShownMax = 10;  // of each kind, unless it is a dry run

void say_changes(Screen& screen, const publish::Published& published, bool all) {
  if (published.unchanged || published.promoted || (!published.compared_number && published.head.withdrawn)) return;
  const publish::Changes& changes = published.changes;
  if (published.previous_number != published.compared_number) {
    screen.say(fmt::format("This machine has no list of the files of v{}.", *published.previous_number));
  }
  screen.say(fmt::format(
      "{}: {} added, {} changed, {} removed. New content: {}.",
      published.compared_number ? fmt::format("Files since v{}", *published.compared_number) : "Files",
      changes.added.size(), changes.changed.size(), changes.removed.size(), size_text(published.new_bytes)));
  for (const auto& [verb, paths] :
       {std::pair{"added", &changes.added}, std::pair{"changed", &changes.changed},
        std::pair{"removed", &changes.removed}, std::pair{"unsure", &changes.maybe_changed}}) {
    const std::size_t shown = all ? paths->size() : std::min(paths->size(), kPathsShownMax);
    for (const std::string& path : std::span(*paths).first(shown)) {
      screen.say(fmt::format("  {:7} {}", verb, path == "." ? published.head.name : path));
    }
    if (shown < paths->size()) screen.say(fmt::format("  {:7} and {} more", verb, paths->size() - shown));
  }
  if (changes.maybe_changed.empty()) return;
  screen.say(fmt::format("The unsure files may have changed too, since this machine has no hash of each file of v{}.",
                         published.compared_number.value_or(0)));
}

void say_audience(Screen& screen, const publish::Published& published) {
  const bundle::Head& head = published.head;
  if (!head.audience.empty()) {
    screen.say(fmt::format("It is only for {}. To send it to the rest: kestrel promote {}",
                           bundle::text_of(head.audience), head.name));
  }
  for (const bundle::SignedHead& trial : published.trials) {
    const std::string machines = bundle::text_of(trial->audience);
    if (head.audience.empty()) {
      screen.say(fmt::format("It is for every machine, unlike v{}, which was only for {}.", trial->number, machines));
    } else if (!bundle::includes(head.audience, trial->audience)) {
      screen.say(fmt::format("v{} was for {}. Those that are not named again stay on it.", trial->number, machines));
    }
  }
}

}  // namespace

void Signing::describe(Options& options) {
  options.path("key", "FILE", key_path_, "The publisher's key (default: publisher.key beside fleet.toml)");
  options.fleet(fleet_path);
  options.state(request.state);
  options.value("number", "N", request.number, parse_version_number,
                "The version's number (default: one more than the newest that this machine knows)");
  options.flag("dry-run", request.dry_run, "Show what would change, and sign nothing");
  options.json(json);
}

void Signing::describe_priority(Options& options, std::string_view by_default) {
  options.value(
      "priority", "N", request.priority, parse_count,
      fmt::format("Where bundles share a link or a disk, the highest N goes first (default: {})", by_default));
}

void Signing::show_progress(Screen& screen) {
  // Each bar begins with its work, so that its rate leaves out what came before.
  const auto bar_for = [&screen](const std::string& title) {
    return [&screen, title, bar = bundle::OnProgress()](std::uint64_t done, std::uint64_t total) mutable {
      if (!bar) bar = screen.progress_bar(title);
      bar(done, total);
    };
  };
  request.restore_progress = bar_for("Restoring");
  request.build.progress = bar_for("Reading");
  request.clock = host::now;
  request.patch_progress = bar_for("Making the patch");
}

std::string Signing::key_path() const {
  return key_path_.empty() ? disk::join(disk::parent_of(fleet_path), "publisher.key") : key_path_;
}

std::string Signing::stock_path() const {
  return disk::join(records::paths::publisher(request.state), request.name + ".spare-blocks");
}

Status Signing::read_keys() {
  const Fleet fleet = KESTREL_TRY(Fleet::read(fleet_path));
  request.trust = read_papers(fleet, request.state).records;
  request.key = KESTREL_TRY(read_publisher_key(key_path(), *request.trust));
  KESTREL_TRY(records::check_has_heard(*request.trust, fleet.basis, fleet_path));
  request.secrets = {key_path(), fleet_path};
  request.fleet_secret = fleet.secret;
  request.salt = host::random_seed();
  request.salt = publish::as_own_salt(disk, request.state, request.salt).value_or(request.salt);
  request.date_ms = host::calendar_ms();
  request.build.parallel = host::parallel_for;
  request.leaves_notes = true;
  return bundle::check_bundle_name(request.name);
}

Status Signing::enter_state() {
  KESTREL_TRY(cli::enter_state(disk, request.state));
  request.peer = find_peer();
  request.find_peer = [this] { return find_peer(); };
  if (!peer) return {};
  KESTREL_TRY(peer->check_is_current());
  return check_is_admitted(peer->footing().value_or(host::control::Footing{}).standing);
}

Status Signing::check_is_admitted(trust::Standing standing) {
  if (standing == trust::Standing::admitted) return {};
  const link::PeerId id = records::read_own_id(disk, request.state).value_or(link::PeerId{});
  return failure(Error::Kind::bad_input, "nothing is signed, since {}", why_shut_out({.id = id, .standing = standing}));
}

Status Signing::prepare_for_files() {
  if (peer && peer->footing().value_or(host::control::Footing{}).is_relay) {
    return failure(Error::Kind::bad_input,
                   "the peer on this machine has --relay-only, so it would never serve these files. Publish on another "
                   "machine, or with --push and another --state");
  }
  request.trust =
      KESTREL_TRY(cli::uphold_revocations(disk, request.state, request.trust, request.key, request.dry_run));
  return {};
}

Result<bool> Signing::uphold_priority(const bundle::Head& head, std::vector<std::string>& sentences) {
  const trust::SharedRecords known = records::read_trust(disk, request.state, request.trust);
  if (!request.priority || bundle::priority_under(known->settings(), head) == *request.priority) return false;
  const trust::Decision decision{.serial = request.date_ms,
                                 .settings = {{bundle::priority_subject(head), trust::Value{*request.priority}}}};
  request.trust = KESTREL_TRY(known->after(decision, request.key));
  if (!request.dry_run) KESTREL_TRY(record_decision(disk, request.state, request.trust, decision));
  sentences.push_back(fmt::format(
      "Its priority {0} set to {1}, for later versions too. To clear it: kestrel set --bundle {2} priority=",
      request.dry_run ? "would be" : "is", *request.priority, head.name));
  return true;
}

LocalPeer* Signing::find_peer() {
  if (!peer && records::peer_is_running(disk, request.state)) {
    peer.emplace(request.state, request.fleet(), request.name);
  }
  return peer ? &*peer : nullptr;
}

Exit Signing::report(Screen& screen, const std::string& event, const publish::Published& published,
                     const JsonFields& more, const std::vector<std::string>& sentences) {
  if (!request.dry_run && published.head.withdrawn) std::ignore = disk::remove_tree(disk, stock_path());
  if (!request.dry_run && !published.head.withdrawn) host::StockedFileSystem(stock_path()).fill();
  for (const std::string& sentence : sentences) screen.say(sentence);
  if (!published.no_way_back.empty())
    screen.say(
        fmt::format("Keep a copy of the earlier files, since kestrel rollback cannot: {}.", published.no_way_back));
  say_changes(screen, published, request.dry_run);
  say_audience(screen, published);
  const auto confirmed = peer && !request.dry_run ? peer->confirm(*published.signed_head) : LocalPeer::Confirmation{};
  const bool serving = confirmed.serving && !confirmed.winner;

  JsonFields fields = version_event(request.dry_run ? "dry_run" : event, published.head, more);
  fields.insert(fields.end(),
                {{"priority", bundle::priority_under(request.trust->settings(), published.head)},
                 {"to", published.head.audience},
                 {"unchanged", published.unchanged},
                 {"serving", serving},
                 {"compared_with", published.compared_number ? JsonValue(*published.compared_number) : JsonValue()},
                 {"added", published.changes.added},
                 {"changed", published.changes.changed},
                 {"maybe_changed", published.changes.maybe_changed},
                 {"removed", published.changes.removed}});
  screen.result(fields, "");

  if (request.dry_run) {
    screen.say("This was a dry run: nothing is signed.");
  } else if (confirmed.winner) {
    screen.warn(fmt::format("the fleet will ignore this, since it has another {}, which wins. Run this command again",
                            version_text(**confirmed.winner)));
    return Exit::incomplete;
  } else if (serving) {
    screen.say(fmt::format("The peer on this machine is serving it now{}.",
                           confirmed.alone ? ", but is not in touch with any other machine" : ""));
  } else if (const Status current = peer ? peer->check_is_current() : Status{}; !current) {  // it has started since
    screen.warn(current.error().message);
    return Exit::incomplete;
  } else if (peer) {
    screen.warn(
        "it is on record, but the peer on this machine has not confirmed that it serves it: see kestrel status");
  } else {
    screen.say(fmt::format("To serve it: kestrel run --fleet {} --state {}", fleet_path, request.state));
  }
  return Exit::done;
}

}  // namespace kestrel::cli
