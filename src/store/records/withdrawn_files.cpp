#include "store/records/withdrawn_files.hpp"

#include <charconv>

#include "bundle/names.hpp"
#include "bundle/target.hpp"
#include "core/disk/files.hpp"
#include "store/inspect/companions.hpp"
#include "store/records/former_drives.hpp"
#include "store/records/leftovers.hpp"
#include "store/records/links_folders.hpp"
#include "store/records/passed.hpp"
#include "store/records/paths.hpp"
#include "store/records/used_seeds.hpp"
#include "store/records/versions.hpp"

namespace kestrel::records {
namespace {

constexpr std::uint64_t kNoNumber = ~std::uint64_t{0};

std::uint64_t floor_of(const bundle::SignedHead& head) {
  return !head.is_trusted() ? 0 : head->withdrawn ? head->number : head->floor;
}

// The trees of the versions that came after the withdrawal. By default there are none.
struct LaterTrees {
  std::vector<const Ledger*> later, withdrawn;
  std::uint64_t lowest_number = kNoNumber;  // that makes a tree a later one, if it has no record
  std::function<bool(const Home&)> has_missed_it = [](const Home&) { return false; };  // whatever its number

  [[nodiscard]] bool has(const Home& home) const {
    const auto is_its = [&](const Ledger* it) { return home.is_of(it->head.id()) || it->home == home.name(); };
    if (std::ranges::any_of(later, is_its)) return true;
    return std::ranges::none_of(withdrawn, is_its) && !home.adopted && home.number >= lowest_number &&
           !has_missed_it(home);
  }

  [[nodiscard]] bool has(const std::string& path) const {
    return std::ranges::any_of(later, [&](const Ledger* it) {
      return it->served_in_place() ? paths::within(path, it->path)
                                   : path == it->path && (it->in_out() || it->switching);
    });
  }

