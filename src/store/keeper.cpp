#include "store/keeper.hpp"

#include "bundle/build.hpp"
#include "bundle/names.hpp"
#include "store/homes/door.hpp"
#include "store/homes/modes.hpp"
#include "store/installing/installer.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"
#include "store/records/protests.hpp"
#include "store/records/snapshot.hpp"
#include "store/records/used_seeds.hpp"
#include "store/shared/guarded.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kBackoffMin = 100ms;
constexpr Duration kBackoffMax = 8s;
constexpr Duration kBackoffMaxWhileWaiting = 1s;
constexpr Duration kPruneRetry = 8s;
constexpr Duration kCommandsTurn = 1s;
constexpr Duration kCalm = 3s;             // a failure this long after a recovery starts the backoff afresh
constexpr Duration kSeedCheckEvery = 2ms;  // while a probe is under way
constexpr Duration kLookAtPlacesEvery = 2s;
constexpr std::uint64_t kFullBelowBytes = 1 << 20;

}  // namespace

Keeper::Keeper(const Context& context, History& history) : context_(context), history_(history) {
  history.set_heir([this](const Earlier& tree, const std::string& boot_memo) {
    if (download_) download_->inherit(tree, boot_memo);
  });
}

void Keeper::begin(std::unique_ptr<SavedVersion> version) {
  assert(!version_);
  version_ = std::move(version);
  account_.emplace(context_, *version_);
  for (const auto& other : history_.versions()) account_->borrow_from(other->ledger());
  account_->set_waiting(false);
  stage_ = Stage::found;
  saved_ = out_checked_ = copy_owed_ = false;
  look_at_places_at_ = evict_at_ = kLongAgo;
  lapsed_seed_.clear();
  eviction_.emplace(context_, history_);
  spare_shelf_.emplace(context_.disk, context_.room, head()->name);
  history_.restart_pruning();
}

Keeper::Released Keeper::release() {
  answer_looks();
  if (index_fetch_) index_fetch_->flush();
  if (download_) download_->leave_forerunners();  // one of which may be the next target
  // Even segments that cannot be made durable may serve the next version, which checks what it copies.
  if (download_ && !download_->commit() && staging()) {
    const Ledger& old = version_->ledger();
    account_->set_held(download_->held(), old.decoded_bytes, old.saved_bytes - old.decoded_bytes);
  }
  if (location_) spare_shelf_->retire(location_->shelf, *location_->index);
  if (download_ && !download_->planned() && location_->origin.empty()) location_.reset();
  auto proof = download_ && location_ ? download_->hand_over_proof() : std::nullopt;
  download_.reset();
  feed_.reset();
  source_.reset();
  removal_.reset();
  eviction_.reset();
  spare_shelf_.reset();
  index_fetch_.reset();
  account_.reset();
  index_.reset();
  withheld_.clear();
  problem_.reset();
  return {std::move(version_), std::move(location_), std::move(proof)};
}

std::string Keeper::path() const {
  if (!version_) return context_.config.out;
  const Ledger& ledger = version_->ledger();
  return ledger.path.empty() ? context_.config.out : ledger.path;
}

// ---- Requests ----

bool Keeper::handle(const Request& request) {
  return std::visit(
      [&](const auto& kind) {
        if constexpr (requires { take(kind); }) {
          if (!version_ || kind.version != head().id()) return false;
          take(kind);
          return true;
        }
        return false;
      },
      request);
}

void Keeper::take(const PutPage& request) {
  if (stage_ == Stage::indexing) index_fetch_->put(request.page, request.bytes);
  if (download_) download_->put(request);
}

void Keeper::take(const PutSegment& request) {
  // A version that this disk refuses has no room. On FAT, one segment would take all the blocks before it.
  const bool refused = staging() && problem_ && problem_->kind == Error::Kind::bad_input;
  if (download_ && !refused) return note(download_->put(request));
  if (refused && request.segment < download_->held().size() && !download_->held().test(request.segment))
    context_.outputs.notify(Lost{request.version, {request.segment}});
  context_.outputs.notify(Stored{request.version, request.segment});
}

