#include "store/download.hpp"

#include <cassert>

#include "bundle/names.hpp"
#include "core/base/schedule.hpp"
#include "core/disk/in_use.hpp"
#include "store/homes/door.hpp"
#include "store/inspect/dates.hpp"
#include "store/records/paths.hpp"
#include "store/records/pointer.hpp"

namespace kestrel::store {
namespace {

// Each leaves a whole copy of the file behind, and a program that has changed a file this often will do so again.
constexpr std::uint32_t kRestoresMax = 3;
constexpr std::ptrdiff_t kDecayedCopiesMax = 10;  // of one file, which would otherwise fill a failing disk
constexpr std::size_t kFilesCountedMax = 1000;    // in the ledger. All others share the count of entry 0
constexpr std::size_t kFilesNamedMax = 4;
constexpr std::uint64_t kWaitingBytesMax = 64 << 20;
constexpr Duration kSurveyGrid = 250ms;  // so that many bundles are looked at in one waking
// No program uses a staged tree, and the last look finds every change to it. An earlier find only saves time.
constexpr Duration kStagedPauseForEntry = 4ms;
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

Download::Download(const Context& context, Account& account, History& history, std::shared_ptr<Location> location,
                   std::vector<bundle::LocalCopy> copies, std::optional<Earlier> earlier,
                   const records::Bookmark& bookmark)
    : context_(context),
      account_(account),
      ledger_(account.ledger()),
      other_versions_(history),
      location_(std::move(location)),
      scrubber_(context.disk, *location_),
      stager_(context, account, history, *location_, scrubber_, std::move(copies)),
      installer_(context, account, history, *location_, std::bind_front(&TreeWriter::linked, &stager_.files())),
      watcher_(context.disk, location_->index->tree, scrubber_.proof(), ledger_.path,
               [this] { return installer_.shows_another(); }),
      put_back_(context.disk, *location_->index, ledger_.top()) {
  scrubber_.resume(bookmark, installed() ? ledger_.proven_ns : 0);
  if (installed()) {
    watch();
    return;
  }
  stager_.files().begin(earlier ? &*earlier : nullptr);
  if (!earlier) return;
  previous_ = history.previous(ledger_);
  linker_.emplace(context, *location_->index, stager_.files(), location_->top, std::move(*earlier));
  phase_ = Phase::linking;
}

Status Download::put(const PutSegment& request) {
  if (!installed()) return scrubber_.held_up(), stager_.put(request);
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
  if (completed()) context_.outputs.notify(Lost{account_.id()});
  if (completed()) phase_ = Phase::verifying;
  if (ledger_.complete) stager_.mark_unsaved();
  account_.set_complete(false);
}

records::Bookmark Download::bookmark() {
  stager_.save_slices();
  return scrubber_.bookmark(completed());
}

std::optional<inspect::Proof> Download::hand_over_proof() {
  if (!installed() || !ledger_.complete || must_show()) return std::nullopt;
  return std::move(scrubber_.proof());
}

Result<Time> Download::step(Time now) {
  scrubber_.set_time(now);
  switch (phase_) {
    case Phase::linking:
      if (!KESTREL_TRY(linker_->step())) return now;
      linker_.reset();
      if (auto previous = std::exchange(previous_, {}); previous && !has_room_for_copies()) {
        linker_.emplace(context_, *location_->index, stager_.files(), location_->top, std::move(*previous));
      } else {
        phase_ = Phase::planning;
      }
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
      if (!scrubber_.review_old_reads()) KESTREL_TRY(finish_staged());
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

bool Download::has_room_for_copies() {
  const std::vector<bundle::Entry>& entries = location_->index->tree.entries();
  const std::uint64_t block_bytes = context_.disk.space(context_.config.out).value_or(disk::Space{}).block_bytes;
  Need need;
  for (std::uint32_t at = 0; at < entries.size(); ++at) {
    if (!stager_.files().linked(at)) need += {0, round_up(entries[at].size, block_bytes), 1};
  }
  return Room::Reservation(context_.room).would_fit(ledger_.head, need, false);
}

void Download::inherit(const Earlier& tree, const std::string& boot_memo) {
  if (phase_ != Phase::preparing || installed() || ledger_.in_out()) return;
  const auto freed_by = [](const std::string& /*path*/, const disk::Stat& file) {
    return file.names == 1 ? std::optional(file.size) : std::nullopt;
  };
  if (!stager_.would_fit_with(freed_by_removing(context_.disk, tree.top, freed_by))) return;
  Linker linker(context_, *location_->index, stager_.files(), location_->top, tree);
  linker.move_databases(boot_memo);
  while (!linker.step().value_or(true)) Schedule::note_progress();
}

Result<Time> Download::take_turns(Time now) {
  Time next = KESTREL_TRY(stager_.commit_step(now));
  const auto take_turn = [&](const auto& task) -> Status {
    if (next <= now) return {};
    const Result<Time> due = task();
    if (!held().all() && completed()) phase_ = Phase::verifying;  // the stager's Lost has said so
    if (!due || !watcher_.faults().empty() || watcher_.lacks_name() || unread() || scrubber_.proof().written())
      withdraw_completion();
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
  if (installed() && phase_ == Phase::preparing) {
    installer_.adopt();
    watch();
  }
  if (phase_ == Phase::preparing) phase_ = installed() ? Phase::verifying : Phase::staging;
  return {};
}

Status Download::recover() {
  scrubber_.held_up();
  if (phase_ == Phase::linking) KESTREL_TRY(linker_->step());
  if (phase_ == Phase::linking || phase_ == Phase::planning) return {};
  if (phase_ == Phase::relinking) {
    // Somebody may have put things right meanwhile.
    const std::set<std::uint32_t> faults = watcher_.faults();
    KESTREL_TRY(watcher_.run());
    std::ignore = scrubber_.retry_cached();
    return watcher_.faults() == faults && !scrubber_.proof().has_suspects() ? relink_step() : abandon_repair();
  }
  Status ready = commit();
  // A program may hold the switch for days, and what follows looks at every file.
  if (ready && stager_.whole()) {
    if (Status free = installer_.recheck(); !free) return give_way(std::move(free));
  }
  if (ready) ready = prepare();
  // A repair that has no room needs none, once what was missing has been put back.
  if (!ready && ready.error().kind == Error::Kind::no_space && !installed() && ledger_.in_out() && !held().all() &&
      put_back_.is_whole(held())) {
    ready = go_back_to_installed();
  }
  KESTREL_TRY(std::move(ready));
  if (installed()) {
    KESTREL_TRY(watcher_.run());
    return installer_.is_unsynced() || (must_show() && !damaged() && stager_.whole()) ? show() : Status{};
  }
  while (!KESTREL_TRY(stager_.files().survey_step())) continue;
  KESTREL_TRY(scrubber_.retry_cached());
  stager_.files().review_dates();
  return stager_.whole() ? give_way(installer_.approach()) : Status{};
}

// A repair need not wait for a program once the copy is whole again. It gives way only once, since a copy may be faulty
// in ways that do not show here.
Status Download::give_way(Status ready) {
  const bool waits = !ready && ready.error().kind == Error::Kind::busy && ledger_.in_out() && !installed();
  if (!waits || gave_way_ || !installed_seems_whole()) return ready;
  gave_way_ = true;
  return go_back_to_installed();
}

bool Download::installed_seems_whole() {
  Location installed{.index = location_->index, .top = ledger_.top()};
  Scrubber apart(context_.disk, installed);  // the other proof is about the staged tree
  Watcher watcher(context_.disk, installed.index->tree, apart.proof(), ledger_.path);
  watcher.look_at(installed.top, true);
  put_back_.look_at(installed.top);
  return watcher.run() && watcher.faults().empty() && put_back_.is_whole(held());
}

Result<Time> Download::survey(Time now) {
  if (scrubber_.reads_first(now, installed())) return kNever;
  // Other work may take longer than the pause between two surveys, and the checks must still get their turn.
  const Time due =
      std::exchange(just_surveyed_, false) ? std::max(scrubber_.survey_at(), now + 1ms) : scrubber_.survey_at();
  if (now < due) return due;
  if (installed() || now >= survey_staged_at_) {
    if (!KESTREL_TRY(installed() ? watcher_.step() : stager_.files().survey_step())) return now;
    const Duration pause = kStagedPauseForEntry * std::ssize(location_->index->tree.entries());
    survey_staged_at_ = pause > watcher_.pause() && !installed() ? now + pause : kLongAgo;
  }
  if (installed() && watcher_.take_touched())
    note_closings(context_, ledger_.head->name, Earlier::of(context_.disk, location_->top, ledger_, location_->index),
                  watcher_.take_saved_over());
  scrubber_.end_survey(now + watcher_.pause() - now.time_since_epoch() % kSurveyGrid);
  just_surveyed_ = true;
  // Pruning moves the time of change of each file that an earlier tree shared.
  if (completed() && !damaged() && stager_.whole() && account_.note_proven(watcher_.changed_ns()))
    stager_.mark_unsaved();
  return now;
}

Result<Time> Download::check(Time now) {
  if (phase_ != Phase::modified || !scrubber_.proof().has_suspects()) return stager_.check_suspect(now);
  if (now < check_at_) return check_at_;
  check_at_ = now + kModifiedCheckPause;
  const std::uint32_t held_before = held().count();
  Result<Time> next = stager_.check_suspect(now);
  if (held().count() < held_before) context_.outputs.notify(Lost{account_.id(), missing(), false});  // no repair is due
  return next;
}

// ---- The end ----

Status Download::finish_staged() {
  TreeWriter& files = stager_.files();
  KESTREL_TRY(files.prepare());
  while (!scrubber_.surveyed_once() && !KESTREL_TRY(files.survey_step())) continue;  // which makes the empty entries
  KESTREL_TRY(scrubber_.retry_cached());
  if (!stager_.whole()) return {};
  KESTREL_TRY(installer_.approach());
  KESTREL_TRY(installer_.foretell());
  stager_.mark_unsaved();
  KESTREL_TRY(commit());
  // Nothing slow may come between this last look and the move, after which the tree cannot be put right.
  KESTREL_TRY(files.survey_run());
  if (files.dirty() || !stager_.whole()) return commit();
  KESTREL_TRY(place());
  if (!stager_.whole()) return {};
  KESTREL_TRY(show());
  // The switch may have waited for a disk or a program, while others could already write to the new files.
  return stager_.whole() ? complete_if_sound() : commit();
}

Result<bool> Download::looks_sound() {
  Status surveyed = watcher_.run();
  if (!surveyed || damaged() || watcher_.lacks_name() || scrubber_.proof().written()) withdraw_completion();
  KESTREL_TRY(std::move(surveyed));
  return !damaged() && stager_.whole();
}

Status Download::finish_installed() {
  resume_repairs();
  if (!KESTREL_TRY(looks_sound())) return {};
  if (must_show()) KESTREL_TRY(show());
  stager_.mark_unsaved();
  account_.set_complete(true);
  KESTREL_TRY(commit());
  return complete_if_sound();  // which looks again, since the sync took time
}

Status Download::complete_if_sound() {
  assert(installed());
  const std::string name = records::name_for_programs(context_.disk, ledger_.path);
  const bool has_marks = scrubber_.marks().has_value();  // first, since nothing may follow the last look
  if (!KESTREL_TRY(looks_sound()) || must_show()) return commit();
  const auto marks = has_marks ? std::optional(scrubber_.proof().marks()) : std::nullopt;
  phase_ = Phase::complete;
  gave_way_ = false;
  account_.set_complete(true);
  account_.set_modified("");
  context_.outputs.notify(Completed{account_.id(), name, marks});
  stager_.stop_reusing();
  waiting_.clear();
  waiting_bytes_ = 0;
  stager_.mark_unsaved();
  account_.note_proven(watcher_.changed_ns());
  KESTREL_TRY(commit());
  if (!ledger_.home.empty()) describe_installed(context_, ledger_, *location_->index);
  return {};
}

void Download::watch() { watcher_.look_at(location_->top, !installer_.is_pending()); }

Status Download::place() {
  Status placed = stager_.files().follow_move([&] { return installer_.place(); });
  stager_.mark_unsaved();
  if (!installed()) return placed;
  phase_ = Phase::verifying;
  watch();
  give_up_room();
  return placed;
}

Status Download::show() {
  KESTREL_TRY(other_versions_.check_not_behind());
  Status shown = installer_.show();
  stager_.mark_unsaved();
  watch();
  return shown;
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
  const std::string& out = context_.config.out;
  const std::vector<Home> homes =
      records::list_homes(context_.disk, out, ledger_.head->name).value_or(std::vector<Home>{});
  // Messages give the path that users know, and something else may have taken that.
  const std::string top =
      installer_.is_pending() ? location_->top : records::name_for_programs(context_.disk, ledger_.path);
  const bool usurped = top == ledger_.path && records::shown_top(context_.disk, top) == top;
  for (const std::uint32_t entry : damage.entries) {
    const std::string relative = location_->index->tree.path(entry), named = disk::join(top, relative);
    const std::string path = entry == 0 && usurped ? top : disk::join(location_->top, relative);
    const auto found = context_.disk.stat(path);
    if (!found) continue;
    if (disk::in_use(context_.disk, path)) open.push_back(named);
    if (inspect::untouched(*found, ledger_.stamps, ledger_.proven_ns) && !watcher_.faults().contains(entry)) {
      const auto has_copy = [&](const Home& home) { return context_.disk.stat(disk::join(home.top, relative)); };
      if (std::ranges::count_if(homes, [&](const Home& it) { return it.top != location_->top && has_copy(it); }) >=
          kDecayedCopiesMax)
        decayed.push_back(named);
      continue;
    }
    // To leave a file as it is in a tree that is yet to be shown would be to give the update up.
    if (!ledger_.in_out()) continue;
    damage.changed.push_back(entry);
    const auto restored = ledger_.restored.find(counted_as(ledger_, entry));
    if (restored != ledger_.restored.end() && restored->second >= kRestoresMax) given_up.push_back(named);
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
    damage.left = name_files(decayed, "has", "have") +
                  " decayed again: have the disk checked. Repairs go on once you have removed the earlier copies that "
                  "status lists";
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
  if (can_begin && phase_ != Phase::modified) KESTREL_TRY(watcher_.run());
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
  KESTREL_TRY(installer_.clear_way());
  account_.set_modified("");
  account_.set_repair(Repair::linking);
  stager_.mark_unsaved();
  KESTREL_TRY(commit());  // first, so that a restart does not take the new tree for one that was replaced
  KESTREL_TRY(disk::make_folders(context_.disk, paths::workshop(context_.config.out)));
  Earlier damaged = Earlier::of(context_.disk, location_->top, ledger_, location_->index);
  if (watcher_.take_touched()) note_closings(context_, ledger_.head->name, damaged, watcher_.take_saved_over());
  put_back_.look_at(damaged.top);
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
    move_top(ledger_.top());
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
  move_top(ledger_.top());
  account_.set_arriving("");
  account_.set_place(Place::installed, ledger_.path);
  account_.set_repair(Repair::linking);  // so the staged tree counts for nothing
  for (std::uint32_t segment = 0; segment < held().size(); ++segment) scrubber_.proof().suspect(segment);
  stager_.give_up_staging();
  watch();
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
