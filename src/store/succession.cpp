#include "store/succession.hpp"

#include "bundle/audience.hpp"
#include "bundle/names.hpp"
#include "bundle/target.hpp"
#include "net/trust/records.hpp"
#include "store/found_trees.hpp"
#include "store/records/packet_log.hpp"
#include "store/records/paths.hpp"
#include "store/records/protests.hpp"
#include "store/shown_head.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kRecordAgainAfter = 1s;  // a failure
constexpr Duration kReadDriveEvery = 1s;    // while the target is blocked
constexpr Duration kWatchAtLeastEvery = 100ms;
constexpr Duration kOutageKeepsRoom = 10min;
constexpr int kFruitlessTurnsMax = 8;

}  // namespace

std::vector<const Ledger*> Succession::ledgers() const {
  std::vector<const Ledger*> all;
  if (keeper_.ledger() != nullptr) all.push_back(keeper_.ledger());
  for (const auto& version : history_.versions()) all.push_back(&version->ledger());
  return all;
}

const Ledger& Succession::newest() const {
  return *std::ranges::max(ledgers(), [](const Ledger* a, const Ledger* b) { return b->head.supersedes(a->head); });
}

bool Succession::is_target(const VersionId& version) const {
  return keeper_.ledger() != nullptr && keeper_.ledger()->head.id() == version;
}

bool Succession::is_whole(const VersionId& version) const {
  const SavedVersion* found = history_.find(version);
  return found != nullptr && found->ledger().whole();
}

std::uint64_t Succession::unfinished_bytes() const {
  std::uint64_t bytes = 0;
  for (const SavedVersion* version : history_.unfinished(*target())) bytes += version->ledger().decoded_bytes;
  return bytes;
}

bool Succession::is_retired(const bundle::SignedHead& head) const {
  return trust_ && head.validity(*trust_) == trust::Validity::retired;
}

// ---- Choosing the target ----

void Succession::add(std::vector<Ledger> found) {
  std::vector<bundle::SignedHead> published;
  for (Ledger& ledger : found) {
    if (ledger.place == Place::published) published.push_back(ledger.head);
    history_.add(std::make_unique<SavedVersion>(context_.disk, context_.config.state, std::move(ledger)));
  }
  for (const bundle::SignedHead& head : published) tell_if_overtaken(head);
  choose([](const Ledger& ledger) { return !ledger.waiting; });
}

void Succession::tell_if_overtaken(const bundle::SignedHead& published) const {
  const Ledger& winner = newest();
  if (!published.is_trusted() || winner.place == Place::published || !winner.origin.empty()) return;
  if (winner.head->ancestry.has(published.id())) return;  // whoever signed it knew this one, and meant to replace it
  context_.outputs.notify(Remark{fmt::format(
      "the fleet already has a version {} of {}, which wins over the version {} that was published here. To send "
      "those files after all, publish them again",
      winner.head->number, published->name, published->number)});
}

void Succession::learn(const bundle::SignedHead& head) {
  if (is_target(head.id()) || history_.find(head.id()) != nullptr) return;
  // The peer saves its protests too, but the loser's record might be gone by then.
  const auto is_rival = [&](const Ledger* it) { return !bundle::rivalries(head, {&it->head, 1}).empty(); };
  if (std::ranges::any_of(ledgers(), is_rival))
    std::ignore = records::note_protests(context_.disk, context_.config.state, context_.config.publisher, {&head, 1});
  history_.add(std::make_unique<SavedVersion>(context_.disk, context_.config.state,
                                              Ledger::empty(context_.config.publisher, head)));
}

// Whoever can write the output folder could sign a head with a key of their own, so one of an unknown key must wait.
// And the folder may be a copy of another machine's.
bool Succession::heeds(const bundle::SignedHead& head) const {
  if (!trust_ || head.validity(*trust_) == trust::Validity::early || is_retired(head)) return false;
  const crypto::PublicKey id = records::read_own_id(context_.disk, context_.config.state).value_or(crypto::PublicKey{});
  return bundle::Choice(context_.config.machine, id, {}).takes(head);
}

