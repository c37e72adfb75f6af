#include "store/staging/stager.hpp"

#include "bundle/packing.hpp"
#include "bundle/patch/make.hpp"
#include "bundle/stream.hpp"
#include "core/base/schedule.hpp"
#include "core/disk/files.hpp"
#include "store/records/paths.hpp"
#include "store/shared/staging_mark.hpp"
#include "store/staging/bad_blocks.hpp"
#include "store/staging/thinning.hpp"
#include "store/staging/unrecorded.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kCommitDelay = 600ms;  // progress is reported once a second, and only after a commit
// Each costs a slow disk a dozen seeks and flushes, so the next waits for this many times as long as the last one took.
constexpr int kCommitSpacing = 5;
constexpr Duration kCommitDelayMax = 3s;
// A commit takes no more than the disk has lately written in that time, since a long sync cannot be told from a hung
// one.
constexpr double kUnsyncedBytesUsual = 8 << 20, kUnsyncedBytesMax = 64 << 20;
constexpr double kFirstCommitBytes = 1 << 20;
constexpr std::uint64_t kUncachedBytesMin = 64 << 10;  // of a file's part. Less is not worth opening it again

// A segment that fails its check is written again in place, since a drive may then replace the sector. After that its
// file moves to other blocks, and when even that fails the fetch rests, for twice as long each time.
constexpr int kStrikesBeforeMove = 1, kStrikesBeforeRest = 3;
constexpr int kMovesMax = 8;  // between two rests, since each copies a whole file
constexpr Duration kFirstRest = 1min;
constexpr int kRestDoublingsMax = 16;

constexpr std::uint64_t kUsualLogShare = 32;       // of the version
constexpr std::uint64_t kLogSlackBytes = 1 << 20;  // for the ledger, and for blocks that live and dead records share
constexpr int kForfeitDoublingsMax = 30;
constexpr Duration kAskForListsEvery = 250ms, kOfferEvery = 2s;

}  // namespace

Stager::Stager(const Context& context, Account& account, OtherVersions& other_versions, Location& location,
               Scrubber& scrubber, std::vector<bundle::LocalCopy> copies)
    : context_(context),
      account_(account),
      other_versions_(other_versions),
      ledger_(account.ledger()),
      location_(location),
      index_(*location.index),
      scrubber_(scrubber),
      slices_(context.disk, records::slice_record(context.config.state, account.id()), account.id(), index_),
      files_(context, location, account, scrubber.proof()),
      packets_(context.disk, account.version().folder(), account.id(), index_),
      footprint_(context, index_, files_, paths::staged(context.config.out, ledger_.head) + ".probe"),
      reservation_(context.room),
      held_(ledger_.held) {
  for (auto at = held_.find(true); at < held_.size(); at = held_.find(true, at + 1)) held_bytes_ += bytes_of(at);
  was_begun_ = !ledger_.in_out() &&
               (ledger_.stamp_ns != 0 || std::ranges::count(copies, location_.top, &bundle::LocalCopy::top) > 0);
  if (ledger_.place == Place::staged && !held_.all())
    salvage_.emplace(context, account.version(), location_, held_, std::move(copies));
  if (salvage_ && ledger_.saved_bytes > 0) context.room.correct_expected(account.id(), footprint_.estimate(held_));
  if (salvage_) location_.novel = salvage_->novel(held_);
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
    if (stored) location_.shelf.on_fetched(context_.disk, index_, request.segment, *plain, *request.bytes);
  }
  if (!held_.test(request.segment)) context_.outputs.notify(Lost{request.version, {request.segment}});
  return stored;
}

Status Stager::save(const SavePackets& request) {
  if (!planned_ || request.segment >= held_.size() || held_.test(request.segment)) return {};
  KESTREL_TRY(reservation_.use(0));
  if (!log_room_.admits(request)) return {};
  unsaved_ = true;
  for (const code::Packet& packet : request.packets) logged_bytes_ += packet.payload.size();
  return packets_.append(request.segment, request.packets, request.form);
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
  if (request.hurry) return salvage_ ? salvage_->hurry(request.segment) : void();
  Recalled answer{request.version, request.segment};
  if (auto saved = packets_.read(request.segment)) {
    answer.packets = std::move(saved->packets);
    answer.form = saved->form;
  }
  if (salvage_) return salvage_->recall(std::move(answer));
  context_.outputs.notify(std::move(answer));
}

