#include "store/stager.hpp"

#include "bundle/packing.hpp"
#include "store/bad_blocks.hpp"
#include "store/paths.hpp"
#include "store/shelf.hpp"

namespace kestrel::store {
namespace {

// Progress is reported once a second, and only after a commit. A disk that is slow to commit is asked less often.
constexpr Duration kCommitDelayMin = 600ms, kCommitDelayMax = 2s;
constexpr int kDelayForCommitTime = 4;
constexpr Duration kSumNeedForSegment = 500us;
// Bounds the unwritten cache, and so how long one sync holds up a slow disk.
constexpr std::uint64_t kUnsyncedBytesMax = 64 << 20;

// A segment that fails its check is written again in place, since a drive may then replace the sector. After that its
// file moves to other blocks, and when even that fails the fetch rests, for twice as long each time.
constexpr int kStrikesBeforeMove = 1, kStrikesBeforeRest = 3;
constexpr int kMovesMax = 8;  // between two rests, since each copies a whole file
constexpr Duration kFirstRest = 1min;
constexpr int kRestDoublingsMax = 16;

}  // namespace

Stager::Stager(const Context& context, Account& account, Location& location, Scrubber& scrubber,
               std::vector<bundle::LocalCopy> copies)
    : context_(context),
      account_(account),
      ledger_(account.ledger()),
      location_(location),
      index_(*location.index),
      scrubber_(scrubber),
      files_(context, location, account, scrubber.proof()),
      packets_(context.disk, account.version().folder(), account.id(), index_),
      footprint_(context, index_, files_, paths::staged(context.config.out, ledger_.head) + ".probe"),
      reservation_(context.room, ledger_.head),
      held_(ledger_.held),
      commit_delay_(kCommitDelayMin) {
  for (auto at = held_.find(true); at < held_.size(); at = held_.find(true, at + 1)) held_bytes_ += bytes_of(at);
  if (ledger_.place == Place::staged && !held_.all())
    salvage_.emplace(context, ledger_.head, location_, held_, std::move(copies));
}

// ---- Requests ----

Status Stager::put(const PutSegment& request) {
  Status stored = store(request);
  context_.outputs.notify(Stored{request.version, request.segment});
  return stored;
}

Status Stager::store(const PutSegment& request) {
  Status stored;
  if (planned_ && request.segment < held_.size() && !held_.test(request.segment)) {
    std::optional<crypto::Fingerprint> fingerprint = request.fingerprint;
    const auto plain = bundle::unpack(index_.segments[request.segment], request.bytes, fingerprint);
    stored = plain ? write(request.segment, **plain, nullptr) : tl::unexpected(plain.error());
    if (stored && fingerprint) location_.recogniser.learn(request.segment, *fingerprint);
    if (stored) shelve(context_.disk, location_.shelf, index_, request.segment, *plain, *request.bytes);
  }
  if (!held_.test(request.segment)) context_.outputs.notify(Lost{request.version, {request.segment}});
  return stored;
}

Status Stager::save(const SavePackets& request) {
  if (!planned_ || request.segment >= held_.size() || held_.test(request.segment)) return {};
  unsaved_ = true;
  return packets_.append(request.segment, request.packets, request.plain);
}

void Stager::discard(const DiscardPackets& request) {
  const std::uint64_t bytes = packets_.discard(request.segment);
  account_.discard(bytes, request.cause == DiscardPackets::Cause::wrong
                              ? "a segment decoded to bytes that failed its hash"
                              : "a segment's holders can serve it only uncompressed");
  unsaved_ = true;
  discarded_bytes_ += bytes;
  discarded_.push_back(request.segment);
}

// The ledger goes first, so that after a crash it never counts packets that are gone.
Status Stager::commit_discards() {
  if (discarded_bytes_ > 0) {
    account_.forget_packets(discarded_bytes_);
    KESTREL_TRY(account_.save());
    discarded_bytes_ = 0;
  }
  for (; !discarded_.empty(); discarded_.pop_back()) KESTREL_TRY(packets_.bury(discarded_.back()));
  return {};
}

void Stager::recall(const Recall& request) {
  Recalled answer{request.version, request.segment};
  if (auto saved = packets_.read(request.segment)) {
    answer.packets = std::move(saved->packets);
    answer.plain = saved->plain;
  }
  if (salvage_) return salvage_->recall(std::move(answer));
  context_.outputs.notify(std::move(answer));
}

void Stager::put(const PutPage& request) {
  if (salvage_) salvage_->put_list(request.page, request.bytes);
}

void Stager::doubt(std::uint32_t segment) {
  if (held_.test(segment)) scrubber_.doubt(segment);
}

// ---- Holding and losing segments ----

Status Stager::write(std::uint32_t segment, ByteView plain, const Origin* origin) {
  if (ledger_.stamp_ns == 0) KESTREL_TRY(files_.prepare());
  reservation_.use(footprint_.disk_bytes_of(segment));
  KESTREL_TRY(files_.write(segment, plain, origin));
  hold(segment);
  unsynced_.push_back(segment);
  unsynced_bytes_ += plain.size();
  return {};
}

void Stager::hold(std::uint32_t segment) {
  held_.set(segment);
  held_bytes_ += bytes_of(segment);
  blamed_.erase(segment);
  unsaved_ = true;
  if (salvage_) salvage_->settle(segment, true);
}

Result<Scrubber::Checks> Stager::check(Time now, std::uint32_t first, const Scrubber::Next& next) {
  Scrubber::Checks checks = KESTREL_TRY(scrubber_.check(now, first, next));
  for (const auto& [segment, found] : checks) {
    for (const Flaw& flaw : found.flaws) files_.distrust(flaw.entry);
    for (const std::uint32_t entry : found.cached) files_.distrust(entry);
  }
  return checks;
}

void Stager::hold_proven(const Scrubber::Checks& checks) {
  Held found{account_.id()};
  for (const auto& [segment, check] : checks) {
    if (held_.test(segment) || !scrubber_.proof().proven().test(segment)) continue;
    hold(segment);
    found.segments.push_back(segment);
  }
  if (!found.segments.empty()) context_.outputs.notify(std::move(found));
}

bool Stager::is_linked(std::uint32_t segment) const {
  return std::ranges::all_of(index_.slices(segment), [&](const auto& slice) { return files_.linked(slice.entry); });
}

void Stager::lose(const std::vector<std::uint32_t>& segments, const std::string& reason) {
  Lost lost{account_.id()};
  for (const std::uint32_t segment : segments) {
    if (!held_.set(segment, false)) continue;
    held_bytes_ -= bytes_of(segment);
    lost.segments.push_back(segment);
    account_.lose(segment, bytes_of(segment), reason);
  }
  if (lost.segments.empty()) return;
  unsaved_ = true;
  account_.set_complete(false);
  context_.outputs.notify(std::move(lost));
}

// ---- Commits ----

Status Stager::sync_data() {
  Status synced = files_.sync();
  if (!synced) lose(unsynced_, synced.error().message);
  for (const std::uint32_t segment : unsynced_) {
    if (synced && files_.dates_work() && !scrubber_.proof().proven().test(segment)) scrubber_.proof().suspect(segment);
  }
  unsynced_.clear();
  unsynced_bytes_ = 0;
  return synced;
}

// Published files that are still to be copied are on this disk and are served, so they count.
void Stager::set_totals() {
  Bitmap counted = held_;
  std::uint64_t counted_bytes = held_bytes_;
  if (salvage_ && !location_.origin.empty()) {
    const Bitmap& local = salvage_->local();
    for (auto at = local.find(true); at < local.size(); at = local.find(true, at + 1)) {
      if (counted.set(at)) counted_bytes += bytes_of(at);
    }
  }
  account_.set_held(held_, counted_bytes, packets_.saved_bytes(counted));
}

Status Stager::commit() {
  if (!planned_ || (!unsaved_ && !files_.dirty())) return {};
  commit_at_ = kNever;
  KESTREL_TRY(commit_discards());
  KESTREL_TRY(sync_data());
  if (!held_.all()) KESTREL_TRY(packets_.sync());
  KESTREL_TRY(account_.save_index(index_));
  set_totals();
  KESTREL_TRY(account_.save());
  unsaved_ = false;
  return packets_.compact(held_);
}

// ---- Background work ----

Result<bool> Stager::plan_step() {
  if (salvage_ && !salvage_->planned() && salvage_->step()) return false;
  KESTREL_TRY(packets_.load(held_));
  const Bitmap none(held_.size());
  Planned planned{
      account_.id(), std::make_shared<const std::vector<BlobRef>>(index_.blobs()), held_, none, packets_.segments(),
      none};
  PagesWanted lists;
  if (salvage_) lists = salvage_->start(planned);
  if (!location_.origin.empty()) {
    const Bitmap& local = salvage_ ? salvage_->local() : none;
    for (auto at = local.find(true); at < local.size(); at = local.find(true, at + 1)) planned.held.set(at);
  }
  context_.outputs.notify(std::move(planned));
  if (!lists.pages.empty()) context_.outputs.notify(std::move(lists));
  planned_ = true;
  return true;
}

Status Stager::prepare() {
  KESTREL_TRY(check_space());
  return files_.prepare();
}

Status Stager::check_space() {
  if (ledger_.place != Place::staged) return {};
  if (!measured_) KESTREL_TRY(footprint_.measure(location_.top));
  measured_ = true;
  return reserve(ledger_.held.count() > 0 || ledger_.saved_bytes > ledger_.decoded_bytes);
}

void Stager::give_up_staging() {
  files_.end();
  unsaved_ = true;
  measured_ = false;
  salvage_.reset();
  std::ignore = reservation_.renew({}, true);
}

Status Stager::reserve(bool begun) {
  KESTREL_TRY(reservation_.renew(footprint_.need(held_, salvage_), begun));
  measured_ = false;
  return {};
}

Result<Time> Stager::commit_step(Time now) {
  if (const Time began_at = std::exchange(commit_began_at_, kNever); began_at != kNever) {
    commit_delay_ = std::clamp(kDelayForCommitTime * (now - began_at), kCommitDelayMin, kCommitDelayMax);
  }
  if (held_.all() && !unsynced_.empty()) KESTREL_TRY(sync_data());  // their proofs must not wait for a commit
  if (commit_at_ == kNever && (unsaved_ || files_.dirty())) commit_at_ = now + commit_delay_;
  if (now >= commit_at_ || unsynced_bytes_ >= kUnsyncedBytesMax) {
    commit_at_ = kNever;
    KESTREL_TRY(commit());
    commit_began_at_ = now;
    // Other programs may have taken the room meanwhile. Stopping now leaves the rest to a version that still fits.
    if (ledger_.place != Place::staged || !scrubber_.surveyed_once()) return now;
    footprint_.names_made();
    // Summing the need takes a look at every segment, so in between it is only counted down.
    if (now >= sum_need_at_ || !reservation_.renew()) {
      sum_need_at_ = now + kSumNeedForSegment * held_.size();
      KESTREL_TRY(reserve(true));
    }
    return now;
  }
  // Reuse comes first, since the swarm's work on the changed segments waits for it.
  const Time next = std::min({commit_at_, end_rest(now), salvage_ ? salvage_->poll(now) : kNever});
  return next <= now || (salvage_ && salvage_->step()) ? now : next;
}

Result<Time> Stager::copy_local(Time now) {
  if (!copying()) return kNever;
  const std::uint32_t segment = salvage_->local().find(true);
  // A segment that lies wholly in linked files is there already, and one read both finds and proves that.
  if (is_linked(segment)) {
    if (const Time steady_at = scrubber_.proof().steady_at(now); now < steady_at) return steady_at;
    const auto next = [&](std::uint32_t from) {
      const Bitmap& local = salvage_->local();
      for (from = local.find(true, from); from < local.size() && !is_linked(from);) from = local.find(true, from + 1);
      return from;
    };
    hold_proven(KESTREL_TRY(check(now, segment, next)));
    if (held_.test(segment)) return now;
  }
  if (const SharedBytes plain = salvage_->read_whole(segment)) {
    const std::optional<Origin> origin = salvage_->origin_of(segment);
    Status written = write(segment, *plain, origin ? &*origin : nullptr);
    if (!written && written.error().kind == Error::Kind::no_space) footprint_.stop_counting_on_sharing();
    KESTREL_TRY(std::move(written));
  }
  salvage_->settle(segment, held_.test(segment));
  if (held_.test(segment)) {
    context_.outputs.notify(Held{account_.id(), {segment}});
  } else {
    unsaved_ = true;  // the totals may have counted it
    context_.outputs.notify(Lost{account_.id(), {segment}});
  }
  return now;
}

Result<Time> Stager::check_suspect(Time now) {
  Proof& proof = scrubber_.proof();
  if (const Time steady_at = proof.steady_at(now); now < steady_at) return steady_at;
  // An installed file may be put right by whoever changed it, so there even the lost segments are read again.
  const auto is_read = [&](std::uint32_t segment) { return held_.test(segment) || ledger_.place != Place::staged; };
  std::optional<std::uint32_t> first = proof.next_suspect();
  for (; first && !is_read(*first); first = proof.next_suspect()) proof.settle(*first, false);
  if (!first && held_.all() && !proof.proven().all()) first = proof.proven().find(false);
  if (!first) return kNever;
  const auto next = [&](std::uint32_t from) {
    if (held_.all()) return proof.proven().find(false, from);
    const Bitmap& suspects = proof.suspects();
    for (from = suspects.find(true, from); from < held_.size() && !is_read(from);) from = suspects.find(true, from + 1);
    return from;
  };
  const Scrubber::Checks checks = KESTREL_TRY(check(now, *first, next));
  hold_proven(checks);
  for (const auto& [segment, found] : checks) {
    if (found.flaws.empty()) {
      strikes_.erase(segment);
      continue;
    }
    if (ledger_.place == Place::installed) {
      std::vector<std::uint32_t>& entries = blamed_[segment] = {};
      std::ranges::transform(found.flaws, std::back_inserter(entries), &Flaw::entry);
    }
    lose({segment}, describe(context_.disk, location_.top, index_.tree, found.flaws));
    if (ledger_.place == Place::staged) strike(segment, found.flaws, now);
  }
  return now;
}

void Stager::strike(std::uint32_t segment, const std::vector<Flaw>& flaws, Time now) {
  const auto blamed = [&](const bundle::Slice& slice) {
    return std::ranges::any_of(flaws,
                               [&](auto& it) { return it.entry == slice.entry && it.kind != Flaw::Kind::absent; });
  };
  std::vector<bundle::Slice> bad;
  std::ranges::copy_if(index_.slices(segment), std::back_inserter(bad), blamed);
  if (bad.empty()) return;
  const int strikes = ++strikes_[segment];
  if (strikes <= kStrikesBeforeMove) return;
  const std::string damage = describe(context_.disk, location_.top, index_.tree, flaws);
  if (strikes <= kStrikesBeforeRest && ++moves_ <= kMovesMax && commit()) {
    context_.outputs.notify(Remark{damage + ", though it was written twice. Trying another place on the disk"});
    for (const bundle::Slice& slice : bad) std::ignore = move_off_bad_blocks(context_, location_, slice, held_);
    return;
  }
  if (rest_until_ != kNever || strikes <= kStrikesBeforeRest) return;
  const Duration rest = kFirstRest * (1 << std::min(strikes - kStrikesBeforeRest - 1, kRestDoublingsMax));
  rest_until_ = now + rest;
  const Error problem{Error::Kind::damaged,
                      fmt::format("the disk does not keep what is written to it: {}. Have it checked or replaced. The "
                                  "next attempt is in {} min",
                                  damage, rest / 1min)};
  context_.outputs.notify(Blocked{account_.id(), problem});
  account_.record_problem(problem.message);
}

Time Stager::end_rest(Time now) {
  if (now < rest_until_) return rest_until_;
  moves_ = 0;
  context_.outputs.notify(Blocked{account_.id(), std::nullopt});
  account_.record_problem("");
  return rest_until_ = kNever;
}

}  // namespace kestrel::store
