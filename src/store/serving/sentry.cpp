#include "store/serving/sentry.hpp"

#include "bundle/names.hpp"
#include "core/disk/files.hpp"
#include "store/homes/door.hpp"
#include "store/records/pointer.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kFirstLookAfter = 2s;    // many an update is over by then
constexpr Duration kPauseAfterFlaw = 50ms;  // a database in use would otherwise be read without end

}  // namespace

Sentry::Sentry(const Context& context, const Ledger& ledger, std::shared_ptr<const bundle::Index> index,
               std::optional<inspect::Proof> proof)
    : context_(context),
      head_(ledger.head),
      path_(ledger.path),
      own_top_(ledger.top()),
      location_{.index = std::move(index), .top = ledger.path},
      scrubber_(context.disk, location_, proof ? std::move(*proof) : inspect::Proof(*location_.index)),
      watcher_(context.disk, location_.index->tree, scrubber_.proof(), ledger.path),
      right_(ledger.held.size()) {
  right_.set_range(0, right_.size(), true);
  // Nothing writes to these files, so a bookmark that could not be removed does no harm.
  if (auto bookmark = records::take_bookmark(context.disk, context.config.state, head_.id()); bookmark && !proof)
    scrubber_.resume(*bookmark, ledger.proven_ns);
  scrubber_.proof().carry_on_from(ledger.proven_ns, ledger.stamps);
}

Time Sentry::step(Time now) {
  failed_.reset();
  if (paused_until_ == kNever) paused_until_ = now + kFirstLookAfter;
  if (now < paused_until_) return paused_until_;
  Result<Time> next = look(now);
  if (next && problem_ != "" && is_checked() && find_problem().empty()) next = look_once_more(now);
  if (!next) {
    tell(not_whole(next.error().message), false);
    watcher_.forget();
    scrubber_.end_survey(kLongAgo);
    return paused_until_ = now + watcher_.pause();
  }
  const bool checked = is_checked();
  const bool blemished = (checked && (!watcher_.faults().empty() || watcher_.lacks_name())) || is_left_behind();
  if (std::string problem = find_problem(); checked || !problem.empty()) tell(std::move(problem), blemished);
  return *next;
}

void Sentry::doubt(std::uint32_t segment) {
  if (segment < right_.size() && right_.test(segment)) scrubber_.doubt(segment);
}

bool Sentry::is_left_behind() const {
  if (!is_checked() || path_ == paths::installed(context_.config.out, head_)) return false;
  return Room::Reservation(context_.room).would_fit(head_, {.disk_bytes = head_->total_bytes}, false);
}

bool Sentry::is_checked() const { return scrubber_.surveyed_once() && scrubber_.proof().proven().all(); }

Status Sentry::follow_name() {
  location_.top = records::shown_top(context_.disk, path_);
  if (location_.top == path_ && context_.disk.stat(own_top_)) location_.top = own_top_;  // only the link is amiss
  watcher_.look_at(location_.top, true);
  return records::check_shows(context_.disk, context_.config.state, path_, head_);
}

// The copy is about to be called complete, and reading it has taken time.
Result<Time> Sentry::look_once_more(Time now) {
  KESTREL_TRY(follow_name());
  KESTREL_TRY(watcher_.run());
  return now;
}

Result<Time> Sentry::look(Time now) {
  inspect::Proof& proof = scrubber_.proof();
  if (now >= scrubber_.survey_at()) {
    KESTREL_TRY(follow_name());
    if (!KESTREL_TRY(watcher_.step())) return now;
    scrubber_.end_survey(now + watcher_.pause());
    if (watcher_.take_touched() && path_ == paths::installed(context_.config.out, head_))
      note_closings(context_, head_->name, {location_.top, location_.index, head_->is_private},
                    watcher_.take_saved_over());
    return now;
  }
  if (!proof.has_suspects()) {
    return std::min({scrubber_.survey_at(), scrubber_.retry_failed(now, right_), scrubber_.scrub(now)});
  }
  if (const Time at = std::max(proof.steady_at(now), read_at_); now < at) return std::min(at, scrubber_.survey_at());
  const std::uint32_t segment = *proof.next_suspect();
  const std::vector<inspect::Flaw> flaws = KESTREL_TRY(scrubber_.check(segment)).flaws;
  if (!flaws.empty()) {
    wrong_[segment] = inspect::describe(context_.disk, location_.top, location_.index->tree, flaws);
    failed_ = segment;
    read_at_ = now + kPauseAfterFlaw;
  } else if (proof.proven().test(segment)) {
    wrong_.erase(segment);
  }
  right_.set(segment, !wrong_.contains(segment));
  return now;
}

std::string Sentry::find_problem() const {
  const auto named = [&](std::uint32_t entry) {
    return bundle::shown(disk::join(location_.top, location_.index->tree.path(entry)));
  };
  if (!wrong_.empty()) return not_whole(wrong_.begin()->second);
  if (watcher_.lacks_name())
    return not_whole(bundle::shown(records::name_for_programs(context_.disk, path_)) + " is missing");
  if (!watcher_.faults().empty()) {
    return not_whole(named(*watcher_.faults().begin()) + " is missing or changed, or has a database's log beside it");
  }
  const std::optional<std::uint32_t> written = scrubber_.proof().written();
  return written ? named(*written) + " may have been changed, and is being read again" : "";
}

std::string Sentry::not_whole(const std::string& reason) const {
  return fmt::format("{}, so version {} of {} is not whole here", reason, head_->number, head_->name);
}

void Sentry::tell(std::string problem, bool blemished) {
  if (std::exchange(blemished_, blemished) == blemished && problem == problem_) return;
  context_.outputs.notify(
      Watched{head_.id(), head_, problem.empty(), blemished, records::name_for_programs(context_.disk, path_)});
  if (!problem.empty() && problem != problem_) context_.outputs.notify(Remark{problem});
  problem_ = std::move(problem);
}

// A copy whose repair has begun has a ledger that speaks of the staged tree.
bool Sentry::complete(const Ledger& ledger) const {
  return problem_->empty() && ledger.place == Place::installed && ledger.held.all();
}

bool Sentry::contradicts(const Ledger& ledger) const {
  return problem_ && (*problem_ != ledger.modified || complete(ledger) != ledger.complete);
}

void Sentry::leave_bookmark() const {
  if (!is_checked())
    records::leave_bookmark(context_.disk, context_.config.state, head_.id(), scrubber_.bookmark(false));
}

Status Sentry::record(SavedVersion& version) const {
  Account account(context_, version);
  account.set_modified(*problem_);
  account.set_complete(complete(version.ledger()));
  account.set_problem("");
  Status saved = account.save();
  version.close();
  return saved;
}

}  // namespace kestrel::store