bool Succession::learn_shown_head(const std::string& name) {
  const auto shown = read_shown_head(context_.disk, context_.config, name);
  const std::optional<bundle::SignedHead> head = shown.value_or(std::nullopt);
  if (!head || is_whole(head->id())) return shown.has_value();
  if (is_retired(*head)) {  // nobody will offer it, so its files cannot be checked
    learn(*head);
    Account(context_, *history_.find(head->id()))
        .set_place(Place::installed, paths::installed(context_.config.out, *head));
    choose([&](const Ledger& ledger) { return &ledger == keeper_.ledger(); }, mended_);
    return true;
  }
  if (target() == nullptr || !heeds(*head)) return true;
  shown_ = head;
  const bool is_later = head->supersedes(target()->head);
  if (is_later) {
    context_.outputs.notify(
        Remark{fmt::format("the output folder has version {} of {}, so version {} does not take its place",
                           (*head)->number, name, target()->head->number)});
    learn(*head);
  }
  const VersionId wanted = is_later ? head->id() : target()->head.id();
  if (learn_shown_tree(*head) || is_later) choose([&](const Ledger& ledger) { return ledger.head.id() == wanted; });
  return true;
}

bool Succession::learn_shown_tree(const bundle::SignedHead& head) {
  const std::string path = paths::installed(context_.config.out, head);
  const auto is_ahead = [&](const Ledger* it) {
    if (it->head.id() != head.id())
      return bundle::withdraws(it->head, head) || (it->whole() && it->head.supersedes(head));
    return it->whole() || it->place != Place::staged || (!it->path.empty() && it->path != path);
  };
  const std::optional<Home> home = records::linked_home(context_.disk, path, head->name).value_or(std::nullopt);
  if (!home || !home->is_of(head.id()) || std::ranges::any_of(ledgers(), is_ahead)) return false;
  learn(head);
  release_target();  // whose plan did not count on that tree
  take_installed_tree(context_, *history_.find(head.id()), *home);
  lender_.hand_over(head.id());
  unsaved_.insert(head.id());
  return true;
}

// Every staged tree is to have a ledger that counts all of it, so that a correction takes its bytes before its room.
void Succession::learn_staged_trees() {
  const std::size_t known = history_.versions().size();
  for (const MarkedTree& tree : list_never_installed(context_, target()->head->name)) {
    const auto is_indexed = [&](const Ledger* it) {
      return paths::staged(context_.config.out, it->head) == tree.top && (it->indexed || it->whole());
    };
    if (std::ranges::any_of(ledgers(), is_indexed)) continue;
    const Description description = read_description(context_.disk, tree.mark);
    const auto head = bundle::SignedHead::parse_any_signer(description.head, context_.config.publisher);
    // A power cut may have brought back a tree that was removed with its ledger.
    const auto ends_it = [&](const Ledger* it) {
      return bundle::withdraws(it->head, *head) || (it == target() && it->in_out() && it->head.supersedes(*head));
    };
    if (!head || paths::staged(context_.config.out, *head) != tree.top || !heeds(*head) ||
        std::ranges::any_of(ledgers(), ends_it))
      continue;
    learn(*head);
    take_index(context_, is_target(head->id()) ? *in_keeping_ : *history_.find(head->id()), description);
    if (!is_target(head->id())) unsaved_.insert(head->id());
  }
  for (const auto& version : history_.versions()) {
    const VersionId& id = version->head().id();
    if (version->ledger().place == Place::staged && !history_.withdrawn(version->ledger(), *target()) &&
        take_staged_tree(context_, history_, *version))
      unsaved_.insert(id);
    if (!unsaved_.contains(id)) continue;
    lender_.lend(*version, *target());  // or the store would take its new ledger for a publication
    record_at_ = kLongAgo;
  }
  if (history_.versions().size() > known) choose([&](const Ledger& ledger) { return &ledger == target(); }, mended_);
}

