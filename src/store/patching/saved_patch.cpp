#include "store/patching/saved_patch.hpp"

#include "store/records/patch_folder.hpp"
#include "store/records/paths.hpp"
#include "store/serving/server.hpp"

namespace kestrel::store {
namespace {

constexpr Duration kCommitDelay = 600ms;
constexpr std::uint32_t kChecksPerStep = 16;

PagesWanted wanting(const VersionId& version, const auto& pages) {
  PagesWanted wanted{version};
  for (const BlobRef& page : pages) wanted.pages.push_back({page});
  return wanted;
}

}  // namespace

SavedPatch::SavedPatch(const Context& context, bundle::SignedHead head, std::optional<bundle::Index> index)
    : context_(context),
      head_(std::move(head)),
      folder_(paths::patch(context.config.state, head_)),
      held_(head_->segment_count),
      wanted_(held_) {
  context_.outputs.notify(Opened{.head = head_, .target = false});
  if (index) {
    index_ = std::make_shared<const bundle::Index>(std::move(*index));
  } else {
    context_.outputs.notify(wanting(head_.id(), arriving_.emplace(*head_).wanted()));
  }
}

patch::Range SavedPatch::table() const {
  return patch::Range::between(head_->total_bytes - head_->patch->table_bytes, head_->total_bytes);
}

void SavedPatch::want_opening(std::uint64_t record_bytes) {
  patch::RangeSet ranges;
  if (record_bytes >= table().offset) ranges.add({0, table().offset});
  if (record_bytes < table().offset && index_)
    ranges.add({0, index_->segments[index_->segment_at(record_bytes)].offset});
  ranges.add(table());
  want(ranges);
}

// ---- Requests ----

bool SavedPatch::handle(const Request& request) {
  return std::visit(
      [&](const auto& kind) {
        if constexpr (requires { take(kind); }) {
          if (kind.version == head_.id()) return take(kind), true;
        }
        return false;
      },
      request);
}

void SavedPatch::take(const PutPage& request) {
  if (!arriving_ || !request.bytes) return;
  const auto more = arriving_->add(request.page, request.bytes);
  failed_ |= !more;
  if (more && !more->empty()) context_.outputs.notify(wanting(head_.id(), *more));
}

void SavedPatch::take(const PutSegment& request) {
  if (planned_ && request.segment < held_.size() && !held_.test(request.segment)) {
    failed_ |= !data_->write(index_->segments[request.segment].offset, *request.bytes);
    held_.set(request.segment, !failed_);
    put_bytes_ += request.bytes->size();
    unsaved_ = true;
  }
  if (!held_.test(request.segment)) context_.outputs.notify(Lost{request.version, {request.segment}, false});
  context_.outputs.notify(Stored{request.version, request.segment});
}

void SavedPatch::take(const SavePackets& request) {
  if (planned_ && request.segment < held_.size() && !held_.test(request.segment)) {
    failed_ |= !packets_->append(request.segment, request.packets, request.form);
    unsaved_ = true;
  }
  context_.outputs.notify(Logged{request.version, request.segment});
}

void SavedPatch::take(const DiscardPackets& request) {
  if (!planned_) return;
  packets_->discard(request.segment);
  failed_ |= !packets_->bury(request.segment);
  unsaved_ = true;
}

void SavedPatch::take(const Recall& request) {
  if (request.hurry) return;
  records::PacketRecord saved;
  if (planned_) saved = packets_->read(request.segment).value_or(saved);
  context_.outputs.notify(Recalled{request.version, request.segment, std::move(saved.packets), {}, saved.form});
}

// ---- What is here ----

Bitmap SavedPatch::segments_of(const patch::RangeSet& ranges) const {
  Bitmap segments(held_.size());
  for (const patch::Range& range : ranges.within({0, head_->total_bytes})) {
    segments.set_range(index_->segment_at(range.offset), index_->segment_at(range.end() - 1) + 1, true);
  }
  return segments;
}

bool SavedPatch::holds(const patch::Range& range) const {
  return range.end() <= head_->total_bytes &&
         held_.find(false, index_->segment_at(range.offset)) > index_->segment_at(range.end() - 1);
}

std::uint64_t SavedPatch::bytes_missing() const {
  if (!planned_) return arriving_ ? head_->total_bytes : 0;
  patch::RangeSet all;
  all.add({0, head_->total_bytes});
  return bytes_missing(all);
}

std::uint64_t SavedPatch::bytes_missing(const patch::RangeSet& ranges) const {
  const Bitmap segments = segments_of(ranges);
  std::uint64_t bytes = 0;
  for (auto at = segments.find(true); at < segments.size(); at = segments.find(true, at + 1)) {
    if (!held_.test(at)) bytes += index_->segments[at].blob.bytes;
  }
  return bytes;
}

void SavedPatch::want(const patch::RangeSet& ranges) {
  if (!planned_) return void(ranges_wanted_ = ranges);
  const Bitmap before = std::exchange(wanted_, segments_of(ranges));
  for (auto at = before.find_difference(wanted_); at < held_.size(); at = before.find_difference(wanted_, at + 1)) {
    if (!held_.test(at)) return announce_plan(before);
  }
}

Status SavedPatch::read(std::uint64_t offset, ByteSpan out) const { return disk::read_exactly(*data_, offset, out); }

void SavedPatch::check(std::uint32_t segment) {
  const bundle::Segment& wanted = index_->segments[segment];
  Bytes plain(wanted.plain.bytes);
  held_.set(segment, read(wanted.offset, plain) && wanted.plain.matches(plain));
}

// The Node leaves alone the segments that are said to be local, and knows itself what is saved of those that it
// fetches.
void SavedPatch::announce_plan(const Bitmap& in_hand) {
  Planned planned = only_served(head_.id(), *index_, held_);
  for (auto at = wanted_.find(false); at < wanted_.size(); at = wanted_.find(false, at + 1)) planned.local.set(at);
  planned.saved = packets_->segments();
  for (auto at = in_hand.find(true); at < in_hand.size(); at = in_hand.find(true, at + 1)) planned.saved.set(at, false);
  context_.outputs.notify(std::move(planned));
}

// ---- Background work ----

Status SavedPatch::open() {
  if (arriving_) {
    index_ = std::make_shared<const bundle::Index>(KESTREL_TRY(arriving_->finish()));
    KESTREL_TRY(records::make_patches_folder(context_.disk, context_.config.state, head_->name));
    KESTREL_TRY(disk::make_folders(context_.disk, folder_));
  }
  if (index_->tree.entries().size() != 1 || std::ranges::any_of(index_->segments, &bundle::Segment::packed))
    return failure(Error::Kind::bad_input, "a signed patch is malformed");
  data_ = KESTREL_TRY(context_.disk.open(paths::patch_data(folder_), disk::Access::create));
  if (arriving_)
    KESTREL_TRY(records::save_patch_index(context_.disk, folder_, head_, index_->pages));  // and the data's name
  if (KESTREL_TRY(data_->stat()).size == 0) checked_ = held_.size();
  arriving_.reset();
  context_.server.offer(head_.id(), index_, paths::patch_data(folder_), folder_);
  return {};
}

Result<Time> SavedPatch::advance(Time now) {
  if (arriving_ && !arriving_->wanted().empty()) return kNever;
  if (!data_) KESTREL_TRY(open());
  if (!planned_) {
    for (std::uint32_t left = kChecksPerStep; left > 0 && checked_ < held_.size(); --left) check(checked_++);
    if (checked_ < held_.size()) return now;
    KESTREL_TRY(packets_.emplace(context_.disk, folder_, head_.id(), *index_).load(held_));
    planned_ = true;
    fetched_.began_at = now;
    wanted_ = segments_of(std::exchange(ranges_wanted_, {}));
    announce_plan(Bitmap(held_.size()));
    return now;
  }
  // Neighbours are served by the file's name, which an open handle outlasts.
  if (!doubts_.empty()) data_ = KESTREL_TRY(context_.disk.open(paths::patch_data(folder_), disk::Access::write));
  for (const std::uint32_t segment : std::exchange(doubts_, {})) {
    check(segment);
    if (!held_.test(segment)) context_.outputs.notify(Lost{head_.id(), {segment}, wanted_.test(segment)});
  }
  if (put_bytes_ > 0) fetched_ = {fetched_.bytes + std::exchange(put_bytes_, 0), fetched_.began_at, now};
  if (unsaved_ && commit_at_ == kNever) commit_at_ = now + kCommitDelay;
  if (now >= commit_at_) KESTREL_TRY(commit());
  return commit_at_;
}

Time SavedPatch::step(Time now) {
  if (failed_) return kNever;
  const Result<Time> next = advance(now);
  failed_ = !next;
  return next.value_or(now);
}

// Packets go only once their segments are durable.
Status SavedPatch::commit() {
  commit_at_ = kNever;
  if (!std::exchange(unsaved_, false)) return {};
  KESTREL_TRY(data_->sync());
  if (!held_.all()) KESTREL_TRY(packets_->sync());
  return packets_->compact(held_);
}

void SavedPatch::flush() { failed_ = failed_ || !commit(); }

void SavedPatch::remove() {
  context_.outputs.notify(Closed{head_.id()});
  context_.server.withdraw(head_.id());
  packets_.reset();
  data_.reset();
  std::ignore = disk::remove_tree(context_.disk, folder_);
}

}  // namespace kestrel::store