void Keeper::take(const SavePackets& request) {
  if (download_) note(download_->save(request));
  const bool ripe = request.spooled && download_ && download_->is_ripe(request.segment);
  context_.outputs.notify(Logged{request.version, request.segment, ripe});
}

void Keeper::take(const SavePagePackets& request) {
  if (stage_ == Stage::indexing) index_fetch_->save(request);
}

void Keeper::take(const DiscardPackets& request) {
  if (download_) download_->discard(request);
}

void Keeper::take(const Recall& request) {
  if (download_) return download_->recall(request);
  context_.outputs.notify(Recalled{request.version, request.segment});
}

void Keeper::take(const LookAgain& /*request*/) {
  ++looks_owed_;
  if (!completed()) return;
  holding()->look_again();
  eviction_->look_again();
  looks_for_withdrawn_ = true;
}

void Keeper::answer_looks() {
  for (; looks_owed_ > 0; --looks_owed_) context_.outputs.notify(Looked{head().id()});
}

void Keeper::doubt(std::uint32_t segment) {
  if (holding() != nullptr) holding()->doubt(segment);
  // No doubt is settled while it is blocked, and a peer that offers what it cannot give is named as a culprit.
  if (problem_ && download_ && download_->held().test(segment) && withheld_.insert(segment).second) {
    download_->withdraw_completion();
    context_.outputs.notify(Lost{head().id(), {segment}, false});
  }
  if (feed_ && !download_->held().test(segment)) feed_->doubt(segment);
}

Holding* Keeper::holding() {
  if (download_) return &*download_;
  if (removal_) return &*removal_;
  return source_ ? &*source_ : nullptr;
}

// ---- From head to files ----

Time Keeper::step(Time now) {
  if (!version_) return kNever;
  if (stage_ == Stage::found) {
    const Ledger& found = version_->ledger();
    context_.outputs.notify(
        Opened{head(), found.whole(), true, found.saved_bytes, false, found.was_published_here(), found.in_out()});
    stage_ = Stage::opened;
    opened_at_ = now;
  }
  // The head that forbids a version must be on record before that version's files go.
  const bool recorded = saved_ || problem_ || version_->ledger().place == Place::published;
  const Time evict_at = head()->withdrawn || !recorded ? kNever : evict(now);
  const Time next = evict_at <= now ? now : std::min(evict_at, pursue(now));
  if ((removal_ ? next : evict_at) > now) looks_for_withdrawn_ = false;
  if (holding() == nullptr || (!holding()->is_looking() && !looks_for_withdrawn_)) answer_looks();
  return next;
}

Time Keeper::evict(Time now) {
  if (now < evict_at_) return evict_at_;
  const Ledger& ledger = version_->ledger();
  Result<Time> next = eviction_->step(now, ledger);
  // The target may never get its index, or its room, and nothing else prunes until then.
  const bool is_held_up = holding() == nullptr || (problem_ && problem_->kind == Error::Kind::no_space);
  if (next && *next > now && is_held_up && history_.has_withdrawn(ledger)) {
    static const auto kEmpty = std::make_shared<const bundle::Index>(bundle::build_empty().value().index);
    const Result<Time> pruned = history_.prune_step(now, ledger, index_ ? index_ : kEmpty, false);
    if (!pruned || *pruned < *next) next = pruned;
  }
  if (next) return *next;
  if (std::exchange(eviction_problem_, next.error().message) != next.error().message) {
    context_.outputs.notify(
        Remark{fmt::format("a withdrawn version of {} stays installed for now: {}", head()->name, eviction_problem_)});
  }
  return evict_at_ = now + kPruneRetry;
}