// Another drive may have come whenever the target has met trouble.
void Succession::read_drive(Time now) {
  if (now < read_drive_at_ || !trust_ || target() == nullptr || !keeper_.ready() || target()->served_in_place()) return;
  if (!learn_shown_head(target()->head->name) || target() == nullptr || !keeper_.ready()) return;
  read_drive_at_ = keeper_.is_blocked() ? now + kReadDriveEvery : kNever;
  if (!std::exchange(knows_staged_trees_, true)) learn_staged_trees();
}

Status Succession::check_not_behind() {
  const bundle::SignedHead& own = target()->head;
  const std::string path = paths::installed(context_.config.out, own);
  const std::optional<Home> home = KESTREL_TRY(records::linked_home(context_.disk, path, own->name));
  if (home && home->is_of(own.id())) return {};
  const auto read = read_shown_head(context_.disk, context_.config, own->name);
  if (!read && home && !home->adopted && home->number < own->number) return {};
  const auto shown = KESTREL_TRY(read);
  if (!shown) return {};
  // A replacement that this machine has not heard of may have voided the target, whatever its number.
  const bool tells_of_replacement =
      trust_ && (*shown)->basis.replacements > std::max(trust_->basis().replacements, own->basis.replacements);
  if (!tells_of_replacement && !shown->supersedes(own)) return {};
  // It cannot be adopted yet, but it may be sound, and this machine the one that is behind.
  if (trust_ && shown->validity(*trust_) == trust::Validity::early) {
    return failure(Error::Kind::busy,
                   "the output folder has version {}, by a key that this machine has not heard of. Let it meet the "
                   "fleet. If that version is not the fleet's, remove {}",
                   (*shown)->number, bundle::shown(home ? home->folder : path));
  }
  if (!heeds(*shown)) return {};
  return failure(Error::Kind::busy, "the output folder has version {}, which is later", (*shown)->number);
}

bool Succession::weigh_again() {
  std::vector<std::unique_ptr<SavedVersion>> others;
  std::vector<bundle::SignedHead*> heads;
  bool changed = false;
  const auto weigh = [&](SavedVersion& version) {
    changed |= trust_ && version.edit().weigh(*trust_);
    heads.push_back(&version.edit().head);
  };
  if (in_keeping_ != nullptr) weigh(*in_keeping_);
  for (const VersionId& id : history_.ids()) weigh(*others.emplace_back(history_.take(id)));
  bundle::SignedHead::spread_doubt(heads);
  for (auto& version : others) history_.add(std::move(version));  // in their new order
  return changed;
}

void Succession::take(const Trust& news) {
  trust_ = news.records;
  read_drive_at_ = kLongAgo;
  knows_staged_trees_ = false;
  if (shown_) shown_->weigh(*trust_);
  if (weigh_again()) choose([&](const Ledger& ledger) { return &ledger == keeper_.ledger(); }, mended_);
}

