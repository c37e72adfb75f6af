#include <deque>

#include "bundle/fate.hpp"
#include "bundle/names.hpp"
#include "bundle/priority.hpp"
#include "bundle/segment_index.hpp"
#include "bundle/stream.hpp"
#include "bundle/target.hpp"
#include "core/base/overloaded.hpp"
#include "core/base/time.hpp"
#include "core/disk/files.hpp"
#include "store/records/passed.hpp"
#include "store/records/paths.hpp"
#include "store/records/protests.hpp"
#include "store/records/report.hpp"
#include "store/records/trust_files.hpp"
#include "store/records/versions.hpp"
#include "store/records/withdrawn_files.hpp"
#include "store/shared/staging_mark.hpp"
#include "store/shown_head.hpp"
#include "store/sticks/update.hpp"
#include "store/store.hpp"

namespace kestrel::sticks {
namespace {

using bundle::shown;

constexpr Duration kTimePerSegment = 2ms;  // the store's clock is made up, and only paces its commits
constexpr Duration kPatience = 10min;      // of that clock, with no segment put
constexpr Duration kRoomPatience = 20s;    // likewise, with the disk full
constexpr int kPutsMax = 3;                // of one segment

// The newest version of a bundle that the machine knows, other than a trial for others that it does not hold.
using Known = std::optional<records::VersionStatus>;

Result<std::vector<std::string>> find_folders(disk::FileSystem& disk, const ImportRequest& request) {
  const std::string from = KESTREL_TRY(disk.resolve(request.from));
  std::vector<std::string> folders;
  for (const disk::Entry& entry : KESTREL_TRY(disk.list(from))) {
    if (entry.kind == disk::Kind::file || !entry.name.ends_with(kParcelSuffix)) continue;
    const std::string path = disk::join(from, entry.name);
    folders.push_back(disk.resolve(path).value_or(path));  // a link that leads nowhere is then named as unreadable
  }
  // Beside exports, a file with the label's name is somebody's own.
  const bool named = from.ends_with(kParcelSuffix), labelled = disk.stat(disk::join(from, kLabelFile)).has_value();
  if (folders.empty() ? named || labelled : named && labelled) folders = {from};
  if (folders.empty()) {
    return failure(Error::Kind::not_found, "{} holds no export: give the folder NAME-vNUMBER{}, or the one above it",
                   shown(from), kParcelSuffix);
  }
  std::ranges::sort(folders);
  return folders;
}

bundle::Choice choice_of(disk::FileSystem& disk, const ImportRequest& request) {
  return {request.machine, records::read_own_id(disk, request.state).value_or(crypto::PublicKey{}), request.only};
}

Result<Known> find_known(disk::FileSystem& disk, const ImportRequest& request, const std::string& name) {
  KESTREL_TRY(records::check_state_format(disk, request.state));
  const auto bundles = records::read_bundles(disk, request.state, request.fleet.publisher);
  for (const records::BundleStatus& here : bundles.value_or(std::vector<records::BundleStatus>{})) {
    if (here.newest.head->name != name) continue;
    const bool is_own = here.newest.place != records::VersionStatus::Place::staged ||
                        here.newest.was_published_here() ||
                        choice_of(disk, request).is_among(here.newest.head->audience);
    return is_own ? Known(here.newest) : here.installed;
  }
  return Known();
}

// What outdates an export. A version that has only been heard of does not, since the export may be the way to it.
const bundle::SignedHead& bar_for(const bundle::SignedHead& head, const records::VersionStatus& known,
                                  std::span<const records::Ledger> ledgers) {
  const bundle::SignedHead* held = records::newest_whole(ledgers, head->name);
  if (held == nullptr || head->number <= known.head->unseen_up_to) return known.head;
  const auto was_begun = [&](const records::Ledger& it) {
    return it.head->name == head->name && it.head.supersedes(head) && (it.saved_bytes > 0 || it.proven_ns != 0);
  };
  return std::ranges::any_of(ledgers, was_begun) ? known.head : *held;
}

Error outdated(const Parcel& parcel, const bundle::Head& newer) {
  return {Error::Kind::bad_input,
          fmt::format("this machine already knows version {} of {}, which replaces {}. To reuse what they share, give "
                      "that folder to the peer with --seed-from",
                      newer.number, newer.name, shown(parcel.folder()))};
}

// Where the peer was serving this very version from, by --seed-from. A store that is not told of it takes that copy for
// withdrawn. One that is told leaves it to serve, or falls back on a download if it has changed.
std::vector<std::string> seeds_in_use(disk::FileSystem& disk, const Parcel& parcel, const Known& known) {
  if (!known || known->head.id() != parcel.head().id() || !known->complete) return {};
  if (known->place != records::VersionStatus::Place::seed || !disk.stat(known->path)) return {};
  return {known->path};
}

// The peer's seeds that the install would touch: those of its settings, and those that it has served from.
std::vector<std::string> seeds_in_the_way(disk::FileSystem& disk, const ImportRequest& request,
                                          const bundle::SignedHead& head) {
  std::vector<std::string> seeds = request.seeds, found;
  const auto versions = records::read_versions(disk, request.state, request.fleet.publisher);
  for (const records::Ledger& ledger : versions.value_or(records::Versions{}).ledgers) {
    if (ledger.place == records::Place::seed) seeds.push_back(ledger.path);
  }
  const std::string target = records::paths::installed(disk.resolve(request.out).value_or(request.out), head);
  for (const std::string& seed : seeds) {
    const Result<std::string> path = disk.resolve(seed);
    if (path && (records::paths::within(*path, target) || records::paths::within(target, *path)))
      found.push_back(*path);
  }
  return found;
}

// The content that an update starts from, where the store would not find it by itself.
struct Footing {
  using ReadSegment = std::function<Result<SharedBytes>(const bundle::Index&, std::uint32_t)>;
  Footing(const bundle::VersionId& version, bundle::Index contents, const ReadSegment& read)
      : id(version), base{std::make_shared<const bundle::Index>(std::move(contents))} {
    const auto source = std::bind_front(read, std::cref(*base.index));
    base.read = bundle::PlainStream(*base.index, source);
    segments.add(*base.index, source);
  }

