#include "swarm/cast/broadcast_spool.hpp"

namespace kestrel::cast {
namespace {

constexpr std::size_t kBatchPacketsMax = 256, kPacketsMax = 16384;
constexpr std::uint64_t kOwnBytesMin = 8 << 20;
constexpr Counter kTurnOverAfter = 256;  // packets with none of that segment

}  // namespace

bool BroadcastSpool::takes(std::uint32_t segment) const {
  using assemble::SegmentState;
  if (const auto piece = assembly_.pieces.find(segment); piece != assembly_.pieces.end())
    return piece->second->blob_id().form != bundle::Form{};
  const SegmentState state = assembly_.segments[segment];
  return !assembly_.relayed && (state == SegmentState::wanted || state == SegmentState::saved) &&
         (batches_.contains(segment) || !fits_in_memory());
}

// A tight disk takes no spooled packets, so a bundle that had no memory either would never come.
bool BroadcastSpool::fits_in_memory() const {
  const assemble::Assembler::Room room = assembler_.room();
  return assembly_.pieces.size() * assembly_.blob_bytes_mean < kOwnBytesMin ? room.for_whole : room.for_unfinished;
}

std::shared_ptr<const code::Layout> BroadcastSpool::layout(std::uint32_t segment) const {
  return code::Layout::of(assembly_.head->geometry, assembly_.blob_of(segment, false).bytes);
}

void BroadcastSpool::add(Counter counter, std::uint32_t segment, code::PacketView packet) {
  if (packets_ < kPacketsMax && batches_[segment].try_emplace(counter, code::Packet::copy(packet)).second) ++packets_;
}

void BroadcastSpool::poll(Time now) {
  now_ = now;
  if (assembly_.wanting()) assembler_.open_ahead(now, assembly_.slot);
}

bool BroadcastSpool::flush(Counter end, bool all) {
  bool finished = false;
  for (auto at = batches_.begin(); at != batches_.end();) {
    auto& [segment, batch] = *at;
    assembler_.turn_to_broadcast(now_, assembly_.slot, segment);
    const auto piece = assembly_.pieces.find(segment);  // it may have been opened meanwhile
    const bool must_wait = piece == assembly_.pieces.end() ? assembler_.disk_behind() : piece->second->recalling();
    if (must_wait || !(all || batch.size() >= kBatchPacketsMax || end - batch.rbegin()->first > kTurnOverAfter)) {
      ++at;
      continue;
    }
    std::vector<code::Packet> packets;
    packets.reserve(batch.size());
    for (auto& [counter, packet] : batch) packets.push_back(std::move(packet));
    finished |= assembler_.spool(now_, assembly_.slot, segment, std::move(packets));
    packets_ -= batch.size();
    at = batches_.erase(at);
  }
  return finished;
}

}  // namespace kestrel::cast