void Succession::choose(const Test& obtainable, const std::optional<VersionId>& mending) {
  weigh_again();
  std::vector<bundle::Candidate> candidates;
  for (const Ledger* ledger : ledgers()) {
    // One that has been installed may have lost its files or its record since.
    const bool is_here = ledger->in_out() && ledger->path == paths::installed(context_.config.out, ledger->head);
    const auto came_after = [&](const Ledger* other) {
      const bool is_behind_out = shown_ && shown_->supersedes(ledger->head);
      const bool is_mended = mending == other->head.id() && other->in_out();
      return other->head.supersedes(ledger->head) &&
             (is_behind_out || is_mended || (other->proven_ns != 0 && !is_here));
    };
    if (std::ranges::any_of(ledgers(), came_after)) continue;
    const bool to_mend = mending == ledger->head.id() && ledger->in_out();
    candidates.push_back({&ledger->head, ledger->whole() && !to_mend, obtainable(*ledger), ledger == keeper_.ledger()});
  }
  const VersionId chosen = bundle::choose_target(candidates).id();
  record_at_ = kLongAgo;
  history_.restart_pruning();
  quarantine_.review();
  if (!newest().head.is_trusted()) {
    if (const Ledger* target = keeper_.ledger()) context_.outputs.notify(Lost{target->head.id(), {}, false});
    release_target();
    lender_.close_all_but({chosen});
    if (newest().was_published_here() || bundle::Choice({}, {}, context_.config.only).asks_for(newest().head->name))
      lender_.lend(*history_.find(chosen), newest());  // so that the Node can say why the bundle is missing
    return;
  }
  if (is_target(chosen)) return;
  keep_room(history_.find(chosen)->ledger());
  mended_ = mending == chosen && history_.find(chosen)->ledger().in_out() ? mending : std::nullopt;
  release_target();
  lender_.hand_over(chosen);
  unsaved_.erase(chosen);
  in_keeping_ = history_.find(chosen);
  read_drive_at_ = kLongAgo;
  knows_staged_trees_ = false;
  keeper_.begin(history_.take(chosen));
}

// Only its index could tell how many files it shares, so this counts on none. The installed version gives its room back
// to whichever replaces it.
bool Succession::would_crowd_out(const bundle::SignedHead& later) const {
  const bundle::SignedHead& own = target()->head;
  if (context_.disk.frees_late(context_.config.out)) std::ignore = context_.whole_sync.sync(context_.config.out);
  const Ledger* installed = history_.installed_before(own);
  const auto fits = [&](std::uint64_t given_back) {
    const Need need{.disk_bytes = later->total_bytes - std::min(later->total_bytes, given_back)};
    return Room::Reservation(context_.room).would_fit(later, need, false);
  };
  const std::uint64_t installed_bytes = installed != nullptr ? installed->head->total_bytes : 0;
  const auto log_bytes = [&](const bundle::SignedHead& head) {
    const std::string folder = paths::version(context_.config.state, head.id());
    return context_.room.holds_records() ? records::PacketLog::size_in(context_.disk, folder) : 0;
  };
  std::uint64_t handed_on = own->total_bytes + log_bytes(own) + unfinished_bytes();
  for (const SavedVersion* version : history_.unfinished(*target())) handed_on += log_bytes(version->head());
  return !fits(installed_bytes) && fits(handed_on);
}

// An unfinished version hands its bytes and its room to a correction, and an installed one cannot. Only a few targets
// in a row give way with no more saved than an earlier one had, so that no pace of versions can starve the machine.
void Succession::keep_for_later(const bundle::SignedHead& head) {
  learn(head);
  const Ledger* own = target();
  if (own != nullptr && own->saved_bytes > gave_way_at_bytes_) fruitless_turns_ = 0;
  const bool gives_way = own != nullptr && !own->whole() && fruitless_turns_ < kFruitlessTurnsMax &&
                         head.supersedes(own->head) && would_crowd_out(head);
  if (gives_way) gave_way_at_bytes_ = std::max(gave_way_at_bytes_, own->saved_bytes), ++fruitless_turns_;
  choose([&](const Ledger& ledger) { return &ledger == own || (gives_way && ledger.head.id() == head.id()); }, mended_);
}

void Succession::release_target() {
  in_keeping_ = nullptr;
  const bool opened = keeper_.ready(), completed = keeper_.completed();
  if (Keeper::Released old = keeper_.release(); old.version) {
    if (old.proof) {
      sentry_.emplace(context_, old.version->ledger(), old.location->index, std::move(old.proof));
      watched_ = old.version->head().id();
      unrecorded_ = false;
    }
    if (opened) lender_.inherit(*old.version, std::move(old.location));
    const Ledger& ledger = old.version->ledger();
    if (ledger.whole() && !ledger.in_out() && completed) {  // nothing watches files that were served in place
      context_.outputs.notify(Watched{ledger.head.id(), ledger.head, false});
    }
    history_.add(std::move(old.version));
    if (ledger.place == Place::published) tell_if_overtaken(ledger.head);
  }
}