  bundle::VersionId id;
  store::PatchBase base;
  bundle::SegmentIndex segments;
};

struct Inbox : store::Outputs {
  explicit Inbox(const ImportRequest& import) : request(import) {}
  // A loss is passed on at once, since the store saves the lower totals as soon as this returns.
  void notify(store::Notice notice) override {
    if (const auto* opened = std::get_if<store::Opened>(&notice)) heads.emplace(opened->head.id(), opened->head);
    if (const auto* loss = std::get_if<store::Discarded>(&notice); loss != nullptr && request.discarded) {
      request.discarded(*heads.at(loss->version), loss->bytes, loss->reason);
    }
    if (const auto* remark = std::get_if<store::Remark>(&notice); remark != nullptr && request.remark) {
      request.remark(remark->message);
    }
    notices.push_back(std::move(notice));
  }
  void wake(store::Lane /*lane*/) override { woken = true; }
  // Returns when the store next has work.
  Time step(store::Store& store, Time now) {
    woken = false;
    Time next = kNever;
    for (const store::Lane lane : store::kLanes) next = std::min(next, store.step(lane, now));
    return woken ? now : std::max(next, now);
  }
  const ImportRequest& request;
  std::map<bundle::VersionId, bundle::SignedHead> heads;
  std::deque<store::Notice> notices;
  bool woken = false;
};

store::Config config_for(const ImportRequest& request, const std::string& name) {
  return {.state = request.state,
          .out = request.out,
          .links = request.links,
          .publisher = request.fleet.publisher,
          .fresh_identity = request.fresh_identity,
          .only_name = name,
          .switch_lock = request.switch_lock,
          .database_wait = !request.no_database_wait,
          .open_files_max = request.open_files_max,
          .parallel = request.parallel,
          .machine = request.machine};
}

// Plays the swarm's part for a store, for one version.
class Importer {
 public:
  Importer(disk::FileSystem& disk, const ImportRequest& request, Parcel& parcel, const bundle::Index& contents,
           Known known, std::optional<Footing>& footing)
      : disk_(disk),
        request_(request),
        parcel_(parcel),
        contents_(contents),
        known_(std::move(known)),
        footing_(footing),
        inbox_(request),
        puts_(contents_.segments.size()) {}

  Result<Carried> run(std::set<std::string> others) {
    store::Config config = config_for(request_, parcel_.head()->name);
    config.other_names = std::move(others);
    config.seed_from = seeds_in_use(disk_, parcel_, known_);
    std::ranges::copy(seeds_in_the_way(disk_, request_, parcel_.head()), std::back_inserter(config.seed_from));
    if (footing_) config.other_bases[footing_->id] = footing_->base;
    store_ = KESTREL_TRY(store::Store::open(disk_, config, inbox_));
    for (Parcel& patch : parcel_.patches()) {
      if (const Status unloaded = unload_patch(disk_, request_.state, patch); !unloaded) why_unmade_ = unloaded.error();
    }
    if (known_ && known_->head.supersedes(parcel_.head())) {
      store_->submit(store::FallBack{parcel_.head()});
    } else {
      store_->submit(store::Adopt{parcel_.head()});
    }
    const Status fed = feed();
    store_->flush(now_);
    KESTREL_TRY(fed);
    return Carried{parcel_.head(), *installed_at_};
  }

 private:
  Status feed() {
    for (Time last_put = now_; !installed_at_;) {
      const Time next = inbox_.step(*store_, now_);
      for (; !inbox_.notices.empty(); inbox_.notices.pop_front()) hear(inbox_.notices.front());
      // When it tries again, the store gives up what it no longer needs.
      if (blocked_ && (blocked_->kind != Error::Kind::no_space || next > blocked_at_ + kRoomPatience)) {
        return tl::unexpected(*blocked_);
      }
      const bool idle = next > now_ && !installed_at_;
      if (deferred_ && idle && !blocked_) {
        store_->submit(store::ForgoPatches{parcel_.head().id()});  // the rest of them is damaged
      } else if (!blocked_ && !storing_ && !deferred_ && !wanted_.empty()) {
        KESTREL_TRY(put_next());
        last_put = now_ += kTimePerSegment;
      } else if (idle) {
        if (damage_ && !blocked_) return explain_damage();
        if (next > last_put + kPatience) return explain_standstill();
        now_ = next;
      }
    }
    return {};
  }

