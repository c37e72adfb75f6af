#include "store/patching/patches.hpp"

#include "bundle/stream.hpp"
#include "core/base/overloaded.hpp"
#include "store/records/patch_folder.hpp"
#include "store/records/paths.hpp"
#include "store/records/snapshot.hpp"
#include "store/shared/guarded.hpp"

namespace kestrel::store {
namespace {

constexpr std::size_t kHeardMax = 32;
constexpr std::uint32_t kFetchedToJudgePace = 4;
// A patch follows a version that was published here. It is looked for less often as the version ages.
constexpr Duration kLookEveryMin = 20ms;
constexpr int kAgePerLook = 20;
constexpr Duration kWeighRoomEvery = 10s;
constexpr std::uint64_t kFreeBytesMin = 1 << 20;

Status read_location(disk::FileSystem& disk, const std::shared_ptr<Location>& location, std::uint64_t offset,
                     ByteSpan out) {
  const std::shared_lock gate(location->gate);
  if (!location->snapshot.empty()) return records::read_snapshot(disk, location->snapshot, offset, out);
  if (!location->guard) return bundle::read_stream(disk, location->top, location->index->tree, offset, out);
  const auto read = [index = location->index, top = location->top, offset, size = out.size()](disk::FileSystem& own) {
    Bytes bytes(size);
    return bundle::read_stream(own, top, index->tree, offset, bytes) ? bytes : Bytes{};
  };
  const Bytes bytes = guarded(location->guard, disk, location->top, read).value_or(Bytes{});
  if (bytes.size() != out.size()) return failure(Error::Kind::io, "a seed cannot be read");
  std::ranges::copy(bytes, out.begin());
  return {};
}

}  // namespace

Patches::Patches(const Context& context, std::string bundle, Versions versions)
    : context_(context), bundle_(std::move(bundle)), versions_(std::move(versions)) {}

SavedPatch* Patches::find(const VersionId& patch) {
  const auto found = std::ranges::find(saved_, patch, [](const SavedPatch& one) { return one.head().id(); });
  return found == saved_.end() ? nullptr : &*found;
}

void Patches::hear(const bundle::SignedHead& head) {
  if (std::ranges::count(heard_, head.id(), &bundle::SignedHead::id) > 0) return;
  heard_.insert(std::ranges::find_if(heard_, [&](const auto& other) { return other.supersedes(head); }), head);
  if (heard_.size() > kHeardMax) heard_.erase(heard_.begin());
}

// ---- Inputs ----

void Patches::observe(const Notice& notice) {
  std::visit(Overloaded{
                 [&](const Opened& opened) {
                   if (!opened.target) return;
                   end_run();
                   target_ = {opened.head, kNever};
                   look_at_ = kLongAgo;
                   untidy_ = true;
                 },
                 [&](const Planned& planned) {
                   if (is_target(planned.version)) on_planned(planned);
                 },
                 [&](const Held& held) {
                   if (is_target(held.version)) std::ranges::for_each(held.segments, [&](auto at) { on_gained(at); });
                 },
                 [&](const Stored& stored) {
                   if (!is_target(stored.version) || putting_) return;
                   on_gained(stored.segment);
                   if (target_->fetched++ == 0) target_->first_fetched_at = now_;
                 },
                 [&](const Lost& lost) {
                   put_lost_ |= is_target(lost.version);
                   if (complete_ == lost.version) complete_.reset();
                 },
                 [&](const Completed& completed) { complete_ = completed.version, untidy_ = true; },
                 [&](const Watched& watched) {
                   if (!watched.sound && complete_ == watched.version) complete_.reset();
                 },
                 [&](const Blocked& blocked) {
                   if (is_target(blocked.version)) target_->blocked = blocked.reason.has_value();
                 },
                 [](const auto&) {},
             },
             notice);
}

void Patches::on_planned(const Planned& planned) {
  if (target_->lacking) end_run();
  Bitmap& lacking = target_->lacking.emplace(planned.held.size());
  for (auto at = planned.held.find(false); at < lacking.size(); at = planned.held.find(false, at + 1)) {
    if (!planned.local.test(at)) lacking.set(at);
  }
  target_->local = planned.local;
  if (run_) run_->on_planned(lacking);
  consider();
  for (SavedPatch& patch : saved_) {
    if (!patch.failed() && !(run_ && run_->uses(patch))) patch.want({});
  }
  untidy_ = true;
  tell(target_->awaits_answer);
}

void Patches::on_gained(std::uint32_t segment) {
  if (!target_->lacking || segment >= target_->lacking->size()) return;
  target_->lacking->set(segment, false);
  if (run_) run_->drop(segment);
}

bool Patches::handle(const Request& request) {
  if (const auto* heard = std::get_if<HearPatch>(&request)) {
    start();
    hear(heard->head);
    const VersionId& version = heard->head->patch->target;
    if (is_target(version)) target_->bytes_under_way = heard->bytes_under_way, target_->awaits_answer = true;
    consider();
    if (!is_target(version)) context_.outputs.notify(Deferred{version, false});
    if (is_target(version) && target_->lacking) tell(true);
    return true;
  }
  if (const auto* forgo = std::get_if<ForgoPatches>(&request)) {
    if (is_target(forgo->version)) end_run(), tell(true);
    return true;
  }
  return std::ranges::any_of(saved_, [&](SavedPatch& patch) { return patch.handle(request); });
}

bool Patches::doubt(const Server::Doubt& doubt) {
  SavedPatch* patch = find(doubt.version);
  if (patch != nullptr) patch->doubt(doubt.segment);
  return patch != nullptr;
}

// ---- Using patches ----

std::optional<PatchBase> Patches::find_base(const VersionId& version) const {
  const auto& others = context_.config.other_bases;
  if (const auto other = others.find(version); other != others.end()) return other->second;
  const std::shared_ptr<Location> location = context_.server.find(version);
  if (!location || !versions_.is_whole(version)) return std::nullopt;
  return PatchBase{location->index, std::bind_front(read_location, std::ref(context_.disk), location)};
}

PatchRun::Start Patches::describe_start(const Location& location) const {
  const Ledger& ledger = *versions_.target();
  const Bitmap& lacking = target_->lacking ? *target_->lacking : location.novel.value();
  Bitmap local(lacking.size());
  for (auto at = lacking.find(false); at < lacking.size(); at = lacking.find(false, at + 1))
    local.set(at, target_->lacking ? target_->local.test(at) : !ledger.held.test(at));
  PatchRun::Start start{location.index, lacking, local,
                        std::max(ledger.saved_bytes - ledger.decoded_bytes, target_->bytes_under_way)};
  start.unfinished_bytes = versions_.unfinished_bytes();
  if (target_->fetched >= kFetchedToJudgePace) {
    start.seconds_left = to_seconds(now_ - target_->first_fetched_at) * start.lacking.count() / (target_->fetched - 1);
  }
  return start;
}

void Patches::consider() {
  const Ledger* ledger = versions_.target();
  if (run_ || !target_ || ledger == nullptr || !is_target(ledger->head.id())) return;
  // An update's stick has no other way to repair a drive that has gone back to its base.
  if (ledger->whole() && (ledger->place != Place::staged || context_.config.other_bases.empty())) return;
  if (target_->lacking && (target_->lacking->count() == 0 || !context_.server.find(ledger->head.id()))) return;
  const std::vector<bundle::SignedHead> chain = records::find_chain(
      heard_, ledger->head.id(), [&](const VersionId& version) { return find_base(version).has_value(); });
  std::uint64_t cost = 0, spared = 0;
  for (const bundle::SignedHead& head : chain) {
    const SavedPatch* open = find(head.id());
    cost += open != nullptr ? open->bytes_missing() : head->total_bytes;
    spared += head->patch->spared_bytes;
  }
  if (chain.empty() || !PatchRun::may_pay(cost + target_->bytes_under_way, spared)) return;
  const std::shared_ptr<Location> location = context_.server.find(ledger->head.id());
  std::vector<SavedPatch*> patches;
  for (const bundle::SignedHead& head : chain) {
    SavedPatch* open = find(head.id());
    patches.push_back(open != nullptr ? open : &saved_.emplace_back(context_, head, std::nullopt));
    if (open == nullptr) patches.back()->want_opening(0);
  }
  if (!location || !(target_->lacking || location->novel)) return;  // their tables come beside the version's own index
  PatchRun::Start start = describe_start(*location);
  start.base_is_watched = chain.size() == 1 && complete_ == chain.front()->patch->base;
  run_.emplace(context_, std::move(patches), find_base(chain.front()->patch->base).value(), std::move(start),
               std::bind_front(&Patches::put, this));
  target_->tried = true;
  if (target_->lacking) run_->on_planned(*target_->lacking);
}

void Patches::put(const patch::Applier::Made& made) {
  putting_ = true, put_lost_ = false;
  versions_.put({target_->head.id(), made.segment, made.plain, made.fingerprint});
  putting_ = false;
  if (!put_lost_) context_.outputs.notify(Held{target_->head.id(), {made.segment}});
}

void Patches::end_run() {
  if (!run_) return;
  run_->end();
  run_.reset();
  untidy_ = true;
}

void Patches::tell(bool always) {
  const bool deferred = run_ && run_->defers();
  const std::optional<std::uint64_t> bytes = deferred ? run_->bytes_to_fetch() : std::nullopt;
  if (!always && deferred == target_->deferred && bytes == target_->told_bytes) return;
  context_.outputs.notify(Deferred{target_->head.id(), target_->deferred = deferred, target_->told_bytes = bytes});
}

// ---- Keeping patches ----

void Patches::start() {
  if (std::exchange(started_, true)) return;
  load();
  sweep();
  consider();  // the target may have been planned already
}

void Patches::load() {
  const Config& config = context_.config;
  for (records::PatchIndex& found :
       records::read_patch_indexes(context_.disk, config.state, bundle_, config.publisher)) {
    if (find(found.head.id()) != nullptr) continue;
    hear(found.head);
    saved_.emplace_back(context_, found.head, std::move(found.index));
    untidy_ = true;
  }
}

// What a crash or damage has left: scratch, and folders whose index is lost. `publish` moves only whole ones here.
void Patches::sweep() {
  const std::string folder = paths::patches(context_.config.state, bundle_);
  for (const std::string& name : list_strangers()) {
    const auto found = records::read_patch_index(context_.disk, disk::join(folder, name), context_.config.publisher);
    if (!found && found.error().kind != Error::Kind::io)
      std::ignore = disk::remove_tree(context_.disk, disk::join(folder, name));
  }
}

std::vector<std::string> Patches::list_strangers() const {
  std::vector<std::string> names;
  for (disk::Entry& entry :
       context_.disk.list(paths::patches(context_.config.state, bundle_)).value_or(std::vector<disk::Entry>{})) {
    const auto is_it = [&](const SavedPatch& patch) { return paths::short_id(patch.head()) == entry.name; };
    if (std::ranges::none_of(saved_, is_it)) names.push_back(std::move(entry.name));
  }
  return names;
}

Time Patches::look_for_own(Time now) {
  const Ledger* ledger = versions_.target();
  const auto leads_there = [&](const bundle::SignedHead& head) { return is_target(head->patch->target); };
  if (!target_ || ledger == nullptr || (ledger->place != Place::published && ledger->origin.empty()) ||
      ledger->head->ancestry.marks.empty() || ledger->head->withdrawn || std::ranges::any_of(heard_, leads_there)) {
    return kNever;
  }
  target_->opened_at = std::min(target_->opened_at, now);
  if (now < look_at_) return look_at_;
  if (!list_strangers().empty()) load();
  look_at_ = now + std::max(kLookEveryMin, (now - target_->opened_at) / kAgePerLook);
  return now;
}

void Patches::remove_if(const std::function<bool(const SavedPatch&)>& unwanted) {
  saved_.remove_if([&](SavedPatch& patch) {
    if (!unwanted(patch)) return false;
    if (run_ && run_->uses(patch)) end_run();
    patch.remove();
    return true;
  });
}

void Patches::tidy() {
  std::vector<bundle::SignedHead> heads;
  std::ranges::transform(saved_, std::back_inserter(heads), &SavedPatch::head);
  std::ranges::sort(heads, [](const auto& a, const auto& b) { return b.supersedes(a); });
  const std::vector<bundle::SignedHead> outdated = records::outdated_patches(heads, *target_->head);
  remove_if([&](const SavedPatch& patch) {
    if (run_ && run_->uses(patch)) return false;
    // Neighbours would wait in vain for the rest of one that this peer has done without.
    // One that leads further only waits, during a repair or while nobody holds the newest version.
    const bool declined = complete_ == target_->head.id() && patch.head()->number <= target_->head->number &&
                          2 * patch.bytes_missing() > patch.head()->total_bytes;
    return declined || patch.awaits_index() ||
           std::ranges::count(outdated, patch.head().id(), &bundle::SignedHead::id) > 0;
  });
  const std::string folder = paths::patches(context_.config.state, bundle_);
  if (target_->head->withdrawn && context_.disk.stat(folder) && disk::remove_tree(context_.disk, folder))
    std::ignore = context_.disk.sync_folder(disk::parent_of(folder));
}

// A complete version is looked over every few seconds, so this needs no timer of its own.
bool Patches::must_make_room(Time now) {
  Need taken;
  for (const SavedPatch& patch : saved_) taken.disk_bytes += patch.head()->total_bytes - patch.bytes_missing();
  const Ledger* ledger = versions_.target();
  const bool in_use = ledger != nullptr && !ledger->whole() && !ledger->held.all();
  spare_.offer(in_use ? Room::Spare::Kind::patches_in_use : Room::Spare::Kind::patches, taken);
  if (spare_.called_for()) return true;
  if (saved_.empty() || now < weigh_room_at_) return false;
  weigh_room_at_ = now + kWeighRoomEvery;
  return context_.disk.free_bytes(context_.config.state).value_or(kFreeBytesMin) < kFreeBytesMin;
}

Time Patches::step(Time now, bool keeper_idle) {
  now_ = now;
  start();
  Time next = look_for_own(now);
  for (SavedPatch& patch : saved_) next = std::min(next, patch.step(now));
  const Ledger* ledger = versions_.target();
  // These are forgotten too, or they would be opened again at once.
  remove_if([&, cramped = must_make_room(now)](const SavedPatch& patch) {
    const bool is_withdrawn =
        ledger != nullptr && ledger->head.is_trusted() && patch.head()->number < ledger->head->floor;
    const bool goes = cramped || is_withdrawn || patch.failed();
    if (goes) std::erase_if(heard_, [&](const auto& head) { return head.id() == patch.head().id(); });
    return goes;
  });
  if (run_ && (ledger == nullptr || !is_target(ledger->head.id()))) end_run();
  // Once the link has proved the quicker way, its segments go first.
  if (run_ && !target_->blocked && (run_->defers() || keeper_idle)) next = std::min(next, run_->step(now));
  if (run_ && (run_->done() || (target_->lacking && target_->lacking->count() == 0))) end_run();
  if (!target_) return next;
  tell(false);
  if (!target_->lacking && !target_->tried) consider();
  if ((target_->lacking || target_->head->withdrawn) && std::exchange(untidy_, false)) tidy();
  return next;
}

void Patches::flush() {
  for (SavedPatch& patch : saved_) patch.flush();
}

}  // namespace kestrel::store
