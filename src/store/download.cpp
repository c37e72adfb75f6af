#include "store/download.hpp"

#include <numeric>

#include "bundle/names.hpp"
#include "bundle/packing.hpp"
#include "store/install.hpp"
#include "store/page_file.hpp"
#include "store/paths.hpp"
#include "store/shelf.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kCommitDelay = 600ms;  // progress is reported once a second, and only after a commit
// Bounds the unwritten cache, and so how long one sync holds up a slow disk.
constexpr std::uint64_t kUnsyncedBytesMax = 64 << 20;

}  // namespace

Download::Download(const Context& context, Account& account, std::shared_ptr<Location> location,
                   std::vector<bundle::LocalCopy> copies)
    : context_(context),
      account_(account),
      ledger_(account.ledger()),
      location_(std::move(location)),
      index_(*location_->index),
      files_(context, *location_, ledger_),
      packets_(context.disk, account.version().folder(), account.id(), index_),
      patrol_(context.disk, index_),
      room_(context),
      held_(ledger_.held) {
  for (auto at = held_.find(true); at < held_.size(); at = held_.find(true, at + 1)) held_bytes_ += bytes_of(at);
  if (!copies.empty() && !held_.all())
    salvage_.emplace(context, account.id(), location_->index, held_, std::move(copies));
}

// ---- Requests ----

Status Download::put(const PutSegment& request) {
  Status stored;
  if (planned_ && request.segment < held_.size() && !held_.test(request.segment)) {
    const auto plain = bundle::unpack(index_.segments[request.segment], request.bytes);
    stored = plain ? write(request.segment, **plain, nullptr) : tl::unexpected(plain.error());
    if (stored) shelve(context_.disk, location_->shelf, index_, request.segment, *plain, *request.bytes);
  }
  if (!held_.test(request.segment)) context_.outputs.notify(Lost{request.version, {request.segment}});
  context_.outputs.notify(Stored{request.version, request.segment});
  return stored;
}

Status Download::save(const SavePackets& request) {
  if (!planned_ || request.segment >= held_.size() || held_.test(request.segment)) return {};
  unsaved_ = true;
  return packets_.append(request.segment, request.packets);
}

void Download::discard(const DiscardPackets& request) {
  const std::uint64_t bytes = packets_.discard(request.segment);
  account_.discard(bytes, "a segment decoded to bytes that failed its hash");
  unsaved_ = true;
  discarded_bytes_ += bytes;
  discarded_.push_back(request.segment);
}

// The ledger goes first, so that after a crash it never counts packets that are gone.
Status Download::commit_discards() {
  if (discarded_bytes_ > 0) {
    ledger_.saved_bytes -= std::min(discarded_bytes_, ledger_.saved_bytes - ledger_.decoded_bytes);
    KESTREL_TRY(account_.save());
    discarded_bytes_ = 0;
  }
  for (; !discarded_.empty(); discarded_.pop_back()) KESTREL_TRY(packets_.bury(discarded_.back()));
  return {};
}

void Download::recall(const Recall& request) {
  Recalled answer{request.version, request.segment};
  if (auto packets = packets_.read(request.segment)) answer.packets = std::move(*packets);
  if (salvage_) return salvage_->recall(std::move(answer));
  context_.outputs.notify(std::move(answer));
}

void Download::put(const PutPage& request) {
  if (salvage_) salvage_->put_list(request.page, request.bytes);
}

void Download::doubt(std::uint32_t segment) {
  if (held_.test(segment)) files_.proof().suspect(segment);
}

// ---- Holding and losing segments ----

Status Download::write(std::uint32_t segment, ByteView plain, const Origin* origin) {
  // The Node has checked the blob too. A proof from the cache starts from here, so it must not rest on that alone.
  if (origin == nullptr && reading_for(index_, segment) == Reading::cached &&
      !index_.segments[segment].plain.matches(plain)) {
    return failure(Error::Kind::damaged, "a segment changed in memory after it had passed its hash");
  }
  if (ledger_.stamp_ns == 0) KESTREL_TRY(files_.prepare());
  KESTREL_TRY(files_.write(segment, plain, origin));
  held_.set(segment);
  held_bytes_ += plain.size();
  unsynced_.push_back(segment);
  unsynced_bytes_ += plain.size();
  unsaved_ = true;
  if (salvage_) salvage_->settle(segment);
  return {};
}

void Download::lose(const std::vector<std::uint32_t>& segments, const std::string& reason) {
  Lost lost{account_.id()};
  for (const std::uint32_t segment : segments) {
    if (!held_.set(segment, false)) continue;
    held_bytes_ -= bytes_of(segment);
    lost.segments.push_back(segment);
    account_.lose(segment, bytes_of(segment), reason);
  }
  if (lost.segments.empty()) return;
  unsaved_ = true;
  ledger_.complete = completed_ = false;
  context_.outputs.notify(std::move(lost));
}