void Succession::keep_room(const Ledger& next) {
  const Ledger* target = keeper_.ledger();
  const bool is_correction = target != nullptr && next.head.supersedes(target->head) && !next.whole() &&
                             !next.head->withdrawn && paused_ != next.head.id();
  is_correction ? resumed_room_.take_over(target->head.id(), next.head) : resumed_room_.release();
  if (target == nullptr && !next.whole() && next.saved_bytes > 0)
    resumed_room_.expect(next.head, next.head->total_bytes - next.decoded_bytes);
  if (paused_ == next.head.id()) return;
  if (target == nullptr || !next.in_out() || !target->head.supersedes(next.head)) {
    paused_.reset();
    return paused_room_.reset();
  }
  paused_ = target->head.id();
  if (!paused_room_) paused_room_.emplace(context_.room);
  paused_room_->take_over(*paused_, target->head);
}

// An installed version cannot make room. So an older one that stands in must leave enough for the rest of the newest,
// unless that has been away so long that any files are better than none.
void Succession::keep_room_in_outage(Time now) {
  const Ledger& last = newest();
  if (last.saved_bytes > std::exchange(newest_saved_bytes_, last.saved_bytes)) gained_at_ = now;
  if (&last == target() || target()->whole() || last.saved_bytes == 0 || gained_at_ < now - kOutageKeepsRoom)
    return outage_room_.reset();
  if (outage_room_) return;
  outage_room_.emplace(context_.room)
      .expect(last.head, last.head->total_bytes - last.decoded_bytes, context_.room.priority_of(target()->head));
}

void Succession::serve_from(const ServeFrom& request) {
  const VersionId& id = request.head.id();
  learn(request.head);
  const Ledger& known = is_target(id) ? *keeper_.ledger() : history_.find(id)->ledger();
  if (known.place == Place::published && known.path == request.path) return;
  if (known.in_out() && (known.origin == request.path || paths::overlap(request.path, known.path))) return;
  const std::unique_ptr<SavedVersion> old = is_target(id) ? keeper_.release().version : history_.take(id);
  Ledger moved = Ledger::published(context_.config.publisher, request.head, request.path);
  if (old->ledger().in_out()) {  // that copy stays, and is mended from the new place
    moved = old->ledger();
    moved.origin = request.path;
  }
  lender_.hand_over(id);
  unsaved_.insert(id);
  context_.originals.add_publication(request.head, request.path);
  add({std::move(moved)});
}

bool Succession::handle(const Request& request) {
  const auto aim_at = [&](const bundle::SignedHead& head) {
    learn(head);
    choose([&](const Ledger& ledger) { return ledger.head.id() == head.id(); }, head.id());
  };
  const Ledger* target = keeper_.ledger();
  if (const auto* adopt = std::get_if<Adopt>(&request)) {
    if (target == nullptr || adopt->head.supersedes(target->head)) aim_at(adopt->head);
  } else if (const auto* fall_back = std::get_if<FallBack>(&request)) {
    aim_at(fall_back->head);
  } else if (const auto* remember = std::get_if<Remember>(&request);
             remember != nullptr && is_retired(remember->head)) {
    learn_shown_head(remember->head->name);
  } else if (remember != nullptr) {
    keep_for_later(remember->head);
  } else if (const auto* trust = std::get_if<Trust>(&request)) {
    take(*trust);
  } else if (const auto* serve = std::get_if<ServeFrom>(&request)) {
    serve_from(*serve);
  } else if (const auto* again = std::get_if<ReadAgain>(&request)) {
    questioned_ = again->version;
  } else if (const auto* pin = std::get_if<Pin>(&request)) {
    pinned_.erase(pin->version);
    if (pin->pinned) pinned_.insert(pin->version);
  } else {
    return keeper_.handle(request);
  }
  return true;
}

