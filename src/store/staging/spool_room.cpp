#include "store/staging/spool_room.hpp"

#include "bundle/names.hpp"

namespace kestrel::store {
namespace {

constexpr double kRecordsPerBlob = 1.2;       // in bytes: the coefficients, and a last round that may add little
constexpr double kLeftFreeBytes = 128 << 20;  // for the segments in memory, whose packets are always saved
constexpr std::uint32_t kMeasureEvery = 64;  // questions, since it goes through the whole log's list

}  // namespace

double SpoolRoom::measure() const {
  const auto [blob_bytes, record_bytes] = packets_.size();
  const auto free = static_cast<double>(context_.disk.free_bytes(context_.config.state).value_or(0));
  // The log is rewritten by way of a second copy. That may borrow the room which is reserved for the version's files.
  double log_bytes_max = (free + static_cast<double>(record_bytes)) / 2;
  if (context_.room.holds_records()) {
    const auto spare = static_cast<double>(context_.room.unreserved_bytes().value_or(0));
    log_bytes_max = std::min(log_bytes_max, spare + static_cast<double>(record_bytes));
  }
  return (log_bytes_max - kLeftFreeBytes) / kRecordsPerBlob - static_cast<double>(blob_bytes);
}

bool SpoolRoom::admits(std::uint32_t segment) {
  if (const std::optional<bool> plain = packets_.is_plain(segment)) return !*plain;  // those must go on counting
  if (questions_++ % kMeasureEvery == 0) allowance_ = measure();
  const double bytes = index_.segments[segment].blob.bytes;
  if (bytes <= allowance_) return allowance_ -= bytes, true;
  if (!std::exchange(told_, true)) {
    context_.outputs.notify(
        Remark{fmt::format("the disk of {} has too little room to keep all of a broadcast's packets, so the bundle "
                           "comes a part at a time. It comes sooner if you free some",
                           bundle::shown(context_.config.state))});
  }
  return false;
}

}  // namespace kestrel::store
