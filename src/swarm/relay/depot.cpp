#include "swarm/relay/depot.hpp"

#include "bundle/chunk_list.hpp"
#include "bundle/packing.hpp"
#include "core/base/overloaded.hpp"
#include "store/serving/groups.hpp"

namespace kestrel::relay {

using bundle::BlobRef;

Depot::Depot(bundle::SignedHead head, bundle::Pages at_hand, std::vector<store::Notice>& notices)
    : head_(std::move(head)), notices_(notices), index_(*head_) {
  index_.at_hand = std::move(at_hand);
  notices_.emplace_back(store::Opened{.head = head_, .target = false, .relayed = true});
  ask_for(index_.begin());
}

void Depot::ask_for(const Result<std::vector<BlobRef>>& missing) {
  if (!missing) return void(notices_.emplace_back(store::Blocked{head_.id(), missing.error()}));
  store::PagesWanted wanted{head_.id()};
  for (const BlobRef& page : *missing) wanted.pages.push_back({page});
  if (!missing->empty()) notices_.emplace_back(std::move(wanted));
  if (index_.assembler().wanted().empty()) plan();
}

void Depot::plan() {
  index_.at_hand.clear();
  Result<bundle::Index> index = index_.assembler().finish();
  if (!index) return void(notices_.emplace_back(store::Blocked{head_.id(), index.error()}));
  const Bitmap none(head_->segment_count);
  store::Planned planned{head_.id(), std::make_shared<const std::vector<BlobRef>>(index->blobs()), none, none, none,
                         none};
  planned.local.set_range(0, none.size(), true);  // so that each waits to be ordered
  notices_.emplace_back(store::Indexed{head_.id(), index->plain_blobs()});
  notices_.emplace_back(std::move(planned));
  segments_ = std::move(index->segments);
}

void Depot::drop(std::uint32_t segment) {
  held_.erase(segment);
  notices_.emplace_back(store::Lost{head_.id(), {segment}, false});
}

store::BlobRead Depot::read(const BlobRef& blob, std::optional<std::uint32_t> of_segment) const {
  if (const auto page = pages().find(blob); page != pages().end()) return {head_.id(), blob, page->second};
  const auto held = of_segment ? held_.find(*of_segment) : held_.end();
  if (held == held_.end()) return {head_.id(), blob};
  const bundle::Segment& segment = segments_[held->first];
  const bool is_blob = held->second->size() == segment.blob.bytes;
  if (is_blob && blob == segment.blob) return {head_.id(), blob, held->second};
  const SharedBytes plain = bundle::unpack(segment, held->second).value_or(nullptr);
  if (!plain || blob == segment.plain) return {head_.id(), blob, plain};
  const SharedBytes packed = is_blob ? held->second : bundle::pack(segment, plain);
  if (!packed || blob == segment.blob) return {head_.id(), blob, packed, !packed};
  const auto list = std::make_shared<const Bytes>(bundle::make_chunk_list(segment, *plain, *packed));
  return {head_.id(), blob, blob.matches(*list) ? list : nullptr};
}

void Depot::handle(const store::Request& request) {
  std::visit(Overloaded{
                 [&](const store::PutPage& put) {
                   if (!put.bytes || !index_.assembler().wanted().contains(put.page)) return;
                   index_.at_hand[put.page] = put.bytes;
                   ask_for(index_.take({put.page}));
                 },
                 [&](const store::PutSegment& put) {
                   held_[put.segment] = put.bytes;
                   notices_.emplace_back(store::Stored{put.version, put.segment});
                 },
                 [&](const store::SavePackets& save) {
                   notices_.emplace_back(store::Logged{save.version, save.segment});
                 },
                 [&](const store::ReadGroups& asked) {
                   notices_.emplace_back(store::groups_of(asked, read(asked.blob, asked.segment).bytes));
                 },
                 [&](const store::Recall& recall) {
                   notices_.emplace_back(store::Recalled{recall.version, recall.segment});
                 },
                 [&](const store::ReadSegment& asked) { notices_.emplace_back(read(asked.blob, asked.segment)); },
                 [&](const store::ReadPage& asked) { notices_.emplace_back(read(asked.blob, asked.of_segment)); },
                 [](const auto&) {},
             },
             request);
}

}  // namespace kestrel::relay
