#include "sim/faults/store_probe.hpp"

namespace kestrel::sim {

StoreProbe::StoreProbe(DiskStorage& storage, Time now, const crypto::Secret& fresh_identity)
    : storage_(storage), now_(now), started_(storage.boot(now, fresh_identity).has_value()) {
  settle();
}

void StoreProbe::settle(Duration quiet) {
  const Time limit = now_ + 1min;
  for (Time until = now_ + quiet; storage_.next() <= std::min(until, limit);) {
    now_ = std::max(now_, storage_.next());
    const std::size_t before = notices_.size();
    storage_.step(now_, notices_);
    if (notices_.size() > before) until = now_ + quiet;
  }
}

void StoreProbe::supply_pages(const RealContent::Truth& truth) {
  for (std::size_t i = 0; i < all<store::PagesWanted>().size(); ++i) {
    const store::PagesWanted wanted = all<store::PagesWanted>()[i];
    if (wanted.version != truth.head.id()) continue;
    for (const auto& [blob, segment, saved] : wanted.pages) {
      submit(store::PutPage{wanted.version, blob, segment ? truth.chunk_lists[*segment] : truth.index.pages.at(blob)});
    }
    settle();
  }
}

bool StoreProbe::await_plan(const RealContent::Truth& truth) {
  for (const Time limit = now_ + 1min;;) {
    supply_pages(truth);
    if (std::ranges::count(all<store::Planned>(), truth.head.id(), &store::Planned::version) > 0) return true;
    for (const std::size_t heard = notices_.size(); notices_.size() == heard; storage_.step(now_, notices_)) {
      if (storage_.next() > limit) return false;
      now_ = std::max(now_, storage_.next());
    }
  }
}

}  // namespace kestrel::sim
