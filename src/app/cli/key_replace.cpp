#include <fmt/format.h>

#include "app/cli/commands.hpp"
#include "app/cli/deciding.hpp"
#include "app/cli/knobs.hpp"
#include "app/cli/text.hpp"
#include "app/host/clock.hpp"
#include "bundle/kept_token.hpp"
#include "store/records/past.hpp"
#include "store/records/patch_folder.hpp"
#include "store/records/publications.hpp"
#include "store/records/trust_files.hpp"
#include "store/records/versions.hpp"

namespace kestrel::cli {
namespace {

constexpr Duration kAwaitHeadsFor = 10s, kRequestEvery = 500ms;

// The old key's versions, by what becomes of them.
struct Legacy {
  std::vector<crypto::Hash> kept;
  std::map<trust::Mark, trust::Used> used;
  std::vector<std::string> kept_versions, dropped_versions;  // of those that stand, in words
};

// Each as it will be without that key.
trust::Settings settings_changed(const trust::Records& records, const trust::Key& old) {
  trust::Settings left = records.settings_without(old), changes;
  for (const auto& [subject, value] : records.settings()) {
    if (left[subject] != value) changes[subject] = left[subject];
  }
  return changes;
}

class KeyReplace final : public Command {
 public:
  KeyReplace() : Command("key replace", "Replace a publisher's key that is lost or stolen") {}

  void describe(Options& options) override {
    options.path("FILE", "FILE", path_, "Where to write the new key").required = true;
    options.value("old", "ID", old_, parse_text,
                  "The key to replace, as kestrel key list shows it, if there are several");
    options.list("keep", "NAME", keep_, parse_text,
                 "The old key's versions of this bundle are yours, and stay valid. May be repeated");
    options.list("drop", "NAME", drop_, parse_text,
                 "They may be a thief's, so no machine takes or shows them. May be repeated");
    deciding_.describe(options);
  }

  Result<Exit> run() override {
    KESTREL_TRY(deciding_.hear_fleet());
    const trust::Key old = KESTREL_TRY(choose_old_key());
    const crypto::Secret key = host::random_secret();
    const trust::Key id = crypto::public_key(key);
    KESTREL_TRY(deciding_.create_key_file(path_, publisher_key_text(key, deciding_.fleet())));
    const KnownMachines known = KESTREL_TRY(deciding_.count_machines());
    if (deciding_.lacks_contacts()) {
      return failure(
          Error::Kind::not_found,
          "nothing is signed: no first contact on another machine answers, and every version that this one "
          "has not heard of would be hidden for good. Mend the link, or give --peer with a member that has the "
          "newest versions. If a first contact has gone for good, take it out of fleet.toml");
    }
    const Legacy legacy = KESTREL_TRY(sort_versions(old));

    // The old key's decisions go with it, so this one repeats them.
    const trust::Records& records = deciding_.records();
    const Machines newcomers = known.newcomers_and_lapsed();
    const Machines strangers = let_in_elsewhere(known, old);
    trust::Decision decision{.listed = records.members(),
                             .revoked = records.revoked(),
                             .publisher = id,
                             .retired = old,
                             .kept = legacy.kept,
                             .used = legacy.used};
    std::ranges::copy(ids_of(newcomers), std::back_inserter(decision.listed));
    const trust::Settings changes = settings_changed(records, old);
    deciding_.renew_join_key(decision);
    KESTREL_TRY(deciding_.decide(decision));

    Screen& screen = deciding_.screen();
    screen.say(fmt::format("{} the key {} with {}. Publish with --key {}",
                           deciding_.dry_run() ? "Would replace" : "Replaced", short_key(old), short_key(id), path_));
    for (const std::string& version : legacy.kept_versions) screen.say(fmt::format("{} stays valid.", version));
    for (const std::string& version : legacy.dropped_versions)
      screen.say(
          fmt::format("{} is untrusted. Machines keep its files, but no longer show them to programs. Publish or "
                      "withdraw that bundle.",
                      version));
    if (!decision.revoked.empty()) {
      screen.say(fmt::format("Still revoked: {}. If a thief revoked any, see kestrel key list and kestrel admit.",
                             counted(decision.revoked.size(), "machine")));
    }
    if (!changes.empty())
      screen.say("The old key's settings and clearings go with it. So these change, unless you set them again:");
    for (const auto& [subject, value] : changes) screen.say("  " + setting_text(subject, value));
    deciding_.say_newcomers(newcomers);
    if (!strangers.empty())
      screen.say(
          "These stay members, though the old key may have let them in elsewhere. Revoke any that is not yours:");
    for (const trust::Acquaintance& machine : strangers) screen.say("  " + machine_text(machine));
    return deciding_.report("key_replaced", {{"id", to_hex(id)},
                                             {"key", path_},
                                             {"replaced", to_hex(old)},
                                             {"kept", legacy.kept_versions},
                                             {"dropped", legacy.dropped_versions},
                                             {"revoked", hex_ids(decision.revoked)},
                                             {"listed", hex_ids(ids_of(newcomers))},
                                             {"listed_elsewhere", hex_ids(ids_of(strangers))}});
  }

