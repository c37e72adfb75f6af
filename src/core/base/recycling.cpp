#include "core/base/recycling.hpp"

#include <mutex>

namespace kestrel {
namespace {

constexpr std::size_t kSizeMin = 64 << 10, kSizeMax = 4 << 20, kKeptMax = 6;

struct Bin {
  std::mutex mutex;
  std::vector<Bytes> kept;  // the latest first, since it may still be in the cache
};

Bin& bin() {
  static Bin& only = *new Bin;  // never destroyed, since a thread that hangs in a disk call may outlive main()
  return only;
}

}  // namespace

Bytes recycled(std::size_t size) {
  const auto fits = [&](const Bytes& old) { return old.capacity() >= size && old.capacity() <= size + size / 4; };
  Bytes bytes;
  if (size >= kSizeMin) {
    const std::scoped_lock lock(bin().mutex);
    if (const auto found = std::ranges::find_if(bin().kept, fits); found != bin().kept.end()) {
      bytes = std::move(*found);
      bin().kept.erase(found);
    }
  }
  if (bytes.empty() && size >= kSizeMin) bytes.reserve(size + size / 32);  // so that it fits others of about its size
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
