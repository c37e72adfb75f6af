#include "store/records/report.hpp"

#include <charconv>

#include "bundle/fate.hpp"
#include "bundle/names.hpp"
#include "bundle/target.hpp"
#include "store/records/passed.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"
#include "store/records/stuck_list.hpp"
#include "store/records/trust_files.hpp"
#include "store/records/versions.hpp"
#include "store/records/withdrawn_files.hpp"

namespace kestrel::records {
namespace {

bool sync_ledger(disk::FileSystem& disk, const std::string& state, const Ledger& ledger) {
  const std::string folder = paths::version(state, ledger.head.id());
  const auto file = disk.open(paths::ledger(folder), disk::Access::read);
  const bool synced = file && (*file)->sync();
  return disk.sync_folder(folder) && synced;
}

// The peer may be between a write and its sync, or may have been stopped there by a full disk or a kill. A failure here
// changes nothing, since the ledgers were read from the medium.
void make_durable(disk::FileSystem& disk, const std::string& state, const std::vector<Ledger>& ledgers) {
  for (const Ledger& ledger : ledgers) sync_ledger(disk, state, ledger);
  std::ignore = disk.sync_folder(paths::versions(state));
  if (const auto file = disk.open(paths::stuck(state), disk::Access::read)) std::ignore = (*file)->sync();
}

// The ledger that is to bear a version's fault. Null if it has one that cannot be read: an empty one in its place would
// say that nothing is saved. The fault is then told with that damage.
Ledger* ledger_for(Versions& versions, const crypto::PublicKey& publisher, const bundle::SignedHead& head,
                   const std::string& fault) {
  const auto lost = versions.without_ledger.find(to_hex(head.id()));
  if (lost != versions.without_ledger.end() && (fault.empty() || lost->second.kind != Error::Kind::not_found)) {
    std::string& message = lost->second.message;
    if (message.find(fault) == std::string::npos) message += "; " + fault;
    return nullptr;
  }
  std::vector<Ledger>& ledgers = versions.ledgers;
  const auto found = std::ranges::find(ledgers, head.id(), [](const Ledger& it) { return it.head.id(); });
  return found != ledgers.end() ? &*found : &ledgers.emplace_back(Ledger::empty(publisher, head));
}

void add_stuck(Versions& versions, const StuckList::Content& stuck) {
  for (Ledger& ledger : std::span(versions.ledgers).first(stuck.is_full() ? versions.ledgers.size() : 0)) {
    if (std::exchange(ledger.complete, false))
      ledger.problem =
          "so many versions are stuck that a newer one of this bundle may not be on record. Free some room";
  }
  for (const auto& [head, problem] : stuck.entries) {
    Ledger* ledger = ledger_for(versions, stuck.publisher, head, problem);
    if (ledger == nullptr || problem.empty()) continue;
    ledger->complete = false;
    ledger->problem = problem;
  }
}

void add_word(Versions& versions, const trust::Records& trust, const PeerWord& word) {
  const auto head = bundle::SignedHead::parse_any_signer(word.head, trust.fleet());
  if (!head || head->validity(trust) == trust::Validity::retired) return;
  Ledger* ledger = ledger_for(versions, trust.fleet(), *head, word.fault);
  if (ledger == nullptr || word.fault.empty()) return;
  ledger->complete = false;
  if (ledger->problem.empty() && ledger->modified.empty()) ledger->problem = word.fault;
}

// A peer copies a version that is served in place to the output folder, if that has an older one. Until it has, the
// version is as good as staged.
void mark_if_uncopied(disk::FileSystem& disk, BundleStatus& bundle, bool running) {
  VersionStatus& newest = bundle.newest;
  const std::optional<VersionStatus>& older = bundle.installed ? bundle.installed : bundle.withdrawn;
  if (!older || newest.place == Place::staged || newest.path == shown_top(disk, older->path) ||
      has_name(disk, older->path) != true)
    return;
  newest.place = Place::staged;
  newest.origin = std::exchange(newest.path, "");
  newest.complete = false;
  if (!running) newest.problem = "the output folder has an older version until the peer runs";
  if (newest.problem.empty()) newest.problem = "the output folder still has an older version";
}

// Nothing for a folder that has never had a ledger, as while a publication is under way.
std::optional<DamagedRecord> damage_in(disk::FileSystem& disk, const std::string& folder, const Error& error) {
  DamagedRecord record;
  for (const disk::Entry& entry : disk.list(folder).value_or(std::vector<disk::Entry>{})) {
    const std::size_t mark = entry.name.find(paths::kLabelMark);
    if (mark == std::string::npos) continue;
    record.name = entry.name.substr(0, mark);
    std::from_chars(&entry.name[mark + 1], std::to_address(entry.name.end()), record.number);
  }
  if (error.kind == Error::Kind::not_found) {
    const bool just_saved = disk.stat(paths::ledger(folder)).has_value();
    if (record.name.empty() || just_saved) return std::nullopt;
  }
  record.problem = fmt::format(
      "its records are damaged, so its files cannot be checked ({}). Run the peer where it can reach the fleet, or "
      "publish again. If this lasts, remove {}",
      error.message, bundle::shown(folder));
  return record;
}

// The disk may have kept a running peer from recording a new name or new patterns. So a version that it is stuck on
// counts, whatever the recorded ones say.
std::set<bundle::VersionId> find_pursued(std::span<const PeerWord> words) {
  std::set<bundle::VersionId> pursued;
  for (const PeerWord& word : words) {
    if (!word.fault.empty()) pursued.insert(crypto::sha256(word.head));
  }
  return pursued;
}

// The peer may have been given other patterns or another name. It has yet to begin on some, and has left others.
void follow_choice(Versions& versions, const Passed& passed, const bundle::Choice& choice,
                   const std::set<bundle::VersionId>& pursued) {
  for (const bundle::SignedHead& head : passed.heads) {
    const bundle::Outlook outlook{passed.heads, choice, newest_whole(versions.ledgers, head->name)};
    const auto is_later = [&](const Ledger& it) { return it.head->name == head->name && it.head.supersedes(head); };
    // It may have a ledger of a trial for others, which carried a withdrawal, and which this head has since replaced.
    const auto is_idle = [&](const Ledger& it) {
      const bool is_replaced =
          it.head->name == head->name && bundle::replaces(head, it.head) && !it.was_published_here();
      return (it.head.id() == head.id() || is_replaced) && !it.whole() && !pursued.contains(it.head.id()) &&
             !outlook.takes(it.head);
    };
    if (outlook.fate_of(head) == bundle::Fate::for_others && !pursued.contains(head.id())) {
      std::vector<bundle::VersionId> idle;  // the outlook points into the ledgers
      for (const Ledger& it : versions.ledgers) {
        if (is_idle(it)) idle.push_back(it.head.id());
      }
      std::erase_if(versions.ledgers, [&](const Ledger& it) { return std::ranges::count(idle, it.head.id()) > 0; });
    } else if (outlook.takes(head) && std::ranges::none_of(versions.ledgers, is_later)) {
      ledger_for(versions, passed.publisher, head, "");
    }
  }
}

// Returns whether that version is withdrawn by a head that has no ledger here, and its files are known to be gone.
bool settle_withdrawn(disk::FileSystem& disk, const std::string& state, Ledger& ledger, std::span<const Ledger> all,
                      const Passed& passed) {
  const auto ends_it = [&](const bundle::SignedHead& it) {
    return it->name == ledger.head->name && bundle::withdraws(it, ledger.head);
  };
  const auto ending = std::ranges::find_if(passed.heads, ends_it);
  if (ending == passed.heads.end() || !(ledger.unshown || ledger.in_out()) ||
      std::ranges::any_of(all, ends_it, &Ledger::head))
    return false;
  std::vector places(ledger.left.begin(), ledger.left.end());
  places.push_back(ledger.path);
  const Status gone =
      find_withdrawn_files(disk, state, *ending, ledger.publisher, std::array{&std::as_const(ledger)}, places).none;
  const std::string left = gone ? "" : gone.error().message;
  if (left.empty() && ledger.unshown && disk.stat(paths::workshop(disk::parent_of(ledger.path)))) return true;
  // A tree that was placed and never shown still has its home, and all its bytes.
  if (std::exchange(ledger.unshown, true) && ledger.home.empty()) ledger.saved_bytes = ledger.decoded_bytes = 0;
  ledger.complete = false;
  ledger.problem = left.empty() ? "it has been withdrawn, and its files are still to be removed" : left;
  return false;
}

// A trial for others may have withdrawn the machine's version. That is then told of only while files of it may be left.
void drop_removed(disk::FileSystem& disk, const std::string& state, std::vector<Ledger>& ledgers,
                  const Passed& passed) {
  std::set<bundle::VersionId> gone;
  for (Ledger& ledger : ledgers) {
    if (settle_withdrawn(disk, state, ledger, ledgers, passed)) gone.insert(ledger.head.id());
  }
  std::erase_if(ledgers, [&](const Ledger& it) { return gone.contains(it.head.id()); });
}

void count_twins(std::vector<Ledger>& ledgers) {
  std::multimap<std::string, const Ledger*> by_name;
  for (const Ledger& ledger : ledgers) by_name.emplace(ledger.head->name, &ledger);
  for (Ledger& ledger : ledgers) {
    for (auto [at, end] = by_name.equal_range(ledger.head->name); at != end; ++at) ledger.borrow_from(*at->second);
    ledger.saved_bytes = std::max(ledger.saved_bytes, ledger.borrowed_saved_bytes);
    ledger.decoded_bytes = std::max(ledger.decoded_bytes, ledger.borrowed_decoded_bytes);
  }
}

// A copy is no longer the newest once a stick has shown a later version for this machine.
void add_missed(Report& report, const bundle::SignedHead& head) {
  for (BundleStatus& bundle : report.bundles) {
    const VersionStatus& own = bundle.newest;
    if (own.head->name != head->name || own.head->withdrawn || own.place == Place::staged) continue;
    if (!head.supersedes(own.head) || !report.standing.add(head)) continue;
    bundle.installed = std::exchange(bundle.newest, {head});
  }
}

void apply_choice(Report& report, const bundle::Choice& choice, const std::set<bundle::VersionId>& pursued) {
  report.is_relay = choice.is_relay();
  const bundle::StandingHeads& standing = report.standing;
  std::set<std::string> names = standing.names();
  for (const DamagedRecord& record : report.damaged) names.insert(record.name);
  report.unmatched = choice.unmatched(names);

  std::erase_if(report.damaged, [&](const DamagedRecord& it) { return !it.name.empty() && !choice.asks_for(it.name); });
  std::erase_if(report.bundles, [&](const BundleStatus& it) {
    const bundle::SignedHead& head = it.newest.head;
    const bool counts =
        it.newest.is_always_tended() && (standing.contains(head) || (head->withdrawn && !it.newest.complete));
    return !choice.asks_for(head->name) && !counts && !pursued.contains(head.id());
  });
  for (const std::string& name : standing.names()) {
    const auto own = std::ranges::equal_range(report.bundles, name, {}, [](auto& it) { return it.newest.head->name; });
    if (own.empty() && !choice.asks_for(name)) report.left_out.push_back(standing.of(name).front());
    for (const bundle::SignedHead& head : standing.of(name)) {
      if (choice.asks_for(name) && (own.empty() || head.supersedes(own.front().newest.head)))
        report.for_others.push_back(head);
    }
  }
}

// A peer may have heard of a later version since the disk stopped taking writes, and only that peer knew of it.
void doubt_if_unwritable(disk::FileSystem& disk, const std::string& state, Report& report) {
  const std::string path = paths::stuck(state);  // which only its owner and root can open
  const auto file = disk.open(path, disk::Access::write);
  if (file || file.error().kind == Error::Kind::no_space || !disk.open(path, disk::Access::read)) return;
  const std::string problem = fmt::format(
      "the state folder takes no writes, so a newer version may not be on record ({}). Mend its disk, and run the peer",
      file.error().message);
  for (BundleStatus& bundle : report.bundles) {
    if (std::exchange(bundle.newest.complete, false)) bundle.newest.problem = problem;
  }
  report.damaged.insert(report.damaged.begin(), {.problem = problem});
}

}  // namespace

bool totals_are_durable(disk::FileSystem& disk, const std::string& state, const Ledger& ledger) {
  const auto found = read_ledger(disk, state, to_hex(ledger.head.id()));
  return found && found->saved_bytes == ledger.saved_bytes && found->decoded_bytes == ledger.decoded_bytes &&
         found->borrowed_saved_bytes == ledger.borrowed_saved_bytes && sync_ledger(disk, state, ledger) &&
         disk.sync_folder(paths::versions(state));
}

Result<Report> read_report(disk::FileSystem& disk, const std::string& state,
                           const std::optional<crypto::PublicKey>& publisher, std::span<const PeerWord> words) {
  // In this order, since a version leaves the list only once it has a ledger.
  const StuckList::Content stuck = StuckList::read(disk, state);
  const Passed passed = Passed::read(disk, state, publisher);
  Versions versions = KESTREL_TRY(read_versions(disk, state, publisher));
  make_durable(disk, state, versions.ledgers);
  std::erase_if(versions.without_ledger, [&](const auto& lost) {
    return !damage_in(disk, disk::join(paths::versions(state), lost.first), lost.second);
  });
  if (!publisher || stuck.publisher == *publisher) add_stuck(versions, stuck);
  const crypto::PublicKey signer =
      publisher.value_or(versions.ledgers.empty() ? stuck.publisher : versions.ledgers.front().publisher);
  const trust::SharedRecords trust = words.empty() ? nullptr : read_trust(disk, state, trust::Records::none(signer));
  for (const PeerWord& word : words) add_word(versions, *trust, word);
  const bundle::Choice choice(passed.machine, read_own_id(disk, state).value_or(crypto::PublicKey{}), passed.only);
  weigh_all(disk, state, versions.ledgers);
  const std::set<bundle::VersionId> pursued = find_pursued(words);
  follow_choice(versions, passed, choice, pursued);
  count_twins(versions.ledgers);
  drop_removed(disk, state, versions.ledgers, passed);

  Report report{.unwanted = passed.unwanted};
  for (const bundle::SignedHead& head : passed.heads) report.standing.add(head);
  for (const Ledger& ledger : versions.ledgers) report.standing.add(ledger.head);
  report.bundles = group_by_name(std::move(versions.ledgers));
  const bool running = peer_is_running(disk, state);
  for (BundleStatus& bundle : report.bundles) {
    const auto settles = [&](const PeerWord& word) {  // a fault may be that the output folder hangs
      return (word.complete || !word.fault.empty()) && std::ranges::equal(word.head, bundle.newest.head.bytes());
    };
    if (std::ranges::none_of(words, settles)) mark_if_uncopied(disk, bundle, running);
  }
  const auto name_of = [](const BundleStatus& status) { return status.newest.head->name; };
  for (const auto& [folder, error] : versions.without_ledger) {
    const std::optional<DamagedRecord> record = damage_in(disk, disk::join(paths::versions(state), folder), error);
    if (!record) continue;
    const auto sound = std::ranges::find(report.bundles, record->name, name_of);
    if (sound != report.bundles.end() && sound->newest.head->number >= record->number) continue;
    if (sound != report.bundles.end()) report.bundles.erase(sound);
    report.damaged.push_back(*record);
  }
  std::ranges::sort(report.damaged, {}, [](const DamagedRecord& it) { return std::pair(it.name, ~it.number); });
  const auto older = std::ranges::unique(
      report.damaged, [](const auto& a, const auto& b) { return !a.name.empty() && a.name == b.name; });
  report.damaged.erase(older.begin(), older.end());
  for (const bundle::SignedHead& head : passed.missed) add_missed(report, head);
  apply_choice(report, choice, pursued);
  if (!running) doubt_if_unwritable(disk, state, report);
  return report;
}

Status check_drive(disk::FileSystem& disk, const std::string& state, const BundleStatus& bundle) {
  const VersionStatus& own = bundle.installed && !bundle.newest.complete ? *bundle.installed : bundle.newest;
  if (bundle.out.empty() || bundle.newest.head->withdrawn || own.place == Place::staged || !own.head.is_trusted())
    return {};
  const std::string path = paths::installed(bundle.out, own.head);
  if (own.place != Place::installed && own.path == shown_top(disk, path)) return {};  // it is served from there
  const Status shown = check_shows(disk, state, path, own.head);
  if (shown || shown.error().kind != Error::Kind::damaged) return {};
  return failure(Error::Kind::damaged, "{}{}", shown.error().message,
                 peer_is_running(disk, state) ? "" : ". Run the peer");
}

}  // namespace kestrel::records