void Succession::doubt(const Server::Doubt& doubt) {
  if (keeper_.ledger() == nullptr) return;
  if (sentry_ && watched_ == doubt.version) sentry_->doubt(doubt.segment);
  is_target(doubt.version) ? keeper_.doubt(doubt.segment) : lender_.doubt(doubt, *keeper_.ledger());
}

// ---- The other versions ----

Status Succession::record_others() {
  const bundle::SignedHead& target = keeper_.ledger()->head;
  for (const auto& version : history_.versions()) {
    const Ledger& ledger = version->ledger();
    const bool waits = ledger.head.supersedes(target);
    // The target may turn out to have no holder, so packets stay for as long as the peer could go back to them.
    const bool in_play = waits || (!keeper_.ledger()->whole() && bundle::may_precede(ledger.head, target));
    const std::uint64_t packet_bytes = in_play ? 0 : ledger.saved_bytes - ledger.decoded_bytes;
    if ((waits && !ledger.waiting) || packet_bytes > 0) unsaved_.insert(ledger.head.id());
    if (!unsaved_.contains(ledger.head.id())) continue;

    lender_.lend(*version, *keeper_.ledger());  // the Node hears only of versions that are open
    Account account(context_, *version);
    account.set_waiting(waits);
    account.discard(packet_bytes, fmt::format("the packets of unfinished segments are of no use to version {}, which "
                                              "replaces this one",
                                              target->number));
    account.forget_packets(packet_bytes);
    if (Status saved = account.save(); !saved) {
      if (waits) context_.stuck.set(ledger.head, saved.error().message);
      return saved;
    }
    version->close();
    if (!in_play) KESTREL_TRY(records::PacketLog::remove(context_.disk, version->folder()));
    unsaved_.erase(ledger.head.id());
  }
  return keeper_.drop_unfinished();
}

// The peer may yet fall back on that version, and its progress must not then have fallen unannounced.
void Succession::announce_loss(const SavedVersion& version, std::uint64_t bytes, const std::string& reason) {
  const Ledger& ledger = version.ledger();
  if (!bundle::may_precede(ledger.head, newest().head)) return;
  lender_.lend(version, *keeper_.ledger());
  context_.outputs.notify(Discarded{ledger.head.id(), bytes, reason});
}

void Succession::lend_others() {
  const bundle::SignedHead& last = newest().head;
  const std::vector<std::string>& seeds = context_.config.seed_from;
  std::set<VersionId> lent, kept;
  bool has_whole = keeper_.ledger()->in_out() || keeper_.completed();
  for (const auto& version : history_.versions()) {
    const Ledger& ledger = version->ledger();
    const VersionId& id = ledger.head.id();
    const bool latest_whole = ledger.whole() && !std::exchange(has_whole, true);
    if (id != last.id() && !bundle::may_precede(ledger.head, last)) continue;
    if (ledger.place == Place::seed && std::ranges::count(seeds, ledger.path) == 0) continue;
    // While the later versions are for a few machines, the others still need this one.
    const auto replaces_it = [&](const Ledger* other) { return bundle::replaces(other->head, ledger.head); };
    if (pinned_.contains(id) || (ledger.whole() && std::ranges::none_of(ledgers(), replaces_it))) kept.insert(id);
    const bool paused = ledger.waiting && ledger.saved_bytes > 0 && ledger.head.supersedes(keeper_.ledger()->head);
    if (id != last.id() && !latest_whole && !paused && !kept.contains(id)) continue;
    lent.insert(id);
    lender_.lend(*version, *keeper_.ledger());
  }
  lender_.close_all_but(lent);
  history_.keep(std::move(kept));
}