void Download::withdraw_completion() {
  if (completed_) context_.outputs.notify(Lost{account_.id()});
  ledger_.complete = completed_ = false;
}

// ---- Commits ----

Status Download::sync_data() {
  Status synced = files_.sync();
  if (!synced) lose(unsynced_, synced.error().message);
  for (const std::uint32_t segment : unsynced_) {
    const bool waiting = !files_.proof().proven().test(segment) && reading_for(index_, segment) == Reading::from_medium;
    if (waiting && files_.dates_work()) doubt(segment);
  }
  unsynced_.clear();
  unsynced_bytes_ = 0;
  return synced;
}

Status Download::commit() {
  if (!planned_ || (!unsaved_ && !files_.dirty())) return {};
  commit_at_ = kNever;
  KESTREL_TRY(commit_discards());
  KESTREL_TRY(sync_data());
  if (!held_.all()) KESTREL_TRY(packets_.sync());
  if (!ledger_.indexed) KESTREL_TRY(save_pages(context_.disk, account_.version(), index_.pages));
  ledger_.held = held_;
  ledger_.decoded_bytes = held_bytes_;
  ledger_.saved_bytes = held_bytes_ + packets_.saved_bytes(held_);
  KESTREL_TRY(account_.save());
  unsaved_ = false;
  return packets_.compact(held_);
}

// ---- Background work ----

Result<Time> Download::step(Time now) {
  if (!planned_) {
    if (!salvage_ || salvage_->planned() || !salvage_->step()) KESTREL_TRY(plan());
    return now;
  }
  if (!prepared_) {
    KESTREL_TRY(check_space());
    KESTREL_TRY(files_.prepare());
    prepared_ = true;
    return now;
  }
  if (!completed_ && held_.all() && files_.proof().proven().all()) {
    KESTREL_TRY(finish());
    return now;
  }
  if (held_.all() && !unsynced_.empty()) KESTREL_TRY(sync_data());  // their proofs must not wait for a commit
  if (commit_at_ == kNever && (unsaved_ || files_.dirty())) commit_at_ = now + kCommitDelay;
  if (now >= commit_at_ || unsynced_bytes_ >= kUnsyncedBytesMax) {
    commit_at_ = kNever;
    KESTREL_TRY(commit());
    return now;
  }
  // Reuse comes first, since the swarm's work on the changed segments waits for it.
  Time next = std::min(commit_at_, salvage_ ? salvage_->poll(now) : kNever);
  if (next <= now || (salvage_ && salvage_->step())) return now;
  for (const auto task : {&Download::copy_local, &Download::watch, &Download::check_suspect, &Download::patrol}) {
    const Result<Time> due = (this->*task)(now);
    if (!due) withdraw_completion();  // it may have found a fault that it cannot mend, such as in a read-only folder
    next = std::min(next, KESTREL_TRY(Result<Time>(due)));
    if (next <= now) break;
  }
  return next;
}

Status Download::plan() {
  KESTREL_TRY(packets_.load(held_));
  const Bitmap none(held_.size());
  Planned planned{
      account_.id(), std::make_shared<const std::vector<BlobRef>>(index_.blobs()), held_, none, packets_.segments(),
      none};
  PagesWanted lists;
  if (salvage_) lists = salvage_->start(planned);
  context_.outputs.notify(std::move(planned));
  if (!lists.pages.empty()) context_.outputs.notify(std::move(lists));
  planned_ = true;
  return {};
}

Status Download::recover() {
  if (!planned_) return {};
  KESTREL_TRY(follow_removal());
  if (install_unsynced_) KESTREL_TRY(undo_install());
  KESTREL_TRY(commit());
  KESTREL_TRY(check_space());
  KESTREL_TRY(files_.prepare());
  prepared_ = true;
  while (!KESTREL_TRY(files_.survey_step())) continue;
  return {};
}

Status Download::check_space() {
  if (ledger_.place != Place::staged) return {};
  return room_.check(ledger_.head, index_, index_.tree.total_bytes() - held_bytes_, salvage_);
}

Result<Time> Download::copy_local(Time now) {
  if (!copying()) return kNever;
  const std::uint32_t segment = salvage_->local().find(true);
  if (const auto whole = salvage_->read_whole(segment)) {
    const Origin origin{whole->copy->top, whole->copy->index->tree, whole->offset};
    Status written = write(segment, *whole->plain, &origin);
    if (!written && written.error().kind == Error::Kind::no_space) room_.stop_counting_on_sharing();
    if (!written && written.error().kind != Error::Kind::damaged) return tl::unexpected(written.error());
  }
  salvage_->settle(segment);
  if (held_.test(segment)) {
    context_.outputs.notify(Held{account_.id(), {segment}});
  } else {
    context_.outputs.notify(Lost{account_.id(), {segment}});
  }
  return now;
}