Time Keeper::pursue(Time now) {
  if (stage_ == Stage::refused) return kNever;
  if (problem_) {
    if (retry_at_ == kNever) {
      const bool passing = problem_->kind == Error::Kind::no_space || problem_->kind == Error::Kind::busy;
      const Duration most = passing ? kBackoffMaxWhileWaiting : kBackoffMax;
      backoff_ = now - unblocked_at_ > kCalm + backoff_ ? kBackoffMin : std::min(2 * backoff_, most);
      retry_at_ = now + backoff_;
    }
    // A program may hold the switch up for days, and other bundles may need the room of earlier versions meanwhile.
    // Nor do withdrawn files stay because of what has taken their name since.
    const bool prunes = problem_->kind == Error::Kind::busy || removal_;
    if (now < retry_at_) return prunes ? std::min(retry_at_, prune(now)) : retry_at_;
    unblocked_at_ = now;
    retry_at_ = kNever;
    if (removal_) removal_->set_time(now);
    if (const Status recovered = recover()) {
      unblock();
    } else {
      if (holding() != nullptr) holding()->withdraw_completion();  // nothing watches its files meanwhile
      note(recovered);
    }
    return now;
  }
  const Result<Time> next = advance(now);
  if (!next) note(tl::unexpected(next.error()));
  return next.value_or(now);
}

Result<Time> Keeper::advance(Time now) {
  if (stage_ == Stage::opened) {
    KESTREL_TRY(head()->withdrawn ? begin_removal() : open());
    return now;  // a newer head may be waiting, and this version is then not moved to another output folder
  }
  if (stage_ == Stage::indexing && index_fetch_->done() && !find_seeds()) return now + kSeedCheckEvery;
  if (stage_ == Stage::indexing && index_fetch_->done()) {
    KESTREL_TRY(hold());
    return now;
  }
  if (stage_ == Stage::indexing) return index_fetch_->step(now);
  return stage_ == Stage::holding ? step_holding(now) : kNever;
}

Status Keeper::begin_removal() {
  index_ = std::make_shared<const bundle::Index>(KESTREL_TRY(bundle::build_empty()).index);
  if (const Status saved = save_first(); !saved) context_.stuck.set(head(), saved.error().message);
  removal_.emplace(context_, *account_, history_, *eviction_, index_);
  stage_ = Stage::holding;
  return {};
}

// No order of heads can uphold both of two withdrawals that were signed apart, so the version that has won waits.
Status Keeper::check_upholds_withdrawals() {
  if (head()->last_withdrawal == 0 || version_->ledger().whole() || version_->ledger().in_out()) return {};
  const auto protests = records::read_lost_withdrawals(context_.disk, context_.config.state, head());
  if (protests.empty()) return {};
  KESTREL_TRY(save_first());
  KESTREL_TRY(account_->save_index(*index_));  // the push that ends the wait checks its files against that
  return failure(Error::Kind::exists, "{}", protests.front().complaint());
}

Status Keeper::open() {
  // The first page is asked for before the syncs, which then overlap its round trip.
  index_fetch_.emplace(context_, *version_);
  KESTREL_TRY(index_fetch_->start(history_.ids()));
  stage_ = Stage::indexing;
  // A peer whose disk is full can still serve, so only a download waits for this to succeed.
  const Status saved = save_first();
  return saved || index_fetch_->done() ? Status{} : saved;
}

// What an earlier process wrote may not be durable yet, so even a ledger that was found is saved before it is reported.
Status Keeper::save_first() {
  const Ledger& ledger = version_->ledger();
  // A publication's totals are reported only once it is known that it stays where it is.
  if (saved_ || (ledger.place == Place::published && !head()->withdrawn && !out_checked_)) return {};
  // What went wrong may have kept the ledger from saying so, and only reading the files shows that it is over.
  const bool troubled =
      !ledger.problem.empty() || std::ranges::count(context_.stuck.heads(), head().id(), &bundle::SignedHead::id) > 0;
  if (troubled && !completed()) account_->set_complete(false);
  account_->set_problem("");
  Status saved = account_->save();
  saved_ = saved.has_value();
  return saved;
}