  void hear(const store::Notice& notice) {
    std::visit(Overloaded{[&](const store::Remark& remark) { remark_ = remark.message; }, [](const store::Opened&) {},
                          [](const store::Hung&) {}, [](const store::Leftovers&) {}, [](const store::Passed&) {},
                          [&](const auto& about) {
                            if (about.version == parcel_.head().id()) take(about);
                          }},
               notice);
  }
  // Lists of chunks are not answered: the parcel has every segment whole.
  void take(const store::PagesWanted& notice) {
    for (const store::WantedPage& wanted : notice.pages) {
      const auto page = contents_.pages.find(wanted.blob);
      if (page != contents_.pages.end()) store_->submit(store::PutPage{notice.version, page->first, page->second});
    }
  }
  void take(const store::Planned& notice) {
    wanted_.clear();
    held_ = notice.held;
    for (std::uint32_t i = 0; i < contents_.segments.size(); ++i) {
      if (!notice.held.test(i) && !notice.local.test(i)) wanted_.push_back(i);
    }
  }
  void take(const store::Lost& notice) {
    for (const std::uint32_t segment : notice.segments) held_.set(segment, false);
    if (notice.fetch) {
      wanted_.insert(wanted_.end(), notice.segments.begin(), notice.segments.end());
    } else if (known_ && known_->place == records::VersionStatus::Place::published && disk_.stat(known_->path)) {
      blocked_ = {Error::Kind::exists, "this machine serves that version in place, from files that have changed"};
    } else {
      std::erase_if(wanted_,
                    [&](std::uint32_t segment) { return std::ranges::binary_search(notice.segments, segment); });
    }
  }
  void take(const store::Deferred& notice) { deferred_ = notice.deferred; }
  void take(const store::Held& notice) {
    for (const std::uint32_t segment : notice.segments) held_.set(segment);
  }
  void take(const store::Stored& /*notice*/) { storing_ = false; }
  void take(const store::Blocked& notice) {
    blocked_ = notice.reason;
    // A withdrawal that has left files behind is incomplete, and no mistake of the user's.
    if (blocked_ && blocked_->kind == Error::Kind::exists && parcel_.head()->withdrawn)
      blocked_->kind = Error::Kind::damaged;
    blocked_at_ = now_;
  }
  void take(const store::Completed& notice) { installed_at_ = notice.path; }
  void take(const store::Progress& notice) {
    if (request_.progress) request_.progress(notice.decoded_bytes, parcel_.head()->total_bytes);
  }
  void take(const auto& /*notice*/) {}

  Result<SharedBytes> read(std::uint32_t segment) {
    if (parcel_.has(segment)) return parcel_.read_segment(contents_, segment);
    const bundle::BlobRef& plain = contents_.segments[segment].plain;
    return footing_ && footing_->segments.has(plain) ? footing_->segments.read(plain) : tl::unexpected(why_unmade_);
  }

  Status put_next() {
    const std::uint32_t segment = wanted_.front();
    wanted_.pop_front();
    if (held_.test(segment)) return {};
    if (++puts_[segment] > kPutsMax) {
      return failure(Error::Kind::io, "this machine's disk does not keep what is written to it. {}", remark_);
    }
    const Result<SharedBytes> plain = read(segment);
    if (plain) {
      store_->submit(store::PutSegment{parcel_.head().id(), segment, *plain});
      storing_ = true;
    } else {
      if (!damage_) damage_ = plain.error().message;
      damaged_bytes_ += contents_.segments[segment].plain.bytes;
    }
    return {};
  }

  [[nodiscard]] Status explain_damage() const {
    return failure(Error::Kind::damaged,
                   "version {} of {} is not installed: {}. All but {} bytes are kept: import "
                   "a sound copy, or run the peer to fetch them",
                   parcel_.head()->number, parcel_.head()->name, *damage_, damaged_bytes_);
  }

  // The store may have found a later version in the output folder, of which the state folder had no record.
  [[nodiscard]] Status explain_standstill() const {
    for (const auto& [id, head] : inbox_.heads) {
      const bool is_news = !known_ || head.supersedes(known_->head);
      if (is_news && !head->patch && head.supersedes(parcel_.head())) return tl::unexpected(outdated(parcel_, *head));
    }
    return failure(Error::Kind::io, "the import cannot finish. {}", remark_);
  }

  disk::FileSystem& disk_;
  const ImportRequest& request_;
  Parcel& parcel_;
  const bundle::Index& contents_;
  Known known_;
  std::optional<Footing>& footing_;
  Inbox inbox_;
  std::unique_ptr<store::Store> store_;
  Time now_{}, blocked_at_{};

