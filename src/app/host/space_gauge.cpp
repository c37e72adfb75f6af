#include "app/host/space_gauge.hpp"

#include <utility>

#include "app/host/posix_file_system.hpp"
#include "app/host/threads.hpp"

namespace kestrel::host {
namespace {

constexpr Duration kReadEvery = 10s;

}  // namespace

void SpaceGauge::poll(Time now, bool wanted) {
  if (!wanted && std::exchange(read_at_, kLongAgo) != kLongAgo) deliver_(std::nullopt);
  if (!wanted || now - read_at_ < kReadEvery || reading_->exchange(true)) return;
  read_at_ = now;
  const bool reads = try_detach([folder = folder_, deliver = deliver_, reading = reading_] {
    const auto bytes = PosixFileSystem().free_bytes(folder);
    deliver(bytes ? std::optional(static_cast<double>(*bytes)) : std::nullopt);
    *reading = false;
  });
  if (!reads) *reading_ = false;
}

}  // namespace kestrel::host