bool Keeper::find_seeds() {
  const Ledger& ledger = version_->ledger();
  if (ledger.place == Place::published) return true;
  std::optional<std::vector<std::string>> answering = context_.originals.answering_seeds(opened_at_);
  if (!answering) return false;
  seeds_.clear();
  // A seed that this version is served from is waited for.
  std::ranges::copy_if(context_.config.seed_from, std::back_inserter(seeds_), [&](const std::string& seed) {
    return seed == ledger.path || std::ranges::count(*answering, seed) > 0;
  });
  return true;
}

Status Keeper::hold() {
  if (!index_) {
    auto index = index_fetch_->finish();
    if (!index) {
      stage_ = Stage::refused;
      return failure(Error::Kind::bad_input, "version {} of {} is refused: {}", head()->number, head()->name,
                     index.error().message);
    }
    index_ = std::make_shared<const bundle::Index>(std::move(*index));
  }
  KESTREL_TRY(check_upholds_withdrawals());
  const Ledger& ledger = version_->ledger();
  std::optional<std::string> in_place;
  if (ledger.place == Place::published) in_place = ledger.path;
  // A seed is served in place unless that would throw away a download.
  if (ledger.place == Place::seed || (!ledger.in_out() && ledger.place == Place::staged && ledger.saved_bytes == 0)) {
    for (const std::string& seed : std::vector(seeds_)) {
      const std::optional<std::string> difference = find_difference(seed, Place::seed);
      if (!difference) continue;
      if (difference->empty()) in_place = in_place.value_or(seed);
      if (!difference->empty() && seed == ledger.path) context_.outputs.notify(Remark{*difference});
    }
  }
  for (const std::string& seed : seeds_) note_if_akin(seed, seed == in_place ? head()->number : 0);
  if (in_place) {
    const Place place = ledger.place == Place::published ? Place::published : Place::seed;
    const records::Bookmark bookmark = KESTREL_TRY(take_bookmark());
    source_.emplace(context_, *account_, offer(*in_place), place, bookmark);
  } else {
    KESTREL_TRY(download());
  }
  index_fetch_.reset();
  stage_ = Stage::holding;
  return {};
}

// One that is on record keeps its number, since it may have files that have been withdrawn since.
void Keeper::note_if_akin(const std::string& seed, std::uint64_t number) {
  const std::string& state = context_.config.state;
  if (context_.config.visits || records::read_used_seeds(context_.disk, state, head()->name).contains(seed)) return;
  const auto is_akin = [seed, index = index_](disk::FileSystem& disk) {
    return records::is_akin(disk, seed, index->tree);
  };
  if (guarded(context_.config.seed_guard, context_.disk, seed, is_akin).value_or(false))
    std::ignore = records::note_used_seed(context_.disk, state, head()->name, seed, number);
}

Result<records::Bookmark> Keeper::take_bookmark() {
  return records::take_bookmark(context_.disk, context_.config.state, head().id());
}

std::optional<std::string> Keeper::find_difference(const std::string& top, Place place) {
  const auto compare = [top, place, index = index_](disk::FileSystem& disk) {
    return Source::find_difference(disk, top, index->tree, place);
  };
  auto difference = guarded(place == Place::seed ? context_.config.seed_guard : nullptr, context_.disk, top, compare);
  if (difference) return difference;
  if (std::erase(seeds_, top) > 0) context_.outputs.notify(hung_seed_remark(top));
  lapsed_seed_ = top;
  return std::nullopt;
}

std::shared_ptr<Location> Keeper::offer(const std::string& top, const std::string& origin) {
  location_ = context_.server.offer(head().id(), index_, top, version_->folder(), origin);
  if (origin.empty()) return location_;
  std::string snapshot = records::find_snapshot(context_.disk, context_.config.state, head());
  const std::scoped_lock gate(location_->gate);
  location_->snapshot = std::move(snapshot);
  return location_;
}