void Stager::put(const PutPage& request) {
  if (salvage_) salvage_->put_list(request.page, request.bytes, request.page.bytes < log_room_.spare_bytes());
}

void Stager::doubt(std::uint32_t segment) {
  if (held_.test(segment)) scrubber_.doubt(segment);
}

// ---- Holding and losing segments ----

Status Stager::write(std::uint32_t segment, ByteView plain, const Origin* origin) {
  if (ledger_.stamp_ns == 0) KESTREL_TRY(files_.prepare());
  // What a version that cannot finish writes until its next commit may be all the room that a smaller one needs.
  if (reservation_.is_doubtful()) KESTREL_TRY(check_space());
  const std::uint64_t disk_bytes = footprint_.disk_bytes_of(segment);
  if (const std::uint64_t lack = KESTREL_TRY(make_way(segment)); lack > 0)
    KESTREL_TRY(drain(ledger_.held, {.doubtful_bytes = lack + 2 * disk_bytes}));
  KESTREL_TRY(reservation_.use(disk_bytes));
  Status written = files_.write(segment, plain, origin);
  // The version fits, but what is kept for it lies in blocks that it only partly fills. Its own bytes are in hand.
  while (!written && written.error().kind == Error::Kind::no_space && draining_ && reserve(true) && draining_) {
    Bitmap in_hand = ledger_.held;
    in_hand.set(segment);
    const bool is_any_left = KESTREL_TRY(drain(in_hand, next_forfeit()));
    written = files_.write(segment, plain, nullptr);
    if (!is_any_left || forfeits_ > kForfeitDoublingsMax) break;
  }
  KESTREL_TRY(std::move(written));
  forfeits_ = 0;
  hold(segment);
  unsynced_.push_back(segment);
  unsynced_bytes_ += std::max<std::uint64_t>(disk_bytes, plain.size());
  return {};
}

void Stager::hold(std::uint32_t segment) {
  held_.set(segment);
  held_bytes_ += bytes_of(segment);
  blamed_.erase(segment);
  unsaved_ = true;
  if (salvage_) salvage_->settle(segment, true);
}

