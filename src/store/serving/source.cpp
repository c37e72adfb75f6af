#include "store/serving/source.hpp"

#include "bundle/names.hpp"
#include "core/disk/database_log.hpp"
#include "core/disk/files.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"
#include "store/records/snapshot.hpp"
#include "store/records/used_seeds.hpp"
#include "store/shared/guarded.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kPatience = 20s;

// Stops a survey at its first finding, with an error that names it.
class Inspector final : public inspect::Survey::Visitor {
 public:
  Inspector(const std::string& top, const bundle::Tree& tree) : top_(top), tree_(tree) {}

  Status on_file(std::uint32_t entry, const disk::Stat& stat) override {
    const bundle::Entry& wanted = tree_.entries()[entry];
    return stat.size == wanted.size && inspect::mode_agrees(wanted, stat) ? Status{} : on_wrong(entry);
  }
  Status on_missing(std::uint32_t entry) override { return found(tree_.path(entry), "is missing"); }
  Status on_wrong(std::uint32_t entry) override { return found(tree_.path(entry), "differs from what was signed"); }
  Status on_stranger(const std::string& relative) override {
    return place_ == Place::published ? Status{} : found(relative, "is not part of what was signed");
  }

  std::string run(disk::FileSystem& disk, Place place) {
    place_ = place;
    const Status surveyed = inspect::Survey(disk, tree_, *this).run(top_);
    return surveyed ? "" : surveyed.error().message;
  }

 private:
  [[nodiscard]] Status found(const std::string& relative, std::string_view what) const {
    return failure(Error::Kind::damaged, "{} {}", bundle::shown(disk::join(top_, relative)), what);
  }

  const std::string& top_;
  const bundle::Tree& tree_;
  Place place_ = Place::seed;  // a published folder may hold what publish left out
};

}  // namespace

Source::Lookout::Lookout(const Context& context, const VersionId& version, std::shared_ptr<Location> place,
                         bool may_outlast)
    : own_disk(may_outlast ? context.config.seed_disk : nullptr),
      disk(own_disk ? *own_disk : context.disk),
      location(std::move(place)),
      scrubber(disk, *location),
      watcher(disk, location->index->tree, scrubber.proof(), location->top),
      slices(context.disk, records::slice_record(context.config.state, version), version, *location->index) {}

template <class Task>
auto Source::look(const Task& task) -> std::optional<std::invoke_result_t<Task, Lookout&>> {
  if (hung_) return std::nullopt;
  auto answer = guarded(location_->guard, context_.disk, location_->top,
                        [task, lookout = lookout_](disk::FileSystem&) { return task(*lookout); });
  if (answer) return answer;
  hung_ = true;
  complaint_ = hung_seed_remark(location_->top).message;
  withdraw_completion();
  context_.outputs.notify(Remark{complaint_});
  return std::nullopt;
}

void Source::set_guard(bundle::Guard guard) {
  const std::scoped_lock gate(location_->gate);
  location_->guard = std::move(guard);
}

Source::Source(const Context& context, Account& account, std::shared_ptr<Location> location, Place place,
               const records::Bookmark& bookmark)
    : context_(context),
      account_(account),
      location_(std::move(location)),
      index_(*location_->index),
      place_(place),
      lookout_(std::make_shared<Lookout>(context, account.id(), location_, place == Place::seed)),
      scrubber_(lookout_->scrubber),
      proof_(scrubber_.proof()),
      watcher_(lookout_->watcher),
      held_(static_cast<std::uint32_t>(index_.segments.size())),
      unannounced_(held_),
      from_snapshot_(held_) {
  const Bitmap none = held_;
  const Ledger& ledger = account.ledger();
  if (ledger.place == place && ledger.path == location_->top) {
    held_ = ledger.held;
    scrubber_.resume(bookmark, ledger.proven_ns);
  }
  if (place == Place::seed) set_guard(context.config.seed_guard);
  for (auto at = held_.find(false); at < held_.size(); at = held_.find(false, at + 1)) unannounced_.set(at);
  context.outputs.notify(Planned{account.id(), std::make_shared<const std::vector<BlobRef>>(index_.blobs()), held_,
                                 unannounced_, none, none});
}

std::string Source::find_difference(disk::FileSystem& disk, const std::string& top, const bundle::Tree& tree,
                                    Place place) {
  return Inspector(top, tree).run(disk, place);
}

void Source::set_obstacle(const std::string& obstacle) {
  if (std::exchange(obstacle_, obstacle) == obstacle) return;
  unsaved_ = unsaved_ || (account_.ledger().place == place_ && !obstacle.empty());
  finish_at_ = kLongAgo;
  if (obstacle.empty()) return;
  withdraw_completion();
  context_.outputs.notify(Remark{obstacle});
}

void Source::doubt(std::uint32_t segment) {
  look([segment](Lookout& lookout) {
    lookout.scrubber.doubt(segment);
    return true;
  });
}