Result<Time> Download::check_suspect(Time now) {
  Proof& proof = files_.proof();
  if (const Time steady_at = proof.steady_at(now); now < steady_at) return steady_at;
  std::optional<std::uint32_t> next = proof.next_suspect();
  for (; next && !held_.test(*next); next = proof.next_suspect()) proof.settle(*next, false);
  if (!next && !completed_ && held_.all() && !proof.proven().all()) next = proof.proven().find(false);
  if (!next) return kNever;
  const auto blamed =
      KESTREL_TRY(check_segment(context_.disk, location_->top, index_, *next, proof, reading_for(index_, *next)));
  if (blamed.empty()) return now;
  proof.suspect(*next);  // until it is lost, in case of a failure on the way
  // The checks that place the blame are short, so it may have missed a file.
  for (const bundle::Slice& slice : index_.slices(*next)) KESTREL_TRY(files_.expose_edit(slice.entry));
  lose({*next}, describe_damage(context_.disk, location_->top, index_.tree, blamed));
  return now;
}

Result<Time> Download::watch(Time now) {
  if (surveyed_ && files_.proof().has_suspects()) return kNever;  // more findings would only put their checks off
  if (now < watch_at_) return watch_at_;
  if (!files_.survey().under_way()) KESTREL_TRY(follow_removal());
  if (!KESTREL_TRY(files_.survey_step())) return now;
  surveyed_ = true;
  watch_at_ = now + files_.survey().pause();
  return now;
}

Result<Time> Download::patrol(Time now) {
  return completed_ ? patrol_.step(now, location_->top, files_.proof()) : kNever;
}

Status Download::follow_removal() {
  if (ledger_.place != Place::installed || KESTREL_TRY(exists(context_.disk, location_->top))) return {};
  KESTREL_TRY(settle_switch(context_, ledger_.head, true));
  std::vector<std::uint32_t> all(held_.size());
  std::iota(all.begin(), all.end(), 0);
  lose(all, fmt::format("{} has been removed", bundle::shown(location_->top)));
  std::unique_lock gate(location_->gate);
  location_->top = paths::staged(context_.config.out, ledger_.head);
  gate.unlock();
  ledger_.place = Place::staged;
  ledger_.top_inode = 0;
  ledger_.complete = completed_ = prepared_ = install_unsynced_ = false;
  unsaved_ = true;
  return files_.prepare();
}

// ---- The end ----

Status Download::finish() {
  KESTREL_TRY(follow_removal());
  if (ledger_.place == Place::staged) KESTREL_TRY(files_.prepare());
  // The commit below must not tell `status` of a copy that is about to fail the last look again.
  if (ledger_.place == Place::installed && !ledger_.complete) KESTREL_TRY(last_look());
  // This commit also tells a restart that an install may follow. Any later one that is still staged says otherwise.
  unsaved_ = true;
  ledger_.complete = held_.all();
  const Status committed = commit();
  if (ledger_.place == Place::staged) ledger_.complete = false;
  KESTREL_TRY(committed);

  // Nothing slow may come between this last look and the switch.
  KESTREL_TRY(last_look());
  if (files_.dirty() || !held_.all() || !files_.proof().proven().all()) return {};
  if (ledger_.place == Place::staged) KESTREL_TRY(install());
  if (!files_.proof().proven().all()) return {};

  ledger_.complete = completed_ = true;
  context_.outputs.notify(Completed{account_.id(), location_->top});
  salvage_.reset();
  return commit();
}

Status Download::last_look() {
  Status surveyed = files_.survey_run();
  if (!surveyed) withdraw_completion();
  return surveyed;
}

Status Download::install() {
  Status switched = switch_to(context_, ledger_.head, *location_);
  // A file's time of change moves with its name. Any write would have moved its time of modification too.
  if (const auto top = context_.disk.stat(location_->top); top && top->kind == disk::Kind::file) {
    const bool untouched = top->inode == ledger_.top_inode && top->modified_ns == ledger_.stamp_ns &&
                           top->size == index_.tree.total_bytes();
    files_.proof().changed_by_store(0, *top, untouched);
    ledger_.written_ns = std::max(ledger_.written_ns, top->changed_ns);
  }
  if (location_->top == ledger_.path) {
    ledger_.place = Place::installed;
    unsaved_ = true;
    install_unsynced_ = !switched;
  }
  return switched;
}

// The ledger goes first: while it says staged, a restart can tell by the inode where the files are.
Status Download::undo_install() {
  ledger_.place = Place::staged;
  Status undone = account_.save();
  if (undone) undone = undo_switch(context_, ledger_.head, *location_);
  install_unsynced_ = location_->top == ledger_.path;
  if (install_unsynced_) ledger_.place = Place::installed;
  return undone;
}

}  // namespace kestrel::store
