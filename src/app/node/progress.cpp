#include "app/node/progress.hpp"

#include <cmath>

#include "bundle/target.hpp"
#include "core/base/overloaded.hpp"

namespace kestrel::node {
namespace {

constexpr Duration kTickEvery = 1s, kStalledAfter = 5s, kParentsTrustedFor = 10s, kBadDataShownFor = 10s;
constexpr Duration kSilentAfter = 5s;   // of pings. The connection itself lasts for over a minute
constexpr double kSavingStepsKept = 2;  // a new value takes a new signed card, so it follows only large changes
constexpr int kFewMax = 16;

Phase phase_for(Error::Kind refusal) {
  switch (refusal) {
    case Error::Kind::busy:
      return Phase::in_use;
    case Error::Kind::no_space:
      return Phase::disk_full;
    case Error::Kind::bad_input:
    case Error::Kind::exists:
      return Phase::blocked;
    default:
      return Phase::disk_error;
  }
}

std::uint8_t weigh_saving(std::uint8_t last, const assemble::Assembly& assembly, std::uint64_t saved_bytes) {
  const std::uint64_t left = assembly.head->total_bytes - saved_bytes, to_fetch = assembly.bytes_to_fetch();
  if (left == 0 || to_fetch == 0) return last;
  const double steps =
      std::log2(static_cast<double>(left) / static_cast<double>(to_fetch)) * census::kSavingStepsPerHalving;
  const double saving = std::clamp(steps, 0.0, 1.0 * UINT8_MAX);
  return std::abs(saving - last) > kSavingStepsKept ? static_cast<std::uint8_t>(std::lround(saving)) : last;
}

}  // namespace

bool Progress::notify(Time now, const store::Notice& notice) {
  return std::visit(Overloaded{
                        [&](const store::Opened& opened) {
                          if (opened.head->patch) return false;
                          forget_closed();
                          records_[swarm_.catalogue().find(opened.head.id())->slot] = {.opened_at = now};
                          return (opened.target && doubt(opened.head)) || !has_many_under_way();
                        },
                        [](const store::Passed&) { return true; },
                        [](const store::Leftovers&) { return true; },
                        [&](const store::Closed&) {
                          forget_closed();
                          return false;
                        },
                        [&](const store::Watched& watched) {
                          const bool was_sound = doubt(watched.head);
                          if (watched.sound) sound_.insert_or_assign(watched.head->name, watched.head);
                          if (watched.sound && !was_sound) announce(now, watched.head, watched.path);
                          return true;
                        },
                        [&](const store::Remark& remark) {
                          ports_.emit(LogEvent{LogEvent::Level::warning, remark.message});
                          return false;
                        },
                        [&](const store::Hung& hung) {
                          if (!hung.reason) return hung_.erase(hung.name) != 0;
                          if (!hung_.insert(hung.name).second) return false;
                          ports_.emit(LogEvent{LogEvent::Level::warning, *hung.reason});
                          return true;
                        },
                        [&](const auto& about) {
                          const catalogue::Version* version = swarm_.catalogue().find(about.version);
                          return version != nullptr && !version->head->patch &&
                                 take(now, swarm_.assembler().at(version->slot), notice);
                        },
                    },
                    notice);
}

void Progress::look_again() {
  for (const auto& [slot, record] : records_) {
    const bundle::SignedHead& head = swarm_.assembler().at(slot).head;
    if (!record.complete || hung_.contains(head->name)) continue;
    looks_.insert(head.id());
    ports_.submit(store::LookAgain{head.id()});
  }
}

bool Progress::is_looking() const {
  return std::ranges::any_of(looks_, [&](const store::VersionId& id) {
    const catalogue::Version* version = swarm_.catalogue().find(id);
    return version != nullptr && records_.at(version->slot).complete && !hung_.contains(version->head->name);
  });
}

bool Progress::on_looked(const store::VersionId& version) { return looks_.extract(version) && !is_looking(); }

void Progress::forget_closed() {
  std::erase_if(records_, [&](const auto& r) { return !swarm_.catalogue().versions().contains(r.first); });
}

bool Progress::doubt(const bundle::SignedHead& head) {
  const auto copy = sound_.find(head->name);
  if (copy == sound_.end() || copy->second.id() != head.id()) return false;
  sound_.erase(copy);
  return true;
}

void Progress::announce(Time now, const bundle::SignedHead& head, const std::string& path,
                        std::optional<std::uint64_t> marks) {
  const catalogue::Version* open = swarm_.catalogue().find(head.id());
  if (open != nullptr && records_.at(open->slot).durable && !head->withdrawn)
    ports_.emit(ProgressEvent{status(now, swarm_.assembler().at(open->slot))});
  ports_.emit(CompleteEvent{head, path, marks});
}

bool Progress::take(Time now, const assemble::Assembly& assembly, const store::Notice& notice) {
  Record& record = records_.at(assembly.slot);
  const bool was_complete = record.complete;
  note_patches(record, assembly);
  std::visit(Overloaded{
                 [&](const store::Progress& progress) { record.durable = progress; },
                 [&](const store::Lost&) {
                   record.complete = false;
                   doubt(assembly.head);
                 },
                 [&](const store::Modified& modified) { record.modified = modified.stands; },
                 [&](const store::Discarded& discarded) {
                   record.durable.reset();
                   ports_.emit(DiscardedEvent{assembly.head, discarded.bytes, discarded.reason});
                 },
                 [&](const store::Completed& completed) {
                   record.complete = true;
                   record.modified = false;
                   sound_.insert_or_assign(assembly.head->name, assembly.head);
                   announce(now, assembly.head, completed.path, completed.marks);
                 },
                 [&](const store::Blocked& blocked) {
                   if (blocked.reason) ports_.emit(LogEvent{LogEvent::Level::warning, blocked.reason->message});
                 },
                 [](const auto&) {},
             },
             notice);
  return record.complete != was_complete && (was_complete || !has_many_under_way());
}

bool Progress::is_under_way(wire::Slot slot, const Record& record) const {
  return !record.complete && swarm_.assembler().at(slot).fetched;
}

bool Progress::has_many_under_way() const {
  int count = 0;
  return std::ranges::any_of(records_,
                             [&](const auto& r) { return is_under_way(r.first, r.second) && ++count > kFewMax; });
}

Time Progress::poll(Time now) {
  const auto under_way = [&](const auto& r) { return is_under_way(r.first, r.second); };
  if (std::ranges::none_of(records_, under_way)) return kNever;
  if (now < ticked_at_ + kTickEvery) return ticked_at_ + kTickEvery;
  const double elapsed = to_seconds(now - std::exchange(ticked_at_, now));
  for (auto& [slot, record] : records_) {
    const assemble::Assembly& assembly = swarm_.assembler().at(slot);
    note_patches(record, assembly);
    record.saving = weigh_saving(record.saving, assembly, record.durable.value_or(store::Progress{}).saved_bytes);
    const std::uint64_t innovative = count_packets(assembly).innovative;
    const std::uint64_t packets = innovative - std::exchange(record.innovative, innovative);
    const code::Geometry& geometry = assembly.head->geometry;
    const auto bytes =
        static_cast<double>(packets * (swarm_.assembler().narrow() ? geometry.narrowed(0) : geometry).symbol_bytes);
    rate::smooth(record.bytes_per_second, bytes / elapsed, elapsed, 1.5);
    if (!record.complete && record.durable && assembly.fetched && !assembly.head->withdrawn)
      ports_.emit(ProgressEvent{status(now, assembly)});
  }
  return now + kTickEvery;
}

Phase Progress::phase(Time now, const assemble::Assembly& assembly) const {
  const Record& record = records_.at(assembly.slot);
  if (hung_.contains(assembly.head->name)) return Phase::disk_error;
  if (record.complete) return Phase::complete;
  const bool repairing = assembly.lacking() && now - assembly.gained_at < kStalledAfter;
  if (record.modified && !repairing) return Phase::modified;
  if (assembly.blocked) return phase_for(assembly.blocked->kind);
  if (!assembly.lacking()) return Phase::checking;
  const bool is_shut_in = !swarm_.rules().serves_outside && now - swarm_.assembler().gained_at() > kStalledAfter;
  if (swarm_.paused() || is_shut_in) return Phase::paused;
  const auto silent = [&](const auto& neighbour) { return neighbour->remote().unanswered_since < now - kSilentAfter; };
  const bool on_cast = cast_of(assembly).part == cast::Part::member;
  if (!on_cast && std::ranges::all_of(swarm_.neighbours(), silent)) return Phase::no_peers;
  if (swarm_.catalogue().versions().at(assembly.slot).stage == wire::Stage::head) {
    const Duration quiet = now - std::max(record.opened_at, assembly.gained_at);
    return !assembly.pages.empty() && quiet >= kParentsTrustedFor ? Phase::no_holder : Phase::indexing;
  }
  if (!assembly.blobs) return Phase::checking;
  if (now - swarm_.assembler().failed_at() < kBadDataShownFor) return Phase::bad_data;
  if (swarm_.assembler().disk_behind()) return Phase::disk_slow;
  const Activity activity = activity_of(assembly, swarm_.catalogue(), swarm_.assembler());
  if (!activity.wanting && assembly.deferral.deferred) return Phase::checking;
  if (now - activity.gained_at < kStalledAfter) return Phase::receiving;
  if (assembly.awaits_store()) return Phase::checking;
  // While any bundle gains, this one may be waiting its turn. Having parents proves little: they may be dead, or as
  // stuck as this peer.
  const bool is_served = swarm_.fetcher().active_parents() > 0 || swarm_.casts().holds_back();
  const Duration patience = is_served ? kParentsTrustedFor : kStalledAfter;
  return now - swarm_.assembler().gained_at() < patience ? Phase::receiving : Phase::no_holder;
}

PacketCounts Progress::own_packets(const assemble::Assembly& assembly) const {
  const fetch::Transfer& fetched = swarm_.fetcher().transfer(assembly.slot);
  const cast::Tally cast = swarm_.casts().tally(assembly.slot);
  return {fetched.received + cast.received, assembly.useful_packets, fetched.recoded + cast.recoded,
          swarm_.uploader().packets_sent(assembly.slot) + cast.sent, cast.received};
}

void Progress::note_patches(Record& record, const assemble::Assembly& version) const {
  for (const assemble::Assembly* patch : patches_for(version, swarm_.catalogue(), swarm_.assembler()))
    record.of_patches[patch->slot] = own_packets(*patch);
}

PacketCounts Progress::count_packets(const assemble::Assembly& version) const {
  Record record = records_.at(version.slot);
  note_patches(record, version);
  PacketCounts all = own_packets(version);
  for (const auto& [slot, more] : record.of_patches)
    all = {all.received + more.received, all.innovative + more.innovative, all.recoded + more.recoded,
           all.sent + more.sent, all.cast + more.cast};
  return all;
}

cast::Tally Progress::cast_of(const assemble::Assembly& version) const {
  cast::Tally cast = swarm_.casts().tally(version.slot);
  for (const assemble::Assembly* patch : patches_for(version, swarm_.catalogue(), swarm_.assembler())) {
    const cast::Tally its = swarm_.casts().tally(patch->slot);
    if (cast.part == cast::Part::none && (its.part != cast::Part::none || patch->wanting())) cast = its;
  }
  return cast;
}

BundleStatus Progress::status(Time now, const assemble::Assembly& assembly) const {
  const Record& record = records_.at(assembly.slot);
  const cast::Tally cast = cast_of(assembly);
  const store::Progress durable = record.durable.value_or(store::Progress{});
  const Phase its_phase = phase(now, assembly);
  return {.head = swarm_.catalogue().versions().at(assembly.slot).head,
          .phase = its_phase,
          .saved_bytes = std::max(durable.saved_bytes, durable.borrowed_saved_bytes),
          .decoded_bytes = std::max(durable.decoded_bytes, durable.borrowed_decoded_bytes),
          .bytes_per_second = record.complete ? 0 : record.bytes_per_second,
          .packets = count_packets(assembly),
          .saving = record.saving,
          .counted = record.durable.has_value(),
          .cast = cast.part,
          .cast_members = cast.members,
          .cast_obstacle = cast.obstacle};
}

// While an older version is fetched first, its phase says what holds the newest up.
std::vector<BundleStatus> Progress::statuses(Time now) const {
  const catalogue::Catalogue& catalogue = swarm_.catalogue();
  std::vector<BundleStatus> all;
  all.reserve(catalogue.bundles().size());
  for (const auto& [name, known] : catalogue.bundles()) {
    // Nothing that comes later for a bundle that is left out would take an untrusted version's place.
    const bool is_past = !known.newest.is_trusted() && !catalogue.choice().asks_for(name) &&
                         !catalogue.standing().contains(known.newest);
    if (!known.wanted || is_past) continue;
    const catalogue::Version* newest = catalogue.find(known.newest.id());
    BundleStatus& entry = all.emplace_back(newest != nullptr ? status(now, swarm_.assembler().at(newest->slot))
                                                             : BundleStatus{known.newest});
    if (const bundle::SignedHead& last = catalogue.standing().of(name).front(); last.id() != known.newest.id())
      entry.later = last;
    if (entry.phase == Phase::complete && newest != nullptr && known.target == newest->slot) continue;
    if (const auto copy = sound_.find(name); copy != sound_.end() && !hung_.contains(name)) {
      if (bundle::may_precede(copy->second, known.newest))
        entry.sound.emplace(copy->second).weigh(*catalogue.records(), true);
    }
    if (newest != nullptr && known.target == newest->slot) continue;
    entry.phase = hung_.contains(name) ? Phase::disk_error : Phase::indexing;
    if (!known.target) continue;
    const assemble::Assembly& target = swarm_.assembler().at(*known.target);
    if (target.lacking() || target.blocked) entry.phase = phase(now, target);
    if (!bundle::are_twins(*target.head, *known.newest)) continue;
    const BundleStatus twin = status(now, target);
    entry.saved_bytes = std::max(entry.saved_bytes, twin.saved_bytes);
    entry.decoded_bytes = std::max(entry.decoded_bytes, twin.decoded_bytes);
  }
  return all;
}

}  // namespace kestrel::node
