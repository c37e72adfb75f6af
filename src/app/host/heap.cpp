#include "app/host/heap.hpp"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <utility>

#include "core/base/recycling.hpp"

// NOLINTBEGIN(concurrency-mt-unsafe): glibc's mallopt takes the heap's lock
namespace kestrel::host {
namespace {

constexpr Duration kPeriod = 3s;
constexpr std::size_t kFlowDatagrams = 3000;   // in that time
constexpr std::size_t kHugeDatagrams = 30000;  // huge pages take more memory, and in some guests 5 ms each to get
constexpr int kIdleSlackBytes = 1 << 20, kFlowingSlackBytes = 8 << 20;
constexpr int kOwnMappingBytes = 8 << 20;  // more than any segment

void set_slack(int bytes) {
  ::mallopt(M_TOP_PAD, bytes);
  ::mallopt(M_TRIM_THRESHOLD, 3 * bytes + kOwnMappingBytes);
  ::mallopt(M_MMAP_THRESHOLD, kOwnMappingBytes);
}

// Only advice, so a refusal is no error.
void advise(int advice) {
  static const auto start = reinterpret_cast<std::uintptr_t>(::sbrk(0)) / ::getpagesize() * ::getpagesize();
  if (const auto end = reinterpret_cast<std::uintptr_t>(::sbrk(0)); end > start)
    ::madvise(reinterpret_cast<void*>(start), end - start, advice);
}

}  // namespace

void Heap::set_up() {
  ::mallopt(M_ARENA_MAX, 1);  // segments pass from thread to thread, and a heap for each would keep its own peak
  advise(MADV_NORMAL);        // which notes where it starts
}

void Heap::on_traffic(Time now, std::size_t datagrams) {
  datagrams_ += datagrams;
  if (datagrams_ >= kFlowDatagrams && !std::exchange(flowing_, true)) set_slack(kFlowingSlackBytes);
  if (datagrams_ >= kHugeDatagrams && std::exchange(advised_until_, ::sbrk(0)) != ::sbrk(0)) advise(MADV_HUGEPAGE);
  if (now < since_ + kPeriod) return;
  since_ = now;
  if (std::exchange(datagrams_, 0) >= kFlowDatagrams / 2) return;
  drop_recycled();
  if (!std::exchange(flowing_, false)) return;
  advised_until_ = nullptr;
  advise(MADV_NOHUGEPAGE);  // or the kernel would fill the holes again
  set_slack(kIdleSlackBytes);
  ::malloc_trim(0);
}

}  // namespace kestrel::host
// NOLINTEND(concurrency-mt-unsafe)