Status Keeper::check_way(bool installed) const {
  return context_.originals.check_way(head(), paths::installed(context_.config.out, head()), installed);
}

std::string Keeper::serve_origin() {
  const Ledger& ledger = version_->ledger();
  if (ledger.place == Place::published) account_->set_origin(ledger.path);
  if (ledger.origin.empty() || ledger.in_out()) return "";
  if (!context_.disk.stat(ledger.origin) &&
      records::find_snapshot(context_.disk, context_.config.state, head()).empty())
    return "";
  if (location_) return ledger.origin;
  offer(ledger.origin, ledger.origin);
  Bitmap all(ledger.held.size());
  all.set_range(0, all.size(), true);
  context_.outputs.notify(only_served(head().id(), *index_, all));
  return ledger.origin;
}

Result<bool> Keeper::find_own_tree() {
  const Ledger& ledger = version_->ledger();
  const bool is_here = ledger.path == paths::installed(context_.config.out, head());
  // A peer whose disk is full can still serve.
  const Status settled = history_.settle(ledger);
  if (!settled && (ledger.place != Place::installed || !is_here || settled.error().kind == Error::Kind::busy))
    return tl::unexpected(settled.error());
  if (!is_here) return false;
  KESTREL_TRY(account_->learn_switch());
  if (ledger.unshown && ledger.home.empty()) account_->start_afresh("it had been withdrawn");
  KESTREL_TRY(follow_name(context_, *account_));
  return ledger.place == Place::installed;
}

Status Keeper::download() {
  const Ledger& ledger = version_->ledger();
  const std::string origin = serve_origin();
  if (ledger.place == Place::seed) account_->set_complete(false);  // even if it cannot be replaced
  const std::string target = paths::installed(context_.config.out, head());
  KESTREL_TRY(check_way(ledger.in_out() && ledger.path == target));
  const bool installed = KESTREL_TRY(find_own_tree());
  // The copies are listed only once, and a drive that is away would seem to have none.
  if (!installed && origin.empty()) KESTREL_TRY(exists(context_.disk, paths::workshop(context_.config.out)));
  if (!installed) KESTREL_TRY(drop_unfinished());
  if (!installed) KESTREL_TRY(bring_door_along());
  records::Bookmark bookmark = KESTREL_TRY(take_bookmark());
  if (ledger.path != target) bookmark = {};
  const bool own = ledger.place == Place::staged || ledger.place == Place::installed;
  std::vector<bundle::LocalCopy> copies;
  if (!installed) copies = history_.copies(ledger, seeds_);
  if (!origin.empty())
    copies.push_back(records::as_published(context_.disk, context_.config.state, head(), {origin, index_}));
  if (ledger.place == Place::published && !origin.empty()) {
    account_->start_copy();
  } else if (own && !ledger.path.empty() && ledger.path != target) {
    if (ledger.in_out()) KESTREL_TRY(history_.forget_replaced(ledger));
    move_out_folder();
  } else if (!own) {
    account_->start_afresh(fmt::format("{} no longer serves as this version", bundle::shown(ledger.path)));
  }
  for (const records::Former& former : ledger.formers) {
    std::erase_if(copies, [&](const bundle::LocalCopy& copy) { return copy.top == former.top && !copy.index; });
    copies.insert(copies.begin(), {former.top, index_, former.held});
  }
  account_->set_place(ledger.place, target);
  const std::string top = installed ? ledger.top() : paths::staged(context_.config.out, head());
  std::optional<Earlier> earlier;
  if (!installed)
    earlier = records::has_name(context_.disk, target) == true ? history_.shown(ledger) : history_.hidden(ledger);
  offer(top, origin);
  if (!ledger.origin.empty()) feed_.emplace(context_, ledger, location_);
  download_.emplace(feed_ ? feed_->context() : context_, *account_, history_, location_, std::move(copies),
                    std::move(earlier), bookmark);
  return {};
}

