#include "store/bundle_jobs.hpp"

#include "bundle/names.hpp"
#include "core/base/overloaded.hpp"
#include "store/whereabouts.hpp"

namespace kestrel::store {
namespace {

// Background work, which includes commits, gets a turn after this many requests in a row.
constexpr int kRequestsInARowMax = 8;

// A read that takes this long has hung.
constexpr Duration kReadPatience = 5s;

constexpr Duration kLocateAgainAfter = 1s;

bool is_read(const Request& request) {
  return std::holds_alternative<ReadSegment>(request) || std::holds_alternative<ReadGroups>(request) ||
         std::holds_alternative<ReadPage>(request);
}

}  // namespace

Lanes::Lanes(Outputs& outputs)
    : serve(kReadPatience, [&outputs] { outputs.wake(Lane::serve); }),
      work(kDiskPatience, [&outputs] { outputs.wake(Lane::work); }) {}

Time Lanes::step(Lane lane, Time now) {
  const Time next = (*this)[lane].step(now);
  const Time hung_at = (*this)[lane].find_hung(now);
  const auto jobs = to_wake.take_all();
  for (const Schedule::JobId job : jobs) work.wake(job);
  return jobs.empty() ? std::min(next, hung_at) : now;
}

void decline(Outputs& outputs, const Request& request) {
  const auto no_blob = [&](const auto& read) { outputs.notify(BlobRead{read.version, read.blob, nullptr}); };
  std::visit(Overloaded{[&](const ReadSegment& read) { no_blob(read); }, [&](const ReadPage& read) { no_blob(read); },
                        [&](const PutSegment& put) {
                          outputs.notify(Stored{put.version, put.segment});
                        },
                        [&](const SavePackets& save) {
                          outputs.notify(Logged{save.version, save.segment});
                        },
                        [&](const ReadGroups& read) {
                          outputs.notify(GroupsRead{read.version, read.ticket});
                        },
                        [&](const LookAgain& look) { outputs.notify(Looked{look.version}); }, [](const auto&) {}},
             request);
}

BundleJobs::BundleJobs(std::string name, const Shared& shared, Lanes& lanes, Outputs& outputs, OnPatch on_patch)
    : name_(std::move(name)),
      lanes_(lanes),
      outputs_(outputs),
      on_patch_(std::move(on_patch)),
      server_(shared.disk, *this),
      context_{shared, *this, server_, proofs_},
      versions_(context_),
      patches_(context_, name_,
               {.target = std::bind_front(&Succession::target, &versions_),
                .is_whole = std::bind_front(&Succession::is_whole, &versions_),
                .unfinished_bytes = std::bind_front(&Succession::unfinished_bytes, &versions_),
                .put = std::bind_front(&Succession::handle, &versions_)}),
      hang_job_(lanes.work.add({[this](Time) { return record_hang(); }})) {
  for (const Lane lane : kLanes) {
    jobs_[static_cast<std::size_t>(lane)] =
        lanes[lane].add({[this, lane](Time now) { return lane == Lane::serve ? serve(now) : work(now); },
                         [this, lane](bool hung) { on_hang(lane, hung); }});
  }
}

void BundleJobs::add(std::vector<Ledger> versions) {
  found_.push(std::move(versions));
  wake(Lane::work);
}

void BundleJobs::submit(Request request) {
  if (const auto* again = std::get_if<ReadAgain>(&request)) server_.doubt(*again);
  const Lane lane = is_read(request) ? Lane::serve : Lane::work;
  (lane == Lane::serve ? reads_ : work_).push(std::move(request));
  if (reads_hung_) decline_reads();
  wake(lane);
}

void BundleJobs::notify(Notice notice) {
  if (const auto* opened = std::get_if<Opened>(&notice); opened != nullptr) on_patch_(opened->head.id(), *this);
  patches_.observe(notice);
  outputs_.notify(std::move(notice));
}

Time BundleJobs::serve(Time now) {
  const std::optional<Request> request = reads_.pop();
  if (!request) return kNever;
  if (const auto* page = std::get_if<ReadPage>(&*request)) server_.answer(*page);
  if (const auto* segment = std::get_if<ReadSegment>(&*request)) server_.answer(*segment);
  if (const auto* groups = std::get_if<ReadGroups>(&*request)) server_.answer(*groups);
  return reads_.empty() ? kNever : now;
}

Time BundleJobs::work(Time now) {
  if (!take_found(now)) return lanes_.closing.load() ? kNever : now + kLocateAgainAfter;
  for (const Server::Doubt& doubt : server_.take_doubts()) {
    if (!patches_.doubt(doubt)) versions_.doubt(doubt);
    if (versions_.is_target(doubt.version)) failed_read_ = doubt;
  }
  note_target();
  if (failed_read_) note_reach();
  const std::optional<Pruning> closing = lanes_.closing;
  if (versions_.ready() && (closing || requests_in_a_row_++ < kRequestsInARowMax) && handle_request()) return now;
  requests_in_a_row_ = 0;
  if (closing && work_.empty()) {
    patches_.flush();
    return versions_.close_step(now, *closing) ? now : kNever;
  }
  Time next = versions_.step(now);
  next = std::min(next, patches_.step(now, next > now && work_.empty()));
  return work_.empty() ? std::min(next, out_of_reach_ ? now + kLocateAgainAfter : kNever) : now;
}

// A blocked target settles no doubt. If it went on offering files that it cannot open, it would be named as a culprit.
void BundleJobs::note_reach() {
  const bool blocked = versions_.is_blocked();
  const bool lost = blocked && versions_.is_target(failed_read_->version) && server_.is_out_of_reach(*failed_read_);
  if (blocked && !lost) failed_read_.reset();
  const std::scoped_lock lock(mutex_);
  if (std::exchange(out_of_reach_, lost) != lost) tell_hang();
}

bool BundleJobs::take_found(Time now) {
  for (;;) {
    for (std::vector<Ledger>& found : found_.take_all()) std::ranges::move(found, std::back_inserter(unlocated_));
    if (unlocated_.empty()) return true;
    if (std::unique_lock lock(mutex_); !head_) {  // for the report of a hang
      path_ = bundle::shown(context_.config.out);
      head_ = std::ranges::min(unlocated_, &bundle::SignedHead::supersedes, &Ledger::head).head;
    }
    const bool patient = now - kUnreadablePatience < unlocated_since_;
    const Status located =
        locate(context_, unlocated_, patient ? records::Unreadable::fail : records::Unreadable::skip);
    unlocated_since_ = located ? kNever : std::min(unlocated_since_, now);
    set_unlocated(located ? std::nullopt
                          : std::optional(fmt::format("{} is stuck: {}", name_, located.error().message)));
    if (!located) return false;
    if (!unlocated_.empty()) versions_.add(std::exchange(unlocated_, {}));
  }
}

void BundleJobs::set_unlocated(std::optional<std::string> reason) {
  const std::scoped_lock lock(mutex_);
  if (why_unlocated_ == reason) return;
  why_unlocated_ = std::move(reason);
  tell_hang();
}

bool BundleJobs::handle_request() {
  const std::optional<Request> request = work_.pop();
  if (request && !patches_.handle(*request) && !versions_.handle(*request)) decline(outputs_, *request);
  return request.has_value();
}

void BundleJobs::note_target() {
  const Ledger* target = versions_.target();
  for (const Lane lane : kLanes) {
    // The checks of a complete copy would otherwise slow all other bundles for good.
    const bool hurries = target != nullptr && (lane == Lane::serve || !target->complete);
    lanes_[lane].set_priority(jobs_[static_cast<std::size_t>(lane)],
                              hurries ? context_.room.priority_of(target->head) : 0);
  }
  const std::scoped_lock lock(mutex_);
  path_ = bundle::shown(versions_.path());
  if (target != nullptr) {
    for (const records::Former& former : target->formers) path_.append(" or ").append(bundle::shown(former.top));
  }
  if (target != nullptr && (!head_ || head_->id() != target->head.id())) head_ = target->head;
}

Time BundleJobs::record_hang() {
  std::unique_lock lock(mutex_);
  const auto entry = hang_ && head_ ? std::optional(records::StuckList::Entry{*head_, *hang_}) : std::nullopt;
  lock.unlock();
  context_.stuck.set_hung(name_, entry);
  return kNever;
}

void BundleJobs::decline_reads() {
  for (const Request& read : reads_.take_all()) decline(outputs_, read);
}

void BundleJobs::on_hang(Lane lane, bool hung) {
  const std::scoped_lock lock(mutex_);
  if (lane == Lane::serve) reads_hung_ = hung;
  if (lane == Lane::work) work_hung_ = hung;
  tell_hang();
}

void BundleJobs::tell_hang() {
  Hung notice{.name = name_, .reason = why_unlocated_, .serves = !reads_hung_ && !out_of_reach_};
  if (reads_hung_ || work_hung_) {
    notice.reason = fmt::format(
        "{} is stuck, since a call to the disk does not return: check the drive or share that "
        "holds {}. Other bundles carry on",
        name_, path_);
  }
  hang_ = notice.reason;
  lanes_.to_wake.push(hang_job_);
  outputs_.notify(std::move(notice));
  if (reads_hung_) decline_reads();
}

}  // namespace kestrel::store
