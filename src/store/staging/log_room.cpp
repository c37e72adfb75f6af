#include "store/staging/log_room.hpp"

#include "bundle/names.hpp"

namespace kestrel::store {
namespace {

constexpr double kRecordsPerBlob = 1.2;       // in bytes: the coefficients, and a last round that may add little
constexpr double kLeftFreeBytes = 128 << 20;  // for the segments in memory, whose packets come first
constexpr std::uint32_t kMeasureEvery = 64;   // questions, since it goes through the whole log's list
constexpr std::uint64_t kLedgersShare = 8, kLedgersBytesMax = 512 << 10;  // half of what Room keeps for them
constexpr double kUnmeasuredShare = 8, kUnmeasuredBytesMax = 4 << 20;     // other bundles may take room meanwhile

}  // namespace

double LogRoom::spare_bytes() const {
  const auto beside_ledgers = [&](const Result<std::uint64_t>& free) {
    return static_cast<double>(free.value_or(UINT64_MAX)) -
           static_cast<double>(std::min(index_.tree.total_bytes() / kLedgersShare, kLedgersBytesMax));
  };
  // Its live half is copied once the other half is dead. That may borrow reserved room.
  const double file_bytes = static_cast<double>(packets_.file_bytes());
  const double bytes = (beside_ledgers(context_.disk.free_bytes(context_.config.state)) - file_bytes / 2) / 1.5;
  return context_.room.holds_records() ? std::min(bytes, beside_ledgers(context_.room.unreserved_bytes())) : bytes;
}

bool LogRoom::admits(const SavePackets& request) {
  const std::optional<bundle::Form> saved = packets_.form_of(request.segment);
  if (saved && saved != request.form) return false;  // those must go on counting
  if (!saved && request.spooled && !admits_spooled(request.segment)) return false;
  double bytes = 0;
  for (const code::Packet& packet : request.packets)
    bytes += kRecordsPerBlob * static_cast<double>(packet.payload.size());
  if (bytes > unmeasured_bytes_) {
    double spare = spare_bytes();
    if (bytes > spare && forerunners_.drop_packets(bytes - spare)) spare = spare_bytes();
    // Only another program leaves the disk with nothing. The write then fails, so that the user hears of it.
    if (bytes > spare) return context_.disk.free_bytes(context_.config.state) == 0U;
    unmeasured_bytes_ = std::min(spare / kUnmeasuredShare, kUnmeasuredBytesMax);
  }
  unmeasured_bytes_ -= bytes;
  return true;
}

double LogRoom::measure() const {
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

bool LogRoom::admits_spooled(std::uint32_t segment) {
  const double bytes = index_.segments[segment].blob.bytes;
  if (questions_++ % kMeasureEvery == 0) {
    allowance_ = measure();
    if (bytes > allowance_ && forerunners_.drop_packets(2 * kRecordsPerBlob * (bytes - allowance_)))
      allowance_ = measure();
  }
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