// Whoever was shut out in the last output folder stays out in this one. A move that has begun is past that.
Status Keeper::bring_door_along() {
  const Ledger& ledger = version_->ledger();
  const bool moving = ledger.place == Place::staged && ledger.proven_ns != 0;
  const Ledger* last = ledger.in_out() ? &ledger : moving ? nullptr : history_.installed_before(head());
  if (last == nullptr || last->path == paths::installed(context_.config.out, head())) return {};
  if (shows_modes_of_mount(context_.disk, disk::parent_of(last->path))) return {};  // which nobody has chosen
  return close_door_to_match(context_, head()->name, history_.describe(last->top(), last));
}

void Keeper::move_out_folder() {
  const Ledger& ledger = version_->ledger();
  const std::string top =
      ledger.place == Place::installed ? ledger.top() : paths::staged(disk::parent_of(ledger.path), head());
  if (ledger.held.count() > 0) {
    context_.outputs.notify(Remark{fmt::format(
        "{} is copied to the new output folder. The peer leaves {} as it is. Once the bundle is complete, take any "
        "files of your own from there, and remove it",
        head()->name,
        bundle::shown(ledger.home.empty() ? top : paths::door(disk::parent_of(ledger.path), head()->name)))});
  }
  account_->start_move(top);
}

void Keeper::return_to_place() {
  const Ledger& ledger = version_->ledger();
  const Place place = lapsed_seed_.empty() ? Place::published : Place::seed;
  const std::string top = place == Place::seed ? lapsed_seed_ : ledger.origin;
  if (!staging() || ledger.in_out() || download_->held().count() > 0) return;
  // A copy from the snapshot counts as saved from its start.
  const bool is_needless = location_->origin.empty()
                               ? ledger.saved_bytes == 0
                               : problem_ && problem_->kind == Error::Kind::no_space && ledger.formers.empty() &&
                                     records::has_name(context_.disk, ledger.path) == false;
  if (top.empty() || !is_needless || find_difference(top, place) != "") return;
  download_.reset();
  feed_.reset();
  lapsed_seed_.clear();
  start_over();
  source_.emplace(context_, *account_, offer(top), place);
  look_at_places_at_ = kLongAgo;
}

Status Keeper::leave_place_if_out_exists() {
  const std::string target = paths::installed(context_.config.out, head());
  // The --on-complete command is given only what was signed, so a folder that holds more waits for a copy.
  const auto& lock = context_.config.switch_lock;
  const bool is_published = version_->ledger().place == Place::published;
  const bool is_wanted = lock && ((is_published && !completed()) || lock->is_read(head()->name));
  const bool holds_more = is_wanted && !copy_owed_ && find_difference(location_->top, Place::seed) != "" &&
                          (!is_published || find_difference(location_->top, Place::published) == "");
  copy_owed_ = copy_owed_ || (holds_more && check_way(false)) || history_.hidden(version_->ledger());
  const Result<bool> needed = copy_owed_ || location_->top == records::shown_top(context_.disk, target)
                                  ? copy_owed_
                                  : records::has_name(context_.disk, target);
  copy_owed_ = needed.value_or(false);
  const Status way = !needed ? tl::unexpected(needed.error()) : copy_owed_ || holds_more ? check_way(false) : Status{};
  source_->set_obstacle(way ? "" : way.error().message);
  if (copy_owed_ && way) {
    source_->withdraw_completion();
    // Published files are served throughout. A seed's may not have been checked yet.
    is_published ? source_.reset() : start_over();
    account_->set_complete(false);
    KESTREL_TRY(download());
    if (saved_) account_->record_problem("");
  }
  out_checked_ = true;
  std::ignore = save_first();  // a peer whose disk is full can still serve
  return {};
}