  std::deque<std::uint32_t> wanted_;
  std::vector<std::uint8_t> puts_;                         // how often each segment has been put
  Bitmap held_{static_cast<std::uint32_t>(puts_.size())};  // without having been put
  bool storing_ = false, deferred_ = false;
  Error why_unmade_{Error::Kind::damaged,
                    "the stick has only an update, and this machine's copy is damaged or its disk is full"};
  std::optional<std::string> installed_at_, damage_;
  std::uint64_t damaged_bytes_ = 0;
  std::optional<Error> blocked_;
  std::string remark_;  // the store's last
};

// Whether the machine has a version that the update starts from, or the very content that it leads to.
bool can_take(disk::FileSystem& disk, const ImportRequest& request, const Parcel& update) {
  const auto versions = records::read_versions(disk, request.state, request.fleet.publisher);
  return versions && std::ranges::any_of(versions->ledgers, [&](const records::Ledger& ledger) {
           const bundle::VersionId& id = ledger.head.id();
           return ledger.whole() &&
                  ((ledger.head->name == update.head()->name && ledger.head->root == update.head()->root) ||
                   update.update()->starts_from(id));
         });
}

// A trial and its promotion have one content. They are the only two versions of an ancestry that share a number.
std::optional<bundle::VersionId> base_with_content_of(const bundle::SignedHead& own, const Parcel& parcel) {
  const Label::Update& update = parcel.update().value();
  if (update.starts_from(own.id()) || own->root == parcel.head()->root) return own.id();
  std::map<std::uint64_t, bundle::VersionId> bases{{update.since, update.base}};
  for (const bundle::SignedHead& patch : update.patches) bases.emplace(patch->number, patch->patch->target);
  const auto is_ancestor = [&](const bundle::VersionId& id) {
    return std::ranges::count(parcel.head()->ancestry.marks, bundle::Ancestry::mark_of(id)) > 0;
  };
  const auto base = bases.find(own->number);
  if (base == bases.end() || !is_ancestor(base->second) || !is_ancestor(own.id())) return std::nullopt;
  return base->second;
}

// The store builds only on the version that it has last had whole, under the identity that the update names, and on no
// seed. This finds any other base: in what the drive shows, or in the files that the records name.
std::optional<Footing> find_footing(disk::FileSystem& disk, const ImportRequest& request, const Parcel& parcel) {
  const std::string &name = parcel.head()->name, path = disk::join(request.out, name);
  const auto ledgers = records::read_versions_named(disk, request.state, name, request.fleet.publisher)
                           .value_or(records::Versions{})
                           .ledgers;
  const bundle::SignedHead* held = records::newest_whole(ledgers, name);
  const bool has_held_tree = std::ranges::any_of(ledgers, [&](const records::Ledger& it) {
    return held != nullptr && it.head.id() == held->id() && disk.stat(it.top());  // or the drive has been swapped
  });
  const auto build_on = [&](const bundle::SignedHead& own, const std::string& top, bool is_seed) {
    const std::optional<bundle::VersionId> base = base_with_content_of(own, parcel);
    if (!base || (base == own.id() && has_held_tree && held->id() == own.id() && !is_seed))
      return std::optional<Footing>();
    Result<bundle::Index> index = records::read_index(disk, request.state, own);
    if (const auto home = records::linked_home(disk, path, name).value_or(std::nullopt); !index && home)
      index = store::read_described_index(disk, *home, own);
    if (!index) return std::optional<Footing>();
    return std::make_optional<Footing>(*base, std::move(*index),
                                       std::bind_front(bundle::read_segment, std::ref(disk), top));
  };
  std::optional<Footing> found;
  if (const auto shown = store::read_shown_head(disk, config_for(request, name), name).value_or(std::nullopt))
    found = build_on(*shown, records::shown_top(disk, path), false);
  for (const records::Ledger& ledger : ledgers) {
    const bool is_seed = ledger.place == records::Place::seed;
    if (!found && (is_seed || ledger.in_out()) && ledger.head->name == name && disk.stat(ledger.top()))
      found = build_on(ledger.head, ledger.top(), is_seed);
  }
  return found;
}

// The other bundles that are complete in the output folder. Their earlier versions may have room to give.
std::set<std::string> find_finished(disk::FileSystem& disk, const ImportRequest& request, const std::string& but) {
  std::set<std::string> names;
  const std::string out = disk.resolve(request.out).value_or(request.out);
  const auto bundles = records::read_bundles(disk, request.state, request.fleet.publisher);
  for (const records::BundleStatus& here : bundles.value_or(std::vector<records::BundleStatus>{})) {
    const records::VersionStatus& own = here.newest;
    if (own.complete && own.place == records::Place::installed && here.out == out && own.head->name != but &&
        seeds_in_the_way(disk, request, own.head).empty())
      names.insert(own.head->name);
  }
  return names;
}

// An update builds on the machine's version, on a whole export among `parcels`, or on another update there.
Result<Carried> install(disk::FileSystem& disk, const ImportRequest& request, std::span<Parcel> parcels,
                        Parcel& parcel) {
  const bundle::SignedHead& head = parcel.head();
  const bundle::Index contents = KESTREL_TRY(parcel.read_index());
  const auto find_start = [&](bool whole) {
    return std::ranges::find_if(parcels, [&](const Parcel& it) {
      return parcel.update() && it.update().has_value() != whole && head.supersedes(it.head()) &&
             parcel.update()->starts_from(it.head().id());
    });
  };
  std::optional<Footing> footing;
  if (const auto whole = find_start(true); whole != parcels.end()) {
    if (Result<bundle::Index> index = whole->read_index())
      footing.emplace(whole->head().id(), std::move(*index), std::bind_front(&Parcel::read_segment, &*whole));
  }
  if (parcel.update() && !footing) footing = find_footing(disk, request, parcel);
  if (parcel.update() && !footing && !can_take(disk, request, parcel)) {
    const auto before = find_start(false);
    if (before == parcels.end()) {
      return failure(Error::Kind::not_found,
                     "{} is only an update from version {} of {}, which this machine does not have: export all of it",
                     shown(parcel.folder()), parcel.update()->since, head->name);
    }
    KESTREL_TRY(install(disk, request, parcels, *before));
  }
  const auto run = [&](std::set<std::string> others) -> Result<Carried> {
    return Importer(disk, request, parcel, contents, KESTREL_TRY(find_known(disk, request, head->name)), footing)
        .run(std::move(others));
  };
  Result<Carried> carried = run({});
  if (carried || carried.error().kind != Error::Kind::no_space) return carried;
  // Only now, since a store reads every byte of the bundles that it works on.
  std::set<std::string> others = find_finished(disk, request, head->name);
  return others.empty() ? carried : run(std::move(others));
}

// `parcels` are of one bundle, newest first. A damaged one leaves its head on record, which must not outdate the next.
Status import_newest_sound(disk::FileSystem& disk, const ImportRequest& request, std::span<Parcel> parcels,
                           Outcome& outcome) {
  const std::string& name = parcels.front().head()->name;
  const Known known = KESTREL_TRY(find_known(disk, request, name));
  const auto versions =
      records::read_versions(disk, request.state, request.fleet.publisher).value_or(records::Versions{});
  std::optional<bundle::SignedHead> newest;
  const records::Report report =
      records::read_report(disk, request.state, request.fleet.publisher).value_or(records::Report{});
  const auto damaged = std::ranges::find(report.damaged, name, &records::DamagedRecord::name);
  bool installed = false;
  std::vector<std::pair<bundle::VersionId, Error>> failures;
  for (Parcel& parcel : parcels) {
    if (damaged != report.damaged.end() && damaged->number > parcel.head()->number) {
      outcome.outdated.push_back(outdated(parcel, {.name = name, .number = damaged->number}));
      continue;
    }
    if (known && !installed) newest = bar_for(parcel.head(), *known, versions.ledgers);
    if (newest && newest->supersedes(parcel.head())) {
      outcome.outdated.push_back(outdated(parcel, **newest));
      continue;
    }
    if (installed) continue;  // a second copy
    Result<Carried> carried = install(disk, request, parcels, parcel);
    installed = carried.has_value();
    if (installed) {
      newest = parcel.head();
      outcome.carried.push_back(std::move(*carried));
    } else {
      failures.emplace_back(parcel.head().id(), carried.error());
    }
  }
  for (const auto& [version, error] : failures) {
    // An update for machines with another version is no fault.
    if (!installed || version != newest->id() || error.kind != Error::Kind::not_found) outcome.failed.push_back(error);
  }
  return {};
}

std::vector<bundle::SignedHead> heads_of(std::span<const Parcel> parcels) {
  std::vector<bundle::SignedHead> heads;
  std::ranges::transform(parcels, std::back_inserter(heads), &Parcel::head);
  return heads;
}

std::optional<std::vector<std::string>> only_set_by(const FleetKeys& fleet, const ImportRequest& request) {
  const bool binds = fleet.trust && request.set_only && request.only != bundle::relay_patterns();
  return binds ? request.set_only(*fleet.trust, request.machine) : std::nullopt;
}

// `informed` has the stick's trust records too.
ImportRequest with_peers_choice(disk::FileSystem& disk, ImportRequest request, const FleetKeys& informed) {
  const records::Passed passed = records::Passed::read(disk, request.state, request.fleet.publisher);
  if (request.machine.empty()) request.machine = passed.machine.empty() ? request.host_name : passed.machine;
  // The peer's record may have the patterns of a setting that has now been cleared.
  if (request.only.empty() && (passed.only == bundle::relay_patterns() || !only_set_by(request.fleet, request)))
    request.only = passed.only;
  request.only = only_set_by(informed, request).value_or(request.only);
  return request;
}

// `status` and `verify` go by the peer's record, and the machine may never run a peer.
Status note_set_only(disk::FileSystem& disk, const ImportRequest& request, const FleetKeys& informed) {
  if (!only_set_by(informed, request) && !only_set_by(request.fleet, request)) return {};
  records::Passed passed = records::Passed::read(disk, request.state, request.fleet.publisher);
  passed.publisher = request.fleet.publisher;
  if (std::exchange(passed.only, request.only) == request.only) return {};
  KESTREL_TRY(passed.save(disk, request.state));
  records::StuckList(disk, request.state, passed.publisher).end_choice();
  return {};
}

// Goes by every head that the machine or the stick has, since the store hears only of those that it is to install.
void drop_unwanted(disk::FileSystem& disk, const ImportRequest& request, std::vector<Parcel>& parcels,
                   Outcome& outcome) {
  const crypto::PublicKey& fleet = request.fleet.publisher;
  const bundle::Choice choice = choice_of(disk, request);
  const auto ledgers = records::read_versions(disk, request.state, fleet).value_or(records::Versions{}).ledgers;
  std::vector<bundle::SignedHead> known = records::read_known_heads(disk, request.state, fleet);
  std::ranges::transform(parcels, std::back_inserter(known), &Parcel::head);
  std::erase_if(parcels, [&](const Parcel& parcel) {
    const bundle::SignedHead& head = parcel.head();
    const auto is_ended = [&](const records::Ledger& it) { return head->withdrawn && it.head->name == head->name; };
    const bundle::Outlook outlook{known, choice, records::newest_whole(ledgers, head->name)};
    const bundle::Fate fate = outlook.fate_of(head);
    if (fate == bundle::Fate::withdrawn) {
      outcome.outdated.push_back(outdated(parcel, **outlook.successor_of(head)));
    } else if (fate == bundle::Fate::untrusted) {
      outcome.outdated.push_back(
          {Error::Kind::bad_input,
           fmt::format("{} may have been withdrawn before a key was replaced: publish and export it again",
                       shown(parcel.folder()))});
    } else if (fate == bundle::Fate::for_others) {
      outcome.outdated.push_back(
          {Error::Kind::bad_input,
           fmt::format("{} is only for {}, and this machine is {}. If its peer has another name, give --name",
                       shown(parcel.folder()), bundle::text_of(head->audience), shown(request.machine))});
    } else if (fate == bundle::Fate::left_out && std::ranges::none_of(ledgers, is_ended)) {
      outcome.outdated.push_back(
          {Error::Kind::bad_input, fmt::format("{} is left out by --only", shown(parcel.folder()))});
    } else {
      return false;  // even an outdated one may serve as the start of an update
    }
    return true;
  });
}

// Before any version is installed. One export's records may void another's version.
Status take_trust_records(disk::FileSystem& disk, const ImportRequest& request, const FleetKeys& fleet,
                          std::vector<Parcel>& parcels, Outcome& outcome) {
  if (!parcels.empty() && !fleet.trust->covers({fleet.replacements})) {
    return failure(
        Error::Kind::denied,
        "the fleet file tells of a replaced key, and {} is from before that, so it may be a thief's. Let this "
        "machine's peer hear from the fleet first, or export again",
        shown(request.from));
  }
  const trust::SharedRecords none = trust::Records::none(fleet.publisher, fleet.trust->recovery());
  if (fleet.trust->summary() != records::read_trust(disk, request.state, none)->summary()) {
    KESTREL_TRY(disk::make_folders(disk, request.state));
    const trust::SharedRecords all = records::take_over_trust(disk, request.state, fleet.trust);
    const Status saved = records::save_trust(disk, request.state, *all, records::TrustFile::heard);
    if (!saved &&
        records::read_trust(disk, request.state, trust::Records::none(all->fleet(), all->recovery()))->summary() !=
            all->summary())
      return saved;
  }
  std::multimap<std::string, Error> untrusted;  // by name
  for (Parcel& parcel : std::exchange(parcels, {})) {
    const Status trusted = check_trusted(parcel.head(), fleet);
    trusted ? parcels.push_back(std::move(parcel)) : void(untrusted.emplace(parcel.head()->name, trusted.error()));
  }
  for (const auto& [name, error] : untrusted) {
    const bool replaced = std::ranges::count(parcels, name, [](const Parcel& it) { return it.head()->name; }) > 0;
    (replaced ? outcome.outdated : outcome.failed).push_back(error);
  }
  return {};
}

// Or `status`, `verify` and `export` would take it for this machine's version.
Status note_as_passed(disk::FileSystem& disk, const ImportRequest& request, const bundle::SignedHead& head) {
  records::Passed passed = records::Passed::read(disk, request.state, request.fleet.publisher);
  if (std::ranges::count(passed.heads, head.id(), &bundle::SignedHead::id) > 0) return {};
  passed.publisher = request.fleet.publisher;
  passed.machine = request.machine;
  passed.heads.insert(std::ranges::lower_bound(passed.heads, head->name, {}, [](const auto& it) { return it->name; }),
                      head);
  return passed.save(disk, request.state);
}

// As a peer would hear them: all but those in doubt.
std::vector<bundle::SignedHead> heard_among(disk::FileSystem& disk, const ImportRequest& request,
                                            std::vector<bundle::SignedHead> heads) {
  const crypto::PublicKey& fleet = request.fleet.publisher;
  const auto ledgers = records::read_versions(disk, request.state, fleet).value_or(records::Versions{}).ledgers;
  const std::vector<bundle::SignedHead> known = records::read_known_heads(disk, request.state, fleet);
  std::erase_if(heads, [&](const bundle::SignedHead& it) {
    return bundle::Outlook{known, {}, records::newest_whole(ledgers, it->name)}.is_in_doubt(it);
  });
  return heads;
}

// Every head that stands is kept, whatever became of its files.
Status remember(disk::FileSystem& disk, const ImportRequest& request, std::span<const bundle::SignedHead> heard) {
  const crypto::PublicKey& fleet = request.fleet.publisher;
  const auto ledgers = records::read_versions(disk, request.state, fleet).value_or(records::Versions{}).ledgers;
  const bundle::Choice choice = choice_of(disk, request);
  bundle::StandingHeads standing = records::read_standing_heads(disk, request.state, fleet);
  for (const bundle::SignedHead& head : heard) standing.add(head);
  const records::Passed before = records::Passed::read(disk, request.state, fleet);
  records::Passed passed{fleet, before.machine, before.only, before.heads};
  for (const bundle::SignedHead& head : standing.all()) {
    const auto is_it = [&](const bundle::SignedHead& it) { return it.id() == head.id(); };
    if (std::ranges::any_of(ledgers, is_it, &records::Ledger::head) || std::ranges::any_of(passed.heads, is_it))
      continue;
    const bool is_wanted =
        std::ranges::any_of(heard, is_it) ? choice.takes(head) : std::ranges::any_of(before.missed, is_it);
    (is_wanted ? passed.missed : passed.unwanted).push_back(head);
  }
  if (passed.encode() == before.encode()) return {};
  KESTREL_TRY(disk::make_folders(disk, request.state));
  return passed.save(disk, request.state);
}

// A store finds such a version by itself, and hides it.
Status hide_unrecorded(disk::FileSystem& disk, const ImportRequest& request, const trust::Records& trust) {
  if (trust.retired().empty()) return {};
  auto heads = store::read_shown_heads(disk, config_for(request, ""));
  if (heads) std::erase_if(*heads, [&](const auto& head) { return head.validity(trust) != trust::Validity::retired; });
  for (const bundle::SignedHead& head : heads.value_or(std::vector<bundle::SignedHead>{})) {
    if (records::read_saved_ledger(disk, request.state, to_hex(head.id()))) continue;
    Inbox inbox(request);
    store::Config config = config_for(request, head->name);
    config.seed_from = seeds_in_the_way(disk, request, head);
    KESTREL_TRY(store::Store::open(disk, config, inbox))->flush(Time{}, store::Pruning::leave);
  }
  return {};
}

// Without `ending`, the store only hides what is untrusted.
Status take_away(disk::FileSystem& disk, const ImportRequest& request, const bundle::SignedHead& held,
                 const bundle::SignedHead* ending) {
  if (ending != nullptr && !choice_of(disk, request).is_among((*ending)->audience))
    KESTREL_TRY(note_as_passed(disk, request, *ending));
  Inbox inbox(request);
  store::Config config = config_for(request, held->name);
  config.seed_from = seeds_in_the_way(disk, request, held);
  const auto store = KESTREL_TRY(store::Store::open(disk, config, inbox));
  if (ending != nullptr) {
    store->submit(store::Adopt{*ending});
    for (Time now{}; now < Time{kRoomPatience};) now = inbox.step(*store, now);
  }
  store->flush(Time{}, ending != nullptr ? store::Pruning::finish : store::Pruning::leave);
  return {};
}

// Word of a replaced key or a withdrawal counts even if nothing is installed, since the machine may never run a peer.
Status take_away_ended(disk::FileSystem& disk, const ImportRequest& request,
                       std::span<const bundle::SignedHead> heads) {
  std::map<std::string, const bundle::SignedHead*> unrecorded;  // the state folder may have been lost or restored
  for (const bundle::SignedHead& head : heads) {
    if (head->floor == 0) continue;
    const bundle::SignedHead*& last = unrecorded[head->name];
    if (last == nullptr || bundle::withdraws(head, *last)) last = &head;
  }
  const auto bundles = records::read_bundles(disk, request.state, request.fleet.publisher);
  for (const records::BundleStatus& here : bundles.value_or(std::vector<records::BundleStatus>{})) {
    unrecorded.erase(here.newest.head->name);
    const bundle::SignedHead held = here.installed.value_or(here.newest).head;
    const bundle::SignedHead* ending = nullptr;
    for (const bundle::SignedHead& head : heads) {
      const bool ends = head->name == held->name && !held->withdrawn && bundle::withdraws(head, held);
      const bool resumes = head.id() == held.id() && head->floor > 0 && here.newest.place == records::Place::staged &&
                           !here.newest.was_published_here() && !choice_of(disk, request).is_among(head->audience);
      if ((ends || resumes) && (ending == nullptr || ending->supersedes(head))) ending = &head;
    }
    if (!held.is_trusted() || ending != nullptr) KESTREL_TRY(take_away(disk, request, held, ending));
  }
  for (const auto& [name, head] : unrecorded) {
    const std::array place{records::paths::installed(request.out, *head)};
    if (!records::find_withdrawn_files(disk, request.state, *head, request.fleet.publisher, {}, place)
             .found_now.empty())
      KESTREL_TRY(take_away(disk, request, *head, head));
  }
  return {};
}

// An import succeeds only if the machine then has the newest version that it knows of each bundle that the stick has
// for it. This goes by the same report as `status`, so the two cannot disagree.
Status name_bundles_behind(disk::FileSystem& disk, const ImportRequest& request,
                           std::span<const bundle::SignedHead> heads, Outcome& outcome) {
  const bundle::Choice choice = choice_of(disk, request);
  const auto name_if_offered = [&](const std::string& name, std::uint64_t number) {
    const auto is_offered = [&](const bundle::SignedHead& it) { return it->name == name && choice.takes(it); };
    if (std::ranges::none_of(heads, is_offered)) return;
    outcome.failed.push_back(
        {Error::Kind::not_found,
         fmt::format("this machine is not up to date: it knows of {} v{}, which is not complete here. Import an export "
                     "of that version, or run the peer where it can reach the fleet",
                     name, number)});
  };
  const records::Report report = KESTREL_TRY(records::read_report(disk, request.state, request.fleet.publisher));
  for (const records::BundleStatus& here : report.bundles) {
    const bundle::SignedHead& newest = here.newest.head;
    const auto is_it = [&](const Carried& it) { return it.head.id() == newest.id(); };
    if (!here.newest.complete && std::ranges::none_of(outcome.carried, is_it))
      name_if_offered(newest->name, newest->number);
  }
  for (const records::DamagedRecord& record : report.damaged) name_if_offered(record.name, record.number);
  return {};
}

// The room goes to the bundles in this order, and each one's newest export is its first. A withdrawal gives room back.
void sort_by_urgency(std::vector<Parcel>& parcels, const trust::Settings& settings) {
  std::ranges::stable_sort(parcels, [](const Parcel& a, const Parcel& b) {
    if (a.head().id() == b.head().id()) return !a.update() && b.update();
    return a.head()->name != b.head()->name ? a.head()->name < b.head()->name : a.head().supersedes(b.head());
  });
  std::map<std::string, std::pair<bool, std::uint32_t>> urgency;
  for (const Parcel& it : parcels)
    urgency.try_emplace(it.head()->name, it.head()->withdrawn, bundle::priority_under(settings, *it.head()));
  std::ranges::stable_sort(parcels, std::greater{}, [&](const Parcel& it) { return urgency.at(it.head()->name); });
}

}  // namespace

Result<Outcome> import_bundles(disk::FileSystem& disk, const ImportRequest& given) {
  Outcome outcome;
  std::vector<Parcel> parcels;
  FleetKeys informed = given.fleet;
  if (!informed.trust) informed.trust = trust::Records::none(informed.publisher);
  std::map<std::string, Error> unlabelled;  // by folder
  for (const std::string& folder : KESTREL_TRY(find_folders(disk, given))) {
    Result<Label> label = read_label(disk, folder, given.fleet, &informed.trust);
    if (label) parcels.emplace_back(disk, folder, std::move(*label));
    if (!label) unlabelled.emplace(folder, label.error());
  }
  const ImportRequest request = with_peers_choice(disk, given, informed);
  for (const auto& [folder, error] : unlabelled) {
    const std::string name = disk::name_of(folder);
    const auto later = std::ranges::find_if(parcels, [&](const Parcel& it) {
      return names_earlier_parcel(name, *it.head()) && choice_of(disk, request).is_among(it.head()->audience) &&
             check_trusted(it.head(), informed);
    });
    if (later != parcels.end()) {
      const char* fault = error.kind == Error::Kind::damaged ? "is damaged or cut short" : "cannot be opened";
      outcome.outdated.push_back(
          {error.kind, fmt::format("{} {}, and {} replaces it", shown(folder), fault, shown(later->folder()))});
    } else {
      outcome.failed.push_back(error);
    }
  }
  if (request.opened) KESTREL_TRY(request.opened());
  if (records::peer_is_running(disk, request.state)) {
    return failure(Error::Kind::busy, "a peer is running on {}: stop it, import, and start it again",
                   shown(request.state));
  }
  KESTREL_TRY(records::check_state_format(disk, request.state));
  const Status taken = take_trust_records(disk, request, informed, parcels, outcome);
  if (!taken && taken.error().kind == Error::Kind::no_space) return Outcome{.failed = {taken.error()}};
  KESTREL_TRY(taken);
  if (const Status noted = note_set_only(disk, request, informed); !noted) outcome.failed.push_back(noted.error());
  KESTREL_TRY(hide_unrecorded(disk, request, *informed.trust));
  KESTREL_TRY(take_away_ended(disk, request, {}));
  const std::vector<bundle::SignedHead> heads = heads_of(parcels), heard = heard_among(disk, request, heads);

  drop_unwanted(disk, request, parcels, outcome);
  KESTREL_TRY(records::note_protests(disk, request.state, request.fleet.publisher, heard));
  sort_by_urgency(parcels, informed.trust->settings());
  for (auto next = parcels.begin(); next != parcels.end();) {
    const auto end =
        std::ranges::find_if(next, parcels.end(), [&](auto& it) { return it.head()->name != next->head()->name; });
    KESTREL_TRY(import_newest_sound(disk, request, {std::exchange(next, end), end}, outcome));
  }
  KESTREL_TRY(take_away_ended(disk, request, heads));
  if (const Status kept = remember(disk, request, heard); !kept) outcome.failed.push_back(kept.error());
  if (outcome.carried.empty()) return outcome;
  records::set_room_aside_for_trust(disk, request.state);
  if (const Status told = name_bundles_behind(disk, request, heads, outcome); !told)
    outcome.failed.push_back(told.error());
  return outcome;
}

}  // namespace kestrel::sticks
