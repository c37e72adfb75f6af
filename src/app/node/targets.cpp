#include "app/node/targets.hpp"

#include "app/node/patching.hpp"

namespace kestrel::node {
namespace {

// A version of which nothing has come for this long, and that no neighbour holds whole, cannot be had for now.
constexpr Duration kStarvedAfter = 10s;
// One that no neighbour even names is not worth waiting for that long, if there is a newer one.
constexpr Duration kUnnamedPatience = 3s;
// An older version that the store cannot finish keeps the newest from another try for this long.
constexpr Duration kBlockedPatience = 1min;
constexpr Duration kRetryGapMin = 30s;
// A repair of the installed version gets this long, and then the newest gets another try.
constexpr Duration kMendingLasts = 10min;
// It interrupts an update that can be had only if it is this many times smaller, and for at most that share of the
// time, which includes the search of local files with which the update begins again.
constexpr int kMendingShare = 4;
// The update may replace all that the repair fetches, so that is at most one part in this many of its own fetch.
constexpr int kMendingBytesShare = 25;
constexpr Duration kMendingGapMin = 1min;
// A version is kept for this long after a neighbour's last request, which outlasts a short cut or a restart.
constexpr Duration kPinLasts = 20s;
constexpr std::size_t kPinsMax = 4;  // of one bundle

}  // namespace

void Targets::on_newest(Time now, const bundle::SignedHead& head) {
  const std::string& name = head->name;
  choose(now, name, gather_supplies(&name)[name]);
  const std::optional<bundle::SignedHead>& aim = pursuits_.at(name).aim;
  if (!aim || aim->id() != head.id()) outputs_.submit(store::Remember{head});
}

void Targets::start_over(Time now, const std::string& name) {
  const auto known = catalogue_.bundles().find(name);
  if (known == catalogue_.bundles().end()) return;
  const catalogue::Version* target = catalogue_.target_of(name);
  const bool is_aimed = target != nullptr && target->head.id() == known->second.newest.id();
  if (const auto pursuit = pursuits_.find(name); pursuit != pursuits_.end())
    pursuit->second = {.saved_bytes = pursuit->second.saved_bytes, .quiet_since = now};
  if (!is_aimed) on_newest(now, known->second.newest);
}

void Targets::on_target_opened(Time now, const bundle::SignedHead& head, std::uint64_t saved_bytes) {
  const std::string& name = head->name;
  const bool choice_waits = pursuits_.contains(name) && !pursuits_.at(name).aim;
  Pursuit& pursuit = pursuits_[name];
  if (pursuit.opened && head.supersedes(*pursuit.opened)) ++pursuit.given_up;
  // A higher aim is usually on its way to the store. But one that the store has opened and left again is not.
  const bool fell_back = pursuit.opened && pursuit.opened->supersedes(head);
  if (fell_back || !pursuit.aim || !pursuit.aim->supersedes(head)) pursuit.aim = head;
  pursuit.opened = head;
  pursuit.saved_bytes = saved_bytes;
  pursuit.reused_bytes = 0;
  if (pursuit.pause && pursuit.pause->installed != head.id()) {
    const bool resumed = pursuit.pause->update == head.id();
    pursuit.given_up = pursuit.pause->given_up + (resumed ? 0 : 1);
    if (resumed) pursuit.reused_bytes = pursuit.pause->reused_bytes;
    pursuit.pause.reset();
  }
  pursuit.quiet_since = now;
  if (choice_waits) choose(now, name, gather_supplies(&name)[name]);
}

void Targets::on_progress(const catalogue::Version& version, std::uint64_t saved_bytes) {
  const auto pursuit = pursuits_.find(version.head->name);
  if (pursuit != pursuits_.end() && catalogue_.target_of(version.head->name) == &version) {
    pursuit->second.saved_bytes = saved_bytes;
  }
}

void Targets::on_modified(const bundle::SignedHead& head, bool stands) {
  if (const auto pursuit = pursuits_.find(head->name); pursuit != pursuits_.end())
    pursuit->second.left_modified = stands;
}

void Targets::on_watched(const store::Watched& watched) {
  if (const auto pursuit = pursuits_.find(watched.head->name); pursuit != pursuits_.end())
    pursuit->second.blemished = watched.blemished ? std::optional(watched.version) : std::nullopt;
}

void Targets::on_broadcast(Time now, const bundle::SignedHead& head) {
  const bool is_back = on_air_.insert_or_assign(head.id(), OnAir{head, now}).second;
  const auto pursuit = pursuits_.find(head->name);
  if (is_back && pursuit != pursuits_.end() && pursuit->second.starved == head.id()) pursuit->second.starved.reset();
}

void Targets::end_mending(Time now, Pursuit& pursuit) {
  const Time since = std::exchange(pursuit.mending_since, kLongAgo);
  if (since != kLongAgo) pursuit.may_mend_at = now + std::max(kMendingGapMin, kMendingShare * (now - since));
}

void Targets::on_completed(Time now, const bundle::SignedHead& head) {
  const std::string& name = head->name;
  if (catalogue_.bundles().at(name).newest.id() == head.id()) {
    pursuits_.erase(name);
    return;
  }
  pursuits_[name].given_up = 0;
  end_mending(now, pursuits_[name]);
  pursuits_[name].opened.reset();
  choose(now, name, gather_supplies(&name)[name]);
}

std::map<std::string, Targets::Supplies> Targets::gather_supplies(const std::string* name) const {
  std::map<std::string, Supplies> all;
  const auto add = [&](const bundle::SignedHead& head, bool whole, bool passed_on) {
    if (head->patch || (name != nullptr ? head->name != *name : !pursuits_.contains(head->name))) return;
    if (!catalogue_.takes(head) || head.validity(*catalogue_.records()) == trust::Validity::retired) return;
    Supply& supply = all[head->name].try_emplace(head.id(), Supply{&head}).first->second;
    supply.whole |= whole;
    supply.passed_on |= passed_on;
  };
  for (const fetch::Parent& parent : fetcher_.parents()) {
    for (const fetch::Offer& offer : parent.offers.all())
      add(offer.head, offer.whole() && parent.reliability.dependable(),
          offer.relayed && offer.stage != wire::Stage::head);
  }
  for (const auto& [id, broadcast] : on_air_) add(broadcast.head, false, true);
  return all;
}

bool Targets::may_be_passed_on(const bundle::SignedHead& head, const Pursuit& pursuit, const Supplies& supplies) {
  const auto supply = supplies.find(head.id());
  return supply != supplies.end() && supply->second.passed_on && !pursuit.ran_dry.contains(head.id());
}

bundle::Candidate Targets::judge_target(Time now, const catalogue::Version& target, Pursuit& pursuit,
                                        const Supplies& supplies) const {
  const assemble::Assembly& assembly = assembler_.at(target.slot);
  const bool planning = target.stage != wire::Stage::head && (!assembly.blobs || assembly.awaits_store());
  const Activity activity = activity_of(assembly, catalogue_, assembler_);
  const bool cut_off = fetcher_.parents().empty() && on_air_.empty();
  // A relay brings only what it is asked for, and Patching turns to the version itself once its patch has starved.
  const bool unasked = assembly.deferral.deferred && may_be_passed_on(target.head, pursuit, supplies);
  const bool excused = !activity.wanting || planning || assembler_.disk_behind() || cut_off || unasked;
  pursuit.quiet_since = excused ? now : std::max(pursuit.quiet_since, activity.gained_at);
  pursuit.cut_off_since = cut_off && assembly.lacking() ? std::min(pursuit.cut_off_since, now) : kNever;
  pursuit.blocked_since = assembly.blocked ? std::min(pursuit.blocked_since, now) : kNever;
  const Duration quiet = now - pursuit.quiet_since;
  // After a pause the store would do all this again.
  const bool listing = assembly.blobs && assembly.wants_pages() && now - assembly.gained_at < kStarvedAfter;
  const bool searching = (planning || listing) && !target.whole && assembly.takes_data();
  pursuit.planning_since = searching ? std::min(pursuit.planning_since, now) : kNever;
  if (pursuit.planning_since < now)
    pursuit.may_mend_at = std::max(pursuit.may_mend_at, now + kMendingShare * (now - pursuit.planning_since));

  const auto supply = supplies.find(target.head.id());
  const bool named = supply != supplies.end();
  const bool obtainable = quiet < kStarvedAfter || (named && supply->second.whole);
  const bundle::SignedHead& newest = catalogue_.bundles().at(target.head->name).newest;
  const bool is_newest = newest.id() == target.head.id();
  // A relay gives no sign that an urgent version can be had again, so that is tried ever more seldom.
  if (is_newest && activity.gained_at > pursuit.starved_since) pursuit.starved_since = kNever;
  if (is_newest && !obtainable) {
    pursuit.starved_since = std::min(pursuit.starved_since, now);
    pursuit.retry_at = now + std::max(kRetryGapMin, now - pursuit.starved_since);
  }
  const auto of_newest = supplies.find(newest.id());
  if (newest->priority > target.head->priority && now >= pursuit.retry_at && of_newest != supplies.end() &&
      of_newest->second.passed_on)
    pursuit.starved.reset();
  // When an older version runs dry too, the newest gets another try.
  if (is_newest || !obtainable || pursuit.blocked_since <= now - kBlockedPatience) pursuit.starved.reset();
  if (!obtainable) pursuit.ran_dry.insert(target.head.id());
  if (is_newest && !obtainable) pursuit.starved = target.head.id();
  // What is saved lags some seconds behind what has come.
  const std::uint64_t bytes = std::max(pursuit.saved_bytes, assembly.reused_bytes + assembly.useful_bytes);
  const bool half_patched = assembly.deferral.bytes_to_fetch && activity.patch_bytes >= assembly.bytes_to_fetch();
  // A crowd changes over together. If each went by its own progress, the channel would have to carry both versions.
  const bool goes_with_crowd = now - cast_at_ < kStarvedAfter && pursuit.given_up == 0 && assembly.lacking();
  return {
      .head = &target.head,
      .whole = target.whole,
      .obtainable = obtainable,
      .current = true,
      .worth_finishing = !goes_with_crowd && assembly.takes_data() && (named || quiet < kUnnamedPatience) &&
                         (half_patched || bundle::is_worth_finishing(*target.head, bytes, pursuit.given_up,
                                                                     pursuit.reused_bytes + assembly.reused_bytes))};
}

const bundle::SignedHead* Targets::to_mend(Time now, const bundle::SignedHead& wanted, Pursuit& pursuit,
                                           const Supplies& supplies) const {
  const auto has_holder = [&](const bundle::SignedHead& head) {
    const auto supply = supplies.find(head.id());
    return supply != supplies.end() && supply->second.whole;
  };
  const catalogue::Version* installed = nullptr;
  for (const wire::Slot slot : catalogue_.bundles().at(wanted->name).open) {
    const catalogue::Version& version = catalogue_.versions().at(slot);
    if (version.whole && (installed == nullptr || version.head.supersedes(installed->head))) installed = &version;
  }
  if (installed == nullptr || !installed->head.is_trusted() || !wanted.supersedes(installed->head) ||
      !bundle::may_precede(installed->head, wanted)) {
    return nullptr;
  }
  const assemble::Assembly& assembly = assembler_.at(installed->slot);
  const bool starved = !has_holder(wanted) && pursuit.starved == wanted.id();
  // Neighbours keep a version that has been replaced only while it is being fetched.
  if (catalogue_.bundles().at(wanted->name).newest.id() != wanted.id()) return nullptr;
  const auto& held = assembly.segments.marks()[wire::Mark::held];
  const std::uint64_t lost_bytes = (held.size() - held.count()) * assembly.blob_bytes_mean;
  if (pursuit.aim && pursuit.aim->id() == installed->head.id()) {
    // An update that can be had never waits for a repair that is stuck, or that has found more damage than it began
    // with.
    const bool supplied = has_holder(installed->head) || !assembly.blobs || !assembly.lacking();
    // What the store copies from local files, as from a former output folder, costs the link nothing.
    const bool moving =
        supplied &&
        kMendingBytesShare * (assembly.fetched ? assembly.bytes_to_fetch() : lost_bytes) <= pursuit.update_bytes &&
        !assembly.blocked && !pursuit.left_modified && now - pursuit.quiet_since < kStarvedAfter;
    if (now - pursuit.mending_since < kMendingLasts && ((starved && !pursuit.only_blemished) || moving))
      return &installed->head;
    if (starved) pursuit.starved.reset();
    return nullptr;
  }
  if (!assembly.blobs || assembly.segments.hidden()) return nullptr;
  const bool too_soon = pursuit.planning_since != kNever || now < pursuit.may_mend_at;
  const bool obtainable =
      has_holder(installed->head) || (starved && !too_soon && may_be_passed_on(installed->head, pursuit, supplies));
  if (held.all() ? pursuit.blemished != installed->head.id() : !obtainable) return nullptr;
  pursuit.update_bytes = bytes_to_fetch(wanted);
  const bool small =
      std::max(kMendingShare * assembly.blob_bytes_mean, kMendingBytesShare * lost_bytes) < pursuit.update_bytes;
  const bool urgent = held.all() ? pursuit.cut_off_since <= now - kStarvedAfter : starved;
  if (!urgent && (too_soon || !small)) return nullptr;
  pursuit.blemished.reset();
  pursuit.only_blemished = held.all();
  pursuit.mending_since = now;
  pursuit.left_modified = false;
  return &installed->head;
}

std::uint64_t Targets::bytes_to_fetch(const bundle::SignedHead& head) const {
  const catalogue::Version* version = catalogue_.find(head.id());
  if (version == nullptr) return 0;
  const assemble::Assembly& assembly = assembler_.at(version->slot);
  return assembly.deferral.deferred ? assembly.deferral.bytes_to_fetch.value_or(0) : assembly.bytes_to_fetch();
}

void Targets::choose(Time now, const std::string& name, const Supplies& supplies) {
  const catalogue::Bundle& known = catalogue_.bundles().at(name);
  Pursuit& pursuit = pursuits_[name];
  std::vector<bundle::Candidate> candidates;
  const auto add = [&](const bundle::SignedHead& head, bool whole) {
    if (std::ranges::any_of(candidates, [&](const auto& other) { return other.head->id() == head.id(); })) return;
    const auto supply = supplies.find(head.id());
    // The newest spreads before anybody has all of it, so it is tried on trust.
    const bool trusted = head.id() == known.newest.id() && pursuit.starved != head.id();
    const bool passed_on = head.id() != known.newest.id() && may_be_passed_on(head, pursuit, supplies);
    candidates.push_back({&head, whole, trusted || passed_on || (supply != supplies.end() && supply->second.whole)});
  };
  const catalogue::Version* target = catalogue_.target_of(name);
  // The store may be about to open a version that is worth finishing. If it has none, it opens the first that it hears
  // of.
  if (target == nullptr && !pursuit.aim) return;
  if (target != nullptr) {
    candidates.push_back(judge_target(now, *target, pursuit, supplies));
    if (!pursuit.aim) pursuit.aim = target->head;
  }
  for (const wire::Slot slot : known.open)
    add(catalogue_.versions().at(slot).head, catalogue_.versions().at(slot).whole);
  add(known.newest, false);
  for (const auto& [id, supply] : supplies) add(*supply.head, false);
  for (bundle::Candidate& one : candidates) {
    if (!one.current && pursuit.pause && pursuit.pause->worth_finishing && pursuit.pause->update == one.head->id())
      one.current = one.obtainable = one.worth_finishing = true;
  }

  const bundle::SignedHead& wanted = bundle::choose_target(candidates);
  if (pursuit.starved == wanted.id()) pursuit.ran_dry.clear();  // nothing is left to try, so each has another go
  const bundle::SignedHead* mended = to_mend(now, wanted, pursuit, supplies);
  const bundle::SignedHead& chosen = mended != nullptr ? *mended : wanted;
  if (mended == nullptr) end_mending(now, pursuit);
  if (pursuit.aim && pursuit.aim->id() == chosen.id()) return;
  if (mended != nullptr && target != nullptr && !target->whole) {
    const bundle::Candidate& update = candidates.front();
    pursuit.pause = {target->head.id(), mended->id(), update.obtainable && update.worth_finishing, pursuit.given_up,
                     pursuit.reused_bytes + assembler_.at(target->slot).reused_bytes};
  }
  if (pursuit.aim && pursuit.aim->supersedes(chosen)) {
    outputs_.submit(store::FallBack{chosen});
  } else {
    outputs_.submit(store::Adopt{chosen});
  }
  pursuit.aim = chosen;
}

void Targets::review(Time now) {
  std::erase_if(on_air_, [&](const auto& entry) { return now - entry.second.heard_at > kUnnamedPatience; });
  if (!pursuits_.empty()) {
    std::map<std::string, Supplies> supplies = gather_supplies(nullptr);
    for (const auto& [name, pursuit] : pursuits_) choose(now, name, supplies[name]);
  }
  review_pins(now);
}

void Targets::review_pins(Time now) {
  std::set<bundle::VersionId> wanted;
  for (const auto& [name, known] : catalogue_.bundles()) {
    std::vector<wire::Slot> slots;
    std::ranges::copy_if(known.open, std::back_inserter(slots),
                         [&](wire::Slot slot) { return now - uploader_.requested_at(slot) < kPinLasts; });
    std::ranges::stable_sort(slots, std::greater{}, [&](wire::Slot slot) { return uploader_.requested_at(slot); });
    slots.resize(std::min(slots.size(), kPinsMax));
    for (const wire::Slot slot : slots) wanted.insert(catalogue_.versions().at(slot).head.id());
  }
  for (const bundle::VersionId& version : wanted) {
    if (!pinned_.contains(version)) outputs_.submit(store::Pin{version, true});
  }
  for (const bundle::VersionId& version : std::exchange(pinned_, wanted)) {
    if (!wanted.contains(version)) outputs_.submit(store::Pin{version, false});
  }
}

bool Targets::waiting() const {
  const auto is_lent = [&](const bundle::VersionId& id) {
    const catalogue::Version* version = catalogue_.find(id);
    return version != nullptr && catalogue_.target_of(version->head->name) != version;
  };
  const auto is_behind = [&](const auto& pursuit) {
    const auto& [name, state] = pursuit;
    return state.aim && state.aim->id() != catalogue_.bundles().at(name).newest.id();
  };
  return std::ranges::any_of(pinned_, is_lent) || std::ranges::any_of(pursuits_, is_behind);
}

}  // namespace kestrel::node