Result<std::vector<inspect::Flaw>> Stager::check(std::uint32_t segment) {
  inspect::SegmentCheck found =
      KESTREL_TRY(scrubber_.check(segment, std::bind_front(&records::SliceRecorder::note, &slices_)));
  // What nobody reads would only push the user's own files out of the cache, and fresh pages cost more than used ones.
  if (location_.cache_credit > 0) {
    location_.cache_credit -= index_.segments[segment].plain.bytes;
  } else {
    for (const bundle::Slice& slice : index_.slices(segment)) {
      if (slice.size < kUncachedBytesMin) continue;
      const auto file = bundle::open_entry(context_.disk, location_.top, index_.tree, slice.entry, disk::Access::read);
      if (file) (*file)->drop_cache(slice.file_offset, slice.size);
    }
  }
  for (const inspect::Flaw& flaw : found.flaws) files_.distrust(flaw.entry);
  for (const std::uint32_t entry : found.cached) files_.distrust(entry);
  return std::move(found.flaws);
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

bool Stager::is_commit_full() const {
  return static_cast<double>(unsynced_bytes_ + logged_bytes_) >= std::max(commit_bytes_, kFirstCommitBytes);
}

Status Stager::sync_data() {
  Status synced = files_.sync(unsynced_);
  lost_writes_ |= !synced && !unsynced_.empty();
  if (!synced) lose(unsynced_, synced.error().message);
  for (const std::uint32_t segment : std::exchange(unsynced_copies_, {})) {
    if (!synced && salvage_) salvage_->copy_again(segment);
  }
  for (const std::uint32_t segment : unsynced_) {
    if (synced && files_.dates_work() && !scrubber_.proof().proven().test(segment)) scrubber_.proof().suspect(segment);
  }
  unsynced_.clear();
  unsynced_bytes_ = 0;
  return synced;
}

// What is still to be copied from published files, or from another output folder, is on this machine and so counts.
void Stager::set_totals() {
  Bitmap counted = held_;
  std::uint64_t counted_bytes = held_bytes_;
  if (salvage_ && (!location_.origin.empty() || !ledger_.formers.empty())) {
    const Bitmap& local = salvage_->local();
    for (auto at = local.find(true); at < local.size(); at = local.find(true, at + 1)) {
      const auto has = [&](const records::Former& former) { return former.held.test(at); };
      if (location_.origin.empty() && std::ranges::none_of(ledger_.formers, has)) continue;
      if (counted.set(at)) counted_bytes += bytes_of(at);
    }
  }
  account_.set_held(held_, counted_bytes, packets_.saved_bytes(counted));
  if (!copying() && !(salvage_ && salvage_->is_deciding())) account_.end_copy();
}

Status Stager::commit() {
  if (!planned_ || (!unsaved_ && !files_.dirty())) return {};
  commit_at_ = kNever;
  KESTREL_TRY(commit_discards());
  KESTREL_TRY(sync_data());
  if (const auto failures = context_.whole_sync.failures(); std::exchange(sync_failures_, failures) != failures)
    packets_.distrust();
  if (!held_.all()) KESTREL_TRY(packets_.sync());
  KESTREL_TRY(account_.save_index(index_));
  set_totals();
  KESTREL_TRY(account_.save());
  unsaved_ = false;
  slices_.save();
  KESTREL_TRY(packets_.compact(held_));
  if (salvage_ && held_.all()) salvage_->end();
  return release_forerunners();
}

// ---- Room ----

bool Stager::has_taken_all() const {
  return planned_ && !copying() && unsynced_copies_.empty() && !(salvage_ && salvage_->is_deciding());
}

Result<std::uint64_t> Stager::make_way(std::uint32_t segment) {
  if (!draining_ && !(draining_log_ && !unsynced_.empty())) return 0;
  const auto lack = [&]() -> Result<std::uint64_t> {
    const std::uint64_t wanted = 2 * footprint_.disk_bytes_of(segment) + unsynced_bytes_;
    return wanted - std::min(wanted, KESTREL_TRY(context_.disk.free_bytes(context_.config.out)));
  };
  if (KESTREL_TRY(lack()) == 0) return 0;
  KESTREL_TRY(commit());
  KESTREL_TRY(reserve(true));
  return draining_ ? lack() : 0;
}

Result<bool> Stager::drain(const Bitmap& held, Forerunners::Forfeit forfeit) {
  return forerunners_.drain(salvage_ ? salvage_->uses(held) : Uses{}, forfeit);
}

Forerunners::Forfeit Stager::next_forfeit() {
  const int doublings = std::min(forfeits_++, kForfeitDoublingsMax);
  return {.any_bytes = std::uint64_t{index_.segment_target} * ((std::uint64_t{1} << doublings) - 1)};
}

bool Stager::may_use_forerunners() const {
  return salvage_ && (salvage_->may_take_more(ledger_.held) || held_.count() > ledger_.held.count());
}

bool Stager::shift(std::uint32_t entry, std::uint32_t segment, std::uint64_t from) {
  Schedule::note_progress();
  Bytes plain(bytes_of(segment));
  unsynced_bytes_ += plain.size();
  auto file =
      bundle::open_entry(context_.disk, location_.top, index_.tree, entry, disk::Access::read).value_or(nullptr);
  if (!file || !disk::read_exactly(*file, from, plain)) return false;
  file.reset();
  return index_.segments[segment].plain.matches(plain) && files_.write(segment, plain);
}

void Stager::take_over_files() {
  for (const auto& [entry, file] : forerunners_.files_to_take_over()) {
    // The peer may yet fall back on that version, so its files stay where there is room.
    if (files_.linked(entry) ||
        (!file.has_moved && reservation_.would_fit(ledger_.head, footprint_.need(held_, std::nullopt), false)))
      continue;
    forerunners_.announce(*file.version);
    if (!files_.take_over(entry, file.path)) continue;
    forerunners_.measure_again();
    lost_writes_ = true;  // the rest of it takes room in the same way
    for (const auto& [segment, from, to] : file.parts) {
      if (held_.test(segment)) continue;
      if (from != to && !shift(entry, segment, from) && !(file.has_moved && shift(entry, segment, to))) continue;
      hold(segment);
      unsynced_.push_back(segment);
      if (unsynced_bytes_ >= kUnsyncedBytesUsual) std::ignore = sync_data();
    }
    forerunners_.uncount(file);  // only now, since a restart goes by that ledger
  }
  // The tree that these came from has gone.
  for (auto at = held_.find(false); at < held_.size(); at = held_.find(false, at + 1)) {
    if (salvage_->local().test(at) || !lies_in_links(at)) continue;
    Schedule::note_progress();
    if (!bundle::read_segment(context_.disk, location_.top, index_, at)) continue;
    hold(at);
    unsynced_.push_back(at);
  }
}

// Those that are there are written again, since a failed sync may have left them in the cache alone.
void Stager::find_unrecorded() {
  for (const std::uint32_t segment : list_possibly_unrecorded(context_.disk, location_.top, index_, held_)) {
    Schedule::note_progress();
    const SharedBytes plain = bundle::read_segment(context_.disk, location_.top, index_, segment).value_or(nullptr);
    // A clone is made again, since XFS takes up to 128 KiB too many for each write over one.
    const bool clones = plain && context_.disk.allocates_ahead(location_.top) && salvage_->read_whole(segment);
    const std::optional<Origin> origin = clones ? salvage_->origin_of(segment) : std::nullopt;
    if (plain && !lies_in_links(segment) && !write(segment, *plain, origin ? &*origin : nullptr)) return;
    if (unsynced_bytes_ >= kUnsyncedBytesUsual && !sync_data()) return;
  }
}

bool Stager::lies_in_links(std::uint32_t segment) const {
  return std::ranges::all_of(index_.slices(segment), [&](const bundle::Slice& it) { return files_.linked(it.entry); });
}

Status Stager::release_forerunners() {
  const bool is_ending = held_.all() && !ledger_.whole();  // so an earlier version's repair is of no more use
  // Drained trees take no room of their own, however many they are.
  if (!has_taken_all() || (limited_ && !is_ending) || (draining_ && may_use_forerunners())) return {};
  limited_ = other_versions_.drop_unfinished(ledger_, true).has_value();
  return {};
}

bool Stager::is_log_large() const {
  return packets_.taken_bytes() > index_.tree.total_bytes() / kUsualLogShare + kLogSlackBytes;
}

// Of the disks that may lack modes, most lack holes too.
bool Stager::log_has_holes() const { return !context_.disk.may_lack_modes(context_.config.state); }

Status Stager::free_dead_packets() { return log_has_holes() ? packets_.free_dead() : packets_.close_gaps(); }

// A segment's packets give their room to the next segments once it is durable. The first segments get theirs from the
// ballast, should another program fill the disk.
bool Stager::count_on_log(Need& need, bool begun) {
  const auto fits = [&](const Need& it) { return reservation_.would_fit(ledger_.head, it, begun); };
  if (packets_.file_bytes() == 0) return false;
  const auto largest = std::ranges::max(index_.segments, {}, [](const auto& it) { return it.plain.bytes; });
  const std::uint64_t first_bytes = std::uint64_t{2} * largest.plain.bytes;
  const auto can_drain = [&] { return context_.room.holds_records() && log_has_holes(); };
  Need less = need;
  const std::uint64_t ballast_bytes = first_bytes + kLogSlackBytes;
  if (is_log_large() && need.disk_bytes >= 2 * ballast_bytes && can_drain()) need.ballast_bytes = ballast_bytes;
  if (fits(need) || !context_.room.holds_records() || (discarded_.empty() && !free_dead_packets()) || fits(need))
    return false;
  const records::PacketLog::Size log = packets_.size();
  // A copy frees all that is dead, if it fits beside all the segments that have packets.
  const bool copies = !log_has_holes() && fits({.disk_bytes = log.blob_bytes + log.record_bytes});
  less.disk_bytes -= std::min(need.disk_bytes, log_has_holes() || copies ? log.record_bytes : log.movable_bytes);
  if (!copies) less.disk_bytes += first_bytes;
  if (!fits(less)) return false;
  need = less;
  return true;
}

// What an earlier process wrote and never recorded, or a failed sync has lost, takes room that nothing accounts for.
void Stager::drop_unrecorded() {
  if (files_.dirty() || ledger_.in_out() || !std::exchange(lost_writes_, false)) return;
  patch::RangeSet kept;
  for (auto at = held_.find(true); at < held_.size(); at = held_.find(true, at + 1))
    kept.add(patch::range_of(index_.segments[at]));
  for (std::uint32_t entry = 0; entry < index_.tree.entries().size(); ++entry) {
    if (!files_.linked(entry)) std::ignore = thin_out(context_.disk, location_.top, index_.tree, entry, kept);
  }
  measured_ = false;
}

// A mark outlasts its tree, and a power cut may bring back the log of a version that has every segment.
void Stager::drop_idle_records() {
  std::ignore = remove_idle_marks_beside(context_, ledger_.head);
  for (const auto& version : other_versions_.versions()) {
    if (version->ledger().place == Place::installed && version->ledger().held.all())
      std::ignore = records::PacketLog::remove(context_.disk, version->folder());
  }
}

Result<bool> Stager::make_room() {
  if (!planned_ || ledger_.place != Place::staged) return false;
  drop_idle_records();
  drop_unrecorded();
  // Dead packets go first. The segments may fit beside them, and leave no room for the ledger.
  if (const std::uint64_t taken = packets_.taken_bytes();
      discarded_.empty() && free_dead_packets() && packets_.taken_bytes() < taken)
    return true;
  const bool is_full = draining_ && !is_refused() &&
                       context_.disk.free_bytes(context_.config.out).value_or(UINT64_MAX) < index_.segment_target;
  if (!is_full && !spare_forerunners_.called_for()) return false;
  spare_forerunners_.withdraw();
  // They first give only the room that it takes to have their bytes twice.
  if (may_use_forerunners() && !std::exchange(pressed_, true)) return check_space().has_value();
  const std::uint64_t before = forerunners_.size().sure.disk_bytes;
  const bool is_any_left =
      KESTREL_TRY(may_use_forerunners() ? drain(ledger_.held, next_forfeit()) : forerunners_.drain({}, {}));
  draining_ = draining_ && is_any_left;
  return forerunners_.size().sure.disk_bytes < before || (is_any_left && forfeits_ <= kForfeitDoublingsMax);
}

// ---- Background work ----

Result<bool> Stager::plan_step() {
  if (salvage_ && !salvage_->planned() && salvage_->step()) return false;
  if (!heir_) {
    if (salvage_ && std::exchange(was_begun_, false)) find_unrecorded();
    KESTREL_TRY(packets_.load(ledger_.held));
    Bitmap finished = held_;
    for (std::uint32_t at = 0; salvage_ && at < finished.size(); ++at) {
      if (salvage_->local().test(at)) finished.set(at);
    }
    heir_.emplace(context_, other_versions_, account_.version(), index_, finished, packets_, log_room_);
  }
  if (!heir_->step() || takes_room_first()) return false;
  heir_.reset();
  if (salvage_) take_over_files();
  const Bitmap none(held_.size());
  Planned planned{
      account_.id(), std::make_shared<const std::vector<BlobRef>>(index_.blobs()), held_, none, packets_.segments(),
      none};
  PagesWanted lists;
  if (salvage_) lists = salvage_->start(planned);
  if (salvage_ && !location_.origin.empty()) {
    const Bitmap& local = salvage_->local();
    for (auto at = local.find(true); at < local.size(); at = local.find(true, at + 1)) planned.held.set(at);
  }
  context_.outputs.notify(std::move(planned));
  if (!lists.pages.empty()) context_.outputs.notify(std::move(lists));
  planned_ = true;
  if (held_.count() > ledger_.held.count()) std::ignore = commit();  // no other ledger has those segments any more
  return true;
}

// Where room can be taken only by writing it, that comes before the fetch. Otherwise another program could leave two
// versions begun, and room for neither.
bool Stager::takes_room_first() {
  if (!std::exchange(asked_early_, true) && salvage_ && context_.disk.may_lack_modes(context_.config.out) &&
      footprint_.measure(location_.top)) {
    const Need need = footprint_.need(held_, std::nullopt);
    if (reservation_.would_fit(ledger_.head, need, false)) std::ignore = reservation_.renew(ledger_.head, need, false);
  }
  return reservation_.write_ballast();
}

Status Stager::prepare() {
  KESTREL_TRY(check_space());
  KESTREL_TRY(files_.prepare());
  describe_staged(context_, ledger_.head, index_);
  return {};
}

Status Stager::check_space() {
  if (ledger_.place != Place::staged) return {};
  if (!measured_) KESTREL_TRY(footprint_.measure(location_.top));
  measured_ = true;
  return reserve(ledger_.held.count() > 0 || packets_.file_bytes() > 0);
}

void Stager::give_up_staging() {
  files_.end();
  unsaved_ = true;
  measured_ = false;
  salvage_.reset();
  give_up_room();
}

Status Stager::reserve(bool begun) {
  Need need = footprint_.need(held_, salvage_);
  if (!begun) need.disk_bytes += bytes_to_describe(context_, ledger_.head, index_);
  const auto fits = [&] { return reservation_.would_fit(ledger_.head, need, begun); };
  if (takes_ahead_ || !fits()) {
    const std::uint64_t taken = footprint_.taken_ahead(location_.top, held_);
    takes_ahead_ |= taken > 0;
    need.disk_bytes -= std::min(need.disk_bytes, taken);
  }
  using enum Room::Spare::Kind;
  auto [spare, hidden_bytes] = planned_ ? forerunners_.size() : Forerunners::Size{};
  // The room of the last copies is counted on too, once they are durable and the forerunners of no more use.
  const bool drains = !spare.is_nothing() && (may_use_forerunners() ? pressed_ || !fits() : draining_ && !fits());
  const std::uint64_t given = drains ? std::min(spare.disk_bytes, need.disk_bytes) : 0;
  need.disk_bytes -= given;
  spare.disk_bytes += hidden_bytes - given;
  spare_forerunners_.offer(drains ? unfinished_in_use : unfinished, spare);
  draining_log_ = count_on_log(need, begun);
  draining_ = false;
  KESTREL_TRY(reservation_.renew(ledger_.head, need, begun));
  draining_ = drains;
  pressed_ |= drains;
  if (draining_) KESTREL_TRY(drain(ledger_.held));
  measured_ = false;
  return {};
}

Result<Time> Stager::commit_step(Time now) {
  if (const auto began = std::exchange(committed_at_, std::nullopt)) {
    commit_delay_ = std::min(kCommitSpacing * (now - *began), kCommitDelayMax);
    const double rate = committed_bytes_ / to_seconds(now - *began + 1ms);
    const double in_time = std::min(
        {rate * to_seconds(kCommitDelayMax), std::max(commit_bytes_, 2 * committed_bytes_), kUnsyncedBytesMax});
    // A disk that is only slow to answer would lose much by small ones.
    const bool telling = committed_bytes_ >= kFirstCommitBytes;
    const double bearable = telling ? rate * to_seconds(kDiskPatience) / 2 : commit_bytes_;
    commit_bytes_ = std::max(in_time, std::min(kUnsyncedBytesUsual, bearable));
  }
  if (held_.all() && !unsynced_.empty()) KESTREL_TRY(sync_data());  // their proofs must not wait for a commit
  if (commit_at_ == kNever && (unsaved_ || files_.dirty()))
    commit_at_ = now + std::max(kCommitDelay, held_.all() ? Duration{} : commit_delay_);
  if (now >= commit_at_ || is_commit_full()) {
    commit_at_ = kNever;
    committed_bytes_ = static_cast<double>(unsynced_bytes_ + std::exchange(logged_bytes_, 0));
    KESTREL_TRY(commit());
    committed_at_ = now;
    // Other programs may have taken the room meanwhile. Stopping now leaves the rest to a version that still fits.
    if (ledger_.place != Place::staged || !scrubber_.surveyed_once()) return now;
    footprint_.names_made();
    KESTREL_TRY(reserve(true));
    return now;
  }
  if (spare_forerunners_.called_for()) KESTREL_TRY(make_room());
  // Reuse comes first, since the swarm's work on the changed segments waits for it.
  const bool has_spares = ledger_.place == Place::staged && !other_versions_.unfinished(ledger_).empty();
  const Time next = std::min(
      {commit_at_, end_rest(now), salvage_ ? salvage_->poll(now) : kNever, has_spares ? now + kOfferEvery : kNever});
  return next <= now || (salvage_ && salvage_->step(draining_)) ? now : next;
}

// What lies in a former output folder counts as saved, and a machine that is cut off has no other way to it. So while
// that folder does not answer, its segments stay to be copied, and the swarm may bring them first.
Time Stager::put_off_copying(Time now) {
  constexpr Duration kAskEvery = 2s;
  Lost wanted{account_.id()};
  const Bitmap& local = salvage_->local();
  for (auto at = local.find(true); at < local.size(); at = local.find(true, at + 1)) {
    if (left_to_swarm_.insert(at).second) wanted.segments.push_back(at);
  }
  if (!wanted.segments.empty()) context_.outputs.notify(std::move(wanted));
  return copy_at_ = now + kAskEvery;
}

Result<Time> Stager::copy_local(Time now) {
  if (!copying()) return kNever;
  if (now < copy_at_) return copy_at_;
  const std::uint32_t segment = salvage_->local().find(true);
  // A segment that lies wholly in linked files is there already, and one read both finds and proves that.
  if (lies_in_links(segment)) {
    if (const Time steady_at = scrubber_.proof().steady_at(now); now < steady_at) return steady_at;
    scrubber_.hurry(now, context_.config);
    KESTREL_TRY(check(segment));
    if (scrubber_.proof().proven().test(segment)) {
      hold(segment);
      unsynced_.push_back(segment);  // a failed sync may cost its files their new names
      unsynced_copies_.push_back(segment);
    }
  }
  // A copy can wait until it is known what the forerunners have for the other segments.
  if (!held_.test(segment) && KESTREL_TRY(make_way(segment)) > 0 && salvage_->awaits_lists())
    return copy_at_ = now + kAskForListsEvery;
  SharedBytes plain = held_.test(segment) ? nullptr : salvage_->read_whole(segment);
  if (!plain && !held_.test(segment) && !ledger_.formers.empty() && salvage_->take_hang()) return put_off_copying(now);
  const std::optional<Origin> origin = plain ? salvage_->origin_of(segment) : std::nullopt;
  // A later publication may have removed the snapshot.
  if (!plain && !held_.test(segment) && !location_.origin.empty())
    plain = bundle::read_segment(context_.disk, location_.origin, index_, segment).value_or(nullptr);
  if (plain) {
    Status written = write(segment, *plain, origin ? &*origin : nullptr);
    if (!written && written.error().kind == Error::Kind::no_space) footprint_.stop_counting_on_sharing();
    KESTREL_TRY(std::move(written));
    unsynced_copies_.push_back(segment);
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
  inspect::Proof& proof = scrubber_.proof();
  if (const Time steady_at = proof.steady_at(now); now < steady_at) return steady_at;
  std::optional<std::uint32_t> next = proof.next_suspect();
  // An installed file may be put right by whoever changed it, so there even the lost segments are read again.
  for (; next && !held_.test(*next) && ledger_.place == Place::staged; next = proof.next_suspect())
    proof.settle(*next, false);
  if (!next && held_.all() && !proof.proven().all()) next = proof.proven().find(false);
  if (!next) return kNever;
  if (const auto gap = held_.find(false, *next); ledger_.place == Place::staged && gap < held_.size()) {
    proof.settle(gap, false);  // where the read must stop
  }
  if (held_.all()) scrubber_.hurry(now, context_.config);  // until then, the fetch has more use for the cores
  const std::vector<inspect::Flaw> flaws = KESTREL_TRY(check(*next));
  if (flaws.empty()) {
    strikes_.erase(*next);
    if (held_.test(*next) || !proof.proven().test(*next)) return now;
    hold(*next);
    context_.outputs.notify(Held{account_.id(), {*next}});
    return now;
  }
  if (ledger_.place == Place::installed) {
    std::vector<std::uint32_t>& entries = blamed_[*next] = {};
    std::ranges::transform(flaws, std::back_inserter(entries), &inspect::Flaw::entry);
  }
  lose({*next}, inspect::describe(context_.disk, location_.top, index_.tree, flaws));
  if (ledger_.place == Place::staged) strike(*next, flaws, now);
  return now;
}

void Stager::strike(std::uint32_t segment, const std::vector<inspect::Flaw>& flaws, Time now) {
  const auto blamed = [&](const bundle::Slice& slice) {
    return std::ranges::any_of(
        flaws, [&](auto& it) { return it.entry == slice.entry && it.kind != inspect::Flaw::Kind::absent; });
  };
  std::vector<bundle::Slice> bad;
  std::ranges::copy_if(index_.slices(segment), std::back_inserter(bad), blamed);
  if (bad.empty()) return;
  const int strikes = ++strikes_[segment];
  if (strikes <= kStrikesBeforeMove) return;
  const std::string damage = inspect::describe(context_.disk, location_.top, index_.tree, flaws);
  if (strikes <= kStrikesBeforeRest && ++moves_ <= kMovesMax && commit()) {
    context_.outputs.notify(Remark{damage + ", though it was written twice. Trying another place on the disk"});
    for (const bundle::Slice& slice : bad)
      std::ignore = move_off_bad_blocks(context_, *account_.ledger().head, location_, slice, held_);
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