bool Source::proves_sound() {
  return look([](Lookout& lookout) { return lookout.watcher.proves_sound(); }).value_or(false);
}

void Source::look_again() {
  if (hung_) return;
  lookout_->watcher.rewind();
  scrubber_.hasten_survey();
}

bool Source::is_looking() const { return completed_ && (hung_ || scrubber_.is_survey_hastened() || proof_.written()); }

bool Source::lapsed(Time now) const { return now - kPatience >= away_since_; }

Result<Time> Source::step(Time now) {
  if (hung_) return now;
  const auto away = [place = place_](Lookout& lookout) { return lookout.is_away(place); };
  away_since_ = !complaint_.empty() && look(away).value_or(false) ? std::min(away_since_, now) : kNever;
  if (hung_) return now;
  if (proof_.written()) withdraw_completion();
  // The rest may take minutes to read.
  if (recorded_complete() && in_doubt_) KESTREL_TRY(commit());
  if (scrubber_.reads_first(now, recorded_complete())) {
    if (const Time steady_at = proof_.steady_at(now); now < steady_at) return steady_at;
    scrubber_.hurry(now, context_.config);
    Status checked = check(*proof_.next_suspect());
    if (!checked) withdraw_completion();
    KESTREL_TRY(std::move(checked));
    return now;
  }
  const bool held_back = !obstacle_.empty() && complaint_.empty() && account_.ledger().place == place_;
  const Time finish_at = scrubber_.surveyed_once() && !proof_.has_suspects() && !completed_ && held_.all() && !held_back
                             ? finish_at_
                             : kNever;
  if (now >= finish_at) {
    finish_at_ = now + watcher_.pause();
    KESTREL_TRY(finish());
  } else if (unsaved_) {
    KESTREL_TRY(commit());
  } else if (now < scrubber_.survey_at()) {
    const Time scrub_at = completed_ ? scrubber_.scrub(now) : kNever;
    return std::min({finish_at, scrubber_.survey_at(), scrub_at, scrubber_.retry_failed(now, held_)});
  } else if (const auto round_done = look([](Lookout& lookout) { return lookout.watcher.step(); });
             round_done && round_done->value_or(true)) {
    if (!*round_done) withdraw_completion();
    scrubber_.end_survey(now + watcher_.pause());
  }
  if (!hung_ && !watcher_.faults().empty()) withdraw_completion();  // and finish() says why
  return now;
}

records::Bookmark Source::bookmark() {
  if (!hung_) lookout_->slices.flush();
  return look([completed = completed_](Lookout& lookout) { return lookout.scrubber.bookmark(completed); })
      .value_or(records::Bookmark{});
}

Status Source::check(std::uint32_t segment) {
  auto checked = look([segment](Lookout& lookout) {
    return lookout.scrubber.check(segment, std::bind_front(&records::SliceRecorder::note, &lookout.slices));
  });
  if (!checked) return {};
  const std::string cause = *checked ? "" : fmt::format(" ({})", checked->error().message);
  // Their drive may have failed for good.
  if (!*checked && checked->error().kind == Error::Kind::io && can_serve_from_snapshot(segment)) {
    const inspect::Flaw flaw{index_.slices(segment).front().entry, inspect::Flaw::Kind::unreadable,
                             checked->error().message};
    proof_.settle(segment, false);
    *checked = inspect::SegmentCheck{.flaws = {flaw}};
  }
  const std::vector<inspect::Flaw> flaws = KESTREL_TRY(std::move(*checked)).flaws;
  const bool right = flaws.empty();
  const bool changed = held_.set(segment, right);
  const bool offer_changed = from_snapshot_.set(segment, !right && can_serve_from_snapshot(segment));
  if (!unannounced_.set(segment, false) && !changed && !offer_changed) return {};
  unsaved_ = unsaved_ || (changed && account_.ledger().place == place_);
  if (right) {
    context_.outputs.notify(Held{account_.id(), {segment}});
    finish_at_ = kLongAgo;
    return {};
  }
  context_.outputs.notify(from_snapshot_.test(segment) ? Notice(Held{account_.id(), {segment}})
                                                       : Notice(Lost{account_.id(), {segment}, false}));
  const auto described = look([flaws](Lookout& lookout) {
    return inspect::describe(lookout.disk, lookout.location->top, lookout.location->index->tree, flaws);
  });
  if (described) complain(*described + cause);
  if (changed) account_.lose(segment, index_.segments[segment].plain.bytes, complaint_);
  return {};
}

bool Source::has_snapshot() const {
  return !records::find_snapshot(context_.disk, context_.config.state, account_.version().head()).empty();
}

// The Server learns of the snapshot only now, so that a neighbour's read still finds the first damage in the files.
bool Source::can_serve_from_snapshot(std::uint32_t segment) {
  if (!has_snapshot()) return false;
  std::unique_lock gate(location_->gate);
  location_->snapshot = records::snapshot_path(context_.config.state, account_.id());
  gate.unlock();
  return context_.server.read(*location_, segment) != nullptr;
}