 private:
  [[nodiscard]] Result<trust::Key> choose_old_key() const {
    trust::Keys fitting;
    std::vector<std::string> all;
    for (const trust::Key& key : deciding_.records().publishers()) {
      all.push_back(short_key(key));
      if (to_hex(key).starts_with(lower_case(old_))) fitting.push_back(key);
    }
    if (fitting.size() == 1) return fitting.front();
    return failure(Error::Kind::bad_input, "--old must name one of the publishers' keys: {}", fmt::join(all, ", "));
  }

  [[nodiscard]] Machines let_in_elsewhere(const KnownMachines& known, const trust::Key& old) const {
    host::PosixFileSystem disk;
    const std::set<trust::Key> own = records::read_listed_here(disk, deciding_.state(), deciding_.fleet().publisher);
    const trust::Keys ids = deciding_.records().members_only_by(old);
    Machines found;
    std::ranges::copy_if(known.all(), std::back_inserter(found), [&](const trust::Acquaintance& machine) {
      return std::ranges::binary_search(ids, machine.id) && !own.contains(machine.id);
    });
    return found;
  }

  // Those that stand, of each bundle that the fleet's cards name. During a trial there are several.
  Result<std::vector<bundle::SignedHead>> ask_for_heads() {
    census::Census& census = deciding_.census();
    std::vector<census::ListedHead> awaited;
    std::set<census::SharedList> lists;
    std::set<std::string> names;
    for (const census::Row& row : census.view(host::now()).rows) {
      for (const census::Holding& holding : row.status.holdings) {
        if (names.insert(holding.bundle).second) awaited.push_back({.bundle = holding.bundle});
      }
      if (row.status.list && lists.insert(row.status.list).second)
        std::ranges::copy(row.status.list->heads(), std::back_inserter(awaited));
    }
    std::vector<bundle::SignedHead> heads;
    Time ask_at = kLongAgo;
    KESTREL_TRY(deciding_.watch_until(kAwaitHeadsFor, [&] {
      for (const Bytes& bytes : census.take_heads()) {
        auto parsed = bundle::SignedHead::parse_any_signer(bytes, deciding_.fleet().publisher);
        if (!parsed) continue;
        const bundle::Head& head = *heads.emplace_back(std::move(*parsed));
        std::erase_if(awaited, [&](const census::ListedHead& it) {
          const bool is_settled = it.number <= head.number && bundle::includes(head.audience, it.audience);
          return it.bundle == head.name && (is_settled || it.number == 0);
        });
      }
      if (const Time now = host::now(); now >= ask_at) {
        ask_at = now + kRequestEvery;
        names.clear();
        for (const census::ListedHead& one : awaited) {
          if (names.insert(one.bundle).second) census.request_head(now, one.bundle);
        }
      }
      return awaited.empty();
    }));
    return heads;
  }

  // The earlier versions that machines still have, back to the last that was signed on another machine than this head.
  void keep_those_in_use(const bundle::SignedHead& head, Legacy& legacy) {
    const bundle::Ancestry& past = head->ancestry;
    const auto own = std::ranges::subrange(past.marks.begin(), std::ranges::find_first_of(past.marks, past.handovers));
    for (const census::Row& row : deciding_.census().view(host::now()).rows) {
      for (const census::Holding& it : row.status.holdings) {
        if (it.bundle != head->name || it.number >= head->number) continue;
        const crypto::Hash token = bundle::kept_token(it.version_id, it.bundle, it.number);
        if (std::ranges::count(own, bundle::Ancestry::mark_of(token)) == 0) continue;
        legacy.kept.push_back(token);
        const std::string text = fmt::format("{} v{}", it.bundle, it.number);
        if (std::ranges::count(legacy.kept_versions, text) == 0) legacy.kept_versions.push_back(text);
      }
    }
  }