Time Succession::watch_installed(Time now) {
  const Ledger& target = *keeper_.ledger();
  const Ledger* ledger = target.in_out() || keeper_.completed() ? nullptr : history_.installed_before(target.head);
  if (ledger == nullptr || !ledger->head.is_trusted() || history_.withdrawn(*ledger, target)) {
    sentry_.reset();
    watched_.reset();
    return kNever;
  }
  const VersionId& id = ledger->head.id();
  if (std::exchange(watched_, id) != id) {
    sentry_.reset();
    unrecorded_ = false;
    if (auto index = history_.index_of(*ledger)) sentry_.emplace(context_, *ledger, std::move(index));
    if (!sentry_) context_.outputs.notify(Watched{id, ledger->head, false});
  }
  if (!sentry_) return kNever;
  const Time next = sentry_->step(now);
  if (const auto segment = sentry_->failed()) lender_.doubt({id, *segment}, target);
  if ((unrecorded_ || sentry_->contradicts(*ledger)) && now >= record_findings_at_) {
    SavedVersion& version = *history_.find(id);
    lender_.lend(version, target);  // the Node hears only of versions that are open
    unrecorded_ = !sentry_->record(version);
    if (unrecorded_) record_findings_at_ = now + kRecordAgainAfter;
  }
  return next;
}

// A finding that the peer shares ends when the ledger has it.
void Succession::end_refuted_finding() {
  if (!questioned_) return;
  if (is_target(*questioned_) ? keeper_.proves_sound() : sentry_ && watched_ == questioned_ && sentry_->proves_sound())
    records::set_found_flawed(context_.disk, context_.config.state, *std::exchange(questioned_, {}), false);
}

Time Succession::hide_untrusted(Time now) {
  if (!trust_ || history_.versions().empty()) return kNever;
  return quarantine_.step(now, target() != nullptr ? *target() : history_.versions().front()->ledger(), *trust_);
}

Time Succession::step(Time now) {
  read_drive(now);
  const Time hide_at = hide_untrusted(now);
  if (target() == nullptr) return hide_at;
  // The target's first pages are asked for before these syncs.
  if (keeper_.ready() && now >= record_at_) record_at_ = record_others() ? kNever : now + kRecordAgainAfter;
  if (record_at_ != kLongAgo) lend_others();
  keep_room_in_outage(now);
  end_refuted_finding();
  const bool was_completed = keeper_.completed(), was_blocked = keeper_.is_blocked();
  const bool was_whole = keeper_.ledger()->whole();
  const std::size_t versions = history_.versions().size();
  Time next = std::min({keeper_.step(now), lender_.step(now, *keeper_.ledger()), record_at_, hide_at});
  if ((was_completed && !keeper_.completed()) || was_blocked != keeper_.is_blocked()) read_drive_at_ = kLongAgo;
  if (keeper_.completed()) gave_way_at_bytes_ = 0, fruitless_turns_ = 0;
  if (keeper_.is_refused() || keeper_.ledger()->whole()) resumed_room_.release();
  if (keeper_.completed() && !was_completed) note_shown_head(context_, *keeper_.ledger());
  // An update that is served in place after all does not renew its reservation.
  if (paused_ && is_target(*paused_) && keeper_.ledger()->served_in_place()) paused_room_.reset();
  if (keeper_.ledger()->whole() != was_whole && versions > 0) next = record_at_ = now;
  // The target comes first, but however busy that keeps the disk, the installed version gets a turn now and then.
  if (next > now || now - kWatchAtLeastEvery >= watched_at_) {
    watched_at_ = now;
    next = std::min(next, watch_installed(now));
  }
  return keeper_.completed() != was_completed || history_.versions().size() != versions ? now : next;
}

bool Succession::close_step(Time now, Pruning pruning) {
  hide_untrusted(now);
  if (keeper_.ledger() == nullptr) return false;
  if (!keeper_.ready()) keeper_.step(now);
  if (std::exchange(record_at_, kNever) != kNever) std::ignore = record_others();
  keeper_.flush();
  if (pruning == Pruning::leave) {
    keeper_.leave_bookmark();
    if (sentry_ && !is_target(*watched_)) sentry_->leave_bookmark();
    return false;
  }
  pinned_.clear();
  lend_others();
  return keeper_.prune(now) <= now;
}

}  // namespace kestrel::store