  // `marks` are the entries of the workshop, in which the mark of a staged tree ends with its version's number.
  [[nodiscard]] bool has_staged(const std::string& name, const std::string& id,
                                std::span<const disk::Entry> marks) const {
    const auto is_its = [&](const Ledger* it) { return paths::short_id(it->head) == id; };
    if (std::ranges::any_of(later, is_its)) return true;
    const std::string prefix = fmt::format("_staging.{}.{}.", name, id);
    return std::ranges::none_of(withdrawn, is_its) && std::ranges::any_of(marks, [&](const disk::Entry& mark) {
             std::uint64_t number = 0;
             if (mark.name.starts_with(prefix))
               std::from_chars(&mark.name[prefix.size()], std::to_address(mark.name.end()), number);
             return number >= lowest_number;
           });
  }
};

Result<std::vector<disk::Entry>> list_if_there(disk::FileSystem& disk, const std::string& folder) {
  auto entries = disk.list(folder);
  return entries || !disk::means_absent(entries.error()) ? entries : std::vector<disk::Entry>{};
}

Result<bool> has_files(disk::FileSystem& disk, const std::string& path) {
  const auto found = disk.stat(path);
  if (!found && !disk::means_absent(found.error())) return tl::unexpected(found.error());
  if (!found || found->kind != disk::Kind::folder) return found.has_value();
  std::vector<std::string> files;
  KESTREL_TRY(add_files(disk, path, files));
  return !files.empty();
}

// A seed is served in place only if it has that version's files and no others. A publisher's may be the folder that
// it has published.
bool is_copy_of_another(disk::FileSystem& disk, const std::string& state, const crypto::PublicKey& fleet,
                        const std::string& name, const std::string& seed) {
  const Result<Versions> versions = read_versions(disk, state, fleet, IfDenied::leave_out);
  return versions && std::ranges::any_of(versions->ledgers, [&](const Ledger& it) {
           const auto ends_it = [&](const bundle::SignedHead& head) {
             return head->name == it.head->name && bundle::withdraws(head, it.head);
           };
           return it.head->name != name && (it.served_in_place() ? it.path : it.origin) == seed && it.complete &&
                  it.head.is_trusted() && std::ranges::none_of(read_known_heads(disk, state, fleet), ends_it);
         });
}

// Adds the first few files of one place that are no later version's.
Status add_others(disk::FileSystem& disk, const std::string& place, const LaterTrees& later,
                  std::vector<std::string>& found) {
  const std::string out = disk::parent_of(place), name = disk::name_of(place);
  const auto add = [&](const std::string& path, disk::Kind kind) {
    if (later.has(path)) return Status{};
    if (kind != disk::Kind::folder) found.push_back(path);
    return kind == disk::Kind::folder ? add_files(disk, path, found) : Status{};
  };
  const std::optional<Home> linked = KESTREL_TRY(linked_home(disk, place, name));
  if (!(linked ? later.has(*linked) : later.has(place))) {
    if (KESTREL_TRY(is_listed(disk, place))) found.push_back(place);
    if (auto log = KESTREL_TRY(inspect::own_log(disk, place))) found.push_back(std::move(*log));
  }
  if (const std::string door = paths::door(out, name); KESTREL_TRY(is_listed(disk, door))) {
    for (const disk::Entry& entry : KESTREL_TRY(list_if_there(disk, door))) {
      const std::optional<Home> home = Home::named(out, name, entry.name);
      if (!home || !later.has(*home)) KESTREL_TRY(add(disk::join(door, entry.name), entry.kind));
    }
  }
  for (const std::string& folder : list_aside(disk, out, name)) KESTREL_TRY(add(folder, disk::Kind::folder));
  const std::vector<disk::Entry> workshop = KESTREL_TRY(list_if_there(disk, paths::workshop(out)));
  for (const disk::Entry& entry : workshop) {
    if (!entry.name.starts_with(name + paths::kLabelMark)) continue;
    const std::string id = entry.name.substr(name.size() + 1);
    if (id.find('.') == std::string::npos && !later.has_staged(name, id, workshop))
      KESTREL_TRY(add(disk::join(paths::workshop(out), entry.name), entry.kind));
  }
  return {};
}

Status complain(const bundle::SignedHead& head, std::vector<std::string> files) {
  std::ranges::sort(files);
  std::string named;
  for (const std::string& path : std::span(files).first(std::min(files.size(), kNamedMax)))
    named += (named.empty() ? "" : ", ") + bundle::shown(path);
  return failure(Error::Kind::exists,
                 "{}{} has been withdrawn, but the peer leaves what is in use, and what it cannot prove to be its own "
                 "untouched files. Such files prevent a go, and may be left in {}{}. Delete them, or move them away",
                 head->withdrawn ? "" : "an earlier version of ", head->name, named,
                 files.size() > kNamedMax ? " and more" : "");
}

std::string note_path(const std::string& state, const std::string& name) {
  return disk::join(disk::join(state, "unclear"), name + paths::kLabelMark);
}

}  // namespace

WithdrawnFiles find_withdrawn_files(disk::FileSystem& disk, const std::string& state, const bundle::SignedHead& head,
                                    const crypto::PublicKey& fleet, std::span<const Ledger* const> ledgers,
                                    std::span<const std::string> places) {
  std::vector<const bundle::SignedHead*> heads{&head};
  for (const Ledger* ledger : ledgers) {
    if (ledger->publisher == fleet) heads.push_back(&ledger->head);
  }
  WithdrawnFiles result{.below = floor_of(head)};
  LaterTrees trees;
  for (const Ledger* ledger : ledgers) {
    const auto ends_it = [&](const bundle::SignedHead* it) { return bundle::withdraws(*it, ledger->head); };
    if (ledger->publisher == fleet ? std::ranges::any_of(heads, ends_it) : head->withdrawn) {
      trees.withdrawn.push_back(ledger);
      result.below = std::max(result.below, ledger->head->number + 1);
    } else if (!ledger->head->withdrawn) {
      trees.later.push_back(ledger);
    }
  }
  // While a bundle stays withdrawn, a higher number alone does not show that a tree is this fleet's.
  const bundle::SignedHead& strictest = *std::ranges::max(heads, {}, [](auto* it) { return floor_of(*it); });
  if (!head->withdrawn) trees.lowest_number = floor_of(strictest);
  trees.has_missed_it = [&](const Home& home) {
    const auto memo = disk::read_file(disk, home.memo(paths::kHeadMemoSuffix), bundle::kHeadBytesMax);
    const auto shown = bundle::SignedHead::parse_any_signer(memo.value_or(Bytes{}), fleet);
    return shown && home.is_of(shown->id()) && bundle::withdraws(strictest, *shown);
  };

  FormerDrives drives(disk, state);
  std::vector<std::string> files;
  // This comes first, so that little time lies between the look at OUT/NAME and the answer.
  const Result<std::vector<std::string>> saved = list_saved_over_links(disk, state, head->name);
  if (!saved) result.none = tl::unexpected(saved.error());
  for (const std::string& path : saved.value_or(std::vector<std::string>{})) {
    // A former links folder may have become an output folder, or lie where a later version was published from.
    if (std::ranges::count(places, path) == 0 && !trees.has(path)) files.push_back(path);
  }
  Seeds seeds = read_possible_seeds(disk, state, head->name);
  for (const Ledger* ledger : trees.withdrawn) {  // earlier releases noted none
    if (ledger->place == Place::seed && ledger->publisher == fleet) seeds.emplace(ledger->path, ledger->head->number);
  }
  for (const auto& [seed, number] : seeds) {
    if (number == kSeedHung && result.below > 0) {
      result.none = failure(Error::Kind::exists,
                            "a version of {} has been withdrawn, and the seed {} did not answer, so it may have its "
                            "files. That prevents a go. Restart the peer once the seed answers, or without it",
                            head->name, bundle::shown(seed));
    }
    if (number >= result.below || std::ranges::count(places, seed) > 0 || trees.has(seed)) continue;
    const Result<bool> left = has_files(disk, seed);
    if (!left) result.none = tl::unexpected(left.error());
    if (left != true || is_copy_of_another(disk, state, fleet, head->name, seed)) continue;
    if (number > 0) files.push_back(seed);
    result.none = failure(Error::Kind::exists,
                          "a version of {} has been withdrawn, and the seed {} may have its files. Unless they prove "
                          "to be a later version or another bundle, they prevent a go. Delete them, or move them away",
                          head->name, bundle::shown(seed));
  }
  for (const std::string& place : places) {
    std::vector<std::string> own;
    Status seen = add_others(disk, place, trees, own);
    if (seen && own.empty()) result.empty_now.push_back(place);
    if (!own.empty()) result.found_now.push_back(place);
    if (seen) seen = drives.check_in_sight(place, result.below);
    if (!seen || !own.empty()) result.unclear.insert(place);
    if (result.none) result.none = std::move(seen);
    std::ranges::move(own, std::back_inserter(files));
  }
  if (!files.empty()) result.none = complain(head, std::move(files));
  return result;
}

bool has_no_files(disk::FileSystem& disk, const std::string& place) {
  std::vector<std::string> found;
  return add_others(disk, place, {}, found) && found.empty();
}

std::set<std::string> read_unclear_places(disk::FileSystem& disk, const std::string& state, const std::string& name) {
  const Bytes body =
      Records(Records::Kind::leftovers).read_last(disk, note_path(state, name), Unreadable::skip).value_or(Bytes{});
  std::set<std::string> places;
  for (Reader in(body); in.ok() && in.left() > 0;) places.emplace(as_text(in.sized()));
  return places;
}

Status note_unclear_places(disk::FileSystem& disk, const std::string& state, const std::string& name,
                           const std::set<std::string>& places) {
  const std::string path = note_path(state, name);
  if (places.empty()) return disk::remove_tree(disk, path);
  Bytes body, framed;
  for (const std::string& place : places) Writer(body).sized(as_bytes(place));
  Records(Records::Kind::leftovers).append(framed, body, kSturdyCopies);
  KESTREL_TRY(disk::make_folders(disk, disk::parent_of(path)));
  return disk::replace_file(disk, path, framed);
}

Status WithdrawnName::check(disk::FileSystem& disk, const std::string& state) const {
  const Versions versions =
      KESTREL_TRY(read_versions_named(disk, state, head->name, std::nullopt, IfDenied::leave_out));
  std::vector<const Ledger*> ledgers;
  crypto::PublicKey fleet{};
  for (const Ledger& ledger : versions.ledgers) {
    if (ledger.head->name != head->name) continue;
    ledgers.push_back(&ledger);
    if (bundle::SignedHead::parse_any_signer(head.bytes(), ledger.publisher)) fleet = ledger.publisher;
  }
  std::set<std::string> resolved;
  for (const std::string& place : places) {
    const std::string out = disk::parent_of(place);
    resolved.insert(disk::join(disk.resolve(out).value_or(out), head->name));
  }
  return find_withdrawn_files(disk, state, head, fleet, ledgers, std::vector(resolved.begin(), resolved.end())).none;
}

std::vector<WithdrawnName> list_withdrawn_names(disk::FileSystem& disk, const std::string& state, const Report& report,
                                                const std::string& out) {
  std::map<std::string, const BundleStatus*> bundles;
  std::set<std::string> all_outs;
  for (const BundleStatus& bundle : report.bundles) {
    bundles[bundle.newest.head->name] = &bundle;
    if (!bundle.out.empty()) all_outs.insert(bundle.out);
  }
  std::vector<WithdrawnName> names;
  bundle::StandingHeads standing = report.standing;
  for (const bundle::SignedHead& head : report.unwanted) standing.add(head);
  for (const std::string& name : standing.names()) {
    const BundleStatus* own = bundles[name];
    const bundle::SignedHead* head = own != nullptr ? &own->newest.head : &standing.of(name).front();
    for (const bundle::SignedHead& other : standing.of(name)) {
      if (floor_of(other) > floor_of(*head)) head = &other;
    }
    std::set<std::string> places = read_unclear_places(disk, state, name);
    if (floor_of(*head) == 0 && places.empty()) continue;
    const std::string its_out = out.empty() && own != nullptr ? own->out : out;
    for (const std::string& one : its_out.empty() ? all_outs : std::set{its_out}) places.insert(disk::join(one, name));
    names.push_back({*head, {places.begin(), places.end()}});
  }
  return names;
}

}  // namespace kestrel::records