  // Only the operator can tell a thief's version from a colleague's. Those that were published here are the operator's.
  Result<Legacy> sort_versions(const trust::Key& old) {
    host::PosixFileSystem disk;
    const trust::Key& fleet = deciding_.fleet().publisher;
    std::vector<bundle::SignedHead> heads = KESTREL_TRY(ask_for_heads());
    std::set<bundle::VersionId> own;
    for (const auto& ledger :
         records::read_versions(disk, deciding_.state(), fleet).value_or(records::Versions{}).ledgers) {
      heads.push_back(ledger.head);
      if (ledger.was_published_here()) own.insert(ledger.head.id());
      deciding_.expect(ledger.head->basis);
      const auto way_back = records::Past(disk, deciding_.state(), ledger.head->name).before(ledger.head, fleet);
      if (way_back) heads.push_back(way_back->head);
      if (way_back && way_back->was_published_here) own.insert(way_back->head.id());
    }
    std::set<std::string> all_names;
    for (const bundle::SignedHead& head : heads) all_names.insert(head->name);
    std::erase_if(heads, [&](const bundle::SignedHead& head) { return head.signer() != old; });
    std::ranges::sort(heads, &bundle::SignedHead::supersedes);
    bundle::StandingHeads standing;
    std::set<std::string> disowned(drop_.begin(), drop_.end());  // with no other machine's version for --drop to mean
    for (const bundle::SignedHead& head : heads) {
      if (standing.add(head) && !own.contains(head.id())) disowned.erase(head->name);
    }
    heads.erase(std::ranges::unique(heads, {}, &bundle::SignedHead::id).begin(), heads.end());

    // A thief who claims more replacements could take a number that no later version may pass.
    const std::uint32_t replacements = deciding_.records().basis().replacements;
    Legacy legacy;
    std::set<std::string> names;
    std::vector<std::string> undecided;
    std::vector<bundle::SignedHead> vouched_for;
    for (const bundle::SignedHead& head : heads) {
      const bool dropped = std::ranges::count(drop_, head->name) > 0;
      const bool stands = standing.contains(head);
      const bool kept = own.contains(head.id()) ? !disowned.contains(head->name)
                                                : stands && !dropped && std::ranges::count(keep_, head->name) > 0;
      names.insert(head->name);
      if (stands && (kept || dropped))
        (kept ? legacy.kept_versions : legacy.dropped_versions).push_back(version_text(*head));
      if (stands && !kept && !dropped)
        undecided.push_back(version_text(*head) + (head->withdrawn ? " (a withdrawal)" : ""));
      if (kept && !own.contains(head.id())) vouched_for.push_back(head);
      if (kept) own.insert(head.id());
      if (stands && head->basis.replacements <= replacements)
        legacy.used[trust::mark_of_bundle(head->name)].add(records::used_by(*head, kept));
    }
    for (const bundle::SignedHead& head : vouched_for) keep_those_in_use(head, legacy);
    for (const std::string& one : all_names) {
      if (disowned.contains(one)) continue;
      std::vector<bundle::VersionId> ids = records::Past(disk, deciding_.state(), one).signed_with(old);
      for (const bundle::SignedHead& head : heads) {
        if (head->name == one && own.contains(head.id())) ids.push_back(head.id());
      }
      std::ranges::copy(ids, std::back_inserter(legacy.kept));
      for (const records::PatchIndex& patch : records::read_patch_indexes(disk, deciding_.state(), one, fleet)) {
        if (std::ranges::count(ids, patch.head->patch->target) > 0) legacy.kept.push_back(patch.head.id());
      }
    }
    // Machines that never got the version after it go on using what was last signed here, even with --drop.
    for (const records::Publication& last : records::read_publications(disk, deciding_.state(), fleet)) {
      const std::span its = standing.of(last.bundle);
      if (!last.damaged && !last.signed_elsewhere && !its.empty() &&
          std::ranges::count(its, last.id, &bundle::SignedHead::id) + std::ranges::count(legacy.kept, last.id) == 0)
        legacy.kept.push_back(last.id);
    }
    for (const std::string& one : keep_) {
      if (!names.contains(one))
        return failure(Error::Kind::bad_input, "--keep: the old key has no known version of {}", one);
    }
    if (undecided.empty()) return legacy;
    return failure(Error::Kind::bad_input,
                   "the old key signed {} on another machine. For each, give --keep NAME if that version is yours, or "
                   "--drop NAME if it may be a thief's",
                   fmt::join(undecided, ", "));
  }

  Deciding deciding_{Deciding::Signer::recovery};
  std::string path_, old_;
  std::vector<std::string> keep_, drop_;
};

}  // namespace

std::unique_ptr<Command> key_replace_command() { return std::make_unique<KeyReplace>(); }

}  // namespace kestrel::cli
