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

constexpr Duration kAwaitHeadFor = 10s, kRequestEvery = 2s, kAwaitListFor = 2min;
constexpr std::size_t kRequestsMax = 16;  // at a time, or their answers would swamp a thin link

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
    KESTREL_TRY(await_lists());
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

  // A card has no room for many bundles, so only a list names them all.
  Status await_lists() {
    const auto any_row = [&](auto is_such) {
      return std::ranges::any_of(deciding_.census().view(host::now()).rows, is_such);
    };
    const auto has_list = [](const census::Row& row) { return row.status.list != nullptr; };
    const auto lacks_list = [](const census::Row& row) {
      return !row.status.list && (row.unheard_for == 0s ? row.status.needs_list() : row.status.list_outlasts_it());
    };
    const auto has_enough = [&] { return any_row(has_list) || !any_row(lacks_list); };
    KESTREL_TRY(deciding_.watch_until(kAwaitHeadFor, [&] { return !any_row(lacks_list); }));
    KESTREL_TRY(deciding_.watch_until(kAwaitListFor, has_enough));
    if (has_enough()) return {};
    return failure(Error::Kind::not_found,
                   "nothing is signed: no machine has sent its list of bundles, so some could be hidden for good. Try "
                   "again, or give --peer with a member that is easier to reach");
  }

  // Those that stand, of each bundle that the fleet's cards name. During a trial there are several.
  Result<std::vector<bundle::SignedHead>> ask_for_heads() {
    census::Census& census = deciding_.census();
    std::vector<bundle::SignedHead> heads;
    std::set<std::string> asked;
    std::string last_asked;
    Time ask_at = kLongAgo;
    const auto take_and_ask = [&] {
      for (const Bytes& bytes : census.take_heads()) {
        auto head = bundle::SignedHead::parse_any_signer(bytes, deciding_.fleet().publisher);
        if (head && std::ranges::count(heads, head->id(), &bundle::SignedHead::id) == 0) heads.push_back(*head);
      }
      const std::set<std::string> awaited = find_unheard(heads, /*by_any=*/true);
      std::erase_if(asked, [&](const std::string& one) { return !awaited.contains(one); });
      if (host::now() >= ask_at) asked.clear();
      // In turn, since nobody in reach may have some of them.
      while (asked.size() < std::min(awaited.size(), kRequestsMax)) {
        const auto next = awaited.upper_bound(last_asked);
        last_asked = next != awaited.end() ? *next : *awaited.begin();
        if (!asked.insert(last_asked).second) continue;
        census.request_head(host::now(), last_asked);
        ask_at = host::now() + kRequestEvery;
      }
      return awaited.empty();
    };
    for (std::size_t had = SIZE_MAX; std::exchange(had, heads.size()) != heads.size();)
      KESTREL_TRY(deciding_.watch_until(kAwaitHeadFor, [&] { return take_and_ask() || heads.size() > had; }));
    return heads;
  }

  // The bundles for which the cards name a version that those heads do not reach. A machine that is off cannot give a
  // head, so without `by_any` it is enough that its bundle has some.
  std::set<std::string> find_unheard(std::span<const bundle::SignedHead> heads, bool by_any) {
    std::multimap<std::string_view, const bundle::Head*> by_name;
    for (const bundle::SignedHead& head : heads) by_name.emplace(head->name, &*head);
    std::set<std::string> unheard;
    const auto check = [&](const std::string& one, std::uint64_t number, const bundle::Audience& audience) {
      const auto [first, end] = by_name.equal_range(one);
      const auto reaches = [&](const auto& it) {
        return number == 0 || (number <= it.second->number && bundle::includes(it.second->audience, audience));
      };
      if (std::none_of(first, end, reaches)) unheard.insert(one);
    };
    std::set<std::pair<census::SharedList, bool>> lists;
    for (const census::Row& row : deciding_.census().view(host::now()).rows) {
      for (const census::Holding& it : row.status.holdings) {
        if (it.obstacle != census::Obstacle::untrusted) check(it.bundle, 0, {});
      }
      const bool can_give = by_any || row.unheard_for == 0s;
      if (!row.status.list || !lists.emplace(row.status.list, can_give).second) continue;
      for (const census::ListedHead& it : row.status.list->heads())
        check(it.bundle, can_give ? it.number : 0, it.audience);
    }
    return unheard;
  }

  // Nobody is asked for the heads that an earlier replacement has dropped.
  bool any_has_dropped_bundle() {
    return std::ranges::any_of(deciding_.census().view(host::now()).rows, [](const census::Row& row) {
      return row.unheard_for == 0s &&
             std::ranges::count(row.status.holdings, census::Obstacle::untrusted, &census::Holding::obstacle) > 0;
    });
  }

  // Whatever is not kept is hidden for good, so the operator must have had the choice.
  Status check_has_heard_all(std::span<const bundle::SignedHead> heads, bool has_heard_any) {
    std::set<std::string> unheard = find_unheard(heads, /*by_any=*/false);
    for (const std::string& one : drop_) unheard.erase(one);
    if (!unheard.empty()) {
      return failure(Error::Kind::not_found,
                     "nothing is signed: no machine in reach has sent the newest version of {}, which would be hidden "
                     "for good. Try again, give --peer with a member that has it, or give --drop NAME",
                     fmt::join(unheard, ", "));
    }
    if (has_heard_any || std::ranges::count(drop_, "*") > 0 || deciding_.fleet().is_new()) return {};
    return failure(
        Error::Kind::not_found,
        "nothing is signed: no machine in reach knows any bundle, so all that the laptops have would be "
        "hidden for good. Try again once a laptop has reached a first contact. If they have nothing else to keep, "
        "give --drop '*'");
  }

  // The earlier versions that machines still have, back to the last that was signed on another machine than those
  // heads. A full card has no room to say which it has, so the nearest are kept in any case.
  void keep_those_in_use(std::span<const bundle::SignedHead> heads, Legacy& legacy) {
    std::set<std::tuple<std::string, std::uint64_t, std::uint64_t>> in_use;
    for (const census::Row& row : deciding_.census().view(host::now()).rows) {
      for (const census::Holding& it : row.status.holdings) in_use.emplace(it.bundle, it.number, it.version_id);
      if (!row.status.list) continue;  // which has what its card has no room for
      for (const census::ListedHead& it : row.status.list->heads())
        in_use.emplace(it.bundle, it.number, census::short_id(it.id));
    }
    for (const bundle::SignedHead& head : heads) {
      const bundle::Ancestry& past = head->ancestry;
      const auto own =
          std::ranges::subrange(past.marks.begin(), std::ranges::find_first_of(past.marks, past.handovers));
      const auto keep = [&](std::uint64_t id, std::uint64_t number) {
        const crypto::Hash token = bundle::kept_token(id, head->name, number);
        if (number >= head->number || std::ranges::count(own, bundle::Ancestry::mark_of(token)) == 0) return false;
        if (std::ranges::count(legacy.kept, token) == 0) legacy.kept.push_back(token);
        return true;
      };
      for (const auto& [id, number] : past.nearest) keep(id, number);
      for (const auto& [one, number, id] : in_use) {
        if (one != head->name || !keep(id, number)) continue;
        const std::string text = fmt::format("{} v{}", one, number);
        if (std::ranges::count(legacy.kept_versions, text) == 0) legacy.kept_versions.push_back(text);
      }
    }
  }

  // Only the operator can tell a thief's version from a colleague's. Those that were published here are the operator's.
  Result<Legacy> sort_versions(const trust::Key& old) {
    host::PosixFileSystem disk;
    const trust::Key& fleet = deciding_.fleet().publisher;
    std::vector<bundle::SignedHead> heads = KESTREL_TRY(ask_for_heads());
    // This machine's own records say nothing of the laptops.
    const bool has_heard_any = !heads.empty() || any_has_dropped_bundle();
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
    KESTREL_TRY(check_has_heard_all(heads, has_heard_any));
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
    keep_those_in_use(vouched_for, legacy);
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