void Source::withdraw_completion() {
  in_doubt_ = true;
  unsaved_ = unsaved_ || recorded_complete();
  if (std::exchange(completed_, false)) context_.outputs.notify(Lost{account_.id(), {}, false});
}

void Source::complain(const std::string& problem, bool is_damage) {
  withdraw_completion();
  if (problem == complaint_) return;
  complaint_ = problem;
  unsaved_ = unsaved_ || account_.ledger().place == place_;
  if (is_damage && !disappointed()) context_.outputs.notify(Modified{account_.id()});
  const bundle::SignedHead& head = account_.version().head();
  const std::string version = fmt::format("{} version {}", head->name, head->number);
  const bool covered = is_damage && has_snapshot();
  if (context_.config.visits && (covered || place_ == Place::seed)) return;  // those are the next version's files
  context_.outputs.notify(Remark{
      is_damage
          ? fmt::format("{}, so this is no whole copy of {}. {}", problem, version,
                        covered ? "What has changed is served from its snapshot" : "Only its sound parts are offered")
          : fmt::format("{} is served, but does not count as complete yet: {}", version, problem)});
}

// An empty folder is what an unmounted drive leaves. A publisher removes files for its next version.
bool Source::Lookout::is_away(Place place) const {
  const std::string& top = location->top;
  const auto found = disk.stat(top);
  if (!found || (found->kind == disk::Kind::folder && disk.list(top).value_or(std::vector<disk::Entry>{}).empty()))
    return true;
  const auto is_missing = [&](std::uint32_t entry) {
    return !disk.stat(disk::join(top, location->index->tree.path(entry)));
  };
  return place == Place::seed && std::ranges::any_of(watcher.faults(), is_missing);
}

std::string Source::Lookout::inspect(Place place) {
  if (const Status watched = watcher.run(); !watched) return watched.error().message;
  const std::set<std::uint32_t>& faults = watcher.faults();
  if (faults.empty() && place == Place::published) return "";
  std::string difference = Inspector(location->top, location->index->tree).run(disk, place);
  if (!difference.empty() || faults.empty()) return difference;
  const std::string path = disk::join(location->top, location->index->tree.path(*faults.begin()));
  if (!disk::unfolded_log(disk, path).value_or(std::nullopt)) {
    return fmt::format("a program has {} open for writing, and on this file system its writes need not show",
                       bundle::shown(path));
  }
  return fmt::format("programs read {} with the changes in its log", bundle::shown(path));
}

Status Source::finish() {
  const auto sound = [&] {
    const auto difference = look([place = place_](Lookout& lookout) { return lookout.inspect(place); });
    if (!difference) return false;
    if (!difference->empty()) complain(*difference);
    if (difference->empty() && !proof_.proven().all()) finish_at_ = kLongAgo;
    return difference->empty() && proof_.proven().all();
  };
  if (!sound()) return {};
  if (!proof_.cached().empty()) {
    const auto readable = look([](Lookout& lookout) { return lookout.scrubber.retry_cached(); });
    if (readable && !*readable) complain(readable->error().message, false);
    return {};
  }
  complaint_.clear();
  in_doubt_ = false;
  account_.note_proven(watcher_.changed_ns());
  unsaved_ = true;
  KESTREL_TRY(commit());
  const bundle::SignedHead& head = account_.version().head();
  if (place_ == Place::seed && !context_.config.visits)  // on a full disk, its ledger must do
    std::ignore =
        records::note_used_seed(context_.disk, context_.config.state, head->name, location_->top, head->number);
  if (!sound() || !obstacle_.empty()) return {};  // again, since the sync took time
  // No copy could take the place of a seed at OUT/NAME, so that is waited for.
  const std::string name = paths::installed(context_.config.out, head);
  if (location_->top == name) set_guard({});
  const bool is_shown = paths::within(location_->top, paths::door(context_.config.out, disk::name_of(name))) &&
                        records::shown_top(context_.disk, name) == location_->top &&
                        records::is_in_reach(context_.disk, name) == true;
  completed_ = was_whole_ = true;
  context_.outputs.notify(
      Completed{account_.id(), is_shown ? records::name_for_programs(context_.disk, name) : location_->top});
  return {};
}

Status Source::commit() {
  if (!unsaved_ || hung_) return {};
  account_.set_place(place_, location_->top);
  KESTREL_TRY(account_.save_index(index_));
  std::uint64_t held_bytes = 0;
  for (auto at = held_.find(true); at < held_.size(); at = held_.find(true, at + 1)) {
    held_bytes += index_.segments[at].plain.bytes;
  }
  account_.set_held(held_, held_bytes, 0);
  account_.set_complete(held_.all() && !in_doubt_ && obstacle_.empty());
  account_.set_problem(complaint_.empty() ? obstacle_ : complaint_);
  KESTREL_TRY(account_.save());
  unsaved_ = false;
  lookout_->slices.save();
  return {};
}

}  // namespace kestrel::store