void Keeper::start_over() {
  source_.reset();
  location_.reset();
  context_.server.withdraw(head().id());
  context_.outputs.notify(Opened{head(), version_->ledger().whole()});
  if (saved_) account_->repeat();
}

Result<Time> Keeper::step_holding(Time now) {
  if (now >= look_at_places_at_) {
    return_to_place();
    look_at_places_at_ = now + kLookAtPlacesEvery;
    const bool published = ledger()->place == Place::published || !ledger()->origin.empty();
    if (location_) spare_shelf_->review(now, location_->shelf, *location_->index, published);
    if (source_) KESTREL_TRY(leave_place_if_out_exists());
  }
  if (source_ && source_->hung()) std::erase(seeds_, lapsed_seed_ = location_->top);
  if (source_ && source_->disappointed()) start_over();
  if (source_ && source_->lapsed(now) && check_way(false)) {
    if (version_->ledger().place == Place::seed) lapsed_seed_ = location_->top;
    start_over();
  }
  if (holding() == nullptr) KESTREL_TRY(download());
  if (staging())
    KESTREL_TRY(check_way(version_->ledger().in_out()));  // another bundle may have been published from there meanwhile
  const auto standing = [&] { return std::pair(version_->ledger().place, holding()->completed()); };
  const auto before = standing();
  Result<Time> next = holding()->step(now);
  if (next && *next > now && (source_ || !lapsed_seed_.empty())) next = std::min(*next, look_at_places_at_);
  if (next && *next > now && feed_) next = std::min(*next, KESTREL_TRY(feed_->step(now, *download_)));
  if (standing() != before) history_.restart_pruning();
  if (standing() != before && completed() && context_.config.switch_lock) prune_at_ = now + kCommandsTurn;
  if (standing() != before && version_->ledger().in_out()) context_.installed.note(version_->ledger(), index_);
  if (download_ && completed() && !location_->origin.empty()) {
    const std::scoped_lock gate(location_->gate);
    location_->origin.clear();
    location_->snapshot.clear();
  }
  // The previous version is kept only while nothing needs its room.
  const bool cramped = !next && next.error().kind == Error::Kind::no_space && staging();
  if (cramped && make_room()) return now;
  return !next || *next <= now ? next : std::min(*next, prune(now));
}

Time Keeper::prune(Time now) {
  if (holding() == nullptr || (download_ && download_->install_unsynced())) return kNever;
  if (now < prune_at_) return prune_at_;
  // Pruning moves the times of shared files, by which the --on-complete command knows that they need no second reading.
  // But one that hangs must not keep the room from other bundles, any more than it keeps out its own next version.
  if (const auto& lock = context_.config.switch_lock; lock && download_ && completed() && lock->is_read(head()->name) &&
                                                      !(lock->is_free(head()->name) && context_.room.is_short()))
    return prune_at_ = now + kCommandsTurn;
  const bool complete = removal_ ? removal_->is_recorded() : holding()->completed();
  const Status committed = complete ? holding()->commit() : Status{};
  const Result<Time> next =
      committed ? history_.prune_step(now, version_->ledger(), index_, complete) : tl::unexpected(committed.error());
  if (next) return *next;
  if (std::exchange(prune_problem_, next.error().message) != next.error().message) {
    context_.outputs.notify(
        Remark{fmt::format("the files of an earlier version of {} stay for now: {}", head()->name, prune_problem_)});
  }
  return prune_at_ = now + kPruneRetry;
}

Status Keeper::drop_unfinished() { return saved_ ? history_.drop_unfinished(version_->ledger(), false) : Status{}; }

void Keeper::flush() {
  if (index_fetch_) index_fetch_->flush();
  if (holding() != nullptr) note(holding()->commit());
  prune_at_ = kLongAgo;
}

