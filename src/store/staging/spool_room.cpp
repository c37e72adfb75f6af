#include "store/staging/spool_room.hpp"

#include "bundle/names.hpp"

namespace kestrel::store {
namespace {

constexpr double kRecordsPerBlob = 1.2;       // in bytes: the coefficients, and a last round that may add little
constexpr double kLeftFreeBytes = 128 << 20;  // for the segments in memory, whose packets are always saved
constexpr std::uint32_t kMeasureEvery = 64;   // questions, since it goes through the whole log's list

}  // namespace

double SpoolRoom::measure() const {
  const records::PacketLog::Size log = packets_.size();
  const auto with_log = [&](const Result<std::uint64_t>& free) {
    return static_cast<double>(free.value_or(0)) + static_cast<double>(log.record_bytes) - kLeftFreeBytes;
  };
  // The log is rewritten by way of a second copy. That may borrow the room which is reserved for the version's files.
  double log_bytes_max = with_log(context_.disk.free_bytes(context_.config.state)) / 2;
  if (context_.room.holds_records())
    log_bytes_max = std::min(log_bytes_max, with_log(context_.room.unreserved_bytes()));
  return log_bytes_max / kRecordsPerBlob - static_cast<double>(log.blob_bytes);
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
