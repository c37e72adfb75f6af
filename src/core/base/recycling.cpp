#include "core/base/recycling.hpp"

#include <mutex>

namespace kestrel {
namespace {

constexpr std::size_t kSizeMin = 64 << 10, kSizeMax = 4 << 20, kKeptMax = 4;

struct Bin {
  std::mutex mutex;
  std::vector<Bytes> kept;  // the latest first
};

Bin& bin() {
  static Bin& only = *new Bin;  // never destroyed, since a thread that hangs in a disk call may outlive main()
  return only;
}

}  // namespace

Bytes recycled(std::size_t size) {
  // What it grows by is cleared, so the nearest in size is the best.
  const auto distance = [&](const Bytes& old) {
    const bool fits = old.capacity() >= size && old.capacity() < 2 * size;
    return fits ? std::max(old.size(), size) - std::min(old.size(), size) : SIZE_MAX;
  };
  Bytes bytes;
  if (size >= kSizeMin) {
    const std::scoped_lock lock(bin().mutex);
    const auto found = std::ranges::min_element(bin().kept, {}, distance);
    if (found != bin().kept.end() && distance(*found) != SIZE_MAX) {
      bytes = std::move(*found);
      bin().kept.erase(found);
    }
  }
  if (bytes.empty() && size >= kSizeMin) bytes.reserve(size + size / 8);
  bytes.resize(size);
  return bytes;
}

void recycle(Bytes bytes) {
  if (bytes.size() < kSizeMin || bytes.capacity() > kSizeMax) return;
  const std::scoped_lock lock(bin().mutex);
  if (bin().kept.size() == kKeptMax) bin().kept.pop_back();
  bin().kept.insert(bin().kept.begin(), std::move(bytes));
}

SharedBytes share(Bytes bytes) {
  struct Owner {
    Bytes bytes;
    ~Owner() { recycle(std::move(bytes)); }
  };
  const auto owner = std::make_shared<Owner>();
  owner->bytes = std::move(bytes);
  return {owner, &owner->bytes};
}

void drop_recycled() {
  const std::scoped_lock lock(bin().mutex);
  bin().kept.clear();
}

}  // namespace kestrel
