#include "store/patching/patch_run.hpp"

#include "bundle/patch/make.hpp"
#include "store/records/paths.hpp"

namespace kestrel::store {
namespace {

constexpr double kCostMax = 0.99;  // of what the segments would cost, the most that the patches may
// No peer fetches more than this share over what the segments alone would cost.
constexpr double kWasteMax = 0.04;
constexpr double kWorkPerSecond = 200e6;  // of an ordinary laptop, until this one has been timed
constexpr double kChangeSeconds = 1;      // that a change of course takes
constexpr Duration kTimedEnough = 100ms;
constexpr std::uint64_t kTimedBytesMin = 128 << 10;  // fewer may come in one burst on any link
// A transfer that is over this soon has spent most of its time finding the link's speed.
constexpr double kRampSeconds = 1, kRampFactor = 3;
constexpr std::uint64_t kSpareBytes = 1 << 20;
constexpr std::uint64_t kCheckStepBytes = 4 << 20;
// The first records keep the link busy while the peer checks its copy. They may all be wasted, so they are at
// most one part in this many of what the other way costs.
constexpr std::uint64_t kTrustedShare = 25;
constexpr std::size_t kSamples = 32;

double share(std::uint64_t bytes, double factor) { return static_cast<double>(bytes) * factor; }

}  // namespace

PatchRun::PatchRun(const Context& context, std::vector<SavedPatch*> chain, PatchBase base, Start start, Put put)
    : context_(context),
      chain_(std::move(chain)),
      base_(std::move(base)),
      start_(std::move(start)),
      put_(std::move(put)) {
  std::set<BlobRef> kept;
  for (const bundle::Segment& segment : start_.target->segments) kept.insert(segment.plain);
  // Records read little else than the segments that the new version has dropped.
  for (const bundle::Segment& segment : base_.index->segments) {
    kept.contains(segment.plain) ? sound_.add(patch::range_of(segment)) : unchecked_.push_back(&segment);
  }
  for (std::size_t i = 0; unchecked_.size() > kSamples && i < kSamples; ++i)
    std::swap(unchecked_[i], unchecked_[i * unchecked_.size() / kSamples]);
  std::ranges::reverse(unchecked_);
  if (chain_.size() == 1)
    trusted_bytes_ = std::min(chain_.front()->head()->patch->spared_bytes, bytes_left_to_segments()) / kTrustedShare;
}

bool PatchRun::may_pay(std::uint64_t cost_bytes, std::uint64_t spared_bytes) {
  return share(cost_bytes, 1) <= share(spared_bytes, kCostMax);
}

void PatchRun::on_planned(const Bitmap& lacking) {
  planned_ = true;
  for (auto at = lacking.find_difference(start_.lacking); at < lacking.size();
       at = lacking.find_difference(start_.lacking, at + 1))
    drop(at);
}

void PatchRun::drop(std::uint32_t segment) {
  if (start_.lacking.set(segment, false) && applier_) applier_->drop(segment);
}

void PatchRun::end() {
  for (SavedPatch* patch : chain_) {
    if (!patch->failed()) patch->want({});
  }
  applier_.reset();
  if (std::exchange(scratch_, nullptr))
    std::ignore = context_.disk.remove(paths::patch_scratch(context_.config.state, chain_.front()->head()->name));
  done_ = true;
}

void PatchRun::check_base() {
  for (std::uint64_t done = 0; done < kCheckStepBytes && !unchecked_.empty(); unchecked_.pop_back()) {
    const bundle::Segment& segment = *unchecked_.back();
    Bytes plain(start_.base_is_watched && passed_ >= kSamples ? 0 : segment.plain.bytes);
    done += plain.size();
    if (!plain.empty() && (!base_.read(segment.offset, plain) || !segment.plain.matches(plain))) {
      start_.base_is_watched = false;
      continue;
    }
    ++passed_;
    sound_.add(patch::range_of(segment));
    if (chain_.size() == 1) continue;
    for (const auto& [hash, bytes] : patch::probe_chunks(segment, plain)) base_chunks_.push_back(hash);
  }
}

Result<bool> PatchRun::read_tables() {
  bool all = true;
  for (SavedPatch* patch : chain_) {
    patch->want_opening(trusted_bytes_);
    all = all && patch->planned() && patch->holds(patch->table());
  }
  if (!all) return false;
  for (const SavedPatch* patch : chain_) {
    Bytes bytes(std::min<std::uint64_t>(patch->table().size, patch::kTableBytesMax));
    KESTREL_TRY(patch->read(patch->table().offset, bytes));
    tables_.push_back(KESTREL_TRY(patch::Table::parse(bytes)));
  }
  return true;
}

std::uint64_t PatchRun::bytes_missing() const {
  std::uint64_t bytes = 0;
  for (std::size_t i = 0; i < chain_.size(); ++i) bytes += chain_[i]->bytes_missing(needed_[i]);
  return bytes;
}

std::optional<std::uint64_t> PatchRun::bytes_to_fetch() const {
  if (!applier_ || overtaken_) return std::nullopt;
  return bytes_missing() + bytes_left_to_segments();
}

std::uint64_t PatchRun::bytes_left_to_segments() const {
  std::uint64_t bytes = 0;
  const Bitmap& lacking = start_.lacking;
  for (auto at = lacking.find(true); at < lacking.size(); at = lacking.find(true, at + 1)) {
    if (!plan_.segments.test(at)) bytes += start_.target->segments[at].blob.bytes;
  }
  return bytes;
}

// The version's own files come first, if they share the disk.
bool PatchRun::has_room(std::uint64_t bytes, std::uint64_t given_back) const {
  const auto state = context_.disk.stat(context_.config.state), out = context_.disk.stat(context_.config.out);
  std::uint64_t own_bytes = 0;
  for (std::uint32_t at = 0; at < start_.lacking.size(); ++at) {
    if (start_.lacking.test(at)) own_bytes += start_.target->segments[at].plain.bytes;
  }
  if (!state || !out || state->device == out->device) bytes += own_bytes - std::min(own_bytes, given_back);
  return context_.disk.free_bytes(context_.config.state).value_or(0) >= bytes + kSpareBytes;
}

Status PatchRun::begin_applying() {
  Status declined = failure(Error::Kind::bad_input, "the segments are the cheaper way");
  std::ranges::sort(base_chunks_);
  std::vector<patch::Link> links;
  for (const patch::Table& table : tables_) {
    const auto known = std::ranges::count_if(
        table.probes, [&](std::uint32_t probe) { return std::ranges::binary_search(base_chunks_, probe); });
    links.push_back(
        {&table, known == 0 ? 1 : 1 - static_cast<double>(known) / static_cast<double>(table.probes.size())});
  }
  base_chunks_ = {};
  if (!patch::fits(links, base_.index->tree.total_bytes(), start_.target->tree.total_bytes())) return declined;
  plan_ = patch::plan(links, std::move(sound_), *start_.target, start_.lacking, start_.local);

  std::vector<patch::Applier::Patch> patches;
  needed_.resize(chain_.size());
  for (std::size_t i = 0; i < chain_.size(); ++i) {
    for (const patch::Part* part : plan_.parts[i]) needed_[i].add(part->record);
    if (needed_[i].bytes_within({chain_[i]->table().offset, bundle::kBundleBytesMax}) > 0) return declined;
    patches.push_back(
        {&tables_[i], std::bind_front(&SavedPatch::read, chain_[i]), std::bind_front(&SavedPatch::holds, chain_[i])});
  }
  const std::uint64_t cost_bytes = bytes_missing();
  const std::uint64_t scratch_bytes = patch::Applier::scratch_bytes(plan_);
  // Members of a site have all passed the same test of the heads. Their own sums differ a little, which must not split
  // them between two ways.
  std::uint64_t spent_bytes = cost_bytes + start_.packet_bytes;
  const bool pays = cost_bytes == 0 || may_pay(spent_bytes, plan_.spared_bytes);
  for (const SavedPatch* patch : chain_) spent_bytes += patch->fetched().bytes;
  if (!pays && share(spent_bytes, 1) > share(plan_.spared_bytes, 1 + kWasteMax)) return declined;
  if (!has_room(cost_bytes, start_.unfinished_bytes)) return declined;
  if (scratch_bytes > 0 && has_room(cost_bytes + scratch_bytes, 0)) {
    const std::string path = paths::patch_scratch(context_.config.state, chain_.front()->head()->name);
    scratch_ = KESTREL_TRY(context_.disk.open(path, disk::Access::create));
  }
  applier_.emplace(std::move(patches), plan_, base_.read, *start_.target, scratch_.get());
  if (start_.seconds_left >= 0 && start_.seconds_left < kChangeSeconds + applier_->work_left() / kWorkPerSecond)
    return declined;
  for (std::size_t i = 0; i < chain_.size(); ++i) chain_[i]->want(needed_[i]);
  return {};
}

// On a fast link and a slow processor, the segments may come sooner than they can be made. Then both ways race.
void PatchRun::weigh_link() {
  if (overtaken_ || busy_ < kTimedEnough || applier_->work_done() == 0) return;
  SavedPatch::Fetched all;
  for (const SavedPatch* patch : chain_) {
    const SavedPatch::Fetched& one = patch->fetched();
    if (one.bytes > 0)
      all = {all.bytes + one.bytes, std::min(all.began_at, one.began_at), std::max(all.ended_at, one.ended_at)};
  }
  if (all.bytes < kTimedBytesMin) return;
  const double seconds = std::max(to_seconds(all.ended_at - all.began_at), 1e-3), fetched = share(all.bytes, 1);
  const double link = fetched / seconds * (seconds < kRampSeconds ? kRampFactor : 1);
  const double left = applier_->work_left() / (applier_->work_left() + applier_->work_done());
  const double by_processor = to_seconds(busy_) * applier_->work_left() / applier_->work_done();
  if (fetched > share(plan_.spared_bytes, 1 - left + kWasteMax)) return;
  overtaken_ = (by_processor - kChangeSeconds) * link > share(plan_.spared_bytes, left);
  if (!overtaken_) return;
  for (SavedPatch* patch : chain_) patch->want({});
}

// The time from one step to the next is that of the first, with whatever else keeps this lane busy.
Time PatchRun::apply(Time now) {
  if (busy_since_ != kNever) busy_ += now - busy_since_;
  weigh_link();
  auto made = applier_->step();
  busy_since_ = made ? now : kNever;
  for (patch::Applier::Made& one : made.value_or(std::vector<patch::Applier::Made>{})) put_(std::move(one));
  if (applier_->done() || (!made && (overtaken_ || bytes_missing() == 0))) end();
  return made || done_ ? now : kNever;
}

Result<Time> PatchRun::advance(Time now) {
  if (std::ranges::any_of(chain_, &SavedPatch::failed)) return failure(Error::Kind::io, "a patch cannot be saved");
  if (applier_) return planned_ ? apply(now) : kNever;
  const bool has_tables = !tables_.empty() || KESTREL_TRY(read_tables());
  if (!unchecked_.empty()) return check_base(), now;
  if (!has_tables) return kNever;
  KESTREL_TRY(begin_applying());
  return now;
}

Time PatchRun::step(Time now) {
  if (done_) return kNever;
  const Result<Time> next = advance(now);
  if (!next) end();
  return next.value_or(now);
}

}  // namespace kestrel::store