void Keeper::leave_bookmark() {
  if (holding() == nullptr || (problem_ && problem_->kind == Error::Kind::io)) return;
  records::leave_bookmark(context_.disk, context_.config.state, head().id(), holding()->bookmark());
}

// ---- Failures ----

void Keeper::note(const Status& status) {
  if (status) return;
  // A full disk is best told as the bytes that are still needed.
  const Status room = status.error().kind == Error::Kind::no_space && download_ ? download_->check_space() : Status{};
  const Error& error = room ? status.error() : room.error();
  // A version that this disk refuses, or that cannot even begin, must not stand in the way of other bundles.
  const bool hopeless = error.kind == Error::Kind::bad_input || version_->ledger().saved_bytes == 0;
  if (download_ && hopeless && error.kind != Error::Kind::no_space) download_->give_up_room();
  // Nothing is pruned meanwhile, so no other bundle may count on that.
  if (error.kind != Error::Kind::no_space && error.kind != Error::Kind::busy && !removal_) history_.restart_pruning();
  if (!problem_) retry_at_ = kNever;
  // A switch or a withdrawal may be held by one file after another.
  const bool names_files = error.kind == Error::Kind::busy || error.kind == Error::Kind::exists;
  const bool same = problem_ && problem_->kind == error.kind && !problem_->message.empty() &&
                    (!names_files || problem_->message == error.message);
  if (same && stage_ != Stage::refused) return;
  problem_ = error;
  context_.outputs.notify(Blocked{head().id(), problem_});
  if (holding() == nullptr && !head()->withdrawn) account_->set_complete(false);  // nothing has checked its files
  if (saved_) account_->record_problem(problem_->message);
  if (!saved_) context_.stuck.set(head(), problem_->message);
}

bool Keeper::make_room() {
  if (const auto bytes = context_.room.counted_on(head()->name).disk_bytes;
      std::exchange(spare_bytes_, bytes) != bytes) {
    download_->measure_again();
    if (problem_) problem_->message.clear();  // whose figures no longer hold
  }
  std::ignore = download_->check_space();
  if (is_on_record() && download_->make_room().value_or(false)) return true;
  // Where the disk refuses what the room has granted, nobody can tell how much is lacking.
  const bool state_is_full =
      !context_.room.holds_records() && context_.disk.free_bytes(context_.config.state).value_or(0) < kFullBelowBytes;
  const bool freed = history_.make_room(version_->ledger(), index_, !download_->is_refused() && !state_is_full);
  if (freed) download_->measure_again();
  return freed;
}

Status Keeper::recover() {
  return_to_place();
  // Somebody may have removed these.
  if (Status made = disk::make_folders(context_.disk, paths::workshop(context_.config.out)); !made) {
    // This closes the staged files, which would keep a drive that was pulled from being mounted afresh.
    if (saved_ && staging()) std::ignore = download_->commit();
    return made;
  }
  if (problem_->kind == Error::Kind::no_space && history_.drop_empty(version_->ledger()) && download_)
    download_->measure_again();
  KESTREL_TRY(version_->make_folder());
  if (problem_->kind == Error::Kind::no_space && is_on_record() && download_ && !download_->install_unsynced()) {
    make_room();
  }
  if (holding() != nullptr) KESTREL_TRY(holding()->recover());
  if (staging()) KESTREL_TRY(check_way(version_->ledger().in_out()));
  if (stage_ == Stage::indexing && index_fetch_->done() && find_seeds()) KESTREL_TRY(hold());
  return save_first();
}

void Keeper::unblock() {
  std::erase_if(withheld_, [&](std::uint32_t segment) { return !download_ || !download_->held().test(segment); });
  if (!withheld_.empty()) context_.outputs.notify(Held{head().id(), {withheld_.begin(), withheld_.end()}});
  withheld_.clear();
  problem_.reset();
  context_.outputs.notify(Blocked{head().id(), std::nullopt});
  account_->record_problem("");
}

}  // namespace kestrel::store
