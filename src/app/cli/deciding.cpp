#include "app/cli/deciding.hpp"

#include <fmt/format.h>

#include "app/cli/local_peer.hpp"
#include "app/cli/own_decisions.hpp"
#include "app/cli/papers.hpp"
#include "app/cli/places.hpp"
#include "app/cli/text.hpp"
#include "app/cli/trust_service.hpp"
#include "app/console/roster_file.hpp"
#include "app/host/clock.hpp"
#include "core/disk/files.hpp"
#include "fleet/verdict/inquiry.hpp"
#include "store/records/state_folder.hpp"

namespace kestrel::cli {
namespace {

constexpr Duration kLookEvery = 100ms, kAwaitAllFor = 3s;
constexpr std::size_t kNewcomersShownMax = 30;
constexpr const char* kRevokeAgain = "For a fleet.toml that enrols new machines, run kestrel revoke again";

}  // namespace

void Deciding::describe(Options& options) {
  if (signer_ == Signer::publisher) {
    options.path("key", "FILE", key_path_, "The publisher's key (default: publisher.key beside fleet.toml)");
  } else {
    options.path("recovery", "FILE", key_path_, "The recovery key (default: recovery.key beside fleet.toml)");
  }
  way_.describe(options);
  options.value("timeout", "TIME", timeout_, parse_seconds,
                "How long to wait for the fleet at each step (default: 2min)");
  options.flag("dry-run", dry_run_, "Show what would change, and sign nothing");
  options.json(json_);
}

std::string Deciding::beside_fleet_file(std::string_view name) const {
  return disk::join(disk::parent_of(way_.fleet_path), name);
}

Status Deciding::read_key(const trust::Records& records) {
  if (key_path_.empty()) key_path_ = beside_fleet_file(signer_ == Signer::publisher ? "publisher.key" : "recovery.key");
  if (signer_ == Signer::publisher) {
    key_ = KESTREL_TRY(read_publisher_key(key_path_, records));
  } else {
    const RecoveryKey recovery = KESTREL_TRY(RecoveryKey::read(key_path_, records));
    key_ = recovery.key, charter_ = recovery.charter;
  }
  return {};
}

// ---- Hearing ----

Status Deciding::watch_until(Duration patience, const std::function<bool()>& done) {
  for (const Time began_at = host::now(); !done() && host::now() - began_at < patience;) {
    if (!onlooker_->run_until(host::now() + kLookEvery, *signals_))
      return failure(Error::Kind::busy, "it was interrupted, and nothing is signed");
  }
  return {};
}

Status Deciding::hear_fleet() {
  fleet_ = KESTREL_TRY(Fleet::read(way_.fleet_path));
  fleet_text_ = fleet_.text();
  KESTREL_TRY(check_state_is_mounted(disk_, state()));
  if (!dry_run_) KESTREL_TRY(check_writable(disk_, state(), "--state"));
  trust::Papers papers = read_papers(fleet_, state());
  KESTREL_TRY(read_key(*papers.records));
  papers.vouchers.push_back(key_);
  papers.machine = records::read_own_id(disk_, state());
  KESTREL_TRY(way_.gather_contacts(fleet_));
  signals_ = std::make_unique<host::StopSignals>();
  screen_ = std::make_unique<Screen>(json_);
  onlooker_ = KESTREL_TRY(way_.join(fleet_, papers, *screen_));

  began_at_ = host::now();
  const trust::Gate& gate = onlooker_->gate();
  const auto is_connected = [&] { return !gate.connections().empty(); };
  KESTREL_TRY(watch_until(std::min(timeout_, verdict::kSearchFor), is_connected));
  if (!is_connected() && timeout_ > verdict::kSearchFor) screen_->warn(way_.why_unanswered(*onlooker_));
  KESTREL_TRY(watch_until(timeout_ - verdict::kSearchFor, is_connected));
  if (!is_connected()) return failure(Error::Kind::not_found, "nothing is signed: {}", way_.why_unanswered(*onlooker_));
  // Any member can offer records that never come, and must not hold up its own revocation for long.
  return watch_until(std::min(timeout_, verdict::kSearchFor), [&] { return gate.has_caught_up(); });
}

Result<KnownMachines> Deciding::count_machines() {
  trust::Gate& gate = onlooker_->gate();
  const auto is_counted = [&, began_at = host::now()] {
    onlooker_->canvass();
    const census::View view = census().view(host::now());
    screen_->show({fmt::format("Counting the fleet: {}", counted(view.rows.size(), "machine"))});
    const bool nobody_to_count = !gate.has_anyone_inside() && host::now() - began_at > kAwaitAllFor;
    const bool awaits_contact = !onlooker_->silent_contacts().empty() && host::now() - began_at < verdict::kSearchFor;
    return (view.settled || nobody_to_count) && !awaits_contact && gate.canvass().is_done() && gate.has_caught_up();
  };
  KESTREL_TRY(watch_until(timeout_, is_counted));
  if (!is_counted())
    screen_->warn("the count has not ended in time. Machines that it has missed will need kestrel admit");
  screen_->show({});
  for (const host::HostPort& contact : onlooker_->silent_contacts()) silent_contacts_.push_back(contact.text());
  const census::View view = census().view(host::now());
  // So that `kestrel fleet` can still name a machine that is about to be shut out.
  std::ignore =
      console::add_to_roster(cached_roster_path(fleet_), census().save(host::now()), census().save_lists(host::now()));

  trust::Acquaintances heard_of = read_acquaintances(state(), fleet_);
  for (const trust::Acquaintance& machine : gate.canvass().heard()) heard_of.add(machine);
  if (const auto own = machine_identity(state())) heard_of.add({crypto::public_key(*own)});
  std::set<trust::Key> answering, residents;
  for (const auto* rows : {&view.rows, &view.waiting, &view.revoked}) {
    for (const census::Row& row : *rows) {
      heard_of.add({row.id, row.status.name, row.status.ticket});
      if (row.status.only != census::visitor_patterns()) residents.insert(row.id);
    }
  }
  for (const census::Row& row : view.rows) {
    if (row.unheard_for == 0s) answering.insert(row.id);
  }
  return KnownMachines(std::move(heard_of), gate.records(), std::move(answering), std::move(residents));
}

// The peer on this machine answers even while its link is down.
bool Deciding::is_cut_off() {
  trust::Gate& gate = onlooker_->gate();
  const auto is_other = [own = records::read_own_id(disk_, state())](const trust::Key& id) { return id != own; };
  const auto is_with_other = [&](link::ConnectionId connection) {
    const link::Remote& remote = gate.endpoint().remote(connection);
    return !remote.is_onlooker() && is_other(remote.id);
  };
  const auto answers = [&](const census::Row& row) { return row.answered && is_other(row.id); };
  return !onlooker_->silent_contacts().empty() && std::ranges::none_of(gate.connections(), is_with_other) &&
         std::ranges::none_of(census().view(host::now()).rows, answers);
}

// Any other machine that answers may be cut off together with this one. The peer here may have ways that this command
// lacks, such as TCP.
bool Deciding::lacks_contacts() {
  const auto is_other = [own = records::read_own_id(disk_, state())](const auto& it) { return it.second != own; };
  return !onlooker_->silent_contacts().empty() && std::ranges::none_of(onlooker_->answering_contacts(), is_other) &&
         !ask_footing(state(), {}).value_or(host::control::Footing{}).has_contact;
}

// ---- Signing ----

void Deciding::renew_join_key(trust::Decision& decision) {
  expect(fleet_.basis);
  fleet_.join = host::random_secret();
  decision.join = crypto::public_key(*fleet_.join);
  renewed_ = true;
}

void Deciding::use_recovery_key(const RecoveryKey& recovery) {
  key_ = recovery.key, charter_ = recovery.charter;
  fleet_.recovery = crypto::public_key(key_);
}

Status Deciding::create_key_file(const std::string& path, const std::string& text) {
  if (disk_.stat(path)) return failure(Error::Kind::exists, "{} already exists, and a key is never overwritten", path);
  return dry_run_ ? Status{} : key_files_.create(path, text);
}

// The fleet hears first, so that no full disk holds up a revocation, and no fleet file names a decision that was lost.
// That file comes next, while this process may still be root.
Status Deciding::decide(trust::Decision decision) {
  decision.charter = charter_;
  trust::SharedRecords next = KESTREL_TRY(records().after(decision, key_));
  if (next->summary() == records().summary())
    return failure(Error::Kind::bad_input, "the fleet does not take {} any more: it has another key", key_path_);
  if (has_missed_one_) {
    screen_->warn("no machine in reach has heard of an earlier revocation, so this one will publish nothing for now");
  }
  if (dry_run_) return {};
  // The fleet file must go on showing that. After a replacement no basis can, so a note takes its place.
  const bool replaces_key = next->basis().replacements > records().basis().replacements;
  // A thief may have revoked this machine somewhere out of reach, where that would be upheld.
  if (const auto own = machine_identity(state()); replaces_key && own && next->lists(crypto::public_key(*own)))
    next = KESTREL_TRY(next->after({.listed = {crypto::public_key(*own)}, .charter = charter_}, key_));
  const bool keeps_file = has_missed_one_ && !replaces_key;
  if (keeps_file) {
    troubles_.push_back(fmt::format("{} is unchanged. {} once this machine has heard", way_.fleet_path, kRevokeAgain));
    renewed_ = false;
  }
  if (renewed_) fleet_.basis = next->basis();
  const bool changes_file = !keeps_file && fleet_.text() != fleet_text_;
  if (changes_file) KESTREL_TRY(check_can_rewrite(way_.fleet_path));
  key_files_.keep();
  decided_ = true;

  trust::Gate& gate = onlooker_->gate();
  gate.offer(host::now(), to_bytes(next->bytes()));
  const auto have_heard = [&](std::size_t peers) {
    if (!gate.has_offers()) heard_by_ = std::max(heard_by_, gate.agreement().agreeing);
    return heard_by_ >= peers;
  };
  const auto has_left = [&] {
    return !is_cut_off() || host::now() - began_at_ > std::min(timeout_, verdict::kSearchFor);
  };
  if (watch_until(timeout_, [&] { return have_heard(1) && has_left(); }))
    std::ignore = watch_until(kAwaitAllFor, [&] { return have_heard(gate.agreement().peers); });
  if (is_cut_off()) heard_by_ = 0;

  if (const Status written = changes_file ? rewrite_fleet_file() : Status{}; !written) {
    troubles_.push_back(fmt::format("{}. {}", written.error().message, renewed_ ? kRevokeAgain : "The rest is done"));
    renewed_ = false;
  } else if (renewed_ && records().join() != next->join()) {
    troubles_.push_back(fmt::format("another revocation was made at the same time, and both hold. {}", kRevokeAgain));
    renewed_ = false;
  }
  if (const Status recorded = record(next, decision, has_missed_one_ && replaces_key); !recorded)
    troubles_.push_back(fmt::format("it is not on record on this machine: {}", recorded.error().message));
  return {};
}

Status Deciding::rewrite_fleet_file() const {
  const std::string text = KESTREL_TRY(host::read_input(way_.fleet_path, SettingsFile::kBytesMax));
  return rewrite_secret_file(way_.fleet_path, fleet_.with_trust_settings(text));
}

Status Deciding::record(const trust::SharedRecords& records, const trust::Decision& decision, bool voids_unheard) {
  KESTREL_TRY(enter_state(disk_, state()));
  if (voids_unheard) KESTREL_TRY(note_unheard_revocation(disk_, state(), fleet_.publisher));
  return record_decision(disk_, state(), records, decision);
}

// ---- Reporting ----

void Deciding::say_newcomers(const Machines& machines) {
  if (machines.empty()) return;
  screen_->say(fmt::format("{} {} for the first time, the latest last. Revoke any that is not yours:",
                           dry_run_ ? "Would list" : "Listed", counted(machines.size(), "machine")));
  const std::size_t shown = dry_run_ ? machines.size() : std::min(machines.size(), kNewcomersShownMax);
  if (shown < machines.size()) screen_->say(fmt::format("  {} earlier ones, and", machines.size() - shown));
  for (const trust::Acquaintance& machine : std::span(machines).last(shown)) screen_->say("  " + machine_text(machine));
}

Exit Deciding::report(const std::string& event, const JsonFields& more) {
  JsonFields fields{{"event", dry_run_ ? "dry_run" : event}};
  fields.insert(fields.end(), more.begin(), more.end());
  fields.insert(fields.end(), {{"signed", decided_},
                               {"heard_by", heard_by_},
                               {"silent_contacts", silent_contacts_},
                               {"new_fleet_file", decided_ && renewed_}});
  screen_->result(fields, "");
  if (renewed_ && !silent_contacts_.empty()) {
    screen_->warn(fmt::format("no answer from {}. Machines that are known only there will wait for kestrel admit",
                              fmt::join(silent_contacts_, ", ")));
  }
  if (dry_run_) screen_->say("This was a dry run: nothing is signed.");
  if (!decided_) return Exit::done;
  if (renewed_) {
    screen_->say(
        fmt::format("{} has changed. Enrol new machines with it, since older copies admit nobody. Listed machines "
                    "need nothing.",
                    way_.fleet_path));
  }
  if (heard_by_ == 0) {
    troubles_.push_back(fmt::format(
        "no peer on another machine has confirmed it. If it is on record, a peer on {} will pass it on", state()));
  } else {
    screen_->say(fmt::format("It has reached {}, and is passed on from there.", counted(heard_by_, "peer")));
  }
  for (const std::string& trouble : troubles_) screen_->warn(trouble);
  return troubles_.empty() ? Exit::done : Exit::incomplete;
}

}  // namespace kestrel::cli
