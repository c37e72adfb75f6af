#include "store/download.hpp"

#include <cassert>

#include "bundle/names.hpp"
#include "disk/database_log.hpp"
#include "store/dates.hpp"
#include "store/in_use.hpp"
#include "store/lone_logs.hpp"
#include "store/paths.hpp"

namespace kestrel::store {
namespace {

// Each leaves a whole copy in _aside, and a program that has changed a file this often will do so again.
constexpr std::uint32_t kRestoresMax = 3;
constexpr std::ptrdiff_t kDecayedCopiesMax = 10;  // of one file, which would otherwise fill a failing disk
constexpr std::size_t kFilesCountedMax = 1000;    // in the ledger. All others share the count of entry 0
constexpr std::size_t kFilesNamedMax = 4;
constexpr std::uint64_t kWaitingBytesMax = 64 << 20;
constexpr Duration kSurveyDelayMax = 5s;
constexpr Duration kTendSoon = 100ms;
constexpr Duration kModifiedCheckPause = 50ms;  // a database in use would otherwise be read without end

std::uint32_t counted_as(const Ledger& ledger, std::uint32_t entry) {
  return ledger.restored.size() < kFilesCountedMax || ledger.restored.contains(entry) ? entry : 0;
}

std::string name_files(const std::vector<std::string>& paths, std::string_view one, std::string_view several) {
  std::string text;
  for (const std::string& path : std::span(paths).first(std::min(paths.size(), kFilesNamedMax))) {
    text += (text.empty() ? "" : ", ") + bundle::shown(path);
  }
  if (paths.size() > kFilesNamedMax) text += " and more files";
  return fmt::format("{} {}", text, paths.size() == 1 ? one : several);
}

}  // namespace

Download::Download(const Context& context, Account& account, std::shared_ptr<Location> location,
                   std::vector<bundle::LocalCopy> copies, std::optional<Earlier> earlier)
    : context_(context),
      account_(account),
      ledger_(account.ledger()),
      location_(std::move(location)),
      scrubber_(context.disk, *location_),
      stager_(context, account, *location_, scrubber_, std::move(copies)),
      installer_(context, account, *location_),
      watcher_(context.disk, location_->index->tree, scrubber_.proof(), ledger_.path),
      put_back_(context.disk, *location_->index, ledger_.path) {
  if (installed()) {
    scrubber_.proof().carry_on_from(ledger_.proven_ns);
    return;
  }
  stager_.files().begin(earlier ? &*earlier : nullptr);
  if (!earlier) return;
  linker_.emplace(context, *location_->index, stager_.files(), location_->top, std::move(*earlier));
  phase_ = Phase::linking;
}

Status Download::put(const PutSegment& request) {
  if (!installed()) return stager_.put(request);
  if (request.segment < held().size() && !held().test(request.segment)) {
    if (phase_ == Phase::modified || waiting_bytes_ > kWaitingBytesMax) {
      context_.outputs.notify(Lost{request.version, {request.segment}, false});
    } else {
      if (waiting_.empty()) tend_at_ = kLongAgo;
      waiting_.push_back(request);
      waiting_bytes_ += request.bytes->size();
      if (waiting_bytes_ > kWaitingBytesMax) context_.outputs.notify(Lost{request.version, missing(), false});
    }
  }
  context_.outputs.notify(Stored{request.version, request.segment});
  return {};
}

void Download::withdraw_completion() {
  if (phase_ == Phase::complete) {
    context_.outputs.notify(Lost{account_.id()});
    phase_ = Phase::verifying;
  }
  if (ledger_.complete) stager_.mark_unsaved();
  account_.set_complete(false);
}

Result<Time> Download::step(Time now) {
  switch (phase_) {
    case Phase::linking:
      if (!KESTREL_TRY(linker_->step())) return now;
      linker_.reset();
      phase_ = Phase::planning;
      return now;
    case Phase::planning:
      if (KESTREL_TRY(stager_.plan_step())) phase_ = Phase::preparing;
      return now;
    case Phase::preparing:
      KESTREL_TRY(prepare());
      return now;
    case Phase::staging:
      if (!waiting_.empty()) {
        const PutSegment request = std::move(waiting_.front());
        waiting_.pop_front();
        KESTREL_TRY(stager_.store(request));
        return now;
      }
      if (!stager_.whole()) return take_turns(now);
      KESTREL_TRY(finish_staged());
      return now;
    case Phase::installing:
      KESTREL_TRY(undo_install());
      return now;
    case Phase::verifying:
    case Phase::modified:
      if (!stager_.whole() || damaged()) return take_turns(now);
      KESTREL_TRY(finish_installed());
      return now;
    case Phase::complete:
      return take_turns(now);
    case Phase::relinking:
      KESTREL_TRY(relink_step());
      return now;
  }
  return kNever;
}

Result<Time> Download::take_turns(Time now) {
  Time next = KESTREL_TRY(stager_.commit_step(now));
  const auto take_turn = [&](const auto& task) -> Status {
    if (next <= now) return {};
    const Result<Time> due = task();
    if (phase_ == Phase::complete && !held().all()) phase_ = Phase::verifying;  // the stager's Lost has said so
    if (!due || !watcher_.faults().empty() || unread() || scrubber_.proof().written()) withdraw_completion();
    next = std::min(next, KESTREL_TRY(Result<Time>(due)));
    return {};
  };
  KESTREL_TRY(take_turn([&] { return stager_.copy_local(now); }));
  KESTREL_TRY(take_turn([&] { return survey(now); }));
  KESTREL_TRY(take_turn([&] { return check(now); }));
  KESTREL_TRY(take_turn([&] { return completed() ? scrubber_.scrub(now) : kNever; }));
  KESTREL_TRY(take_turn([&] { return installed() ? tend(now) : kNever; }));
  KESTREL_TRY(take_turn([&] { return !installed() && ledger_.in_out() ? take_back(now) : kNever; }));
  return next;
}

Status Download::prepare() {
  if (installed() && ledger_.head->is_private && lets_others_in(context_.disk, context_.config.out)) {
    withdraw_completion();
    return has_no_modes(ledger_.head, ledger_.path);
  }
  KESTREL_TRY(installed() ? installer_.settle() : stager_.prepare());
  if (phase_ == Phase::preparing) phase_ = installed() ? Phase::verifying : Phase::staging;
  return {};
}

Status Download::recover() {
  if (phase_ == Phase::linking) KESTREL_TRY(linker_->step());
  if (phase_ == Phase::linking || phase_ == Phase::planning) return {};
  if (phase_ == Phase::installing) KESTREL_TRY(undo_install());
  if (phase_ == Phase::relinking) {
    // Somebody may have put things right meanwhile.
    const std::set<std::uint32_t> faults = watcher_.faults();
    KESTREL_TRY(watcher_.run());
    std::ignore = scrubber_.retry_cached();
    return watcher_.faults() == faults && !scrubber_.proof().has_suspects() ? relink_step() : abandon_repair();
  }
  Status ready = commit();
  // A program may hold the switch for days, and what follows looks at every file.
  if (ready && !installed() && stager_.whole()) {
    if (Status free = installer_.recheck(); !free) return give_way(std::move(free));
  }
  if (ready) ready = prepare();
  // A repair that has no room needs none, once what was missing has been put back.
  if (!ready && ready.error().kind == Error::Kind::no_space && !installed() && ledger_.in_out() && !ledger_.switching &&
      !held().all() && put_back_.is_whole(held())) {
    ready = go_back_to_installed();
  }
  KESTREL_TRY(std::move(ready));
  if (installed()) return watcher_.run();
  while (!KESTREL_TRY(stager_.files().survey_step())) continue;
  KESTREL_TRY(scrubber_.retry_cached());
  stager_.files().review_dates();
  return stager_.whole() ? give_way(installer_.approach()) : Status{};
}

// A repair need not wait for a program once the copy is whole again. It gives way only once, since a copy may be faulty
// in ways that do not show here.
Status Download::give_way(Status ready) {
  const bool waits = !ready && ready.error().kind == Error::Kind::busy && ledger_.in_out() && !ledger_.switching;
  if (!waits || gave_way_ || !installed_seems_whole()) return ready;
  gave_way_ = true;
  return go_back_to_installed();
}

bool Download::installed_seems_whole() {
  Location installed{.index = location_->index, .top = ledger_.path};
  Scrubber apart(context_.disk, installed);  // the other proof is about the staged tree
  Watcher watcher(context_.disk, installed.index->tree, apart.proof(), ledger_.path);
  return watcher.run() && watcher.faults().empty() && put_back_.is_whole(held());
}

Result<Time> Download::survey(Time now) {
  // More findings would only put the suspects' checks off. But a copy that counts as complete cannot wait long.
  const bool overdue = completed() && now - kSurveyDelayMax > scrubber_.survey_at();
  if (scrubber_.surveyed_once() && scrubber_.proof().has_suspects() && !overdue) return kNever;
  if (now < scrubber_.survey_at()) return scrubber_.survey_at();
  if (!KESTREL_TRY(installed() ? watcher_.step() : stager_.files().survey_step())) return now;
  scrubber_.end_survey(now + watcher_.pause());
  // What is closed now may be removed before the next switch.
  if (installed() && watcher_.touched_ns() != wishes_noted_ns_ &&
      Wishes(context_, ledger_.head->name).note(ledger_.head->is_private)) {
    wishes_noted_ns_ = watcher_.touched_ns();
  }
  // Pruning moves the time of change of each file that an earlier tree shared.
  if (completed() && !damaged() && stager_.whole() && account_.note_proven(watcher_.changed_ns()))
    stager_.mark_unsaved();
  return now;
}

Result<Time> Download::check(Time now) {
  if (phase_ != Phase::modified || !scrubber_.proof().has_suspects()) return stager_.check_suspect(now);
  if (now < check_at_) return check_at_;
  check_at_ = now + kModifiedCheckPause;
  return stager_.check_suspect(now);
}

// ---- The end ----

Status Download::finish_staged() {
  TreeWriter& files = stager_.files();
  KESTREL_TRY(files.prepare());
  KESTREL_TRY(files.survey_run());
  KESTREL_TRY(scrubber_.retry_cached());
  if (!stager_.whole()) return {};
  KESTREL_TRY(installer_.approach());
  // This commit also tells a restart that an install may follow. Later ones do not, unless it has been tried.
  const bool tried = ledger_.switching;
  stager_.mark_unsaved();
  account_.set_switching(true);
  Status done = commit();
  if (done) done = installer_.mark_switch();
  account_.set_switching(tried);
  stager_.mark_unsaved();

  // Nothing slow may come between this last look and the switch.
  if (done) done = files.survey_run();
  const bool ready = done && !files.dirty() && stager_.whole();
  if (ready) done = install();
  if (!installed() && !ledger_.switching && !unmark_switch(context_, ledger_.head)) account_.set_switching(true);
  KESTREL_TRY(std::move(done));
  if (!ready) return commit();
  if (installer_.left_stoppers()) withdraw_completion();
  // The switch may have waited for a disk or a program, while others could already write to the new files.
  if (installer_.left_stoppers() || !stager_.whole() || !KESTREL_TRY(looks_sound())) return installer_.settle();
  return announce_complete(files.changed_ns());
}

Result<bool> Download::looks_sound() {
  Status surveyed = watcher_.run();
  if (!surveyed || damaged() || scrubber_.proof().written()) withdraw_completion();
  KESTREL_TRY(std::move(surveyed));
  return !damaged() && stager_.whole();
}

Status Download::finish_installed() {
  resume_repairs();
  if (!KESTREL_TRY(looks_sound())) return {};
  stager_.mark_unsaved();
  account_.set_complete(true);
  KESTREL_TRY(commit());
  if (!KESTREL_TRY(looks_sound())) return {};  // again, since the sync took time
  return announce_complete(watcher_.changed_ns());
}

Status Download::announce_complete(std::int64_t changed_ns) {
  assert(installed() && stager_.whole());
  // A lone file's logs must have left with the file that they belong to.
  const bool lone_file = location_->index->tree.entries().front().kind == bundle::Entry::Kind::file;
  if (lone_file && KESTREL_TRY(disk::unfolded_log(context_.disk, ledger_.path))) {
    KESTREL_TRY(installer_.settle());
    if (KESTREL_TRY(own_log(context_.disk, ledger_.path))) {
      withdraw_completion();
      return watcher_.run();
    }
  }
  phase_ = Phase::complete;
  gave_way_ = false;
  account_.set_complete(true);
  account_.set_modified("");
  context_.outputs.notify(Completed{account_.id(), location_->top});
  stager_.stop_reusing();
  waiting_.clear();
  waiting_bytes_ = 0;
  stager_.mark_unsaved();
  KESTREL_TRY(installer_.settle());
  account_.note_proven(changed_ns);
  return commit();
}

Status Download::install() {
  Status switched = stager_.files().follow_move([&] { return installer_.install(); });
  watcher_.forget();
  if (installed()) {
    phase_ = switched ? Phase::verifying : Phase::installing;
    give_up_room();
  }
  return switched;
}

Status Download::undo_install() {
  Status undone = installer_.undo();
  stager_.mark_unsaved();
  if (!installed()) phase_ = Phase::staging;
  return undone;
}

// ---- Repairs ----

std::vector<std::uint32_t> Download::missing() const {
  std::vector<std::uint32_t> segments;
  for (auto at = held().find(false); at < held().size(); at = held().find(false, at + 1)) segments.push_back(at);
  return segments;
}

Download::Damage Download::assess() const {
  Damage damage{.entries = watcher_.faults()};
  for (const auto& [segment, entries] : stager_.blamed()) damage.entries.insert(entries.begin(), entries.end());
  std::vector<std::string> open, given_up, decayed;
  const std::vector<std::string> aside = list_aside(context_.disk, context_.config.out, ledger_.head->name);
  for (const std::uint32_t entry : damage.entries) {
    const std::string path = disk::join(ledger_.path, location_->index->tree.path(entry));
    const auto found = context_.disk.stat(path);
    if (!found) continue;
    if (in_use(context_.disk, path)) open.push_back(path);
    if (untouched(*found, ledger_.stamps, ledger_.proven_ns) && !watcher_.faults().contains(entry)) {
      const auto has_copy = [&](const std::string& folder) {
        return context_.disk
            .stat(disk::join(folder, entry == 0 ? ledger_.head->name : location_->index->tree.path(entry)))
            .has_value();
      };
      if (std::ranges::count_if(aside, has_copy) >= kDecayedCopiesMax) decayed.push_back(path);
      continue;
    }
    damage.changed.push_back(entry);
    const auto restored = ledger_.restored.find(counted_as(ledger_, entry));
    if (restored != ledger_.restored.end() && restored->second >= kRestoresMax) given_up.push_back(path);
  }
  for (const auto& [segment, cached] : scrubber_.proof().cached()) damage.entries.insert(cached.begin(), cached.end());
  if (!open.empty()) {
    damage.left =
        name_files(open, "has been changed, and a program still has it open. It is restored once it is closed",
                   "have been changed, and a program still has them open. They are restored once they are closed");
  } else if (!given_up.empty()) {
    damage.left = name_files(
        given_up, "keeps being changed, so it is no longer restored. Move it away to get the signed file back",
        "keep being changed, so they are no longer restored. Move them away to get the signed files back");
  } else if (!decayed.empty()) {
    damage.left =
        name_files(decayed, "has", "have") +
        " decayed again: have the disk checked. Repairs go on once you have removed the earlier copies from _aside";
  }
  return damage;
}

Result<Time> Download::tend(Time now) {
  const Time retry_at = scrubber_.retry_failed(now, held());
  if (!damaged() || retry_at <= now) return retry_at;
  if (now < tend_at_) return std::min(tend_at_, retry_at);
  const bool settled = !scrubber_.proof().has_suspects();
  tend_at_ = now + (settled || phase_ == Phase::modified ? watcher_.pause() : kTendSoon);
  // A repair needs bytes that only a neighbour can give, unless every segment is still here.
  const bool can_begin = settled && (held().all() || !waiting_.empty());
  bool tidied = false;
  for (const std::uint32_t entry : watcher_.faults()) {
    tidied |= KESTREL_TRY(return_stray_log(context_, ledger_.head, location_->index->tree.path(entry)));
  }
  if (tidied || (can_begin && phase_ != Phase::modified)) KESTREL_TRY(watcher_.run());
  Damage damage = assess();
  if (!damage.left.empty()) {
    leave_modified(damage.left);
  } else if (phase_ == Phase::modified) {
    if (settled) resume_repairs();
  } else if (can_begin && damaged() && !scrubber_.proof().has_suspects()) {
    KESTREL_TRY(begin_repair(std::move(damage)));
  }
  return now;
}

Result<Time> Download::take_back(Time now) {
  const Time retry_at = scrubber_.retry_failed(now, held());
  if (retry_at <= now) put_back_.forget();
  if (now < tend_at_) return std::min(tend_at_, retry_at);
  const std::optional<PutBack::Segment> found = put_back_.step(held());
  if (put_back_.at_start()) tend_at_ = now + watcher_.pause();
  if (!found) return now;
  KESTREL_TRY(stager_.store({account_.id(), found->number, found->plain}));
  context_.outputs.notify(Held{account_.id(), {found->number}});
  return now;
}

void Download::leave_modified(const std::string& why) {
  if (std::exchange(phase_, Phase::modified) != Phase::modified) {
    waiting_.clear();
    waiting_bytes_ = 0;
    context_.outputs.notify(Lost{account_.id(), missing(), false});
    context_.outputs.notify(Modified{account_.id()});
  } else if (why == ledger_.modified) {
    return;
  }
  context_.outputs.notify(Remark{why});
  account_.set_modified(why);
  stager_.mark_unsaved();
}

void Download::resume_repairs() {
  if (phase_ != Phase::modified) return;
  phase_ = Phase::verifying;
  tend_at_ = kLongAgo;
  account_.set_modified("");
  stager_.mark_unsaved();
  context_.outputs.notify(Lost{account_.id(), missing()});
  context_.outputs.notify(Modified{account_.id(), false});
}

Status Download::begin_repair(Damage damage) {
  KESTREL_TRY(installer_.settle());
  account_.set_modified("");
  account_.set_repair(Repair::linking);
  stager_.mark_unsaved();
  KESTREL_TRY(commit());  // first, so that a restart does not take the new tree for one that was replaced
  KESTREL_TRY(disk::make_folders(context_.disk, paths::workshop(context_.config.out)));
  Earlier damaged = Earlier::of(context_.disk, ledger_.path, ledger_, location_->index);
  stager_.files().begin(&damaged);
  linker_.emplace(context_, *location_->index, stager_.files(), paths::staged(context_.config.out, ledger_.head),
                  std::move(damaged), std::move(damage.entries));
  restoring_ = std::move(damage.changed);
  phase_ = Phase::relinking;
  return {};
}

Status Download::relink_step() {
  if (!KESTREL_TRY(linker_->step())) return {};
  // From here on the ledger speaks of the staged tree, which must therefore be durable first.
  move_top(paths::staged(context_.config.out, ledger_.head));
  if (Status synced = stager_.files().sync(); !synced) {
    move_top(ledger_.path);
    std::ignore = abandon_repair();
    return synced;
  }
  linker_.reset();
  watcher_.forget();
  account_.set_place(Place::staged, ledger_.path);
  account_.set_repair(Repair::staging);
  account_.set_stamp(0);
  for (const std::uint32_t entry : restoring_) account_.count_restored(counted_as(ledger_, entry));
  phase_ = Phase::preparing;
  // The fetch was stopped when too many were waiting.
  if (std::exchange(waiting_bytes_, 0) > kWaitingBytesMax) {
    std::vector<std::uint32_t> again = missing();
    std::erase_if(again, [&](auto at) { return std::ranges::count(waiting_, at, &PutSegment::segment) > 0; });
    context_.outputs.notify(Lost{account_.id(), std::move(again)});
  }
  stager_.mark_unsaved();
  return commit();
}

Status Download::abandon_repair() {
  linker_.reset();
  phase_ = Phase::verifying;
  stager_.files().end();
  return installer_.settle();
}

Status Download::go_back_to_installed() {
  move_top(ledger_.path);
  account_.set_place(Place::installed, ledger_.path);
  account_.set_repair(Repair::linking);  // so the staged tree counts for nothing
  for (std::uint32_t segment = 0; segment < held().size(); ++segment) scrubber_.proof().suspect(segment);
  stager_.give_up_staging();
  phase_ = Phase::verifying;
  // On a full disk the ledger can be saved only once that tree has gone. Until then a restart finds its segments lost.
  std::ignore = commit();
  KESTREL_TRY(installer_.settle());
  stager_.mark_unsaved();
  return commit();
}

void Download::move_top(const std::string& top) {
  const std::scoped_lock gate(location_->gate);
  location_->top = top;
}

}  // namespace kestrel::store
